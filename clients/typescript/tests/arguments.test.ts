/** Tests that need no node. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, generateKey, Position } from "fairlog";

const endpoints = ["127.0.0.1:1"];

test("an invalid append names its cause", async () => {
  await using client = new Client({ endpoints, token: "t" });
  const cases: [unknown, object, RegExp][] = [
    [[], {}, /0 records/],
    [Array(65_537).fill(""), {}, /65537 records/],
    [[Buffer.alloc(16 << 20), "a"], {}, /16777217 bytes/],
    ["payment", {}, /expected an array/],
    [[new Uint16Array(1)], {}, /expected a Uint8Array or a string/],
    [["\ud800"], {}, /lone surrogate/],
    [["a"], { key: "" }, /key has 0 bytes/],
    [["a"], { key: "é".repeat(128) }, /key has 256 bytes/],
    [["a"], { key: "\udc00" }, /lone surrogate/],
    [["a"], { key: 7 }, /key is of type number/],
    [["a"], { idempotencyKey: "k" }, /unknown option idempotencyKey/],
    [["a"], { headers: { name: "x".repeat(4093) } }, /4097 bytes/],
    [["a"], { headers: { name: 1 } }, /value is of type number/],
    [["a"], { headers: new Map([["a", "b"]]) }, /plain object/],
    [["a"], { firstSentTime: new Date(Number.NaN) }, /valid Date/],
    [["a"], { expectedOffset: 2 ** 53 }, /safe integer/],
    [["a"], { expectedOffset: null }, /null/],
    [["a"], { streams: "s" }, /streams is of type string/],
    [["a"], { streams: [7] }, /stream name is of type number/],
    [["a"], { streams: ["s", "s"] }, /streams has 2 names/],
    [["a"], { streams: ["é".repeat(128)] }, /has 256 bytes/],
    [Array(1001).fill(""), { streams: Array(1001).fill("s") }, /1001 records with streams/],
    [Array(258).fill(""), { streams: Array(258).fill("s".repeat(255)) }, /65790 bytes/],
    [["a"], { streams: ["s"], expectedVersions: { ...Array(100).fill(0) } }, /101 distinct/],
    [["a"], { expectedVersions: { "..": 0 } }, /reserved/],
    [["a"], { expectedVersions: { s: -1 } }, /expected version is the number -1/],
    [["a"], { expectedVersions: { s: undefined } }, /expected version is the undefined/],
    [["a"], { expectedVersions: Promise.resolve({ s: 1 }) }, /plain object or a Map/],
    [["a"], { fenceToken: 1n << 64n }, /fenceToken/],
    [["a"], { tenantId: 1n, afterPosition: new Position({ tenantId: 2n }) }, /tenant IDs 1 and 2/],
    [["a"], { timeoutMs: Number.NaN }, /timeoutMs is NaN/],
  ];
  for (const [records, options, expectedMessage] of cases) {
    // The signal keeps an append that passes validation from using the network.
    await assert.rejects(
      client.append("t", records as [], { ...options, signal: AbortSignal.abort() }),
      expectedMessage,
    );
  }
});

test("every call refuses options that it does not know", async () => {
  await using client = new Client({ endpoints, token: "t" });
  const calls: Record<string, (options: never) => unknown> = {
    append: (options) => client.append("t", ["a"], options),
    consume: (options) => client.consume("c", () => {}, options),
    createWriter: (options) => client.createWriter("t", options),
    deleteConsumer: (options) => client.deleteConsumer("t", "c", options),
    getConsumer: (options) => client.getConsumer("t", "c", options),
    getConsumerLag: (options) => client.getConsumerLag("c", options),
    listConsumers: (options) => client.listConsumers("t", options),
    lookupKey: (options) => client.lookupKey("t", "k", options),
    putConsumer: (options) => client.putConsumer("t", "c", 0, options),
    read: (options) => client.read("t", 0, options),
    readStream: (options) => client.readStream("t", "s", options),
    resolveKey: (options) => client.resolveKey("t", "k", options),
    tail: (options) => client.tail({ t: 0 }, options),
    trim: (options) => client.trim("t", 0, options),
  };
  const methodNames = Object.getOwnPropertyNames(Client.prototype).filter((name) => !Object.hasOwn(calls, name));
  assert.deepEqual(methodNames, ["constructor", "close"]);
  calls.Client = (options) => new Client(options);
  calls.Position = (options) => new Position(options);
  calls.submit = (options) => client.createWriter("t").submit(["a"], options);
  await client.close(); // A call that passes validation fails at once.
  for (const [name, call] of Object.entries(calls)) {
    await assert.rejects(async () => call({ backwards: true } as never), /unknown option backwards/, name);
    for (const options of [5, new Map(), Promise.resolve({})]) {
      await assert.rejects(async () => call(options as never), /expected a plain object/, name);
    }
  }
  await assert.rejects(client.readStream("t", "s", { backward: "false" as never }), /backward is of type string/);
});

test("invalid endpoints are refused", () => {
  for (const invalid of [[], "127.0.0.1:7400", ["node1"], ["http://node1:7400"], ["a:1,b:2"]]) {
    assert.throws(() => new Client({ endpoints: invalid as string[], token: "t" }), /host:port/);
  }
});

test("generated keys are distinct UUIDs with the current time", () => {
  const startTime = Date.now();
  const keys = new Set(Array.from({ length: 1000 }, generateKey));
  assert.equal(keys.size, 1000);
  for (const key of keys) {
    assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
    const time = Number.parseInt(key.slice(0, 13).replace("-", ""), 16);
    assert.ok(startTime <= time && time <= Date.now());
  }
});

test("a position parses only three unsigned 64-bit integers", () => {
  const validFields = ["0", "17", String(2n ** 64n - 1n)];
  const fields = [...validFields, "", "-1", " 1", "1\n", "0x1", "1:1", "٣", String(2n ** 64n)];
  for (const parts of fields.flatMap((a) => fields.flatMap((b) => fields.map((c) => [a, b, c])))) {
    const text = parts.join(":");
    if (parts.every((part) => validFields.includes(part))) assert.equal(String(Position.parse(text)), text);
    else assert.throws(() => Position.parse(text), RangeError);
  }
});
