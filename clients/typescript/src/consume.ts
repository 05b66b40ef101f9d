/** Takes the tenants of a consumer over, runs a handler, and commits the positions. */

import { randomUUID } from "node:crypto";
import { Deferred, startTimer, subscribeToAbort, waitForFirst } from "./async.js";
import { checkStart, createConsumerError, fetchLag, putConsumer } from "./consumers.js";
import type { Dispatcher } from "./dispatcher.js";
import { createArgumentError, createRefusal, FairlogError, OutcomeUnknownError } from "./errors.js";
import { Reason } from "./generated/fairlog/v1/failure_pb.js";
import { Position } from "./position.js";
import { PutBatcher } from "./put-batcher.js";
import { Queue } from "./queue.js";
import { Tail } from "./tail.js";
import type { ConsumeOptions, Consumer, RetryOptions, TailBatch } from "./types.js";

const DEFAULT_COMMIT_INTERVAL_MS = 1000;
const FINAL_COMMIT_TIMEOUT_MS = 10_000;
// A put stops counting after that time, so the tenants of a group without a leader do not stop the others' commits.
const MAX_CONCURRENT_PUTS = 128;
const MAX_PUT_COUNT_TIME_MS = 1000;
const MAX_CHECKED_CLAIMS = 16; // Are read to tell whether another worker has replaced this one.
// Limits the wait of a new consumer for the takeovers of existing ones, whose groups can lose their leaders.
// A predecessor that finds the new consumer must see that it has lost its tenants, or it would take this one over.
const MAX_CREATION_DELAY_MS = 1000;

/** A tenant that the worker has taken over. */
interface Claim {
  committed: Consumer;
  commitTime: number;
  handled: Position;
  /** It stays set after a failure, so no other commit follows. */
  isCommitting: boolean;
  lastPut?: Promise<Consumer>;
}

export class Worker {
  private readonly tail: Tail;
  private readonly batcher: PutBatcher;
  private readonly claims = new Map<string, Claim>();
  private readonly latestClaims: Claim[] = [];
  private readonly committers = new Set<Promise<void>>();
  private readonly putWaiters = new Queue<() => void>();
  private putCount = 0;
  /** Of existing consumers. */
  private takeoverCount = 0;
  private takeoversEnded = new Deferred();
  /** Aborted once the handler has ended, and once the last commits have timed out. */
  private readonly handling = new AbortController();
  private readonly committing = new AbortController();
  /** Until the caller has received them. */
  private readonly commitErrors = new Set<FairlogError>();

  constructor(
    private readonly dispatcher: Dispatcher,
    consumer: string,
    private readonly options: ConsumeOptions,
    private readonly retry: RetryOptions,
  ) {
    const { tenants, commitIntervalMs = 0, part, streamPrefix, maxBytes, signal } = options;
    if (!consumer || !(commitIntervalMs >= 0)) {
      throw createArgumentError(
        `consumer is "${consumer}" and commitIntervalMs ${commitIntervalMs}, expected a name and 0 or more`,
      );
    }
    if (tenants !== undefined && !(Array.isArray(tenants) && tenants.length > 0 && !options.tenantPrefix)) {
      throw createArgumentError(
        `tenants is ${JSON.stringify(tenants)}, expected at least one name, and no tenantPrefix`,
      );
    }
    const positions = (tenants ?? []).map((tenant: string): [string, Position] => [tenant, new Position()]);
    const tenantPrefix = tenants ? undefined : (options.tenantPrefix ?? "");
    const tailOptions = { consumer, tenantPrefix, part, streamPrefix, maxBytes, signal, onError: this.reportError };
    this.batcher = new PutBatcher(dispatcher);
    this.tail = new Tail(dispatcher, positions, tailOptions, this.takeOver);
  }

  async run(handler: (batch: TailBatch) => unknown): Promise<void> {
    const errors: unknown[] = [];
    try {
      for await (const batch of this.tail.generateBatches(this.retry)) {
        if (batch.records.length > 0) await handler(batch);
        this.recordHandled(batch);
      }
    } catch (error) {
      const isStop = this.options.signal?.aborted && error instanceof FairlogError && error.reason === "TIMEOUT";
      if (!isStop) errors.push(error);
    }
    this.handling.abort();
    const timer = setTimeout(() => this.committing.abort(), FINAL_COMMIT_TIMEOUT_MS);
    await Promise.all(this.committers).finally(() => clearTimeout(timer));
    const [commitError] = this.commitErrors;
    if (commitError && commitError !== errors[0]) errors.push(commitError);
    if (errors.length > 1) throw new AggregateError(errors, `${errors[0]}; the last position was not committed`);
    if (errors.length > 0) throw errors[0];
  }

  private readonly reportError = async (error: FairlogError): Promise<void> => {
    const { onError, tenants } = this.options;
    this.commitErrors.delete(error);
    if (onError && error.reason !== "PERMISSION_DENIED") await onError(error);
    else if (error.reason !== "TENANT_NOT_FOUND" || tenants) throw error;
  };

