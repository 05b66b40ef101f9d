/** Batches point appends on the AppendStream of one node. */

import { create } from "@bufbuild/protobuf";
import { durationFromMs } from "@bufbuild/protobuf/wkt";
import type { ClientDuplexStream } from "@grpc/grpc-js";
import type { Append } from "./append.js";
import { Deferred } from "./async.js";
import { AttemptError, TOKEN_REASONS } from "./call.js";
import { createRefusal } from "./errors.js";
import { type Failure, Outcome, Reason } from "./generated/fairlog/v1/failure_pb.js";
import * as log from "./generated/fairlog/v1/log_pb.js";
import { splitKey } from "./keys.js";
import { type Node, requireAttemptError } from "./node.js";
import type { AppendResult } from "./types.js";

const INITIAL_WINDOW_BYTES = 256 << 10;
const MAX_BATCH_BYTES = 512 << 10; // With one more append, a batch stays below the node's limit of 1 MiB.
const MAX_OVERHEAD_BYTES = 768; // Of an append's tenant, keys and other fields, beyond its cost.
// A node refuses the appends of an ended token for twice this long before it ends their stream. After a pause of this
// length the client checks the token itself, so that no append meets the end and gets an unknown outcome.
const MAX_UNCHECKED_PAUSE_MS = 500;

const PREDECESSOR_NOT_SENT = createRefusal(Reason.PREDECESSOR_MISSING, "the writer's previous append was not stored");
const TOKEN_REPLACED = createRefusal(Reason.UNAUTHENTICATED, "the stream's token is no longer valid");
const LEADER_REPLACED = createRefusal(Reason.NOT_LEADER, "the stream's node is no longer a leader");
export const WINDOW_FULL = createRefusal(
  Reason.THROTTLED,
  "the tenant is over its share, and its appends wait in the client",
);
WINDOW_FULL.retryAfter = durationFromMs(100);

/** Limits the cost of a tenant's unanswered appends to what the leader grants. The excess waits in `queue`. */
class Window {
  limitBytes = INITIAL_WINDOW_BYTES;
  usedBytes = 0;
  readonly queue = new Set<Send>();

  isReduced(): boolean {
    return this.limitBytes < INITIAL_WINDOW_BYTES;
  }
}

/** One transmission of an append. */
export class Send {
  /** 0 until it is written. */
  requestId = 0n;
  /** Has no failure if the append is stored. */
  readonly answer = new Deferred<Failure | undefined>();
  submitTime = performance.now();

  constructor(
    readonly stream: AppendStream,
    readonly window: Window,
    readonly append: Append,
    public predecessor?: Send,
  ) {}

  /** Returns the result, or throws an `AttemptError`. An abort of the attempt withdraws the send. */
  async waitForResult(): Promise<AppendResult> {
    const failure = await this.append.waitFor(this.answer.promise, (abortFailure) => {
      this.withdrawFromQueue();
      const isThrottled = abortFailure.reason === Reason.TIMEOUT && !this.requestId && this.window.isReduced();
      return isThrottled ? WINDOW_FULL : abortFailure;
    });
    if (failure) throw new AttemptError(failure, this.stream.token);
    return this.append.result as AppendResult;
  }

  /** Reports whether half of the attempt has passed. A backlog would otherwise end each send as unknown. */
  isOverdue(now: number): boolean {
    return this.append.attemptDeadline !== undefined && this.append.getRemainingMs(now) < now - this.submitTime;
  }

  withdrawFromQueue(): void {
    this.window.queue.delete(this);
    this.predecessor = undefined;
  }
}

/** One AppendStream RPC. The appends of one turn of the event loop, or of the time of a write, share a message. */
export class AppendStream {
  token?: string;
  isOpen = true;
  private rpc?: ClientDuplexStream<log.AppendBatch, log.AppendResultBatch>;
  /** False until the node has accepted the stream, and while a write is scheduled or in progress. */
  private isIdle = false;
  private readonly windows = new Map<string, Window>();
  /** Those that may have an append to write. */
  private readonly readyWindows = new Set<Window>();
  private readonly inFlight = new Map<bigint, Send>();
  private lastRequestId = 0n;
  private writeTime = Infinity;

  constructor(readonly node: Node) {
    this.startRpc().catch((error) => this.endStream(requireAttemptError(error).failure));
  }

  /** Queues `append` behind the others of its tenant. It is stored only if `predecessor` stores its own append. */
  submitAppend(append: Append, predecessor?: Send): Send {
    let window = this.windows.get(append.tenant);
    if (!window) {
      window = new Window();
      this.windows.set(append.tenant, window);
    }
    const send = new Send(this, window, append, predecessor);
    window.queue.add(send);
    this.scheduleWindow(window);
    return send;
  }

