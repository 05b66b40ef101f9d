/** Follows the logs of many tenants. */

import { Deferred } from "./async.js";
import { AttemptError, Call, TRANSIENT_REASONS } from "./call.js";
import { ABORTED, type Dispatcher, sendUnary } from "./dispatcher.js";
import { createArgumentError, createRefusal, FairlogError } from "./errors.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { LogService, type TailResponse } from "./generated/fairlog/v1/log_pb.js";
import { CLOSED, type Node, requireAttemptError } from "./node.js";
import { convertPosition, type Offset, Position } from "./position.js";
import { Queue } from "./queue.js";
import { convertRecords, validateMaxBytes } from "./records.js";
import type { RetryOptions, TailBatch, TailOptions } from "./types.js";

const MAX_STREAM_TENANTS = 10_000;
const MAX_CONCURRENT_LOOKUPS = 64;
// Collects the tenants that arrive at a node, so that its streams are restarted once for all of them.
// A restart costs time for each tenant that the node has already.
const RESTART_DELAY_MS = 5;
const RESTART_DELAY_PER_TENANT_MS = 0.1;

/** One tenant of a tail. An attempt lasts as long as one node streams the tenant. */
class Cursor extends Call {
  interruption?: Deferred<AttemptError>;
  /** The only stream whose responses count. */
  stream?: Stream;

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
  restartTimer?: NodeJS.Timeout;
}

type TailEvent = FairlogError | { stream: Stream; response: TailResponse } | { stream: Stream; failure: Failure };

/**
 * Responses and failures reach the consumer through one queue, and only the consumer advances a position.
 * A stream that is replaced therefore causes no gap or repeat: its queued responses are dropped and fetched again.
 */
export class Tail {
  private readonly cursors: Cursor[];
  private readonly maxBytes: number;
  private readonly nodes = new Map<Node, NodeState>();
  /** Has at most one response of each stream, which is paused until the consumer has taken it. */
  private readonly events = new Queue<TailEvent>();
  private wakeup = new Deferred();

  constructor(
    private readonly dispatcher: Dispatcher,
    positions: Iterable<[string, Position | Offset]>,
    private readonly options: TailOptions,
  ) {
    this.maxBytes = validateMaxBytes(options.maxBytes);
    this.cursors = [...positions].map(([tenant, start]) => new Cursor(tenant, convertPosition(start), options.signal));
  }

  async *generateBatches(retry: RetryOptions): AsyncGenerator<TailBatch, void, undefined> {
    const [first] = this.cursors;
    if (!first) throw createArgumentError("positions has 0 tenants, expected at least 1");
    await this.checkCluster(first.tenant, retry);
    try {
      this.startFollowers();
      for (let activeCount = this.cursors.length; activeCount > 0;) {
        while (this.events.length === 0) {
          this.wakeup = new Deferred();
          await this.wakeup.promise;
        }
        this.throwIfStopped(first);
        const event = this.events.shift() as TailEvent;
        if (event instanceof FairlogError) {
          if (!this.options.onError || event.reason === "UNAUTHENTICATED") throw event;
          activeCount--;
          this.options.onError(event);
        } else if ("failure" in event) {
          for (const cursor of event.stream.cursors.values()) {
            if (cursor.stream === event.stream) cursor.interruptAttempt(event.failure, event.stream.token);
          }
        } else {
          for (const response of event.response.batch.length > 0 ? event.response.batch : [event.response]) {
            const batch = applyResponse(event.stream, response);
            if (batch) yield batch;
            this.throwIfStopped(first);
          }
          event.stream.rpc?.resume();
        }
      }
    } finally {
      for (const cursor of this.cursors) cursor.abortCall(ABORTED);
    }
  }

  private throwIfStopped(cursor: Cursor): void {
    if (this.dispatcher.session.isClosed) throw cursor.createError(CLOSED);
    if (this.options.signal?.aborted) throw cursor.createError(ABORTED);
  }

