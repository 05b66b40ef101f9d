/** Tests against a scripted node, for sequences of answers that a cluster gives only by chance. */

import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { timestampDate } from "@bufbuild/protobuf/wkt";
import { Position } from "fairlog";
import { Outcome, Reason } from "fairlog/v1/failure_pb";
import { type FailureFields, MockNode } from "./mock-node.js";

const { NOT_STORED, UNKNOWN } = Outcome;

const refusedRetries: [FailureFields | undefined, Reason, string][] = [
  [{ outcome: NOT_STORED, reason: Reason.NOT_LEADER }, Reason.DISK_FULL, "NotStoredError"],
  [{ outcome: UNKNOWN, reason: Reason.LEADERSHIP_LOST }, Reason.DISK_FULL, "OutcomeUnknownError"],
  [{ outcome: UNKNOWN, reason: Reason.TIMEOUT }, Reason.OFFSET_MISMATCH, "OutcomeUnknownError"],
  [{ outcome: UNKNOWN, reason: Reason.TIMEOUT }, Reason.TENANT_NOT_FOUND, "OutcomeUnknownError"],
  [{ outcome: UNKNOWN, reason: Reason.TIMEOUT }, Reason.KEY_CONFLICT, "KeyConflictError"],
  [{ outcome: NOT_STORED, reason: Reason.NOT_LEADER }, Reason.VERSION_MISMATCH, "VersionMismatchError"],
  [{ outcome: UNKNOWN, reason: Reason.TIMEOUT }, Reason.VERSION_MISMATCH, "OutcomeUnknownError"],
  [undefined, Reason.DISK_FULL, "OutcomeUnknownError"],
];
for (const [firstFailure, lastReason, name] of refusedRetries) {
  test(`${Reason[lastReason]} after ${Reason[firstFailure?.reason ?? -1] ?? "no answer"} is a ${name}`, async () => {
    await using node = await MockNode.start();
    const record = Buffer.from("a");
    const outcome = node.client.append("t", [record], { attemptTimeoutMs: firstFailure ? 30_000 : 1000 });
    const first = await node.receiveAppend();
    record.fill(0);
    if (firstFailure) node.failAppend(first, firstFailure);
    const second = await node.receiveAppend();
    const refuseAppends = async (request: typeof second): Promise<void> => {
      node.failAppend(request, { outcome: NOT_STORED, reason: lastReason });
      if (!firstFailure) await refuseAppends(await node.receiveAppend()); // A short attempt can time out again.
    };
    void refuseAppends(second);
    const firstSentTime = first.firstSentTime && timestampDate(first.firstSentTime);
    await assert.rejects(outcome, { name, key: first.idempotencyKey, firstSentTime, tenantId: 7n });
    assert.deepEqual({ ...second, requestId: first.requestId, timeoutMs: first.timeoutMs }, first);
  });
}

test("a call that ends before it uses a new token is unavailable", async () => {
  await using node = await MockNode.start();
  const outcome = node.client.append("t", ["a"]);
  const request = await node.receiveAppend();
  node.token = "new";
  node.failAppend(request, { outcome: NOT_STORED, reason: Reason.UNAUTHENTICATED, retryAfter: { seconds: 3600n } });
  await assert.rejects(outcome, { name: "NotStoredError", reason: "UNAVAILABLE" });
});

test("the stream to a former leader is closed", async () => {
  await using node = await MockNode.start();
  const outcome = node.client.append("t", ["a"]);
  const first = await node.receiveAppend();
  const halfClose = once(node.stream, "end", { signal: AbortSignal.timeout(20_000) });
  node.failAppend(first, { outcome: NOT_STORED, reason: Reason.NOT_LEADER, leaderNodeId: 5 });
  node.storeAppend(await node.receiveAppend(), 6n);
  assert.equal((await outcome).firstOffset, 6n);
  await halfClose;
});

test("a node without streams finds no key", async () => {
  await using node = await MockNode.start();
  for (const options of [
    { key: "k", streams: ["s"] },
    { key: Buffer.from([0xff]), expectedVersions: { s: 0 } },
  ]) {
    const outcome = node.client.append("t", ["a"], options);
    const request = await node.receiveAppend();
    assert.deepEqual([request.idempotencyKey, request.binaryIdempotencyKey.length], ["", 0]);
    assert.deepEqual(Buffer.from(request.streamIdempotencyKey), Buffer.from(options.key));
    const message = "idempotency_key is empty";
    node.failAppend(request, { outcome: NOT_STORED, reason: Reason.INVALID_ARGUMENT, message });
    await assert.rejects(outcome, { name: "NotStoredError", reason: "FAILED_PRECONDITION", key: options.key });
  }
});

