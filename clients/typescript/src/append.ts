/** The call of an append. */

import { isUint8Array } from "node:util/types";
import { create } from "@bufbuild/protobuf";
import { Call, DEFAULT_TIMEOUTS, mergeOptions } from "./call.js";
import { createArgumentError, createRefusal, createUnknownFailure, type FairlogError } from "./errors.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import * as log from "./generated/fairlog/v1/log_pb.js";
import { convertDate, findCreationTime, generateKey, measureText, normalizeKey, splitKey } from "./keys.js";
import { isPlainObject, validateOptions } from "./options.js";
import { convertPosition, convertUint64, Position } from "./position.js";
import { convertStreamFields } from "./streams.js";
import type { AppendOptions, AppendResult, CallOptions, Key, RecordData } from "./types.js";

// The limits and the cost model of docs/api.md.
const MAX_RECORD_COUNT = 65_536;
const MAX_PAYLOAD_BYTES = 16 << 20;
const MAX_HEADER_COUNT = 16;
const MAX_HEADER_BYTES = 4 << 10;
const APPEND_COST = 256;
const RECORD_COST = 16;
const MAX_POINT_COST = 64 << 10;

const BULK_TIMEOUTS = { timeoutMs: 600_000, attemptTimeoutMs: 120_000 };
const MAX_UINT32 = 2 ** 32 - 1;
const STREAMS_UNSUPPORTED = createRefusal(
  Reason.FAILED_PRECONDITION,
  "the tenant's leader runs a release without streams: upgrade every node first",
);

/** A validated append with a copy of its records. Validation keeps a bad one from breaking a shared stream. */
export class Append extends Call {
  readonly cost: number;
  readonly key: Key;
  readonly request: log.AppendRequest;
  readonly onProgress: AppendOptions["onProgress"];
  readonly afterPosition?: Position;
  /** Of any send, even one whose attempt has ended. */
  result?: AppendResult;
  private readonly logEpoch: bigint;
  /** The default is set at the first send: after a long backlog, the key would otherwise look expired. */
  private firstSentTime?: Date;

  constructor(tenant: string, records: readonly RecordData[], options: AppendOptions, defaults: CallOptions) {
    validateOptions("append", options);
    const payloadBytes = measureRecords(records) + measureHeaders(options.headers);
    const streamFields = convertStreamFields(records.length, options);
    const cost = payloadBytes + APPEND_COST + records.length * RECORD_COST + (streamFields?.cost ?? 0);
    const isBulk = Boolean(options.bulk) || cost > MAX_POINT_COST;
    const expected = options.expectedOffset === undefined ? undefined : convertPosition(options.expectedOffset);
    const after = options.afterPosition === undefined ? undefined : convertPosition(options.afterPosition);
    const tenantId = mergeTenantId(mergeTenantId(convertUint64(options.tenantId ?? 0n, "tenantId"), expected), after);
    super(tenant, tenantId, mergeOptions(defaults, options), isBulk ? BULK_TIMEOUTS : DEFAULT_TIMEOUTS);

    this.cost = cost;
    this.onProgress = options.onProgress;
    this.logEpoch = expected?.logEpoch ?? 0n;
    const givenKey = options.key === undefined ? undefined : normalizeKey(options.key, "key");
    this.key = givenKey ?? generateKey();
    this.afterPosition = after;

    const request = create(log.AppendRequestSchema);
    request.tenant = tenant;
    request.records = records.map((record) => Buffer.from(record));
    request.bulk = isBulk;
    const firstSentTime = options.firstSentTime ?? findCreationTime(givenKey);
    if (firstSentTime !== undefined) {
      request.firstSentTime = convertDate(firstSentTime, "firstSentTime");
      this.firstSentTime = new Date(firstSentTime);
    }
    request.fenceToken = convertUint64(options.fenceToken ?? 0n, "fenceToken");
    if (streamFields) {
      // A node that does not know these fields finds no key, and refuses the append instead of skipping the check.
      request.streamIdempotencyKey = Buffer.from(this.key);
      request.streams = streamFields.streams;
      request.expectedVersions = streamFields.expectedVersions;
    } else {
      [request.idempotencyKey, request.binaryIdempotencyKey] = splitKey(this.key);
    }
    if (options.headers) request.headers = { ...options.headers };
    if (expected) request.expectedOffset = expected.offset;
    if (after) [request.afterLogEpoch, request.afterOffset] = [after.logEpoch, after.offset];
    if (options.afterKey !== undefined) {
      [request.afterKey, request.binaryAfterKey] = splitKey(normalizeKey(options.afterKey, "afterKey"));
    }
    this.request = request;
  }

