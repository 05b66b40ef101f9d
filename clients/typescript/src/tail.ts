/** Follows the logs of many tenants. */

import { Deferred, subscribeToAbort } from "./async.js";
import { ANY_NODE, AttemptError, Call, TRANSIENT_REASONS } from "./call.js";
import { checkStart } from "./consumers.js";
import { Discovery } from "./discovery.js";
import { ABORTED, type Dispatcher, sendUnary } from "./dispatcher.js";
import { createArgumentError, createRefusal, FairlogError, OffsetTrimmedError } from "./errors.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { LogService, type TailResponse } from "./generated/fairlog/v1/log_pb.js";
import { measureText } from "./keys.js";
import { CLOSED, type Node, requireAttemptError } from "./node.js";
import { convertPosition, type Offset, Position } from "./position.js";
import { Queue } from "./queue.js";
import { convertRecords, validateMaxBytes } from "./records.js";
import { Slots } from "./slots.js";
import { MAX_NAME_BYTES } from "./streams.js";
import type { CallOptions, Consumer, RetryOptions, TailBatch, TailOptions } from "./types.js";

const MAX_STREAM_TENANTS = 10_000;
const MAX_CONCURRENT_LOOKUPS = 64;
// Collects the tenants that arrive at a node, so that its streams are restarted once for all of them.
// A restart costs time for each tenant that the node has already.
const RESTART_DELAY_MS = 5;
const RESTART_DELAY_PER_TENANT_MS = 0.1;
const MIN_HEARTBEAT_INTERVAL_MS = 100;
const MAX_HEARTBEAT_INTERVAL_MS = 600_000;

/** One tenant of a tail. An attempt lasts as long as one node streams the tenant. */
class Cursor extends Call {
  interruption?: Deferred<AttemptError>;
  /** The only stream whose responses count. */
  stream?: Stream;
  /**
   * The log's end when it was found without the consumer, and 0 from the first batch on.
   * `position` follows a trim up to there, because it stands for the oldest retained record.
   */
  maxStartOffset = 0n;
  lastBatchTime = 0;
  /** A later tenant of the same name, which starts once this one has ended. */
  successor?: Consumer;

  /** `position` is that after the last batch that the consumer has taken. */
  constructor(
    tenant: string,
    public position: Position,
    signal: AbortSignal | undefined,
  ) {
    super(tenant, position.tenantId, { timeoutMs: Infinity, attemptTimeoutMs: Infinity, signal });
  }

  interruptAttempt(failure: Failure, token: string | undefined): void {
    this.interruption?.resolve(new AttemptError(failure, token));
    this.stream = this.interruption = undefined;
  }
}

interface Stream {
  cursors: Map<string, Cursor>;
  isCanceled: boolean;
  token?: string;
  rpc?: { cancel(): void; resume(): void; pause(): void };
}

interface NodeState {
  cursors: Set<Cursor>;
  streams: Stream[];
  lookupSlots: Slots;
  restartTimer?: NodeJS.Timeout;
}

type TailEvent =
  | { tenantError: FairlogError; cursor?: Cursor }
  | { isSearchEnded: true; error?: unknown }
  | { stream: Stream; response: TailResponse }
  | { stream: Stream; failure: Failure };

/**
 * Responses and failures reach the consumer through one queue, and only the consumer advances a position.
 * A stream that is replaced therefore causes no gap or repeat: its queued responses are dropped and fetched again.
 */
export class Tail {
  private readonly cursors = new Map<string, Cursor>();
  private readonly discovery: Discovery;
  private readonly maxBytes: number;
  /** The leaders that have been located. */
  private readonly nodes = new Map<Node, NodeState>();
  /** Has at most one response of each stream, which is paused until the consumer has taken it. */
  private readonly events = new Queue<TailEvent>();
  private wakeup = new Deferred();

