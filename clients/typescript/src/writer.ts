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

// An epoch that no log has, and an offset that no earlier epoch has.
// The refusal of the first names the current epoch, and that of the second the end of the earlier one.
const PROBE_VALUE = 2n ** 64n - 1n;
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
  /** Of an append that was not issued. It follows all pending and waiting ones. */
  private submitError?: unknown;
  /** As of `currentEpoch`, the positions of `logEpoch` up to `endOffset` had survived. Set by POSITION_DISCARDED. */
  private retained?: { logEpoch: bigint; endOffset: bigint; currentEpoch: bigint };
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
   * It waits only while the writer has `maxPendingAppends` or 64 MiB pending. If it throws, the append was not issued,
   * and has failed the writer.
   */
  async submit(
    records: readonly RecordData[],
    options: SubmitOptions = {},
  ): Promise<{ result: Promise<AppendResult> }> {
    const entry: Entry = { append: this.createAppend(records, options), outcome: new Deferred() };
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
    const error = this.firstError ?? this.submitError;
    if (error) throw error;
  }

  /** Refuses further appends, and flushes. */
  close(): Promise<void> {
    this.refusal ??= WRITER_CLOSED;
    return this.flush();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** Validates an append. An error refuses the later ones too, which would otherwise be stored behind a gap. */
  private createAppend(records: readonly RecordData[], options: AppendOptions): Append {
    try {
      if (options.afterKey !== undefined || options.signal !== undefined) {
        throw createArgumentError("append has an afterKey or a signal, which the writer sets itself");
      }
      const append = new Append(this.tenant, records, options, this.defaults);
      const refusal = this.dispatcher.session.isClosed ? CLOSED : this.refusal;
      if (refusal) throw append.createError(refusal, this.firstError ?? this.submitError);
      return append;
    } catch (error) {
      if (!this.refusal) {
        this.refusal = createRefusal(
          Reason.PREDECESSOR_MISSING,
          `the writer's earlier append was not issued: ${error}`,
        );
        this.submitError = error;
      }
      throw error;
    }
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

  /** Makes `append` depend on the caller's position and on the writer's acknowledged appends. */
  private bindAppend(append: Append): Append {
    const { request } = append;
    if (this.endPosition && !append.isPinned) [append.tenantId, append.isPinned] = [this.endPosition.tenantId, true];
    request.afterOffset = 0n;
    // A request has one position. The earlier epoch with the higher offset fails whenever either of the two would.
    for (const position of [append.afterPosition, this.endPosition]) {
      if (!position?.offset) continue;
      const logEpoch = this.findLatestEpoch(position);
      if (!request.afterOffset || logEpoch < request.afterLogEpoch) request.afterLogEpoch = logEpoch;
      if (position.offset > request.afterOffset) request.afterOffset = position.offset;
    }
    // A later epoch of the caller can be another log's, so probes first move the writer's to the current one.
    const given = append.afterPosition;
    const ownEpoch = this.endPosition && this.findLatestEpoch(this.endPosition);
    if (given?.offset && ownEpoch !== undefined && given.logEpoch > ownEpoch && this.retained?.logEpoch !== ownEpoch) {
      const isKnown = given.logEpoch <= (this.retained?.currentEpoch ?? 0n);
      [request.afterLogEpoch, request.afterOffset] = isKnown ? [ownEpoch, PROBE_VALUE] : [PROBE_VALUE, given.offset];
    }
    return append;
  }

  /** Returns the latest epoch that is known to have all records before `position`. */
  private findLatestEpoch({ logEpoch, offset }: Position): bigint {
    const { retained } = this;
    return retained?.logEpoch === logEpoch && offset <= retained.endOffset ? retained.currentEpoch : logEpoch;
  }

  /** Sends one attempt of the first pending append, again if only a probe or a merged position was refused. */
  private readonly sendFirst = async (append: Append, node: Node): Promise<AppendResult> => {
    for (;;) {
      const { afterLogEpoch: sentEpoch, afterOffset: sentOffset } = append.request;
      try {
        return await this.sendChain(append, node);
      } catch (error) {
        const { reason, endOffset, logEpoch } = requireAttemptError(error).failure;
        if (reason !== Reason.POSITION_DISCARDED) throw error;
        this.retained = { logEpoch: sentEpoch, endOffset, currentEpoch: logEpoch };
        const { afterLogEpoch, afterOffset } = this.bindAppend(append).request;
        const isChanged = afterLogEpoch !== sentEpoch || afterOffset !== sentOffset;
        const isAnsweredProbe = isChanged && [sentEpoch, sentOffset].includes(PROBE_VALUE);
        if (afterLogEpoch <= sentEpoch && !isAnsweredProbe) throw error;
      }
    }
  };

  /** Sends the first pending append, unless it is on its way to `node` as a link of a chain. */
  private async sendChain(append: Append, node: Node): Promise<AppendResult> {
    if (append.request.bulk) return this.dispatcher.sendAppend(append, node);
    const link = this.pending[0]?.send;
    try {
      if (link?.stream.node === node) {
        link.submitTime = performance.now(); // Its attempt starts only now.
        try {
          return await link.waitForResult();
        } catch (error) {
          // A link has named the positions of its own time, which `sendFirst` does not know.
          const { reason } = requireAttemptError(error).failure;
          if (reason !== Reason.PREDECESSOR_MISSING && reason !== Reason.POSITION_DISCARDED) throw error;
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
  }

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
    // The ID of an earlier chain can be that of a deleted tenant.
    if (!append.isPinned) append.tenantId = previous.append.tenantId;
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