  /** Repeats a put, with one key, until its outcome is known or `signal` is aborted. */
  private async putPosition(consumer: Consumer, signal: AbortSignal): Promise<Consumer> {
    const key = randomUUID();
    const stored = signal.aborted ? undefined : await this.batcher.tryPut(consumer, key);
    if (stored) return stored;
    if (this.putCount++ >= MAX_CONCURRENT_PUTS) await new Promise<void>((resolve) => this.putWaiters.push(resolve));
    const slot = new Deferred();
    void slot.promise.then(() => {
      this.putCount--;
      this.putWaiters.shift()?.();
    });
    const timer = setTimeout(slot.resolve, MAX_PUT_COUNT_TIME_MS);
    try {
      return await putConsumer(this.dispatcher, consumer, { timeoutMs: Infinity, signal }, key);
    } catch (error) {
      if (!(error instanceof OutcomeUnknownError && error.reason === "GENERATION_MISMATCH")) throw error;
      // The worker is fenced, whether or not an earlier attempt was stored before that.
      throw createMismatch(consumer, error.failure.currentGeneration, "has been changed");
    } finally {
      clearTimeout(timer);
      slot.resolve();
    }
  }

  private readonly takeOver = async (found: Consumer): Promise<Consumer> => {
    const claims = [...this.latestClaims];
    if (found.generation === 0n) {
      if (this.takeoverCount > 0) await waitForFirst([this.takeoversEnded.promise], MAX_CREATION_DELAY_MS);
      return this.claimTenant(found, claims);
    }
    if (this.takeoverCount++ === 0) this.takeoversEnded = new Deferred();
    try {
      return await this.claimTenant(found, claims);
    } finally {
      if (--this.takeoverCount === 0) this.takeoversEnded.resolve();
    }
  };

  /** Stores the consumer's own position, and returns the consumer that the put has replaced. */
  private async claimTenant(found: Consumer, claims: Claim[]): Promise<Consumer> {
    const { tenant, name, position } = found;
    const { signal } = this.handling;
    for (let current = found; ;) {
      checkStart(current);
      if (current.generation > 0n && (await this.hasLostClaim(name, claims))) {
        throw createMismatch(current, current.generation, "belongs to the worker that has replaced this one");
      }
      try {
        const committed = await this.putPosition(current, signal);
        if (current.generation > 0n && committed.position.logEpoch !== current.position.logEpoch) {
          checkStart({ ...committed, discardedOffset: committed.position.offset }); // A recovery followed the read.
        }
        const claim = { committed, commitTime: performance.now(), handled: committed.position, isCommitting: false };
        this.claims.set(tenant, claim);
        if (this.latestClaims.push(claim) > MAX_CHECKED_CLAIMS) this.latestClaims.shift();
        return current;
      } catch (error) {
        if (!(error instanceof FairlogError && error.reason === "GENERATION_MISMATCH")) throw error;
      }
      // The previous worker has committed meanwhile. If this read fails, so does the next put.
      const options = { ...this.retry, signal, tenants: [tenant], includeMissing: true };
      const [newest] = (await fetchLag(this.dispatcher, name, options).catch(() => undefined))?.consumers ?? [];
      if (newest?.position.tenantId === position.tenantId) current = newest;
    }
  }

  /** Reports whether another writer has changed one of `claims`. An idle worker does not notice that otherwise. */
  private async hasLostClaim(name: string, claims: Claim[]): Promise<boolean> {
    if (claims.length === 0) return false;
    const options = {
      ...this.retry,
      signal: this.handling.signal,
      tenants: claims.map((claim) => claim.committed.tenant),
    };
    const lag = await fetchLag(this.dispatcher, name, options).catch(() => undefined);
    for (const { position, generation } of lag?.consumers ?? []) {
      const claim = claims.find(({ committed }) => committed.position.tenantId === position.tenantId);
      // The generation can be that of this worker's unanswered put.
      const own = (await claim?.lastPut?.catch(() => undefined)) ?? claim?.committed;
      if (own && generation > own.generation) return true;
    }
    return false;
  }

  private recordHandled({ tenant, nextPosition }: TailBatch): void {
    const claim = this.claims.get(tenant) as Claim;
    claim.handled = nextPosition;
    if (claim.isCommitting) return;
    claim.isCommitting = true;
    const committer = this.commitPositions(claim).finally(() => this.committers.delete(committer));
    this.committers.add(committer);
  }

  private async commitPositions(claim: Claim): Promise<void> {
    const { commitIntervalMs = DEFAULT_COMMIT_INTERVAL_MS } = this.options;
    for (let position: Position | undefined; position !== claim.handled; claim.commitTime = performance.now()) {
      const due = new Deferred();
      const timer = startTimer(due.resolve, claim.commitTime + commitIntervalMs - performance.now());
      const unsubscribe = subscribeToAbort(this.handling.signal, due.resolve);
      await due.promise;
      clearTimeout(timer);
      unsubscribe();
      position = claim.handled;
      try {
        claim.lastPut = this.putPosition({ ...claim.committed, position }, this.committing.signal);
        claim.committed = await claim.lastPut;
      } catch (error) {
        if (!(error instanceof FairlogError)) throw error;
        const needsReport = this.handling.signal.aborted || this.tail.endTenant(error);
        if (needsReport && error.reason !== "TENANT_NOT_FOUND") this.commitErrors.add(error);
        return;
      }
    }
    claim.isCommitting = false;
  }
}

function createMismatch(consumer: Consumer, currentGeneration: bigint | undefined, cause: string): FairlogError {
  const failure = createRefusal(
    Reason.GENERATION_MISMATCH,
    `consumer "${consumer.name}" of tenant "${consumer.tenant}" ${cause}`,
  );
  return createConsumerError(consumer, { ...failure, currentGeneration });
}
