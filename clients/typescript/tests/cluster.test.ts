/** Tests against three real nodes with TLS. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { after, before, beforeEach, test } from "node:test";
import { Client, type FairlogError, Position, type TailBatch } from "fairlog";
import { freezeProcess, LocalCluster } from "../tools/local-cluster.js";

let cluster: LocalCluster;
let client: Client;
let tenant: string;

before(async () => {
  cluster = await LocalCluster.start("--tls", "--groups", "2");
  client = new Client(cluster.clientOptions);
});

beforeEach(async () => {
  tenant = await cluster.createTenant();
});

after(async () => {
  await client.close();
  await cluster.stop();
});

async function readLog(): Promise<string[]> {
  const records = [];
  for (let position = new Position(); ;) {
    const page = await client.read(tenant, position);
    records.push(...page.records.map((record) => record.data.toString()));
    position = page.nextPosition;
    if (position.offset === page.endOffset) return records;
  }
}

async function receiveBatch(batches: AsyncIterator<TailBatch, void>): Promise<TailBatch> {
  return (await batches.next()).value ?? assert.fail("the tail has ended");
}

test("an append is read back with its key and headers", async () => {
  const headers = Object.fromEntries([
    ["näme", "\ufeffvälue"],
    ["__proto__", "text"],
  ]);
  for (const key of [Buffer.from([0xff]), "\ufeffkey"]) {
    const result = await client.append(tenant, ["debit", ""], { key, headers });
    const page = await client.read(tenant, result.firstOffset);
    assert.deepEqual(
      page.records.map((record) => [record.offset, record.data.toString(), record.key, record.headers]),
      [
        [result.firstOffset, "debit", key, headers],
        [result.firstOffset + 1n, "", key, headers],
      ],
    );
    assert.deepEqual(page.nextPosition, result.nextPosition);
  }
  const { records } = await client.read(tenant);
  assert.deepEqual((await client.read(tenant, records[0]?.commitTime)).records, records);
  assert.deepEqual((await client.read(tenant, new Date(Date.now() + 60_000))).records, []);
});

test("a key is stored once", async () => {
  await client.append(tenant, ["first"]);
  assert.equal((await client.append(tenant, ["a"], { key: "k" })).duplicate, false);
  assert.equal((await client.append(tenant, ["a"], { key: Buffer.from("k"), bulk: true })).duplicate, true);
  await assert.rejects(client.append(tenant, ["b"], { key: "k" }), { name: "KeyConflictError", firstOffset: 1n });
});

test("a resolved key needs its fence token", async () => {
  assert.equal((await client.lookupKey(tenant, "k")).state, "NOT_FOUND");
  const answer = await client.resolveKey(tenant, "k", { firstSentTime: new Date() });
  assert.equal(answer.state, "NOT_STORED");
  await assert.rejects(client.append(tenant, ["a"], { key: "k" }), { name: "NotStoredError", reason: "KEY_FENCED" });
  await client.append(tenant, ["a"], { key: "k", fenceToken: answer.fenceToken });
  assert.equal((await client.resolveKey(tenant, "k")).state, "STORED");
});

test("errors have the positions at which to continue", async () => {
  const { nextPosition } = await client.append(tenant, ["a"]);
  await assert.rejects(client.append(tenant, ["b"], { expectedOffset: 0 }), { endPosition: nextPosition });
  await client.append(tenant, ["b"], { expectedOffset: nextPosition });
  assert.equal(await client.trim(tenant, nextPosition), 1n);
  await assert.rejects(client.read(tenant), { name: "OffsetTrimmedError", startPosition: nextPosition });
});

test("the largest append is uploaded and read back", async () => {
  const body = randomBytes(16 << 20);
  const records = Array.from({ length: 65_536 }, (_, index) => body.subarray(index * 256, (index + 1) * 256));
  const headers = { h: "x".repeat(4000) };
  const progress: number[][] = [];
  await client.append(tenant, records, { headers, onProgress: (...sizes) => progress.push(sizes) });
  const page = await client.read(tenant);
  assert.ok(Buffer.concat(page.records.map((record) => record.data)).equals(body));
  assert.deepEqual(page.records.at(-1)?.headers, headers);
  assert.deepEqual(progress.at(-1), [65_536 * 258, 65_536 * 258]);
});

test("a writer keeps the order of unawaited submissions across duplicates and uploads", async () => {
  const records = Array.from({ length: 500 }, (_, index) => String(index).repeat(index % 97 === 0 ? 40_000 : 1));
  const indexes = records.flatMap((_, index) => (index % 7 === 0 ? [index, index - (index % 3)] : [index]));
  const writer = client.createWriter(tenant, { maxPendingAppends: 50 });
  const submissions = indexes.map((index) => writer.submit(records.slice(index, index + 1), { key: String(index) }));
  await writer.close();
  assert.deepEqual(await readLog(), records);
  assert.equal((await (await submissions.at(-1))?.result)?.firstOffset, 499n);
});

test("a writer stops at a failed append", async () => {
  const writer = client.createWriter(tenant, { maxPendingAppends: 2 });
  await writer.submit(["a"]);
  await writer.submit(["b"], { expectedOffset: 7 });
  const { result } = await writer.submit(["c"]);
  await assert.rejects(writer.submit(["d"]), { name: "NotStoredError", reason: "PREDECESSOR_MISSING" });
  await assert.rejects(result, { name: "NotStoredError", reason: "PREDECESSOR_MISSING" });
  await assert.rejects(writer.close(), { name: "OffsetMismatchError" });
  assert.deepEqual(await readLog(), ["a"]);
});

test("only calls without a position follow a reused name", async () => {
  const writer = client.createWriter(tenant);
  const position = (await (await writer.submit(["old"])).result).nextPosition;
  await cluster.runCommand("tenant", "delete", tenant, "--yes");
  await cluster.createTenant(tenant);
  const result = await client.append(tenant, ["new", "new"]);
  assert.deepEqual((await receiveBatch(client.tail({ [tenant]: 0 }))).nextPosition, result.nextPosition);
  await assert.rejects(client.read(tenant, position), { name: "TenantNotFoundError" });
  await assert.rejects(client.tail({ [tenant]: position }).next(), { name: "TenantNotFoundError" });
  const withoutId = new Position({ logEpoch: position.logEpoch, offset: 1 });
  await assert.rejects(client.tail({ [tenant]: withoutId }).next(), { name: "PositionDiscardedError" });
  await assert.rejects((await writer.submit(["old"])).result, { name: "TenantNotFoundError" });
  assert.deepEqual(await readLog(), ["new", "new"]);
});

test("a new writer follows a reused name", async () => {
  await client.append(tenant, ["old"]);
  await cluster.runCommand("tenant", "delete", tenant, "--yes");
  await cluster.createTenant(tenant);
  const writer = client.createWriter(tenant);
  for (let index = 0; index < 5; index++) await writer.submit(["new"]);
  await writer.close();
  assert.deepEqual(await readLog(), Array(5).fill("new"));
});

test("a tail reports a missing tenant, follows the others, and ends with its signal", async () => {
  const errors: FairlogError[] = [];
  const controller = new AbortController();
  const options = { signal: controller.signal, onError: (error: FairlogError) => errors.push(error) };
  const batches = client.tail({ missing: 0, [tenant]: 0 }, options);
  while (errors.length === 0) {
    const result = await client.append(tenant, ["a"]);
    assert.deepEqual((await receiveBatch(batches)).nextPosition, result.nextPosition);
  }
  setImmediate(() => controller.abort("shutdown"));
  await assert.rejects(batches.next(), { cause: "shutdown" });
  assert.deepEqual(
    errors.map((error) => [error.name, error.tenant]),
    [["TenantNotFoundError", "missing"]],
  );
});

test("close ends a waiting tail", async () => {
  const other = new Client(cluster.clientOptions);
  await other.append(tenant, ["a"]);
  const batches = other.tail({ [tenant]: 0 });
  await batches.next();
  await Promise.all([assert.rejects(batches.next(), /the client is closed/), other.close()]);
});

test("single attempts continue with a rotated token", async () => {
  const tokens = await Promise.all([1, 2, 3].map(() => cluster.runCommand("token", "create", "--tenant", tenant)));
  let index = 0;
  await using other = new Client({ ...cluster.clientOptions, token: () => tokens[index].token, maxAttempts: 1 });
  const batches = other.tail({ [tenant]: 0 });
  for (const { tokenId } of tokens) {
    const result = await other.append(tenant, ["a"]);
    assert.deepEqual((await receiveBatch(batches)).nextPosition, result.nextPosition);
    index = Math.min(index + 1, tokens.length - 1);
    await cluster.runCommand("token", "revoke", tokenId);
  }
  await assert.rejects(other.append(tenant, ["b"]), { name: "NotStoredError", reason: "UNAUTHENTICATED" });
  await assert.rejects(batches.next(), { reason: "UNAUTHENTICATED" });
});

test("open streams leave the previous cluster key", async (context) => {
  const own = await LocalCluster.start("--nodes", "1", "--groups", "1");
  context.after(() => own.stop());
  const name = await own.createTenant();
  let token = String(own.clientOptions.token);
  await using other = new Client({ ...own.clientOptions, token: () => token, maxAttempts: 1 });
  const batches = other.tail({ [name]: 0 });
  const appendAndListKeys = async (): Promise<{ lastUseTime: string }[]> => {
    const result = await other.append(name, ["a"]);
    assert.deepEqual((await receiveBatch(batches)).nextPosition, result.nextPosition);
    return (await own.runCommand("key", "list", "--token", token)).keys;
  };
  await own.runCommand("key", "add", own.keyFile);
  while ((await appendAndListKeys()).length < 2);
  const flags = ["--all-tenants", "--scopes", "admin", "--cluster-key-file", own.keyFile];
  token = (await own.runCommand("token", "create", ...flags)).token;
  const deadline = Date.now() + 30_000;
  for (;;) {
    const [oldTime = 0, newTime = 0] = (await appendAndListKeys()).map((key) => Date.parse(key.lastUseTime));
    if (newTime - oldTime > 2000) break;
    assert.ok(oldTime < deadline, "the previous key is still in use after 30 s");
  }
});

/** A call names a certificate only if a handshake has ended within its timeout, so a failed `check` gets a longer one. */
async function runWithRisingTimeout(check: (timeoutMs: number) => Promise<void>): Promise<void> {
  await check(1500).catch(() => check(20_000));
}

