import { createSecureContext, type SecureContextOptions } from "node:tls";
import { isDate, isMap } from "node:util/types";
import { Append } from "./append.js";
import { Call, DEFAULT_TIMEOUTS, mergeOptions } from "./call.js";
import { Worker } from "./consume.js";
import { convertConsumer, fetchLag, putConsumer } from "./consumers.js";
import { Dispatcher, sendUnary } from "./dispatcher.js";
import { KeyResponse_State, LogService } from "./generated/fairlog/v1/log_pb.js";
import { convertDate, normalizeKey, splitKey } from "./keys.js";
import { Session } from "./node.js";
import { type Callee, captureOptions, isPlainObject, validateOptions } from "./options.js";
import { convertPosition, convertUint64, type Offset, Position } from "./position.js";
import { convertRecords, validateMaxBytes } from "./records.js";
import { measureStreamName } from "./streams.js";
import { Tail } from "./tail.js";
import type * as types from "./types.js";
import { Writer } from "./writer.js";

const DEFAULT_MAX_PENDING_APPENDS = 1024;
const READ_TIMEOUTS = { ...DEFAULT_TIMEOUTS, attemptTimeoutMs: Infinity };

/** The limits are the defaults of each call. */
export interface ClientOptions extends types.RetryOptions {
  /** The gRPC addresses (host:port) of some nodes. The client discovers the others. */
  endpoints: readonly string[];
  /** The bearer token, or a synchronous function that returns the current one. */
  token: string | (() => string);
  /** Enables TLS: `{ ca }` for a private authority, or `{}` for those that Node.js trusts. The default is plaintext. */
  tls?: SecureContextOptions;
}

/**
 * A connection to a cluster, for any number of tenants and concurrent calls.
 * Creating it does no I/O, so a wrong address or token fails the first call. A failed call throws a `FairlogError`.
 */
export class Client {
  readonly #dispatcher: Dispatcher;
  readonly #defaults: types.RetryOptions;

  constructor(options: ClientOptions) {
    validateOptions("Client", options);
    const { endpoints, token, tls } = options;
    const isAddress = (endpoint: string): boolean => /^[^/, ]+:\d+$/.test(endpoint);
    if (!Array.isArray(endpoints) || endpoints.length === 0 || !endpoints.every(isAddress)) {
      throw new TypeError(`endpoints is ${JSON.stringify(endpoints)}, expected an array of at least one host:port`);
    }
    if (typeof token !== "string" && typeof token !== "function") {
      throw new TypeError(`token is of type ${typeof token}, expected a string or a function`);
    }
    const session = new Session(
      typeof token === "string" ? () => token : token,
      tls ? createSecureContext(tls) : undefined,
    );
    this.#dispatcher = new Dispatcher(session, endpoints);
    this.#defaults = mergeOptions({}, options);
  }

  /**
   * Stores 1 to 65,536 `records` of at most 16 MiB atomically. Concurrent appends are batched, and have no order.
   *
   * @throws {NotStoredError} No attempt of this call was stored, or ever will be.
   * @throws {VersionMismatchError} The `NotStoredError` of `expectedVersions`.
   * @throws {OutcomeUnknownError} The append may be stored. Repeat it with the error's key, or call `resolveKey`.
   * @throws {KeyConflictError} The key is stored with other records.
   */
  async append(
    tenant: string,
    records: readonly types.RecordData[],
    options: types.AppendOptions = {},
  ): Promise<types.AppendResult> {
    const append = new Append(tenant, records, options, this.#defaults);
    return await this.#dispatcher.runCall(append, this.#dispatcher.sendAppend);
  }

  /** Returns a writer that keeps appends in order. */
  createWriter(tenant: string, options: types.WriterOptions = {}): Writer {
    const limits = this.#checkOptions("createWriter", options);
    return new Writer(this.#dispatcher, tenant, options.maxPendingAppends ?? DEFAULT_MAX_PENDING_APPENDS, limits);
  }

  /**
   * Returns the final outcome of `key`, and fences it if it is not stored.
   * An error says nothing about the key: even `NotStoredError` only means that this query was refused.
   */
  resolveKey(tenant: string, key: types.Key, options: types.KeyOptions = {}): Promise<types.ResolveKeyResult> {
    return this.#queryKey("resolveKey", tenant, key, options) as Promise<types.ResolveKeyResult>;
  }

  /** Reports whether `key` is stored now, without fencing it. */
  lookupKey(tenant: string, key: types.Key, options: types.KeyOptions = {}): Promise<types.LookupKeyResult> {
    return this.#queryKey("lookupKey", tenant, key, options) as Promise<types.LookupKeyResult>;
  }

  /**
   * Returns a page of committed records. The log includes every append that was acknowledged before the call.
   *
   * @param position An earlier result's `nextPosition`, an offset, or the earliest commit time to return.
   */
  async read(
    tenant: string,
    position: Position | Offset | Date = 0n,
    options: types.ReadOptions = {},
  ): Promise<types.Page> {
    const limits = this.#checkOptions("read", options);
    const since = isDate(position) ? convertDate(position, "position") : undefined;
    const start = convertPosition(isDate(position) ? 0n : position);
    const maxBytes = validateMaxBytes(options.maxBytes);
    const call = new Call(tenant, start.tenantId, limits, READ_TIMEOUTS);
    const page = await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method.read, { ...describePosition(call, start), since, maxBytes }),
    );
    return {
      records: convertRecords(page.records),
      nextPosition: new Position({ tenantId: call.tenantId, logEpoch: page.logEpoch, offset: page.nextOffset }),
      startOffset: page.startOffset,
      endOffset: page.endOffset,
    };
  }