test("a stream's final refusal leaves its unanswered appends unknown", async () => {
  await using node = await MockNode.start();
  const outcome = node.client.append("t", ["a"]);
  await node.receiveAppend();
  node.endStream({ outcome: NOT_STORED, reason: Reason.UNAUTHENTICATED });
  await assert.rejects(outcome, { name: "OutcomeUnknownError", reason: "UNAUTHENTICATED" });
});

test("a call names its recipient, and keeps all 64 bits of an offset", async () => {
  await using node = await MockNode.start();
  const offset = 2n ** 64n - 3n;
  const outcome = node.client.append("t", ["a"], { expectedOffset: offset });
  const request = await node.receiveAppend();
  node.storeAppend(request, offset);
  assert.equal(request.expectedOffset, offset);
  assert.equal(String((await outcome).nextPosition), "7:3:18446744073709551614");
  const metadata = node.stream.metadata.getMap();
  assert.deepEqual([metadata["fairlog-cluster-id"], metadata["fairlog-node-id"]], ["c1", "4"]);
});

test("a retry hint beyond the timeout is returned", async () => {
  await using node = await MockNode.start();
  const outcome = node.client.append("t", ["a"]);
  const failure = { outcome: NOT_STORED, reason: Reason.THROTTLED, retryAfter: { seconds: 3600n } };
  node.failAppend(await node.receiveAppend(), failure);
  await assert.rejects(outcome, { name: "ThrottledError", retryAfterMs: 3_600_000 });
  assert.equal(JSON.parse(await outcome.then(String, JSON.stringify)).tenantId, "7");
});

test("an old UUID key supplies the first sent time", async () => {
  await using node = await MockNode.start();
  const outcome = node.client.append("t", ["a"], { key: "017f22e2-79b0-7cc3-98c4-dc0c0c07398f" });
  node.storeAppend(await node.receiveAppend());
  assert.deepEqual((await outcome).firstSentTime, new Date("2022-02-22T19:22:22Z"));
});

test("an abort reports the true outcome, and withdraws an unsent append", async () => {
  await using node = await MockNode.start();
  const controller = new AbortController();
  const { signal } = controller;
  const sent = node.client.append("t", ["a"], { signal });
  await node.receiveAppend();
  const unsent = Array.from({ length: 20 }, () => node.client.append("t", ["a"], { signal }));
  assert.equal(getEventListeners(signal, "abort").length, 1);
  controller.abort("shutdown");
  await Promise.all([
    assert.rejects(sent, { name: "OutcomeUnknownError", reason: "TIMEOUT", cause: "shutdown" }),
    ...unsent.map((outcome) => assert.rejects(outcome, { name: "NotStoredError", cause: "shutdown" })),
  ]);
  assert.equal(getEventListeners(signal, "abort").length, 0);
  node.client.append("t", ["a"], { key: "next" }).catch(() => {});
  assert.equal((await node.receiveAppend()).idempotencyKey, "next");
});

test("a window holds back only its tenant, and close reports true outcomes", async () => {
  await using node = await MockNode.start();
  const writer = node.client.createWriter("t");
  await writer.submit(["a"]);
  node.storeAppend(await node.receiveAppend(), 0n, 2600);
  await writer.flush();
  const submissions = await Promise.all([1, 2, 3, 4].map(() => writer.submit([Buffer.alloc(1000)]))); // Each costs 1,272.
  assert.deepEqual([(await node.receiveAppend()).tenant, (await node.receiveAppend()).tenant], ["t", "t"]);
  await node.client.createWriter("other").submit(["a"]);
  assert.equal((await node.receiveAppend()).tenant, "other");
  await node.client.close();
  const names = await Promise.all(submissions.map(({ result }) => result.catch((error) => error.name)));
  assert.deepEqual(names, ["OutcomeUnknownError", "OutcomeUnknownError", "NotStoredError", "NotStoredError"]);
});

test("an append that waits for a reduced window is throttled", async () => {
  await using node = await MockNode.start();
  const first = node.client.append("t", ["a"]);
  node.storeAppend(await node.receiveAppend(), 0n, 1);
  await first;
  node.client.append("t", ["unanswered"], { attemptTimeoutMs: Infinity }).catch(() => {});
  await node.receiveAppend();
  await assert.rejects(node.client.append("t", ["a"], { timeoutMs: 50 }), { name: "ThrottledError" });
});

