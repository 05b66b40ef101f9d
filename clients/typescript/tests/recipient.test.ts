/** Tests of a name that leads to the wrong node. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { Client } from "fairlog";
import { LocalCluster } from "../tools/local-cluster.js";

/**
 * Returns a client whose first append has failed with `expectedMessage`, and its tenant.
 * On a busy machine, that append can end before the wrong node has answered, or reach another leader.
 */
async function createRefusedClient(cluster: LocalCluster, expectedMessage: RegExp): Promise<[Client, string]> {
  let message = "";
  for (let clientCount = 0; clientCount < 30; clientCount++) {
    const tenant = await cluster.createTenant();
    await cluster.runCommand("group", "transfer-leader", "1", "1");
    const client = new Client({ ...cluster.clientOptions, endpoints: cluster.clientOptions.endpoints.slice(0, 1) });
    message = await client.append(tenant, ["first"], { timeoutMs: 700 }).then(
      () => "the append through the wrong address succeeded",
      (error: unknown) => String(error),
    );
    if (expectedMessage.test(message)) return [client, tenant];
    await client.close();
  }
  assert.fail(`last error = ${message}, expected ${expectedMessage}`);
}

test("a connection to the wrong node is replaced", async (context) => {
  const cluster = await LocalCluster.start("--groups", "1");
  context.after(() => cluster.stop());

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

  const [refusedClient, tenant] = await createRefusedClient(cluster, /leads to node 2, expected node 1/);
  await using client = refusedClient;
  targetIndex = 0;
  await client.append(tenant, ["second"]);
  assert.deepEqual(
    (await client.read(tenant)).records.map((record) => record.data.toString()),
    ["second"],
  );
});
