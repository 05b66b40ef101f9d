/** The values that calls take and return. */

import type { FairlogError } from "./errors.js";
import type { Offset, Position } from "./position.js";

/** An idempotency key of 1 to 255 bytes. A result has bytes only if the key is not UTF-8. */
export type Key = string | Uint8Array;

/** The data of a record. A string is stored as UTF-8. */
export type RecordData = string | Uint8Array;

/** The version of a stream. A number must be a safe integer. */
export type Version = bigint | number;

/** The limits of a call. Redirects and the wait for a leader are part of one attempt. */
export interface RetryOptions {
  /** Limit of the call. The default is 30 s, and 600 s for a bulk append. */
  timeoutMs?: number;
  /** Limit of one attempt. The default is 5 s, 120 s for a bulk append, and `timeoutMs` for a read. */
  attemptTimeoutMs?: number;
  /** The default is no limit. */
  maxAttempts?: number;
}

export interface CallOptions extends RetryOptions {
  /** Ends the call with its true outcome. The error has the reason TIMEOUT, and the signal's reason as its `cause`. */
  signal?: AbortSignal;
}

export interface AppendOptions extends CallOptions {
  /** The idempotency key. The default is `generateKey()`. */
  key?: Key;
  /** At most 16 entries, of 4 KiB in total. */
  headers?: Readonly<Record<string, string>>;
  /** The stream of each record: 1 to 255 bytes of UTF-8. The append then has at most 1,000 records. */
  streams?: readonly string[];
  /** Stores the append only if these streams have these versions. With `streams`, at most 100 distinct names. */
  expectedVersions?: Readonly<Record<string, Version>> | ReadonlyMap<string, Version>;
  /** Stores the append only if this is the end of the log. */
  expectedOffset?: Position | Offset;
  /** Stores the append only after the one with this key. */
  afterKey?: Key;
  /** The position after an earlier append or read. This append fails if a recovery has discarded a record before it. */
  afterPosition?: Position;
  /** The token from `resolveKey`, if that has fenced `key`. */
  fenceToken?: bigint;
  /** When `key` was first sent. The default is the time in a key that is a UUIDv7, and otherwise now. */
  firstSentTime?: Date;
  /** If not 0, it must be the ID of the tenant. */
  tenantId?: bigint;
  /** Uploads the append in the bulk class whatever its size. */
  bulk?: boolean;
  /** Called after each chunk of a bulk append. */
  onProgress?: (sentBytes: number, totalBytes: number) => void;
}

/** An append that is stored on a majority of its replicas. */
export interface AppendResult {
  firstOffset: bigint;
  recordCount: number;
  /** An earlier attempt or call stored the append. */
  duplicate: boolean;
  /** The position after the append. */
  nextPosition: Position;
  key: Key;
  firstSentTime: Date;
}

/** Take `tenantId` and `firstSentTime` from the append's error. */
export interface KeyOptions extends CallOptions {
  tenantId?: bigint;
  /** Without it or a UUIDv7 key, a missing key is EXPIRED once the tenant has forgotten any key. */
  firstSentTime?: Date;
}

export interface StoredKey {
  state: "STORED";
  firstOffset: bigint;
  recordCount: number;
  tenantId: bigint;
}

/** The tenant no longer holds keys that old. */
export interface ExpiredKey {
  state: "EXPIRED";
  tenantId: bigint;
}

/** NOT_STORED is final: no earlier attempt can be stored, and a new one must have `fenceToken`. */
export type ResolveKeyResult = StoredKey | ExpiredKey | { state: "NOT_STORED"; fenceToken: bigint; tenantId: bigint };

/** NOT_FOUND is not final: a delayed attempt can still be stored. */
export type LookupKeyResult = StoredKey | ExpiredKey | { state: "NOT_FOUND"; tenantId: bigint };

/** A committed record. The fields from `commitTime` on describe its append. */
export interface LogRecord {
  offset: bigint;
  /** A view of the response's buffer. Copy it to keep a small record of a large page. */
  data: Buffer;
  /** Empty for a record without a stream. */
  stream: string;
  /** Counts from 1 in each stream. It is 0 without a stream. */
  streamVersion: bigint;
  /** `commitTimeNs`, rounded down to milliseconds. */
  commitTime: Date;
  /** Nanoseconds since the Unix epoch. */
  commitTimeNs: bigint;
  key: Key;
  headers: Readonly<Record<string, string>>;
  appendFirstOffset: bigint;
  appendRecordCount: number;
}

export interface ReadOptions extends CallOptions {
  /** The default is 1 MiB, and the maximum 16 MiB. A page exceeds it only if its first append does. */
  maxBytes?: number;
}