test("a writer checks the caller's position and its own", async () => {
  const probes = [`${2n ** 64n - 1n}:20`, `3:${2n ** 64n - 1n}`];
  const cases: [string, bigint, string[]][] = [
    ["7:2:5", 4n, ["2:11"]],
    ["7:2:5", 5n, ["2:11", "3:11"]],
    ["7:4:20", 10n, [...probes, "3:20"]],
    ["7:4:20", 11n, [...probes, "4:20"]],
  ];
  for (const expectedVersions of [undefined, { s: 1 }]) {
    for (const [given, endOffset, expectedPositions] of cases) {
      await using node = await MockNode.start();
      const writer = node.client.createWriter("t", { attemptTimeoutMs: 60_000, maxAttempts: 1 });
      await writer.submit(["a"]);
      node.storeAppend(await node.receiveAppend(), 10n);
      await writer.flush();
      await writer.submit(["a"], { expectedVersions, afterPosition: Position.parse(given) });
      const isStored = endOffset === 5n || endOffset === 11n;
      for (const [index, expected] of expectedPositions.entries()) {
        const request = await node.receiveAppend();
        assert.equal(`${request.afterLogEpoch}:${request.afterOffset}`, expected);
        if (isStored && index === expectedPositions.length - 1) node.storeAppend(request, 30n);
        else
          node.failAppend(request, { outcome: NOT_STORED, reason: Reason.POSITION_DISCARDED, endOffset, logEpoch: 5n });
      }
      await (isStored ? writer.close() : assert.rejects(writer.close(), /POSITION_DISCARDED/));
    }
  }
});

test("a writer stops at an invalid append, behind those that wait", async () => {
  await using node = await MockNode.start();
  const writer = node.client.createWriter("t", { maxPendingAppends: 1 });
  const submissions = Promise.allSettled(["a", "b", "", "c"].map((key) => writer.submit(["a"], { key })));
  for (const offset of [0n, 1n]) node.storeAppend(await node.receiveAppend(), offset);
  const reasons = (await submissions).map((result) => result.status === "rejected" && result.reason.reason);
  assert.deepEqual(reasons, [false, false, "INVALID_ARGUMENT", "PREDECESSOR_MISSING"]);
  await assert.rejects(writer.close(), /key has 0 bytes/);
});

test("the time in a writer's queue does not count toward an append's attempt", async () => {
  await using node = await MockNode.start();
  const writer = node.client.createWriter("t", { attemptTimeoutMs: 60_000, maxAttempts: 1 });
  await writer.submit(["a"]);
  node.storeAppend(await node.receiveAppend(), 0n, 1);
  await writer.flush();
  await writer.submit(["a"]);
  await writer.submit(["a"]);
  const request = await node.receiveAppend();
  const now = performance.now.bind(performance);
  const clock = mock.method(performance, "now", () => now() + 100_000);
  node.storeAppend(request, 1n, 1);
  void node.receiveAppend().then((last) => node.storeAppend(last, 2n));
  await writer.close().finally(() => clock.mock.restore());
});

test("a writer sets firstSentTime at the first send", async () => {
  await using node = await MockNode.start();
  const writer = node.client.createWriter("t");
  await writer.submit(["a"], { key: "k" });
  const { result } = await writer.submit(["a"], { key: "k" }); // An equal key waits for its predecessor's result.
  const first = await node.receiveAppend();
  await sleep(5); // A Date has whole milliseconds.
  const resultTime = Date.now();
  node.storeAppend(first);
  node.storeAppend(await node.receiveAppend());
  assert.ok((await result).firstSentTime.getTime() >= resultTime);
});

test("a writer resends its chain behind the acknowledged position", async () => {
  await using node = await MockNode.start();
  const writer = node.client.createWriter("t");
  for (const key of "abc") await writer.submit(["a"], { key });
  const [a, b, c] = await Promise.all([node.receiveAppend(), node.receiveAppend(), node.receiveAppend()]);
  assert.deepEqual([c.afterKey, c.afterRequestId], ["b", b.requestId]);
  node.storeAppend(a, 10n);
  node.failAppend(b, { outcome: UNKNOWN, reason: Reason.LEADERSHIP_LOST });
  const [second, third] = await Promise.all([node.receiveAppend(), node.receiveAppend()]);
  assert.deepEqual(
    [second.idempotencyKey, second.afterKey, second.afterLogEpoch, second.afterOffset],
    ["b", "", 3n, 11n],
  );
  assert.deepEqual([third.idempotencyKey, third.afterKey, third.afterRequestId], ["c", "b", second.requestId]);
});
