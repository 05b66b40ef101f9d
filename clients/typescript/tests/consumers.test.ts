/** Tests of consumers against three real nodes. */

import assert from "node:assert/strict";
import { after, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type FairlogError, type TailBatch } from "fairlog";
import { LocalCluster } from "../tools/local-cluster.js";
import { MockNode } from "./mock-node.js";

let cluster: LocalCluster;
let client: Client;
let tenant: string;

before(async () => {
  cluster = await LocalCluster.start("--groups", "2");
  client = new Client(cluster.clientOptions);
});

beforeEach(async () => {
  tenant = await cluster.createTenant();
});

after(async () => {
  await client.close();
  await cluster.stop();
});

function listData(batch: TailBatch): string[] {
  return batch.records.map((record) => record.data.toString());
}

test("generations fence a worker across a deletion", async () => {
  await client.append(tenant, ["1", "2", "3"]);
  const created = await client.putConsumer(tenant, "projector", 1, { expectedGeneration: 0, key: "k" });
  assert.deepEqual([created.generation, created.lag, created.discardedOffset], [1n, 2n, undefined]);
  assert.deepEqual(await client.putConsumer(tenant, "projector", 1, { expectedGeneration: 0, key: "k" }), created);
  await assert.rejects(client.putConsumer(tenant, "projector", 1, { expectedGeneration: 0 }), {
    name: "GenerationMismatchError",
    currentGeneration: 1n,
  });
  assert.deepEqual(await client.listConsumers(tenant), [created]);
  assert.deepEqual((await client.getConsumerLag("projector", { tenantPrefix: tenant })).consumers, [created]);
  const lag = await client.getConsumerLag("other", { tenants: [tenant, "missing"], includeMissing: true });
  assert.deepEqual([lag.consumers[0]?.lag, lag.errors.get("missing")?.reason], [3n, "TENANT_NOT_FOUND"]);
  await client.deleteConsumer(tenant, "projector");
  await assert.rejects(client.getConsumer(tenant, "projector"), { name: "ConsumerNotFoundError" });
  const { generation } = await client.putConsumer(tenant, "projector", created.position, { expectedGeneration: 0 });
  assert.equal(generation, 2n);
});

test("a tail follows a consumer and new tenants", async () => {
  await client.append(tenant, ["1", "2", "3", "4"], { streams: ["a1", "a1", "b", "a2"] });
  await client.putConsumer(tenant, "projector", 1, { expectedGeneration: 0 });
  const reasons: string[] = [];
  const onError = (error: FairlogError) => reasons.push(error.reason);
  const options = { consumer: "projector", tenantPrefix: tenant, streamPrefix: "a", heartbeatIntervalMs: 100, onError };
  const batches = client.tail({}, options);
  const receiveBatch = async () => (await batches.next()).value ?? assert.fail("the tail has ended");
  assert.deepEqual(listData(await receiveBatch()), ["2", "4"]);
  const heartbeat = await receiveBatch();
  assert.deepEqual([heartbeat.records, heartbeat.nextPosition.offset, heartbeat.endOffset], [[], 4n, 4n]);
  for (const data of ["first", "second"]) {
    await cluster.createTenant(`${tenant}-new`);
    await client.append(`${tenant}-new`, [data], { streams: ["a"] });
    let batch = await receiveBatch();
    while (batch.records.length === 0) batch = await receiveBatch();
    assert.deepEqual(listData(batch), [data]);
    await cluster.runCommand("tenant", "delete", `${tenant}-new`, "--yes");
  }
  await batches.return();
  assert.deepEqual(reasons, ["TENANT_NOT_FOUND"]);
});

test("consume commits only handled batches", async () => {
  const handled: string[] = [];
  const handleBatch = async (batch: TailBatch): Promise<void> => {
    if (listData(batch)[0] === "poison") throw new SyntaxError("poison");
    handled.push(...listData(batch));
    await client.append(tenant, ["poison"]);
  };
  await client.append(tenant, ["1"]);
  for (let count = 0; count < 2; count++) {
    const options = { tenants: [tenant], commitIntervalMs: 3_600_000 };
    await assert.rejects(client.consume("projector", handleBatch, options), SyntaxError);
  }
  assert.deepEqual(handled, ["1"]);
  assert.equal((await client.getConsumer(tenant, "projector")).position.offset, 1n);
});

test("consume reports a commit that fails during the last batch", async () => {
  for (const data of ["1", "2"]) await client.append(tenant, [data]);
  const controller = new AbortController();
  const handleBatch = async (batch: TailBatch): Promise<void> => {
    if (listData(batch)[0] === "1") return client.deleteConsumer(tenant, "projector");
    await sleep(1000); // The commit of the first batch fails meanwhile.
    controller.abort();
  };
  const options = { tenants: [tenant], commitIntervalMs: 300, maxBytes: 1, signal: controller.signal };
  await assert.rejects(client.consume("projector", handleBatch, options), { name: "GenerationMismatchError" });
});

test("consume commits many tenants", async () => {
  const tenants = await Promise.all([0, 1, 2, 3].map(() => cluster.createTenant()));
  await Promise.all(tenants.map((name) => client.append(name, ["1"])));
  const controller = new AbortController();
  let remainingCount = tenants.length;
  const options = { tenants, commitIntervalMs: 3_600_000, signal: controller.signal };
  await client.consume("projector", () => --remainingCount || controller.abort(), options);
  const { consumers } = await client.getConsumerLag("projector", { tenants });
  assert.deepEqual(
    consumers.map(({ generation, lag }) => [generation, lag]),
    tenants.map(() => [2n, 0n]),
  );
});

test("a successor fences a worker, and commits when it is stopped", async () => {
  const waitForGeneration = async (generation: bigint): Promise<void> => {
    while ((await client.listConsumers(tenant))[0]?.generation !== generation);
  };
  const replaced = client.consume("worker", () => {}, { tenantPrefix: tenant, commitIntervalMs: 0 });
  await waitForGeneration(1n);
  const controller = new AbortController();
  const options = { tenantPrefix: tenant, commitIntervalMs: 3_600_000, signal: controller.signal };
  const successor = client.consume("worker", () => controller.abort(), options);
  await waitForGeneration(2n);
  await Promise.all([
    assert.rejects(replaced, { name: "GenerationMismatchError" }),
    successor,
    client.append(tenant, ["1"]),
  ]);
  const { generation, lag } = await client.getConsumer(tenant, "worker");
  assert.deepEqual([generation, lag], [3n, 0n]);
});

test("consume ends with its signal during a takeover", async () => {
  await using node = await MockNode.start(); // It never answers a put.
  const controller = new AbortController();
  const worker = node.client.consume("projector", () => {}, { tenants: ["a"], signal: controller.signal });
  await node.putArrival;
  controller.abort();
  await worker;
});

test("a tail and a worker await onError", async () => {
  const onError = async (error: FairlogError): Promise<void> => {
    await sleep(1);
    throw error;
  };
  const expected = { name: "TenantNotFoundError" };
  await assert.rejects(client.tail({ missing: 0 }, { onError }).next(), expected);
  await assert.rejects(client.consume("projector", listData, { tenants: ["missing"], onError }), expected);
});