  /** `takeOver` runs before a found tenant is followed, and returns its current consumer. */
  constructor(
    private readonly dispatcher: Dispatcher,
    positions: Iterable<[string, Position | Offset]>,
    private readonly options: TailOptions,
    private readonly takeOver = async (found: Consumer): Promise<Consumer> => checkStart(found),
  ) {
    this.maxBytes = validateMaxBytes(options.maxBytes);
    const { consumer, streamPrefix, heartbeatIntervalMs: interval = MIN_HEARTBEAT_INTERVAL_MS } = options;
    if (streamPrefix && measureText(streamPrefix, "streamPrefix") > MAX_NAME_BYTES) {
      throw createArgumentError(`streamPrefix is too long, expected at most ${MAX_NAME_BYTES} bytes`);
    }
    if (
      !(Number.isInteger(interval) && interval >= MIN_HEARTBEAT_INTERVAL_MS && interval <= MAX_HEARTBEAT_INTERVAL_MS)
    ) {
      const limits = `${MIN_HEARTBEAT_INTERVAL_MS} to ${MAX_HEARTBEAT_INTERVAL_MS}`;
      throw createArgumentError(`heartbeatIntervalMs is ${interval}, expected an integer from ${limits}`);
    }
    const [statedIds, namedTenants] = [new Map<string, bigint>(), [] as string[]];
    for (const [tenant, start] of positions) {
      const cursor = new Cursor(tenant, convertPosition(start), options.signal);
      statedIds.set(tenant, cursor.tenantId);
      if (consumer && typeof start === "object" && `${cursor.position}` === "0:0:0") namedTenants.push(tenant);
      else this.cursors.set(tenant, cursor);
    }
    this.discovery = new Discovery(dispatcher, options, statedIds, namedTenants);
  }

  /** Stops following the tenant of `error`, which becomes its last event. Returns false if it has ended already. */
  endTenant(error: FairlogError): boolean {
    const cursor = this.cursors.get(error.tenant);
    if (cursor?.tenantId !== error.tenantId) return false;
    cursor.stream = undefined;
    this.pushEvent({ tenantError: error, cursor });
    cursor.abortCall(ABORTED);
    return true;
  }

  async *generateBatches(retry: RetryOptions): AsyncGenerator<TailBatch, void, undefined> {
    const { signal } = this.options;
    const [firstCursor] = this.cursors.values();
    let isSearching = this.discovery.hasWork();
    if (!firstCursor && !isSearching) {
      throw createArgumentError('positions has 0 tenants, expected at least 1, or a tenantPrefix ("" for all)');
    }
    const first = firstCursor ?? new Call(ANY_NODE, 0n, { signal });
    const search = new AbortController();
    const unsubscribe = signal && subscribeToAbort(signal, () => this.pushEvent({ isSearchEnded: true }));
    try {
      this.startFollowers();
      if (firstCursor) void this.checkCluster(firstCursor.tenant, { ...retry, signal: search.signal });
      if (isSearching) void this.searchTenants({ ...retry, signal: search.signal });
      while (this.cursors.size > 0 || isSearching) {
        while (this.events.length === 0) {
          this.wakeup = new Deferred();
          await this.wakeup.promise;
        }
        this.throwIfStopped(first);
        const event = this.events.shift() as TailEvent;
        if ("isSearchEnded" in event) {
          if (event.error) throw event.error;
          isSearching = false;
        } else if ("tenantError" in event) {
          if (event.cursor && event.tenantError.reason === "TENANT_NOT_FOUND") {
            this.discovery.forgetTenant(event.cursor.tenant, event.cursor.tenantId);
          }
          if (event.cursor && !this.removeCursor(event.cursor)) continue;
          if (!this.options.onError || event.tenantError.reason === "UNAUTHENTICATED") throw event.tenantError;
          await this.options.onError(event.tenantError);
        } else if ("failure" in event) {
          for (const cursor of event.stream.cursors.values()) {
            if (cursor.stream === event.stream) cursor.interruptAttempt(event.failure, event.stream.token);
          }
        } else {
          for (const response of event.response.batch.length > 0 ? event.response.batch : [event.response]) {
            const batch = applyResponse(event.stream, response, this.options.streamPrefix);
            if (batch) yield batch;
            this.throwIfStopped(first);
          }
          event.stream.rpc?.resume();
        }
      }
    } finally {
      unsubscribe?.();
      search.abort();
      for (const cursor of this.cursors.values()) cursor.abortCall(ABORTED);
    }
  }

