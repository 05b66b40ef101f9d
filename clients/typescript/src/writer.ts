/** Pipelines the appends of one tenant in order. */

import { setTimeout as sleep } from "node:timers/promises";
import { Append } from "./append.js";
import type { Send } from "./append-stream.js";
import { Deferred } from "./async.js";
import type { Dispatcher } from "./dispatcher.js";
import { createArgumentError, createRefusal, type FairlogError } from "./errors.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { CLOSED, type Node, requireAttemptError } from "./node.js";
import type { Position } from "./position.js";
import { Queue } from "./queue.js";
import type { AppendOptions, AppendResult, CallOptions, Key, RecordData, SubmitOptions } from "./types.js";

const MAX_PENDING_BYTES = 64 << 20;
// After a failure, the appends in flight have this long to be answered. Their outcomes are unknown otherwise.
const DRAIN_TIMEOUT_MS = 1000;
const WRITER_CLOSED = createRefusal(Reason.FAILED_PRECONDITION, "the writer is closed");

interface Entry {
  append: Append;
  outcome: Deferred<AppendResult>;
  /** Set if `submit` waits for capacity. */
  admission?: Deferred;
  /** Its link in the current chain. */
  send?: Send;
}

/**
 * Stores appends to one tenant in the order of the calls of `submit`. `Client.createWriter` makes one.
 *
 * Once an append has failed, nothing more is sent: later appends fail with the reason PREDECESSOR_MISSING, and those
 * in flight report their own outcomes. To continue, submit them again from the failed one, with the same keys, to a
 * new writer. The writer also fails if a recovery has discarded an append that it had acknowledged.
 */
export class Writer {
  // Only the first pending append is retried. Each of its sends starts a chain, in which every later append names
  // the send before it, so the leader enforces the order whatever is lost, refused or a duplicate.
  private readonly pending: Entry[] = [];
  private pendingBytes = 0;
  /** The appends beyond the limits of `pending`. */
  private readonly waiting = new Queue<Entry>();
  /** Unset unless the next append can follow it. */
  private chainEnd?: Send;
  /** The highest position after an acknowledged append. */
  private endPosition?: Position;
  private lastOutcome?: Promise<unknown>;
  private firstError?: FairlogError;
  /** Of further appends. */
  private refusal?: Failure;

  /** @internal */
  constructor(
    private readonly dispatcher: Dispatcher,
    private readonly tenant: string,
    private readonly maxPendingAppends: number,
    private readonly defaults: CallOptions,
  ) {
    if (!(maxPendingAppends >= 1))
      throw new RangeError(`maxPendingAppends is ${maxPendingAppends}, expected at least 1`);
  }

  /**
   * Issues an append, and returns the promise of its outcome as `result`. Results settle in order, and need not be
   * awaited, because `flush` throws the first error.
   *
   * It waits only while the writer has `maxPendingAppends` or 64 MiB pending. If it throws, as it does once an earlier
   * append has failed, the append was not issued.
   */
  async submit(
    records: readonly RecordData[],
    options: SubmitOptions = {},
  ): Promise<{ result: Promise<AppendResult> }> {
    if ((options as AppendOptions).afterKey !== undefined || (options as AppendOptions).signal !== undefined) {
      throw createArgumentError("append has an afterKey or a signal, which the writer sets itself");
    }
    const append = new Append(this.tenant, records, options, this.defaults);
    const refusal = this.dispatcher.session.isClosed ? CLOSED : this.refusal;
    if (refusal) throw append.createError(refusal, this.firstError);
    const entry: Entry = { append, outcome: new Deferred() };
    this.lastOutcome = entry.outcome.promise.catch(() => {});
    if (this.waiting.length > 0 || !this.hasCapacity()) {
      entry.admission = new Deferred();
      this.waiting.push(entry);
      await entry.admission.promise;
    } else {
      this.issueAppend(entry);
      if (this.pending.length === 1) void this.storeAppends();
    }
    return { result: entry.outcome.promise };
  }

  /** Waits for the outcomes of the appends submitted so far, and throws the error of the first that has failed. */
  async flush(): Promise<void> {
    await this.lastOutcome;
    if (this.firstError) throw this.firstError;
  }