  /**
   * Returns a page of one stream. The stream includes every append that was acknowledged before the call.
   *
   * @throws {OffsetTrimmedError} The read is forward, and `fromVersion` is trimmed.
   */
  async readStream(tenant: string, stream: string, options: types.StreamOptions = {}): Promise<types.StreamPage> {
    const limits = this.#checkOptions("readStream", options);
    measureStreamName(stream);
    const fromVersion = convertUint64(options.fromVersion ?? 0n, "fromVersion");
    const maxBytes = validateMaxBytes(options.maxBytes);
    const request = { tenant, stream, fromVersion, backward: Boolean(options.backward), maxBytes };
    const tenantId = convertUint64(options.tenantId ?? 0n, "tenantId");
    const call = new Call(tenant, tenantId, limits, READ_TIMEOUTS);
    const { records, version, nextVersion, logEpoch, endOffset } = await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method.readStream, { ...request, tenantId: call.tenantId }),
    );
    return {
      records: convertRecords(records),
      version,
      nextVersion,
      hasMore: nextVersion > 0n && nextVersion <= version,
      endPosition: new Position({ tenantId: call.tenantId, logEpoch, offset: endOffset }),
    };
  }

  /** Drops the whole appends before `position`, and returns the log's new start offset. */
  async trim(tenant: string, position: Position | Offset, options: types.CallOptions = {}): Promise<bigint> {
    const end = convertPosition(position);
    const call = new Call(tenant, end.tenantId, this.#checkOptions("trim", options));
    const response = await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method.trim, describePosition(call, end)),
    );
    return response.startOffset;
  }

  /**
   * Follows tenants from their `positions`, and those that `options` select, with no gap or repeat, until no tenant is left.
   * Once it has reached a leader, it resumes after any node failure, leader change or move, with no time limit.
   */
  tail(
    positions: Readonly<Record<string, Position | Offset>> | ReadonlyMap<string, Position | Offset>,
    options: types.TailOptions = {},
  ): AsyncGenerator<types.TailBatch, void, undefined> {
    if (!isPlainObject(positions) && !isMap(positions)) {
      throw new TypeError("positions is not an object or a Map, expected a position for each tenant name");
    }
    const entries = isMap(positions)
      ? (positions as ReadonlyMap<string, Position | Offset>)
      : Object.entries(positions);
    return new Tail(this.#dispatcher, entries, captureOptions("tail", options)).generateBatches(this.#defaults);
  }

  /**
   * Awaits `handler` for the records from the consumer's positions on, and commits the position after each batch.
   * Each record is handled at least once, and a tenant's records in order.
   *
   * The call first takes each tenant over, which fences the previous worker. It resolves after `signal` is aborted, and
   * rejects with an error of `handler`, both after a last commit. Without `onError`, it also rejects with the error
   * that ends a tenant, such as `GenerationMismatchError`, except that of a deleted one which `tenants` lacks.
   */
  async consume(
    consumer: string,
    handler: (batch: types.TailBatch) => unknown,
    options: types.ConsumeOptions = {},
  ): Promise<void> {
    await new Worker(this.#dispatcher, consumer, captureOptions("consume", options), this.#defaults).run(handler);
  }

  /**
   * Stores `position` if the consumer has `expectedGeneration`, and returns the consumer with its next one.
   *
   * @throws {GenerationMismatchError} Another writer has changed the consumer. If an earlier attempt may have been
   * stored before that, the error is an `OutcomeUnknownError` with the reason "GENERATION_MISMATCH".
   */
  async putConsumer(
    tenant: string,
    name: string,
    position: Position | Offset,
    options: types.PutConsumerOptions,
  ): Promise<types.Consumer> {
    const limits = this.#checkOptions("putConsumer", options);
    const generation = convertUint64(options.expectedGeneration, "expectedGeneration");
    const consumer = { tenant, name, position: convertPosition(position), generation };
    return await putConsumer(this.#dispatcher, consumer, limits, options.key || undefined);
  }

  /** Returns a consumer's position, generation and lag, or throws `ConsumerNotFoundError`. It is linearizable. */
  async getConsumer(tenant: string, name: string, options: types.CallOptions = {}): Promise<types.Consumer> {
    const call = new Call(tenant, 0n, this.#checkOptions("getConsumer", options));
    const response = await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method.getConsumer, { tenant, name, tenantId: call.tenantId }),
    );
    return convertConsumer(response);
  }

  /** Returns all consumers of `tenant`, sorted by name. It is linearizable. */
  async listConsumers(tenant: string, options: types.CallOptions = {}): Promise<types.Consumer[]> {
    const call = new Call(tenant, 0n, this.#checkOptions("listConsumers", options));
    const response = await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method.listConsumers, { tenant, tenantId: call.tenantId }),
    );
    return response.consumers.map(convertConsumer);
  }

  /** Deletes a consumer, which fences its workers. */
  async deleteConsumer(tenant: string, name: string, options: types.DeleteConsumerOptions = {}): Promise<void> {
    const call = new Call(tenant, 0n, this.#checkOptions("deleteConsumer", options));
    const expectedGeneration = convertUint64(options.expectedGeneration ?? 0n, "expectedGeneration");
    await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method.deleteConsumer, {
        tenant,
        name,
        tenantId: call.tenantId,
        expectedGeneration,
      }),
    );
  }

  /** Returns a consumer in all tenants of the token, or in those that `options` select. */
  async getConsumerLag(name: string, options: types.ConsumerLagOptions = {}): Promise<types.ConsumerLag> {
    const merged = { ...captureOptions("getConsumerLag", options), ...mergeOptions(this.#defaults, options) };
    const { consumers, errors } = await fetchLag(this.#dispatcher, name, merged);
    return { consumers, errors };
  }

  /** Fails every unfinished call with its true outcome, and closes the connections, which keep the process alive. */
  close(): Promise<void> {
    return this.#dispatcher.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** Validates the options of `callee`, and returns its limits. */
  #checkOptions(callee: Callee, options: types.CallOptions): types.CallOptions {
    validateOptions(callee, options);
    return mergeOptions(this.#defaults, options);
  }

  async #queryKey(
    methodName: "resolveKey" | "lookupKey",
    tenant: string,
    key: types.Key,
    options: types.KeyOptions,
  ): Promise<types.ResolveKeyResult | types.LookupKeyResult> {
    const limits = this.#checkOptions(methodName, options);
    const [idempotencyKey, binaryIdempotencyKey] = splitKey(normalizeKey(key, "key"));
    const firstSentTime = options.firstSentTime && convertDate(options.firstSentTime, "firstSentTime");
    const request = { tenant, idempotencyKey, binaryIdempotencyKey, firstSentTime };
    const call = new Call(tenant, convertUint64(options.tenantId ?? 0n, "tenantId"), limits);
    const { state, firstOffset, recordCount, fenceToken } = await this.#dispatcher.runCall(call, (_, node) =>
      sendUnary(call, node, LogService.method[methodName], { ...request, tenantId: call.tenantId }),
    );
    const { tenantId } = call;
    if (state === KeyResponse_State.STORED) return { state: "STORED", firstOffset, recordCount, tenantId };
    if (state === KeyResponse_State.NOT_STORED) return { state: "NOT_STORED", fenceToken, tenantId };
    return { state: KeyResponse_State[state] as "EXPIRED" | "NOT_FOUND", tenantId };
  }
}

/** Returns the fields that name `position` in the request of the current attempt. */
function describePosition(call: Call, { logEpoch, offset }: Position) {
  return { tenant: call.tenant, tenantId: call.tenantId, logEpoch: call.omitAmbiguousEpoch(logEpoch), offset };
}
