/** Sends a bulk append in chunks, as the leader grants credit. */

import { BinaryWriter } from "@bufbuild/protobuf/wire";
import type { Append } from "./append.js";
import { WINDOW_FULL } from "./append-stream.js";
import { Deferred } from "./async.js";
import { AttemptError } from "./call.js";
import { getRetryAfterMs } from "./errors.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { LogService, type UploadResponse } from "./generated/fairlog/v1/log_pb.js";
import type { Node } from "./node.js";
import { Slots } from "./slots.js";
import type { AppendResult } from "./types.js";

const MAX_CHUNK_BYTES = 64 << 10;
const MAX_HOLD_DURATION_MS = 1000; // The hint of a large upload does not hold the tenant's small ones back for longer.

/** Keeps the excess uploads of a throttled tenant waiting, because their refusals would occupy the event loop. */
export class Uploader {
  /** Each limits the number of one tenant's uploads from its first THROTTLED on, until it has none. */
  private readonly windows = new Map<string, Slots>();

  async sendAppend(append: Append, node: Node): Promise<AppendResult> {
    const window = this.windows.get(append.tenant) ?? new Slots(Infinity);
    this.windows.set(append.tenant, window);
    // A later start would probably end as unknown.
    if (!(await window.acquire(append, append.getRemainingMs(performance.now()) / 2)))
      throw new AttemptError(WINDOW_FULL);
    const release = (): void => {
      window.release();
      if (window.usedCount === 0) this.windows.delete(append.tenant);
    };
    try {
      const result = await uploadAppend(append, node);
      window.limit++;
      release();
      return result;
    } catch (error) {
      if (error instanceof AttemptError && error.failure.reason === Reason.THROTTLED) {
        window.limit = Math.max(Math.min(window.limit, window.usedCount) >> 1, 1);
        setTimeout(release, Math.min(getRetryAfterMs(error.failure), MAX_HOLD_DURATION_MS)).unref();
      } else {
        release();
      }
      throw error;
    }
  }
}

let xxhash: Promise<{ create64(): { update(input: Uint8Array): unknown; digest(): bigint } }> | undefined;

async function computeDigest(body: Uint8Array): Promise<bigint> {
  xxhash ??= import("xxhash-wasm").then((module) => module.default());
  const hash = (await xxhash).create64();
  // WebAssembly memory grows to the largest input, and never shrinks.
  for (let start = 0; start < body.length; start += MAX_CHUNK_BYTES) {
    hash.update(body.subarray(start, start + MAX_CHUNK_BYTES));
  }
  return hash.digest();
}

/** Sends one attempt. Without its last chunk an upload cannot be stored, so until then it counts as unsent. */
async function uploadAppend(append: Append, node: Node): Promise<AppendResult> {
  await append.waitFor(node.connectChannel("upload"));
  const { records } = append.request;
  const body = records.reduce((writer, record) => writer.bytes(record), new BinaryWriter()).finish();
  const digest = await append.waitFor(computeDigest(body));
  const token = node.session.fetchToken();
  const answer = new Deferred<Failure | undefined>();
  let sentBytes = 0;
  let isEnded = false;

  function applyResponse({ result, grantedBytes }: UploadResponse): void {
    if (result) answer.resolve(append.applyResult(result));
    isEnded ||= result !== undefined;
    while (!isEnded && sentBytes < Math.min(grantedBytes, body.length)) {
      const chunk = body.subarray(sentBytes, Math.min(grantedBytes, sentBytes + MAX_CHUNK_BYTES));
      const endBytes = sentBytes + chunk.length;
      sentBytes = endBytes;
      if (sentBytes === body.length) append.openSendCount++;
      // A microtask keeps an exception of the user's callback out of gRPC.
      rpc.write({ chunk }, () => queueMicrotask(() => isEnded || append.onProgress?.(endBytes, body.length)));
    }
  }

  const rpc = node.openStream("upload", LogService.method.upload, token, applyResponse, answer.resolve);
  try {
    const request = { ...append.prepareRequest(performance.now()), records: [] };
    rpc.write({ header: { append: request, recordCount: records.length, bodyBytes: body.length, digest } });
    const failure = await append.waitFor(answer.promise);
    if (!failure) return append.result as AppendResult;
    if (sentBytes === body.length) append.recordAnswer(failure);
    throw new AttemptError(failure, token);
  } finally {
    isEnded = true;
    rpc.cancel();
  }
}
