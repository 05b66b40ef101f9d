/** Tests of a name that leads to the wrong node. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { Client } from "fairlog";
import { LocalCluster } from "../tools/local-cluster.js";

test("a connection to the wrong node is replaced", async (context) => {
  const cluster = await LocalCluster.start("--groups", "1");
  context.after(() => cluster.stop());
  const tenant = await cluster.createTenant();
  await cluster.runCommand("group", "transfer-leader", "1", "1");

  const { endpoints } = cluster.clientOptions;
  let targetIndex = 1;
  const proxy = createServer((socket) => {
    pipeline(socket, connect(Number(endpoints[targetIndex]?.split(":")[1]), "127.0.0.1"), socket, () => {});
  });
  context.after(() => proxy.close());
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  await cluster.runCommand(
    "node",
    "update",
    "1",
    "--grpc-address",
    `127.0.0.1:${(proxy.address() as AddressInfo).port}`,
  );

  await using client = new Client({ ...cluster.clientOptions, endpoints: endpoints.slice(0, 1) });
  await assert.rejects(client.append(tenant, ["first"], { timeoutMs: 700 }), /leads to node 2, expected node 1/);
  targetIndex = 0;
  await client.append(tenant, ["second"]);
  assert.deepEqual(
    (await client.read(tenant)).records.map((record) => record.data.toString()),
    ["second"],
  );
});
