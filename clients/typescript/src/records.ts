/** The parts that reads and tails share. */

import { createArgumentError } from "./errors.js";
import type * as log from "./generated/fairlog/v1/log_pb.js";
import type { LogRecord } from "./types.js";

const MAX_PAGE_BYTES = 16 << 20;

export function validateMaxBytes(maxBytes = 0): number {
  if (!Number.isInteger(maxBytes) || maxBytes < 0 || maxBytes > MAX_PAGE_BYTES) {
    throw createArgumentError(`maxBytes is ${maxBytes}, expected an integer of at most ${MAX_PAGE_BYTES}`);
  }
  return maxBytes;
}

/** Takes the fields of each append from its first record, which for a large append is the only one with headers. */
export function convertRecords(messages: log.Record[]): LogRecord[] {
  let first: LogRecord | undefined;
  return messages.map((message) => {
    const { offset, stream, streamVersion, appendFirstOffset, appendRecordCount } = message;
    const data = Buffer.from(message.data.buffer, message.data.byteOffset, message.data.length);
    if (first?.appendFirstOffset === appendFirstOffset) return { ...first, offset, data, stream, streamVersion };
    const { seconds = 0n, nanos = 0 } = message.commitTime ?? {};
    const commitTimeNs = seconds * 1_000_000_000n + BigInt(nanos);
    const commitTime = new Date(Number(commitTimeNs / 1_000_000n));
    const key = message.idempotencyKey || Buffer.from(message.binaryIdempotencyKey);
    const { headers } = message;
    first = {
      offset,
      data,
      stream,
      streamVersion,
      commitTime,
      commitTimeNs,
      key,
      headers,
      appendFirstOffset,
      appendRecordCount,
    };
    return first;
  });
}