  /** Refuses further appends, and flushes. */
  close(): Promise<void> {
    this.refusal ??= WRITER_CLOSED;
    return this.flush();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  private hasCapacity(): boolean {
    return this.pending.length < this.maxPendingAppends && this.pendingBytes < MAX_PENDING_BYTES;
  }

  private issueAppend(entry: Entry): void {
    this.pending.push(entry);
    this.pendingBytes += entry.append.cost;
    this.extendChain(entry);
    entry.admission?.resolve();
  }

  private async storeAppends(): Promise<void> {
    for (let entry = this.pending[0]; entry; entry = this.pending[0]) {
      const { append } = entry;
      let result: AppendResult;
      try {
        result = append.result ?? (await this.dispatcher.runCall(this.bindAppend(append), this.sendFirst));
      } catch (error) {
        return this.failAppends(error as FairlogError);
      }
      // A duplicate can be older.
      if (result.nextPosition.offset > (this.endPosition?.offset ?? 0n)) this.endPosition = result.nextPosition;
      this.pending.shift();
      this.pendingBytes -= append.cost;
      entry.outcome.resolve(result);
      while (this.waiting.length > 0 && this.hasCapacity()) this.issueAppend(this.waiting.shift() as Entry);
    }
    this.chainEnd = undefined;
  }

  /** Makes `append` depend on the writer's acknowledged appends. */
  private bindAppend(append: Append): Append {
    if (this.endPosition) {
      const { tenantId, logEpoch, offset } = this.endPosition;
      const { request } = append;
      if (!append.isPinned) [append.tenantId, append.isPinned] = [tenantId, true];
      // The earlier epoch with the higher offset covers both positions.
      const takesEpoch = append.hasReadPosition ? logEpoch < request.afterLogEpoch : offset > request.afterOffset;
      if (takesEpoch) request.afterLogEpoch = logEpoch;
      if (offset > request.afterOffset) request.afterOffset = offset;
    }
    return append;
  }

  /** Sends one attempt of the first pending append, unless it is on its way to `node` as a link of a chain. */
  private readonly sendFirst = async (append: Append, node: Node): Promise<AppendResult> => {
    if (append.request.bulk) return this.dispatcher.sendAppend(append, node);
    const link = this.pending[0]?.send;
    try {
      if (link?.stream.node === node) {
        try {
          return await link.waitForResult();
        } catch (error) {
          if (requireAttemptError(error).failure.reason !== Reason.PREDECESSOR_MISSING) throw error;
        }
      }
      this.breakChain();
      const send = this.dispatcher.openStream(node).submitAppend(append);
      this.chainEnd = send;
      for (const entry of this.pending.slice(1)) this.extendChain(entry);
      return await send.waitForResult();
    } catch (error) {
      this.breakChain();
      throw error;
    }
  };

  private extendChain(entry: Entry): void {
    const { append } = entry;
    const previous = this.chainEnd;
    if (!previous || append.result) return;
    if (append.request.bulk || isSameKey(append.key, previous.append.key) || !previous.stream.isOpen) {
      this.chainEnd = undefined; // It is sent once it is the first.
      return;
    }
    this.bindAppend(append);
    append.route = previous.append.route;
    append.tenantId ||= previous.append.tenantId;
    this.chainEnd = entry.send = previous.stream.submitAppend(append, previous);
  }

  private breakChain(): void {
    this.chainEnd = undefined;
    for (const entry of this.pending) {
      entry.send?.withdrawFromQueue();
      entry.send = undefined;
    }
  }

  private async failAppends(error: FairlogError): Promise<void> {
    const refusal = createRefusal(
      Reason.PREDECESSOR_MISSING,
      `an earlier append of the writer failed: ${error.message}`,
    );
    this.firstError = error;
    this.refusal = refusal;
    this.breakChain();
    const [first, ...others] = [...this.pending.splice(0), ...this.waiting.takeAll()];
    first?.outcome.reject(error);
    const deadline = performance.now() + DRAIN_TIMEOUT_MS;
    for (const { append, outcome, admission } of others) {
      while (
        append.openSendCount &&
        !append.result &&
        !this.dispatcher.session.isClosed &&
        performance.now() < deadline
      ) {
        await sleep(DRAIN_TIMEOUT_MS / 100);
      }
      if (append.result) {
        outcome.resolve(append.result);
      } else {
        const ownError = append.createError(refusal, error);
        admission?.reject(ownError);
        outcome.reject(ownError);
      }
    }
  }
}

function isSameKey(left: Key, right: Key): boolean {
  return typeof left === "string" || typeof right === "string" ? left === right : Buffer.compare(left, right) === 0;
}
