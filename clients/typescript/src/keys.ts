/** Idempotency keys, and the times at which they were first sent. */

import { isUtf8 } from "node:buffer";
import { randomUUID } from "node:crypto";
import { isDate, isUint8Array } from "node:util/types";
import { type Timestamp, timestampFromDate } from "@bufbuild/protobuf/wkt";
import { createArgumentError } from "./errors.js";
import type { Key } from "./types.js";

const MAX_KEY_BYTES = 255;
const UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;
const MIN_KEY_TIME = Date.UTC(2020, 0); // A key with an earlier time only resembles a UUIDv7.
const NO_BYTES = new Uint8Array();

/** Returns a new idempotency key: a UUIDv7 string. */
export function generateKey(): string {
  const digits = Date.now().toString(16).padStart(12, "0");
  return `${digits.slice(0, 8)}-${digits.slice(8)}-7${randomUUID().slice(15)}`;
}

/** Returns the UTF-8 size of the argument `name`. A lone surrogate is refused, because UTF-8 would replace it. */
export function measureText(text: unknown, name: string): number {
  if (typeof text !== "string") throw new TypeError(`${name} is of type ${typeof text}, expected a string`);
  if (!text.isWellFormed()) throw createArgumentError(`${name} has a lone surrogate, expected well-formed Unicode`);
  return Buffer.byteLength(text);
}

/** Validates `key`, and returns a copy that is a string if it is UTF-8. */
export function normalizeKey(key: Key, name: string): Key {
  const keyBytes = isUint8Array(key) ? key.length : measureText(key, name);
  if (keyBytes === 0 || keyBytes > MAX_KEY_BYTES) {
    throw createArgumentError(`${name} has ${keyBytes} bytes, expected 1 to ${MAX_KEY_BYTES}`);
  }
  if (typeof key === "string") return key;
  return isUtf8(key) ? Buffer.from(key).toString() : Buffer.from(key);
}

/** Returns the values of the string field and of the binary field of a normalized `key`. */
export function splitKey(key: Key): [string, Uint8Array] {
  return typeof key === "string" ? [key, NO_BYTES] : ["", key];
}

/** Returns the time in a `key` that is a UUIDv7, which an earlier process may have sent. */
export function findCreationTime(key: Key | undefined): Date | undefined {
  if (typeof key !== "string" || !UUID_V7.test(key)) return undefined;
  const time = Number.parseInt(key.slice(0, 8) + key.slice(9, 13), 16);
  return time >= MIN_KEY_TIME && time < Date.now() ? new Date(time) : undefined;
}

export function convertDate(date: Date, name: string): Timestamp {
  if (!isDate(date) || Number.isNaN(date.getTime())) throw new TypeError(`${name} is ${date}, expected a valid Date`);
  return timestampFromDate(date);
}