test("an untrusted certificate is named as the cause", () =>
  runWithRisingTimeout(async (timeoutMs) => {
    await using other = new Client({ ...cluster.clientOptions, tls: {}, timeoutMs });
    const expected = { name: "NotStoredError", message: /certificate/ };
    await Promise.all([
      assert.rejects(other.append(tenant, ["a"]), expected),
      assert.rejects(other.tail({ [tenant]: 0 }).next(), expected),
    ]);
  }));

test("a certificate for another IP address is refused", async (context) => {
  const nodePort = Number(cluster.clientOptions.endpoints[0]?.split(":")[1]);
  const proxy = createServer((socket) => pipeline(socket, connect(nodePort, "127.0.0.1"), socket, () => {}));
  context.after(() => proxy.close());
  await once(proxy.listen(0, "127.0.0.2"), "listening");
  const endpoints = [`127.0.0.2:${(proxy.address() as AddressInfo).port}`];
  await runWithRisingTimeout(async (timeoutMs) => {
    await using other = new Client({ ...cluster.clientOptions, endpoints, timeoutMs });
    await assert.rejects(other.append(tenant, ["a"]), /127.0.0.2 is not in the cert/);
  });
});

test("calls and tails leave a frozen leader", async () => {
  await client.append(tenant, ["a"]);
  const batches = client.tail({ [tenant]: 0 });
  await batches.next();
  const retry = { timeoutMs: 10_000, attemptTimeoutMs: 10_000 }; // No attempt can time out and start another.
  await freezeProcess(await cluster.findLeaderProcess(tenant), async () => {
    assert.equal((await client.append(tenant, ["b"], retry)).firstOffset, 1n);
    assert.equal((await receiveBatch(batches)).records[0]?.data.toString(), "b");
    const all = cluster.clientOptions.endpoints;
    for (const index of all.keys()) {
      await using other = new Client({
        ...cluster.clientOptions,
        endpoints: [...all.slice(index), ...all.slice(0, index)],
      });
      assert.equal((await other.read(tenant, 0, retry)).endOffset, 2n);
    }
  });
});