/** Records up to an append boundary. The log continues while `nextPosition.offset` is below `endOffset`. */
export interface Page {
  records: LogRecord[];
  nextPosition: Position;
  startOffset: bigint;
  endOffset: bigint;
}

export interface StreamOptions extends ReadOptions {
  /** The first version to return. The default, 0, is the oldest retained one, or the newest with `backward`. */
  fromVersion?: Version;
  /** The versions descend. */
  backward?: boolean;
  /** If not 0, it must be the ID of the tenant. Take it from the `endPosition` of the previous page. */
  tenantId?: bigint;
}

/** Records of one stream, with consecutive versions. */
export interface StreamPage {
  records: LogRecord[];
  /** The stream's current version, even if its records are trimmed. It is 0 if the stream has never had a record. */
  version: bigint;
  /** `fromVersion` of the next page. */
  nextVersion: bigint;
  /** Whether the stream continues at `nextVersion`, in the direction of the read. */
  hasMore: boolean;
  /** The position at which the stream had `version`. An append that depends on it can pass it as `afterPosition`. */
  endPosition: Position;
}

/** Selects tenants of the token. */
export interface TenantSelection {
  /** Selects those whose names start with it. The empty prefix selects all. */
  tenantPrefix?: string;
  /** Selects part `index`, from 0, of `count` parts. A tenant's part depends only on its name and `count`. */
  part?: { index: number; count: number };
}

/**
 * A tail follows the selected tenants, including new ones, beside its positions.
 * Only `tenantPrefix` selects tenants, and the empty one selects all.
 */
export interface TailOptions extends TenantSelection, Pick<ReadOptions, "maxBytes" | "signal"> {
  /** Gives the position of each selected tenant, and of each with `new Position()`. The tail does not change it. */
  consumer?: string;
  /** Omits the records whose stream does not start with it. A batch can then have only a `nextPosition`. */
  streamPrefix?: string;
  /** 100 to 600,000. An idle tenant then has a batch without records at the start and in each interval. */
  heartbeatIntervalMs?: number;
  /**
   * Receives an error that ends one tenant while the others go on, and is awaited.
   * Without it, the iterator throws that error.
   */
  onError?: (error: FairlogError) => unknown;
}

/** Whole appends of one tenant, and the position at which to resume after them. */
export interface TailBatch {
  tenant: string;
  records: LogRecord[];
  nextPosition: Position;
  /** The log's end when the node took the records from it. */
  endOffset: bigint;
}

/** By default, `consume` processes every tenant of the token, including new ones. */
export interface ConsumeOptions extends Omit<TailOptions, "consumer" | "heartbeatIntervalMs"> {
  /** Replaces `tenantPrefix` and `part`. */
  tenants?: readonly string[];
  /** The shortest time between two commits of one tenant. The default is 1,000. */
  commitIntervalMs?: number;
}

/** A named position in one tenant's log. */
export interface Consumer {
  tenant: string;
  name: string;
  /** That of the next record to process. */
  position: Position;
  /** It rises with each put, and never repeats for a name, even after a deletion. */
  generation: bigint;
  /** The number of records from `position` to `endOffset`. */
  lag: bigint;
  startOffset: bigint;
  endOffset: bigint;
  /** Set from a recovery or a restore until the next put: records from this offset on can have been discarded. */
  discardedOffset?: bigint;
}

export interface PutConsumerOptions extends CallOptions {
  /** The consumer's generation, or 0 to create it. */
  expectedGeneration: bigint | number;
  /** Identifies the put in its retries. The default is random. */
  key?: string;
}

export interface DeleteConsumerOptions extends CallOptions {
  /** If set and not 0, it must be the consumer's generation. */
  expectedGeneration?: bigint | number;
}

export interface ConsumerLagOptions extends TenantSelection, CallOptions {
  /** Replaces `tenantPrefix` and `part`. */
  tenants?: readonly string[];
  /** Also selects the tenants without the consumer, with generation 0 and their oldest retained record. */
  includeMissing?: boolean;
}

/** A consumer in many tenants. */
export interface ConsumerLag {
  /** Sorted by tenant. */
  consumers: Consumer[];
  /** The selected tenants that could not be read, such as those of a group without a leader. */
  errors: Map<string, FairlogError>;
}

/** An append's limits start once its predecessor is stored. `signal` fails the first pending append. */
export interface WriterOptions extends CallOptions {
  /** The default is 1,024. */
  maxPendingAppends?: number;
}

export type SubmitOptions = Omit<AppendOptions, "afterKey" | "signal">;
