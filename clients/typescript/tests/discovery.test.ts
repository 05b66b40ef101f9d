/** Tests of a tail's search for tenants, against a scripted node. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { FairlogError } from "fairlog";
import { Outcome, Reason } from "fairlog/v1/failure_pb";
import { type FailureFields, MockNode } from "./mock-node.js";

/** Returns the reasons of the tenant's errors, and then the offset of its first record. */
async function listEvents(failure: FailureFields, eventCount: number): Promise<(string | bigint | undefined)[]> {
  await using node = await MockNode.start();
  node.tailFailure = { outcome: Outcome.NOT_STORED, ...failure } as FailureFields;
  const events: (string | bigint | undefined)[] = [];
  const controller = new AbortController();
  const onError = (error: FairlogError) => events.push(error.reason) === eventCount && controller.abort();
  const batches = node.client.tail({}, { consumer: "projector", tenantPrefix: "", onError, signal: controller.signal });
  const batch = await batches.next().catch(() => undefined);
  await batches.return();
  return batch ? [...events, batch.value?.records[0]?.offset] : events;
}

test("a tail skips only trimmed records that precede it", async () => {
  const trim = { reason: Reason.OFFSET_TRIMMED, logEpoch: 1n };
  assert.deepEqual(await listEvents({ ...trim, startOffset: 1n }, 1), [1n]);
  assert.deepEqual(await listEvents({ ...trim, startOffset: 2n }, 1), ["OFFSET_TRIMMED"]);
});

test("a tail follows a tenant whose deletion is lost", { timeout: 20_000 }, async () => {
  assert.deepEqual(await listEvents({ reason: Reason.TENANT_NOT_FOUND }, 2), ["TENANT_NOT_FOUND", 0n]);
});