  private throwIfStopped(cursor: Call): void {
    if (this.dispatcher.session.isClosed) throw cursor.createError(CLOSED);
    if (this.options.signal?.aborted) throw cursor.createError(ABORTED);
  }

  /** Ends the tail within `limits` if it reaches no leader at all, as with a wrong endpoint. */
  private async checkCluster(tenant: string, limits: CallOptions): Promise<void> {
    try {
      await this.dispatcher.runCall(new Call(tenant, 0n, limits), async () => {});
    } catch (error) {
      const isTransient = error instanceof FairlogError && TRANSIENT_REASONS.has(error.failure.reason);
      if (isTransient && this.nodes.size === 0) this.pushEvent({ isSearchEnded: true, error });
    }
  }

  private getNodeState(node: Node): NodeState {
    const state = this.nodes.get(node) ?? {
      cursors: new Set(),
      streams: [],
      lookupSlots: new Slots(MAX_CONCURRENT_LOOKUPS),
    };
    this.nodes.set(node, state);
    return state;
  }

  private pushEvent(event: TailEvent): void {
    this.events.push(event);
    this.wakeup.resolve();
  }

  private reportError(cursor: Cursor, error: unknown): void {
    if (!(error instanceof FairlogError)) throw error;
    this.pushEvent({ tenantError: error, cursor });
  }

  private followTenant(cursor: Cursor): void {
    this.dispatcher.runCall(cursor, this.followAtNode).catch((error) => {
      const followsTrim = error instanceof OffsetTrimmedError && error.startPosition.offset <= cursor.maxStartOffset;
      if (!followsTrim) return this.reportError(cursor, error);
      cursor.position = error.startPosition;
      this.followTenant(cursor);
    });
  }

  private startFollowers(): void {
    for (const cursor of this.cursors.values()) {
      const confirmation = cursor.tenantId ? Promise.resolve() : this.dispatcher.runCall(cursor, this.confirmTenantId);
      confirmation.then(
        () => this.followTenant(cursor),
        (error) => this.reportError(cursor, error),
      );
    }
  }

  /** Has the leader accept the routed ID, which may be that of a tenant that was deleted before the tail began. */
  private readonly confirmTenantId = async (cursor: Cursor, node: Node): Promise<void> => {
    const { tenant, tenantId, position } = cursor;
    const { lookupSlots } = this.getNodeState(node);
    await lookupSlots.acquire(cursor);
    try {
      await sendUnary(cursor, node, LogService.method.lookupKey, { tenant, tenantId, idempotencyKey: "tail" });
    } finally {
      lookupSlots.release();
    }
    cursor.position = new Position({ ...position, tenantId, logEpoch: cursor.omitAmbiguousEpoch(position.logEpoch) });
    cursor.isPinned = true;
  };

  private async searchTenants(limits: RetryOptions & { signal: AbortSignal }): Promise<void> {
    try {
      for await (const found of this.discovery.generateTenants(limits)) {
        if (limits.signal.aborted) break;
        const earlier = this.cursors.get(found.tenant);
        if (found instanceof FairlogError) this.pushEvent({ tenantError: found });
        else if (earlier) earlier.successor = found;
        else this.addCursor(found);
      }
      this.pushEvent({ isSearchEnded: true });
    } catch (error) {
      this.pushEvent({ isSearchEnded: true, error });
    }
  }

  private addCursor(found: Consumer): void {
    const cursor = new Cursor(found.tenant, found.position, this.options.signal);
    this.cursors.set(cursor.tenant, cursor);
    const follow = ({ position, generation, endOffset }: Consumer): void => {
      [cursor.position, cursor.maxStartOffset] = [position, generation === 0n ? endOffset : 0n];
      this.followTenant(cursor);
    };
    this.takeOver(found).then(follow, (error) => this.reportError(cursor, error));
  }

  /** Reports whether `cursor` was still followed. */
  private removeCursor(cursor: Cursor): boolean {
    if (this.cursors.get(cursor.tenant) !== cursor) return false;
    this.cursors.delete(cursor.tenant);
    if (cursor.successor) this.addCursor(cursor.successor);
    return true;
  }

