/** Tests of connections whose handshake never ends. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import dns from "node:dns/promises";
import { on, once } from "node:events";
import net, { type AddressInfo, createServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";
import { Client } from "fairlog";
import { MockNode } from "./mock-node.js";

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

/** Returns the output of `program`, which has the modules `net` and `fairlog`, and must exit by itself. */
async function runProgram(program: string): Promise<string> {
  const source = `const net = require("node:net"), fairlog = require("fairlog"), { connect } = net; ${program}`;
  const options = { cwd: __dirname, env: {} }; // Without the variables of a proxy.
  return (await promisify(execFile)(process.execPath, ["--expose-gc", "--eval", source], options)).stdout;
}

test("close destroys a socket that is not connected yet", async () => {
  // A name lookup stands for an unanswered SYN, which a loopback address cannot have. Both precede the connection.
  const output = await runProgram(`
    const lookup = () => setImmediate(() => { gc(); client.close(); });
    net.connect = (options, callback) =>
      connect({ ...options, host: "node.invalid", lookup }, callback).on("close", () => console.log("closed"));
    const client = new fairlog.Client({ endpoints: ["127.0.0.1:1"], token: "t" });
    client.append("t", ["a"]).catch(() => {});`);
  assert.equal(output, "closed\n");
});

test("a client that is closed during the resolution of an IP address dials nothing", async () => {
  const output = await runProgram(`
    let dialCount = 0;
    net.connect = () => { dialCount++; return new net.Socket(); };
    const { createResolver } = require("@grpc/grpc-js").experimental;
    const { prototype } = createResolver({ scheme: "dns", path: "[::1]:1" }, () => {}, {}).constructor;
    const { startResolution } = prototype;
    prototype.startResolution = function () {
      startResolution.call(this);
      queueMicrotask(() => client.close().then(() => setTimeout(() => console.log(dialCount), 50)));
    };
    const client = new fairlog.Client({ endpoints: ["127.0.0.1:1"], token: "t" });
    client.append("t", ["a"]).catch(() => {});`);
  assert.equal(output, "0\n");
});

test("a channel does not keep the sockets of its failed dials", async () => {
  const output = await runProgram(`
    const sockets = [], lookup = (_, __, callback) => setImmediate(callback, new Error("injected"));
    net.connect = (options, callback) => {
      const socket = connect({ ...options, host: "node.invalid", lookup }, callback);
      if (sockets.push(new WeakRef(socket)) === 3) {
        setImmediate(() => { gc(); console.log(sockets[0].deref() ? "kept" : "freed"); client.close(); });
      }
      return socket;
    };
    const client = new fairlog.Client({ endpoints: ["127.0.0.1:1"], token: "t", timeoutMs: Infinity });
    client.append("t", ["a"]).catch(() => {});`);
  assert.equal(output, "freed\n");
});

test("a client passes a silent address of its endpoint's name", async (context) => {
  await using node = await MockNode.start();
  const { endpoints } = await startSilentServer(context);
  const [silentPort, nodePort] = [...endpoints, node.address].map((address) => Number(address.split(":")[1]));
  const addresses = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  context.mock.method(dns, "lookup", async () => addresses);
  // Only Linux has a second loopback address, so the two servers differ in their ports.
  const connect = net.connect;
  context.mock.method(net, "connect", (options: net.TcpNetConnectOpts, callback: () => void) => {
    const port = options.host === "127.0.0.1" ? nodePort : silentPort;
    return connect({ ...options, host: "127.0.0.1", port: port as number }, callback);
  });
  await using client = new Client({ endpoints: ["nodes.invalid:1"], token: "t" });
  void node.receiveAppend().then((request) => node.storeAppend(request));
  await client.append("t", ["a"]);
});

test("close destroys a socket whose proxy has not answered", async () => {
  const output = await runProgram(`
    const http = require("node:http"), { request } = http;
    const proxy = net.createServer((socket) => socket.once("data", async () => {
      await client.close();
      setImmediate(() => process.stdout.write(String(tunnel.socket.destroyed), () => process.exit()));
    }));
    let client, tunnel;
    http.request = (options) => (tunnel = request(options));
    proxy.listen(0, "127.0.0.1", () => {
      process.env.https_proxy = "http://127.0.0.1:" + proxy.address().port;
      client = new fairlog.Client({ endpoints: ["node.invalid:1"], token: "t" });
      client.append("t", ["a"]).catch(() => {});
    });`);
  assert.equal(output, "true");
});
