// Uses fairlog through a gRPC client that is generated from its .proto files, and checks each answer.
// It talks to one node, which forwards each call to the tenant's leader. Creates a new tenant.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { durationMs, timestampDate, timestampNow } from "@bufbuild/protobuf/wkt";
import { ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";

import { ClusterService } from "./generated/fairlog/v1/cluster_pb.js";
import { type Failure, FailureSchema, Outcome, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { type AppendResponse, KeyResponse_State, LogService } from "./generated/fairlog/v1/log_pb.js";

const { FAIRLOG_ENDPOINTS: endpoints, FAIRLOG_TOKEN: token } = process.env;
assert(endpoints && token, "FAIRLOG_ENDPOINTS and FAIRLOG_TOKEN must be set");
const baseUrl = `http://${endpoints.split(",")[0]}`;
const sessionManager = new Http2SessionManager(baseUrl);
const transport = createGrpcTransport({
  baseUrl,
  sessionManager,
  defaultTimeoutMs: 10_000,
  interceptors: [
    (next) => (request) => {
      request.header.set("authorization", `Bearer ${token}`);
      return next(request);
    },
  ],
});
const log = createClient(LogService, transport);

/** Returns the Failure of a call. An append whose error has none has an unknown outcome. */
function getFailure(error: unknown): Failure | undefined {
  return ConnectError.from(error).findDetails(FailureSchema)[0];
}

/** Appends with up to 10 attempts under one key, so that at most one is stored. */
async function appendRecords(tenant: string, idempotencyKey: string, texts: string[]): Promise<AppendResponse> {
  const request = { tenant, idempotencyKey, records: texts.map((text) => Buffer.from(text)), firstSentTime: timestampNow() };
  let isUnknown = false;
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await log.append(request);
    } catch (error) {
      const failure = getFailure(error);
      const isRefusal = failure?.outcome === Outcome.NOT_STORED;
      isUnknown ||= !isRefusal;
      if (attemptCount === 10 || (isRefusal && !failure.retryAfter)) {
        // A refusal says nothing about an earlier attempt.
        throw isUnknown ? new Error(`outcome of key ${idempotencyKey} is unknown: call resolveKey with its firstSentTime, ${timestampDate(request.firstSentTime).toISOString()}`, { cause: error }) : error;
      }
      await sleep(failure?.retryAfter ? durationMs(failure.retryAfter) : 100);
    }
  }
}

const { name: tenant, tenantId } = await createClient(ClusterService, transport).createTenant({ name: `typescript-${randomUUID()}` });

const stored = await appendRecords(tenant, "payment-1", ["debit", "credit"]);
assert.deepEqual([stored.firstOffset, stored.recordCount], [0n, 2]);
assert.equal((await appendRecords(tenant, "payment-1", ["debit", "credit"])).duplicate, true);
await assert.rejects(appendRecords(tenant, "payment-1", ["other"]), (error) => getFailure(error)?.reason === Reason.KEY_CONFLICT);
assert.equal((await log.resolveKey({ tenant, tenantId, idempotencyKey: "payment-1" })).state, KeyResponse_State.STORED);

const page = await log.read({ tenant, offset: 0n });
assert.deepEqual(page.records.map((record) => Buffer.from(record.data).toString()), ["debit", "credit"]);

await appendRecords(tenant, "payment-2", ["refund"]);
// The tenant ID and the epoch identify the log that the offset belongs to.
const position = { tenant, tenantId: page.tenantId, logEpoch: page.logEpoch, offset: page.nextOffset };
for await (const response of log.tail({ positions: [position] })) {
  assert.deepEqual(response.records.map((record) => record.idempotencyKey), ["payment-2"]);
  break;
}
sessionManager.abort();
console.log(`appended, deduplicated, resolved, read and tailed tenant ${tenant}`);