  /** Redirects the unsent appends. */
  leaveNode(): void {
    this.replaceStream(LEADER_REPLACED);
  }

  private async startRpc(): Promise<void> {
    await this.node.connectChannel("main");
    if (!this.isOpen) return;
    this.token = this.node.session.fetchToken();
    this.rpc = this.node.openStream(
      "main",
      log.LogService.method.appendStream,
      this.token,
      (batch) => this.applyResults(batch),
      (failure) => this.endStream(failure),
    );
    this.rpc.on("metadata", this.writeBatch);
    this.node.session.watchTokenKey(this.rpc, this.token, () => this.replaceStream());
  }

  private scheduleWindow(window: Window): void {
    this.readyWindows.add(window);
    if (this.isIdle) setImmediate(this.writeBatch);
    this.isIdle = false;
  }

  private readonly writeBatch = (): void => {
    const now = performance.now();
    if (now - this.writeTime > MAX_UNCHECKED_PAUSE_MS) this.checkToken();
    const batch = this.takeBatch(now);
    this.isIdle = batch.appends.length === 0;
    if (this.isIdle) return;
    this.writeTime = now;
    this.rpc?.write(batch, this.writeBatch);
  };

  /** Moves appends that their windows have room for into a message. Tenants take turns at a full message. */
  private takeBatch(now: number): log.AppendBatch {
    const batch = create(log.AppendBatchSchema);
    let batchBytes = 0;
    for (const window of this.readyWindows) {
      this.readyWindows.delete(window);
      for (const send of window.queue) {
        const { append, predecessor } = send;
        if (window.usedBytes && window.usedBytes + append.cost > window.limitBytes) break;
        if (batchBytes >= MAX_BATCH_BYTES) {
          this.readyWindows.add(window);
          return batch;
        }
        send.withdrawFromQueue();
        if (append.result) {
          send.answer.resolve(undefined); // An earlier send was answered late, as on a slow uplink.
          continue;
        }
        if (predecessor && !predecessor.requestId) {
          send.answer.resolve(PREDECESSOR_NOT_SENT);
          continue;
        }
        if (window.isReduced() && send.isOverdue(now)) {
          send.answer.resolve(WINDOW_FULL);
          continue;
        }
        const request = append.prepareRequest(now);
        request.requestId = send.requestId = ++this.lastRequestId;
        if (predecessor) {
          request.afterRequestId = predecessor.requestId;
          [request.afterKey, request.binaryAfterKey] = splitKey(predecessor.append.key);
        }
        batch.appends.push(request);
        this.inFlight.set(send.requestId, send);
        append.openSendCount++;
        window.usedBytes += append.cost;
        batchBytes += append.cost + MAX_OVERHEAD_BYTES;
      }
    }
    return batch;
  }

  private applyResults(batch: log.AppendResultBatch): void {
    let dependsOnToken = false;
    for (const result of batch.results) {
      const send = this.inFlight.get(result.requestId);
      if (!send) continue;
      this.inFlight.delete(result.requestId);
      const { append, window } = send;
      window.usedBytes -= append.cost;
      const failure = append.applyResult(result);
      if (failure) {
        append.recordAnswer(failure);
        dependsOnToken ||= TOKEN_REASONS.has(failure.reason);
        if (failure.reason === Reason.THROTTLED) window.limitBytes = 0;
      } else if (!result.duplicate) {
        // The window at most doubles in a round trip.
        window.limitBytes = Math.min(result.windowBytes || INITIAL_WINDOW_BYTES, window.limitBytes + append.cost);
      }
      send.answer.resolve(failure);
      if (window.queue.size > 0) this.scheduleWindow(window);
    }
    if (dependsOnToken) this.checkToken();
  }

  private checkToken(): void {
    if (this.node.session.isTokenReplaced(this.token)) this.replaceStream();
  }

  private replaceStream(unsentFailure = TOKEN_REPLACED): void {
    if (!this.isOpen) return;
    this.closeQueues(unsentFailure);
    this.rpc?.end(); // The node answers the appends in flight, and then ends the stream.
  }

  private endStream(failure: Failure): void {
    // A node's final refusal covers the appends that it has not answered, but gRPC may have discarded answers.
    const unknownFailure = { ...failure, outcome: Outcome.UNKNOWN };
    for (const send of this.inFlight.values()) send.answer.resolve(unknownFailure);
    this.inFlight.clear();
    this.closeQueues({ ...createRefusal(failure.reason, failure.message), retryAfter: failure.retryAfter });
  }

  private closeQueues(failure: Failure): void {
    this.isOpen = false;
    for (const window of this.windows.values()) {
      for (const send of window.queue) send.answer.resolve(failure);
      window.queue.clear();
    }
  }
}