  /** Fails within the limits of `retry` if no leader is reachable at the start, as with a wrong endpoint. */
  private async checkCluster(tenant: string, retry: RetryOptions): Promise<void> {
    try {
      await this.dispatcher.runCall(new Call(tenant, 0n, { ...retry, signal: this.options.signal }), async () => {});
    } catch (error) {
      if (!(error instanceof FairlogError) || TRANSIENT_REASONS.has(error.failure.reason)) throw error;
    }
  }

  private pushEvent(event: TailEvent): void {
    this.events.push(event);
    this.wakeup.resolve();
  }

  private startFollowers(): void {
    const reportError = (error: unknown): void => {
      if (!(error instanceof FairlogError)) throw error;
      this.pushEvent(error);
    };
    const followTenant = (cursor: Cursor): void => {
      this.dispatcher.runCall(cursor, this.followAtNode).catch(reportError);
    };
    const unconfirmed = this.cursors.filter((cursor) => !cursor.tenantId).reverse();
    const confirmTenants = async (): Promise<void> => {
      for (let cursor = unconfirmed.pop(); cursor; cursor = unconfirmed.pop()) {
        await this.dispatcher.runCall(cursor, confirmTenantId).then(followTenant, reportError);
      }
    };
    for (const cursor of this.cursors) if (cursor.tenantId) followTenant(cursor);
    for (let index = 0; index < MAX_CONCURRENT_LOOKUPS; index++) void confirmTenants();
  }

  private readonly followAtNode = async (cursor: Cursor, node: Node): Promise<never> => {
    const state: NodeState = this.nodes.get(node) ?? { cursors: new Set(), streams: [] };
    this.nodes.set(node, state);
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
    while (cursors.length > 0) {
      const stream: Stream = { cursors: new Map(), isCanceled: false };
      for (const cursor of cursors.splice(0, MAX_STREAM_TENANTS)) {
        stream.cursors.set(cursor.tenant, cursor);
        cursor.stream = stream;
      }
      state.streams.push(stream);
      this.startRpc(node, stream).catch((error) =>
        this.pushEvent({ stream, failure: requireAttemptError(error).failure }),
      );
    }
  }

  private async startRpc(node: Node, stream: Stream): Promise<void> {
    await node.connectChannel("tail");
    if (stream.isCanceled) return;
    stream.token = node.session.fetchToken();
    const pushResponse = (response: TailResponse): void => {
      rpc.pause();
      this.pushEvent({ stream, response });
    };
    const pushFailure = (failure: Failure): void => this.pushEvent({ stream, failure });
    const rpc = node.openStream("tail", LogService.method.tail, stream.token, pushResponse, pushFailure);
    const positions = [...stream.cursors.values()].map(({ tenant, position }) => ({ tenant, ...position }));
    rpc.end({ positions, maxBytes: this.maxBytes, acceptsBatches: true });
    stream.rpc = rpc;
  }
}

function applyResponse(stream: Stream, response: TailResponse): TailBatch | undefined {
  const { tenant, records, failure, logEpoch, nextOffset } = response;
  const cursor = stream.cursors.get(tenant);
  if (cursor?.stream !== stream) return undefined;
  if (failure) cursor.interruptAttempt(failure, stream.token);
  if (!records[0]) return undefined;
  if (records[0].offset !== cursor.position.offset) {
    const message = `tail of tenant ${tenant} received offset ${records[0].offset}, expected ${cursor.position.offset}`;
    throw cursor.createError(createRefusal(Reason.INTERNAL, message));
  }
  cursor.position = new Position({ tenantId: cursor.tenantId, logEpoch, offset: nextOffset });
  return { tenant, records: convertRecords(records), nextPosition: cursor.position };
}

/** Has the leader accept the routed ID, which may be that of a tenant that was deleted before the tail began. */
async function confirmTenantId(cursor: Cursor, node: Node): Promise<Cursor> {
  const { tenant, tenantId, position } = cursor;
  await sendUnary(cursor, node, LogService.method.lookupKey, { tenant, tenantId, idempotencyKey: "tail" });
  cursor.position = new Position({ ...position, tenantId, logEpoch: cursor.omitAmbiguousEpoch(position.logEpoch) });
  cursor.isPinned = true;
  return cursor;
}