for (const bulk of [false, true]) {
  test(`a mismatch stores nothing, and a retry is a duplicate, with bulk ${bulk}`, async () => {
    const [records, key, name] = [["1", "2", "3"], Buffer.from([0xff]), "__proto__"];
    const options = {
      streams: [name, "é/", name],
      expectedVersions: new Map([
        [name, 0],
        ["c", 0],
      ]),
      bulk,
    };
    assert.equal((await client.append(tenant, records, { ...options, key })).duplicate, false);
    assert.equal((await client.append(tenant, records, { ...options, key })).duplicate, true);
    const currentVersions = { [name]: 2n, c: 0n };
    await assert.rejects(client.append(tenant, records, options), { name: "VersionMismatchError", currentVersions });
    await client.append(tenant, ["4"], { key: "k", expectedVersions: currentVersions, bulk });
    assert.deepEqual(
      (await client.read(tenant)).records.map((record) => [record.stream, record.streamVersion, record.key]),
      [
        [name, 1n, key],
        ["é/", 1n, key],
        [name, 2n, key],
        ["", 0n, "k"],
      ],
    );
  });
}

for (const backward of [false, true]) {
  test(`pipelined versions are read in pages, with backward ${backward}`, async () => {
    const writer = client.createWriter(tenant);
    for (let index = 0; index < 20; index++) {
      await writer.submit(["x", "1", "2"], { streams: ["b", "a", "a"], expectedVersions: { a: 2 * index } });
    }
    await writer.close();
    let page = await client.readStream(tenant, "a", { backward, maxBytes: 1 });
    const pages = [page];
    while (page.hasMore) {
      page = await client.readStream(tenant, "a", { backward, maxBytes: 1, fromVersion: page.nextVersion });
      pages.push(page);
    }
    const expected = Array.from({ length: 40 }, (_, index) => [BigInt(index + 1), index % 2 ? "2" : "1"]);
    assert.deepEqual(
      pages.flatMap(({ records }) => records.map((record) => [record.streamVersion, record.data.toString()])),
      backward ? expected.reverse() : expected,
    );
    assert.deepEqual(
      [pages.length, page.version, page.endPosition],
      [20, 40n, (await client.read(tenant)).nextPosition],
    );
    const unused = await client.readStream(tenant, "unused", { backward });
    assert.deepEqual([unused.records, unused.version, unused.hasMore], [[], 0n, false]);
  });
}

test("a read of a stream refuses a trimmed version and another tenant", async () => {
  const { nextPosition } = await client.append(tenant, ["1"], { streams: ["a"] });
  await client.append(tenant, ["2"], { streams: ["a"] });
  await client.trim(tenant, nextPosition);
  assert.equal((await client.readStream(tenant, "a")).records[0]?.streamVersion, 2n);
  await assert.rejects(client.readStream(tenant, "a", { fromVersion: 1 }), { name: "OffsetTrimmedError" });
  await cluster.runCommand("tenant", "delete", tenant, "--yes");
  await cluster.createTenant(tenant);
  const { tenantId } = nextPosition;
  await assert.rejects(client.readStream(tenant, "a", { tenantId }), { name: "TenantNotFoundError" });
});
