/** The state of one request across its attempts, and the failures of attempts. */

import { createArgumentError, createError, type FairlogError } from "./errors.js";
import { type Failure, Outcome, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { measureText } from "./keys.js";
import type { Route } from "./router.js";
import type { CallOptions, RetryOptions } from "./types.js";

const MAX_TENANT_BYTES = 128;
const RETRY_OPTION_NAMES = ["timeoutMs", "attemptTimeoutMs", "maxAttempts"] as const;
export const DEFAULT_TIMEOUTS = { timeoutMs: 30_000, attemptTimeoutMs: 5000 };

/** Replaces the tenant of a call that any node serves. */
export const ANY_NODE = Symbol("any node");

/** The node that was asked cannot serve the call. */
export const ROUTING_REASONS = new Set([
  Reason.NOT_LEADER,
  Reason.UNAVAILABLE,
  Reason.LEADERSHIP_LOST,
  Reason.CONNECTION_LOST,
]);
/** A later attempt can succeed without a change by the caller. */
export const TRANSIENT_REASONS = new Set([
  ...ROUTING_REASONS,
  Reason.TENANT_MOVING,
  Reason.THROTTLED,
  Reason.TIMEOUT,
  Reason.INTERNAL,
]);
/** Another token may be accepted. A token for a deleted tenant stays valid, and gets TENANT_NOT_FOUND. */
export const TOKEN_REASONS = new Set([Reason.UNAUTHENTICATED, Reason.PERMISSION_DENIED, Reason.TENANT_NOT_FOUND]);

/** The failure of one attempt. `token` is the one that the node has judged, if any. It never reaches the user. */
export class AttemptError {
  constructor(
    readonly failure: Failure,
    readonly token?: string,
  ) {}
}

export function validateRetryOptions(options: RetryOptions): void {
  for (const name of RETRY_OPTION_NAMES) {
    const value = options[name];
    if (value !== undefined && !(typeof value === "number" && value > 0)) {
      throw new RangeError(`${name} is ${value}, expected a positive number`);
    }
  }
}

/** Returns the limits of `options`, and those of `defaults` where it has none. */
export function mergeOptions(defaults: CallOptions, options: CallOptions): CallOptions {
  validateRetryOptions(options);
  return {
    timeoutMs: options.timeoutMs ?? defaults.timeoutMs,
    attemptTimeoutMs: options.attemptTimeoutMs ?? defaults.attemptTimeoutMs,
    maxAttempts: options.maxAttempts ?? defaults.maxAttempts,
    signal: options.signal ?? defaults.signal,
  };
}

/** One request of the user. Times are those of `performance.now()`. */
export class Call {
  /** Empty if the call goes to any node. */
  readonly tenant: string;
  readonly timeoutMs: number;
  readonly attemptTimeoutMs: number;
  readonly maxAttempts: number;
  readonly signal?: AbortSignal;
  /** The route of the current attempt. */
  route!: Route;
  /** The call fails instead of following the name to another tenant. */
  isPinned: boolean;
  attemptDeadline?: number;
  /** The sends that can have an effect and that no node has refused. The outcome is unknown unless this is 0. */
  openSendCount = 0;
  /** Set once the current attempt is aborted. */
  abortFailure?: Failure;
  /** Set once the whole call is aborted. */
  finalFailure?: Failure;
  private readonly hasGivenTenantId: boolean;
  private interruptWait?: (failure: Failure) => void;

  /** `tenantId` is fixed at the first send, so that a retry cannot reach a new tenant of the same name. */
  constructor(
    tenant: string | typeof ANY_NODE,
    public tenantId: bigint,
    options: CallOptions,
    defaults = DEFAULT_TIMEOUTS,
  ) {
    this.tenant = tenant === ANY_NODE ? "" : tenant;
    const tenantBytes = measureText(this.tenant, "tenant");
    if ((tenantBytes === 0 && tenant !== ANY_NODE) || tenantBytes > MAX_TENANT_BYTES) {
      throw createArgumentError(`tenant has ${tenantBytes} bytes, expected 1 to ${MAX_TENANT_BYTES}`);
    }
    this.hasGivenTenantId = this.isPinned = tenantId !== 0n;
    this.timeoutMs = options.timeoutMs ?? Math.max(defaults.timeoutMs, options.attemptTimeoutMs ?? 0);
    this.attemptTimeoutMs = options.attemptTimeoutMs ?? defaults.attemptTimeoutMs;
    this.maxAttempts = options.maxAttempts ?? Infinity;
    this.signal = options.signal;
  }

  /**
   * Waits for `promise` unless the attempt is aborted first. Every wait of an attempt goes through this method.
   * An abort calls `onAbort` synchronously, which can return a more precise failure.
   */
  waitFor<T>(promise: Promise<T>, onAbort?: (failure: Failure) => Failure): Promise<T> {
    return new Promise((resolve, reject) => {
      promise.then(resolve, reject);
      this.interruptWait = (failure) => reject(new AttemptError(onAbort?.(failure) ?? failure));
      if (this.abortFailure) this.interruptWait(this.abortFailure);
    });
  }

  abortAttempt(failure: Failure): void {
    if (this.abortFailure) return;
    this.abortFailure = failure;
    this.interruptWait?.(failure);
  }

  abortCall(failure: Failure): void {
    this.finalFailure ??= failure;
    this.abortAttempt(failure);
  }

  endAttempt(): void {
    this.abortFailure = this.interruptWait = undefined;
  }

  /** Records the failure of a send that is counted in `openSendCount`. */
  recordAnswer(failure: Failure): void {
    if (failure.outcome === Outcome.NOT_STORED) this.openSendCount--;
  }

  /** Returns the time until the current attempt ends. */
  getRemainingMs(now: number): number {
    if (this.attemptDeadline === undefined) return Math.min(this.attemptTimeoutMs, this.timeoutMs);
    return this.attemptDeadline - now;
  }

  /** Returns 0 for an epoch that would pass for the present tenant's beside the ID that the client adds. */
  omitAmbiguousEpoch(logEpoch: bigint): bigint {
    return !this.hasGivenTenantId && logEpoch === this.route.ambiguousLogEpoch ? 0n : logEpoch;
  }

  /** Returns the error that ends the call. A refusal says nothing about an earlier attempt. */
  createError(lastFailure: Failure, cause: unknown = this.signal?.reason): FairlogError {
    const failure = { ...lastFailure, outcome: Outcome.NOT_STORED };
    if (this.openSendCount > 0 && failure.reason !== Reason.KEY_CONFLICT) {
      failure.outcome = Outcome.UNKNOWN;
      failure.message += " (an attempt may have taken effect)";
    }
    return Object.assign(createError(failure, cause), { tenant: this.tenant, tenantId: this.tenantId });
  }
}