  /** Returns a copy of the request with the fields that depend on the attempt. */
  prepareRequest(now: number): log.AppendRequest {
    this.fixFirstSentTime();
    const request = { ...this.request };
    request.tenantId = this.tenantId;
    request.logEpoch = this.omitAmbiguousEpoch(this.logEpoch);
    // The node stops earlier than the client, so that an append that is still queued ends as a refusal.
    request.timeoutMs = Math.min(Math.max(Math.floor((this.getRemainingMs(now) * 7) / 8), 1), MAX_UINT32);
    return request;
  }

  /** Records the answer to a send if the append is stored, and otherwise returns its failure. */
  applyResult({ firstOffset, recordCount, duplicate, logEpoch, failure }: log.AppendResult): Failure | undefined {
    if (!recordCount)
      return failure ?? createUnknownFailure(Reason.INTERNAL, "the result has no record_count or failure");
    const nextPosition = new Position({ tenantId: this.tenantId, logEpoch, offset: firstOffset + BigInt(recordCount) });
    this.result = {
      firstOffset,
      recordCount,
      duplicate,
      nextPosition,
      key: this.key,
      firstSentTime: this.fixFirstSentTime(),
    };
    return undefined;
  }

  override createError(lastFailure: Failure, cause?: unknown): FairlogError {
    const isUnsupported =
      this.request.streamIdempotencyKey.length > 0 && lastFailure.message.startsWith("idempotency_key is empty");
    const error = super.createError(isUnsupported ? STREAMS_UNSUPPORTED : lastFailure, cause);
    return Object.assign(error, { key: this.key, firstSentTime: this.fixFirstSentTime() });
  }

  private fixFirstSentTime(): Date {
    this.firstSentTime ??= new Date();
    this.request.firstSentTime ??= convertDate(this.firstSentTime, "firstSentTime");
    return this.firstSentTime;
  }
}

function mergeTenantId(tenantId: bigint, position: Position | undefined): bigint {
  if (tenantId && position?.tenantId && position.tenantId !== tenantId) {
    throw createArgumentError(`append has the tenant IDs ${tenantId} and ${position.tenantId}, expected one`);
  }
  return tenantId || (position?.tenantId ?? 0n);
}

function measureRecords(records: readonly RecordData[]): number {
  if (!Array.isArray(records)) throw new TypeError(`records is of type ${typeof records}, expected an array`);
  if (records.length === 0 || records.length > MAX_RECORD_COUNT) {
    const reason = records.length ? Reason.TOO_LARGE : Reason.INVALID_ARGUMENT;
    throw createArgumentError(`append has ${records.length} records, expected 1 to ${MAX_RECORD_COUNT}`, reason);
  }
  let payloadBytes = 0;
  for (const record of records) {
    if (isUint8Array(record)) payloadBytes += record.length;
    else if (typeof record === "string") payloadBytes += measureText(record, "a record");
    else throw new TypeError(`a record is of type ${typeof record}, expected a Uint8Array or a string`);
  }
  if (payloadBytes > MAX_PAYLOAD_BYTES) {
    const message = `append has ${payloadBytes} bytes of records, expected at most ${MAX_PAYLOAD_BYTES}`;
    throw createArgumentError(message, Reason.TOO_LARGE);
  }
  return payloadBytes;
}

function measureHeaders(headers: AppendOptions["headers"]): number {
  if (!headers) return 0;
  if (!isPlainObject(headers)) throw new TypeError(`headers is ${headers}, expected a plain object`);
  const entries = Object.entries(headers);
  let headerBytes = 0;
  for (const [name, value] of entries) {
    headerBytes += measureText(name, "a header's name") + measureText(value, "a header's value");
  }
  if (entries.length > MAX_HEADER_COUNT || headerBytes > MAX_HEADER_BYTES) {
    const limits = `at most ${MAX_HEADER_COUNT} headers and ${MAX_HEADER_BYTES} bytes`;
    const message = `append has ${entries.length} headers of ${headerBytes} bytes, expected ${limits}`;
    throw createArgumentError(message, Reason.TOO_LARGE);
  }
  return headerBytes;
}
