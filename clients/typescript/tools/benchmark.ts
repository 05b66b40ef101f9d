/**
 * Measures the append rate of one process and the time to leave a frozen leader, on three local nodes.
 * Every acknowledged append is read back. The exit code is 1 if a figure misses its target.
 *
 * Usage: node dist/tools/benchmark.js [--duration SECONDS] [--freezes COUNT] [-- FLAG_OF_FAIRLOG_DEV...]
 */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Client } from "fairlog";
import { freezeProcess, LocalCluster } from "./local-cluster.js";

const MIN_APPEND_RATE = 15_000;
const MAX_FAILOVER_MS = 500;
const RECORD_BYTES = 1000;

/** Appends to new tenants, whose rates follow Zipf's law, and remembers where each record was stored. */
class Load {
  appendCount = 0;
  isRunning = true;
  private readonly record = randomBytes(RECORD_BYTES);
  private readonly choices: { tenant: string; numbersByOffset: number[] }[];

  private constructor(
    private readonly client: Client,
    readonly tenants: string[],
  ) {
    this.choices = tenants
      .flatMap((tenant, index) => Array(Math.round(2000 / (index + 1))).fill({ tenant, numbersByOffset: [] }))
      .map((choice) => ({ choice, rank: Math.random() }))
      .sort((left, right) => left.rank - right.rank)
      .map(({ choice }) => choice);
  }

  static async create(cluster: LocalCluster, client: Client, tenantCount: number): Promise<Load> {
    const tenants = [];
    while (tenants.length < tenantCount) tenants.push(await cluster.createTenant());
    return new Load(client, tenants);
  }

  async appendRecord(): Promise<void> {
    const number = this.appendCount++;
    const { tenant, numbersByOffset } = this.chooseTenant(number);
    const { firstOffset } = await this.client.append(tenant, [this.createRecord(number)]);
    numbersByOffset[Number(firstOffset)] = number;
  }

  async appendConcurrently(): Promise<void> {
    const appendSequentially = async (): Promise<void> => {
      while (this.isRunning) await this.appendRecord();
    };
    await Promise.all(Array.from({ length: 512 }, appendSequentially));
  }

  async writeInOrder(): Promise<void> {
    const { tenant, numbersByOffset } = this.chooseTenant(0);
    const writer = this.client.createWriter(tenant);
    while (this.isRunning) {
      numbersByOffset.push(this.appendCount);
      await writer.submit([this.createRecord(this.appendCount++)]);
    }
    await writer.close();
  }

  async verifyLogs(): Promise<void> {
    let recordCount = 0;
    for (const { tenant, numbersByOffset } of new Set(this.choices)) {
      for (let offset = 0n, endOffset = 1n; offset < endOffset;) {
        const page = await this.client.read(tenant, offset);
        for (const record of page.records) {
          const expected = this.createRecord(numbersByOffset[Number(record.offset)] ?? -1);
          if (!record.data.equals(expected)) assert.fail(`tenant ${tenant} has other data at offset ${record.offset}`);
        }
        recordCount += page.records.length;
        [offset, endOffset] = [page.nextPosition.offset, page.endOffset];
      }
    }
    assert.equal(recordCount, this.appendCount);
  }

  private chooseTenant(number: number) {
    return this.choices[number % this.choices.length] ?? assert.fail("the load has no tenant");
  }

  /** Reuses one buffer, which the SDK copies. */
  private createRecord(number: number): Buffer {
    this.record.writeDoubleBE(number);
    return this.record;
  }
}

async function measureRate(name: string, load: Load, runLoad: () => Promise<void>, seconds: number): Promise<void> {
  setTimeout(() => {
    load.isRunning = false;
  }, seconds * 1000);
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  await runLoad();
  const rate = Math.round((load.appendCount / (performance.now() - startTime)) * 1000);
  const { user, system } = process.cpuUsage(startUsage);
  await load.verifyLogs();
  console.log(
    `${name}: ${rate} appends/s, ${((user + system) / load.appendCount).toFixed(1)} us of processor time each`,
  );
  if (rate < MIN_APPEND_RATE) process.exitCode = 1;
}

async function measureFailover(cluster: LocalCluster, load: Load, freezeCount: number): Promise<void> {
  const durations: number[] = [];
  while (durations.length < freezeCount) {
    await load.appendRecord();
    const processId = await cluster.findLeaderProcess(load.tenants[0] as string);
    await load.appendRecord();
    const startTime = performance.now();
    await freezeProcess(processId, () => load.appendRecord());
    durations.push(performance.now() - startTime);
    await sleep(2000);
  }
  await load.verifyLogs();
  const [lower = 0, upper = lower] = durations
    .sort((a, b) => a - b)
    .slice((freezeCount - 1) >> 1, (freezeCount >> 1) + 1);
  const maximum = Math.max(...durations);
  const summary = `a median of ${Math.round((lower + upper) / 2)} ms, at most ${Math.round(maximum)} ms`;
  console.log(`frozen leader: next acknowledgment after ${summary}, in ${freezeCount} freezes`);
  if (maximum >= MAX_FAILOVER_MS) process.exitCode = 1;
}

async function runBenchmark(): Promise<void> {
  const { values, positionals } = parseArgs({
    options: { duration: { type: "string", default: "10" }, freezes: { type: "string", default: "10" } },
    allowPositionals: true,
  });
  const cluster = await LocalCluster.start(...positionals);
  const client = new Client(cluster.clientOptions);
  try {
    const [concurrent, ordered] = [await Load.create(cluster, client, 64), await Load.create(cluster, client, 1)];
    await measureRate(
      "512 callers on 64 tenants",
      concurrent,
      () => concurrent.appendConcurrently(),
      Number(values.duration),
    );
    await measureRate("one writer", ordered, () => ordered.writeInOrder(), Number(values.duration));
    await measureFailover(cluster, await Load.create(cluster, client, 1), Number(values.freezes));
  } finally {
    await client.close();
    await cluster.stop();
  }
}

void runBenchmark();
