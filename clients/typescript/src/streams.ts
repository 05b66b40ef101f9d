/** The limits and the cost of an append's streams, as in docs/streams.md. */

import { isMap } from "node:util/types";
import { createArgumentError } from "./errors.js";
import { Reason } from "./generated/fairlog/v1/failure_pb.js";
import { measureText } from "./keys.js";
import { isPlainObject } from "./options.js";
import { convertUint64 } from "./position.js";
import type { AppendOptions } from "./types.js";

export const MAX_NAME_BYTES = 255;
const MAX_STREAM_COUNT = 100;
const MAX_RECORD_COUNT = 1000;
const MAX_TOTAL_NAME_BYTES = 64 << 10;
const STREAM_COST = 32;

interface StreamFields {
  streams: string[];
  expectedVersions: Record<string, bigint>;
  /** What the fields add to the append's cost. */
  cost: number;
}

/** Validates `name`, and returns its size in UTF-8. */
export function measureStreamName(name: string): number {
  const nameBytes = measureText(name, "a stream name");
  if (nameBytes === 0 || nameBytes > MAX_NAME_BYTES) {
    const quotedName = JSON.stringify(name.slice(0, 64));
    throw createArgumentError(`stream name ${quotedName} has ${nameBytes} bytes, expected 1 to ${MAX_NAME_BYTES}`);
  }
  if (name === "." || name === "..") throw createArgumentError(`stream name "${name}" is reserved`);
  return nameBytes;
}

/** Validates and copies the stream fields of an append. It returns undefined if both are empty. */
export function convertStreamFields(recordCount: number, options: AppendOptions): StreamFields | undefined {
  if (options.streams === undefined && options.expectedVersions === undefined) return undefined;
  const { streams = [], expectedVersions = {} } = options;
  if (!Array.isArray(streams)) throw new TypeError(`streams is of type ${typeof streams}, expected an array`);
  if (streams.length > 0 && streams.length !== recordCount) {
    throw createArgumentError(`streams has ${streams.length} names, expected one for each of ${recordCount} records`);
  }
  if (streams.length > MAX_RECORD_COUNT) {
    const message = `append has ${recordCount} records with streams, expected at most ${MAX_RECORD_COUNT}`;
    throw createArgumentError(message, Reason.TOO_LARGE);
  }
  const versions = convertVersions(expectedVersions);
  const names = [...streams, ...Object.keys(versions)];
  if (names.length === 0) return undefined;
  const nameBytes = names.reduce((sum, name) => sum + measureStreamName(name), 0);
  const streamCount = new Set(names).size;
  if (streamCount > MAX_STREAM_COUNT || nameBytes > MAX_TOTAL_NAME_BYTES) {
    const limits = `at most ${MAX_STREAM_COUNT} names and ${MAX_TOTAL_NAME_BYTES} bytes`;
    const sizes = `${streamCount} distinct names and ${nameBytes} bytes`;
    throw createArgumentError(`streams and expectedVersions have ${sizes}, expected ${limits}`, Reason.TOO_LARGE);
  }
  return { streams: [...streams], expectedVersions: versions, cost: nameBytes + names.length * STREAM_COST };
}

function convertVersions(versions: object): Record<string, bigint> {
  if (!isMap(versions) && !isPlainObject(versions)) {
    throw new TypeError(`expectedVersions is ${versions}, expected a plain object or a Map`);
  }
  const entries = isMap(versions) ? [...versions] : Object.entries(versions);
  return Object.fromEntries(entries.map(([name, version]) => [name, convertUint64(version, "an expected version")]));
}