  private readonly followAtNode = async (cursor: Cursor, node: Node): Promise<never> => {
    const state = this.getNodeState(node);
    cursor.interruption = new Deferred();
    state.cursors.add(cursor);
    const delayMs = RESTART_DELAY_MS + RESTART_DELAY_PER_TENANT_MS * state.cursors.size;
    state.restartTimer ??= setTimeout(() => this.restartStreams(node, state), delayMs);
    try {
      throw await cursor.waitFor(cursor.interruption.promise);
    } finally {
      cursor.stream = cursor.interruption = undefined;
      state.cursors.delete(cursor);
      if (state.cursors.size === 0) this.restartStreams(node, state);
    }
  };

  private restartStreams(node: Node, state: NodeState): void {
    clearTimeout(state.restartTimer);
    state.restartTimer = undefined;
    for (const stream of state.streams.splice(0)) {
      stream.isCanceled = true;
      stream.rpc?.cancel();
    }
    const cursors = [...state.cursors].filter((cursor) => cursor.interruption);
    cursors.sort((left, right) => left.lastBatchTime - right.lastBatchTime); // The node starts its turns at the first.
    while (cursors.length > 0) {
      const stream: Stream = { cursors: new Map(), isCanceled: false };
      for (const cursor of cursors.splice(0, MAX_STREAM_TENANTS)) {
        stream.cursors.set(cursor.tenant, cursor);
        cursor.stream = stream;
      }
      state.streams.push(stream);
      this.startRpc(node, state, stream).catch((error) =>
        this.pushEvent({ stream, failure: requireAttemptError(error).failure }),
      );
    }
  }

  private async startRpc(node: Node, state: NodeState, stream: Stream): Promise<void> {
    await node.connectChannel("tail");
    if (stream.isCanceled) return;
    stream.token = node.session.fetchToken();
    const pushResponse = (response: TailResponse): void => {
      rpc.pause();
      this.pushEvent({ stream, response });
    };
    const pushFailure = (failure: Failure): void => {
      // A tail outlasts any number of tokens. A lookup checks the next.
      const hasNextToken = failure.reason === Reason.UNAUTHENTICATED && node.session.isTokenReplaced(stream.token);
      this.pushEvent({ stream, failure: hasNextToken ? { ...failure, reason: Reason.UNAVAILABLE } : failure });
    };
    const rpc = node.openStream("tail", LogService.method.tail, stream.token, pushResponse, pushFailure);
    const positions = [...stream.cursors.values()].map(({ tenant, position }) => ({ tenant, ...position }));
    const { streamPrefix, heartbeatIntervalMs } = this.options;
    rpc.end({ positions, maxBytes: this.maxBytes, acceptsBatches: true, streamPrefix, heartbeatIntervalMs });
    stream.rpc = rpc;
    node.session.watchTokenKey(rpc, stream.token, () => stream.isCanceled || this.restartStreams(node, state));
  }
}

function applyResponse(stream: Stream, response: TailResponse, streamPrefix?: string): TailBatch | undefined {
  const { tenant, records, failure, logEpoch, nextOffset } = response;
  const cursor = stream.cursors.get(tenant);
  if (cursor?.stream !== stream) return undefined;
  if (failure) cursor.interruptAttempt(failure, stream.token);
  if (failure || !(records[0] || response.heartbeat || streamPrefix)) return undefined;
  const [offset, expected] = [records[0]?.offset ?? nextOffset, cursor.position.offset];
  if (offset < expected || (offset > expected && !streamPrefix)) {
    const message = `tail of tenant ${tenant} received offset ${offset}, expected ${expected}`;
    throw cursor.createError(createRefusal(Reason.INTERNAL, message));
  }
  cursor.position = new Position({ tenantId: cursor.tenantId, logEpoch, offset: nextOffset });
  cursor.maxStartOffset = 0n;
  cursor.lastBatchTime = performance.now();
  // A node of an earlier release does not filter, and has no end offset.
  const selected = streamPrefix ? records.filter((record) => record.stream.startsWith(streamPrefix)) : records;
  const endOffset = response.endOffset || nextOffset;
  return { tenant, records: convertRecords(selected), nextPosition: cursor.position, endOffset };
}
