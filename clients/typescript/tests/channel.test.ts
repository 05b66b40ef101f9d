/** Tests of connections whose handshake never ends. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { on, once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";
import { Client } from "fairlog";

async function startSilentServer(context: TestContext) {
  const server = createServer((socket) => socket.on("error", () => {}).resume()).listen(0, "127.0.0.1");
  const connections = on(server, "connection");
  await once(server, "listening");
  context.after(() => server.close());
  const acceptSocket = async (): Promise<Socket> => (await connections.next()).value[0];
  return { endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`], acceptSocket };
}

function waitForClose(socket: Socket): Promise<unknown> {
  return new Promise((resolve) => socket.on("close", resolve));
}

for (const tls of [undefined, {}]) {
  test(`a handshake ends after its timeout, and with the client (TLS: ${Boolean(tls)})`, async (context) => {
    context.mock.timers.enable({ apis: ["setInterval"] });
    const { endpoints, acceptSocket } = await startSilentServer(context);
    const client = new Client({ endpoints, token: "t", tls, timeoutMs: Infinity });
    const outcome = assert.rejects(client.append("t", ["a"]), /the client is closed/);
    const firstClosed = waitForClose(await acceptSocket());
    for (let seconds = 0; seconds < 20; seconds++) context.mock.timers.tick(1000);
    await firstClosed;
    const secondClosed = waitForClose(await acceptSocket());
    await client.close();
    await Promise.all([secondClosed, outcome]);
  });
}

test("close destroys a socket that is not connected yet", async () => {
  // A name lookup stands for an unanswered SYN, which a loopback address cannot have. Both precede the connection.
  const program = `
    require("node:dns").lookup = () => setImmediate(() => client.close());
    const net = require("node:net"), { connect } = net;
    net.connect = (...parameters) => connect(...parameters).on("error", () => {}).on("close", () => console.log("closed"));
    const client = new (require("fairlog").Client)({ endpoints: ["node.invalid:1"], token: "t" });
    client.append("t", ["a"]).catch(() => {});`;
  const { stdout } = await promisify(execFile)(process.execPath, ["--eval", program], { cwd: __dirname });
  assert.equal(stdout, "closed\n");
});
