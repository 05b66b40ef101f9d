/** The errors of failed calls. */

import { create } from "@bufbuild/protobuf";
import { type Failure, FailureSchema, Outcome, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { Position } from "./position.js";
import type { Key } from "./types.js";

/** A failed call. It is exactly one of `NotStoredError`, `OutcomeUnknownError` and `KeyConflictError`. */
export abstract class FairlogError extends Error {
  /** The cause of the last attempt's failure. */
  readonly reason: keyof typeof Reason;
  /** The protobuf message, with the outcome of the whole call. */
  declare readonly failure: Failure;
  tenant = "";
  /** 0 if the request was never sent. */
  tenantId = 0n;
  /** The idempotency key of an append. Other calls have an empty one. */
  key: Key = "";
  /** When an append's key was first sent. */
  firstSentTime?: Date;

  constructor(failure: Failure, options?: { cause?: unknown }) {
    const reason = (Reason[failure.reason] ?? "REASON_UNSPECIFIED") as keyof typeof Reason;
    super(`${reason}: ${failure.message}`, options);
    this.name = new.target.name;
    this.reason = reason;
    Object.defineProperty(this, "failure", { value: failure });
  }

  /** Keeps `JSON.stringify`, which loggers call, from throwing at a bigint. */
  toJSON(): object {
    return { ...this, message: this.message, tenantId: String(this.tenantId) };
  }

  protected getPosition(offset: bigint): Position {
    return new Position({ tenantId: this.tenantId, logEpoch: this.failure.logEpoch, offset });
  }
}

/** The call had no effect: none of its attempts was stored, or ever will be. */
export class NotStoredError extends FairlogError {
  readonly outcome = "NOT_STORED";
}

/** The append may be stored, now or later. Repeat it with the same key, or call `resolveKey`. */
export class OutcomeUnknownError extends FairlogError {
  readonly outcome = "UNKNOWN";
}

/** The key is stored with other records. */
export class KeyConflictError extends FairlogError {
  /** The offset of the append that is stored under the key. */
  get firstOffset(): bigint {
    return this.failure.firstOffset;
  }

  /** The number of that append's records. */
  get recordCount(): number {
    return this.failure.recordCount;
  }
}

/** The request is invalid or too large. */
export class InvalidArgumentError extends NotStoredError {
  declare readonly reason: "INVALID_ARGUMENT" | "TOO_LARGE";
}

/** The tenant does not exist, or the tenant of the given ID was deleted. */
export class TenantNotFoundError extends NotStoredError {
  declare readonly reason: "TENANT_NOT_FOUND";
}

/** The tenant is over its share. */
export class ThrottledError extends NotStoredError {
  /** The time to wait before a retry. */
  get retryAfterMs(): number {
    return getRetryAfterMs(this.failure);
  }
}

/** `expectedOffset` is not the end of the log. */
export class OffsetMismatchError extends NotStoredError {
  /** The end of the log. */
  get endPosition(): Position {
    return this.getPosition(this.failure.endOffset);
  }
}

/** A stream's version differs from that in `expectedVersions`. */
export class VersionMismatchError extends NotStoredError {
  /** The version of each stream in `expectedVersions`, as of one moment during the call. */
  get currentVersions(): Readonly<Record<string, bigint>> {
    return this.failure.currentVersions;
  }
}

/** A consumer's generation differs from `expectedGeneration`. */
export class GenerationMismatchError extends NotStoredError {
  /** 0 if the consumer does not exist. */
  get currentGeneration(): bigint {
    return this.failure.currentGeneration ?? 0n;
  }
}

/** The tenant has no consumer of that name. */
export class ConsumerNotFoundError extends NotStoredError {
  declare readonly reason: "NOT_EXISTS";
}

/** A read began below the start of the log, or at a trimmed version of a stream. */
export class OffsetTrimmedError extends NotStoredError {
  /** The position of the first retained record. */
  get startPosition(): Position {
    return this.getPosition(this.failure.startOffset);
  }
}

/** A recovery or a restore has discarded records before a position. */
export class PositionDiscardedError extends NotStoredError {
  /** Of the records that were read or stored, those before this position are still in the log. */
  get endPosition(): Position {
    return this.getPosition(this.failure.endOffset);
  }
}

const REFUSAL_TYPES: { [reason in Reason]?: new (failure: Failure, options?: { cause?: unknown }) => FairlogError } = {
  [Reason.GENERATION_MISMATCH]: GenerationMismatchError,
  [Reason.INVALID_ARGUMENT]: InvalidArgumentError,
  [Reason.KEY_CONFLICT]: KeyConflictError,
  [Reason.NOT_EXISTS]: ConsumerNotFoundError,
  [Reason.OFFSET_MISMATCH]: OffsetMismatchError,
  [Reason.OFFSET_TRIMMED]: OffsetTrimmedError,
  [Reason.POSITION_DISCARDED]: PositionDiscardedError,
  [Reason.TENANT_NOT_FOUND]: TenantNotFoundError,
  [Reason.THROTTLED]: ThrottledError,
  [Reason.TOO_LARGE]: InvalidArgumentError,
  [Reason.VERSION_MISMATCH]: VersionMismatchError,
};

/** Returns the error of a `failure` that has the outcome of a whole call. */
export function createError(failure: Failure, cause?: unknown): FairlogError {
  const isRefused = failure.outcome === Outcome.NOT_STORED;
  const ErrorType = isRefused ? (REFUSAL_TYPES[failure.reason] ?? NotStoredError) : OutcomeUnknownError;
  return new ErrorType(failure, cause === undefined ? {} : { cause });
}

export function createRefusal(reason: Reason, message: string): Failure {
  return create(FailureSchema, { outcome: Outcome.NOT_STORED, reason, message });
}

export function createUnknownFailure(reason: Reason, message: string): Failure {
  return create(FailureSchema, { outcome: Outcome.UNKNOWN, reason, message });
}

export function createArgumentError(message: string, reason = Reason.INVALID_ARGUMENT): FairlogError {
  return createError(createRefusal(reason, message));
}

export function getRetryAfterMs({ retryAfter }: Failure): number {
  return retryAfter ? Number(retryAfter.seconds) * 1000 + retryAfter.nanos / 1e6 : 0;
}
