/** The options of each call. A misspelled one would otherwise drop a guarantee without an error. */

import type { ClientOptions } from "./client.js";
import type * as types from "./types.js";

/** The result of `typeof` for each option, or "any" if its conversion checks the type. */
type Schema<Options> = Record<keyof Options, "any" | "boolean" | "function" | "object" | "string">;

const RETRY: Schema<types.RetryOptions> = { timeoutMs: "any", attemptTimeoutMs: "any", maxAttempts: "any" };
const CALL: Schema<types.CallOptions> = { ...RETRY, signal: "object" };
const READ: Schema<types.ReadOptions> = { ...CALL, maxBytes: "any" };
const KEY: Schema<types.KeyOptions> = { ...CALL, tenantId: "any", firstSentTime: "any" };
const SELECTION: Schema<types.TenantSelection> = { tenantPrefix: "string", part: "object" };
const FOLLOW = {
  ...SELECTION,
  maxBytes: "any",
  signal: "object",
  streamPrefix: "string",
  onError: "function",
} as const;

const SCHEMAS = {
  Client: { ...RETRY, endpoints: "any", token: "any", tls: "object" } satisfies Schema<ClientOptions>,
  Position: { tenantId: "any", logEpoch: "any", offset: "any" },
  append: {
    ...KEY,
    afterKey: "any",
    afterPosition: "any",
    bulk: "boolean",
    expectedOffset: "any",
    expectedVersions: "any",
    fenceToken: "any",
    headers: "object",
    key: "any",
    onProgress: "function",
    streams: "any",
  } satisfies Schema<types.AppendOptions>,
  consume: { ...FOLLOW, tenants: "any", commitIntervalMs: "any" } satisfies Schema<types.ConsumeOptions>,
  createWriter: { ...CALL, maxPendingAppends: "any" } satisfies Schema<types.WriterOptions>,
  deleteConsumer: { ...CALL, expectedGeneration: "any" } satisfies Schema<types.DeleteConsumerOptions>,
  getConsumer: CALL,
  getConsumerLag: {
    ...CALL,
    ...SELECTION,
    tenants: "any",
    includeMissing: "boolean",
  } satisfies Schema<types.ConsumerLagOptions>,
  listConsumers: CALL,
  lookupKey: KEY,
  putConsumer: { ...CALL, expectedGeneration: "any", key: "string" } satisfies Schema<types.PutConsumerOptions>,
  read: READ,
  readStream: {
    ...READ,
    fromVersion: "any",
    backward: "boolean",
    tenantId: "any",
  } satisfies Schema<types.StreamOptions>,
  resolveKey: KEY,
  tail: { ...FOLLOW, consumer: "string", heartbeatIntervalMs: "any" } satisfies Schema<types.TailOptions>,
  trim: CALL,
};

export type Callee = keyof typeof SCHEMAS;

/** Any other object, such as a promise or a Map, has no entries, and would pass for an empty one. */
export function isPlainObject(value: unknown): boolean {
  return Object.prototype.toString.call(value) === "[object Object]";
}

/** Throws a `TypeError` unless `options` is an object with only options of `callee`. */
export function validateOptions(callee: Callee, options: object): void {
  if (!isPlainObject(options)) {
    throw new TypeError(`${callee} has options of type ${typeof options}, expected a plain object`);
  }
  const schema: Record<string, string> = SCHEMAS[callee];
  for (const name in options) {
    if (!Object.hasOwn(schema, name)) throw new TypeError(`${callee} has the unknown option ${name}`);
    const value: unknown = options[name as keyof object];
    if (schema[name] !== "any" && typeof value !== schema[name] && value !== undefined && value !== null) {
      throw new TypeError(`${name} is of type ${typeof value}, expected ${schema[name]}`);
    }
  }
}

/** Validates and copies the options of a call that reads them later, when the caller may have changed them. */
export function captureOptions<Options extends types.TenantSelection & { tenants?: readonly string[] }>(
  callee: Callee,
  options: Options,
): Options {
  validateOptions(callee, options);
  const entries = Object.keys(SCHEMAS[callee]).map((name) => [name, options[name as keyof Options]]);
  const { part, tenants } = options;
  return {
    ...Object.fromEntries(entries),
    part: part && { ...part },
    tenants: Array.isArray(tenants) ? [...tenants] : tenants,
  };
}
