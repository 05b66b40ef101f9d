/** Joins concurrent puts into calls of PutConsumers. It makes one attempt, and reports only successes. */

import { setTimeout as sleep } from "node:timers/promises";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { ANY_NODE, Call } from "./call.js";
import { convertConsumer } from "./consumers.js";
import { type Dispatcher, sendUnary } from "./dispatcher.js";
import type { PutConsumerRequestSchema, PutConsumersResponse } from "./generated/fairlog/v1/consumer_pb.js";
import { LogService } from "./generated/fairlog/v1/log_pb.js";
import type { Consumer } from "./types.js";

const BATCH_DELAY_MS = 5;
const MAX_BATCH_PUTS = 1000;
const ONE_ATTEMPT = { timeoutMs: 3000, maxAttempts: 1 };

type Put = MessageInitShape<typeof PutConsumerRequestSchema>;

export class PutBatcher {
  /** The batch that puts can still join. */
  private batch?: { puts: Put[]; response: Promise<PutConsumersResponse | undefined> };

  constructor(private readonly dispatcher: Dispatcher) {}

  /** Returns undefined unless the put has succeeded. It can then still take effect, so a repeat needs its key. */
  async tryPut(
    { tenant, name, position, generation }: Consumer,
    idempotencyKey: string,
  ): Promise<Consumer | undefined> {
    if (!this.batch || this.batch.puts.length === MAX_BATCH_PUTS) {
      const puts: Put[] = [];
      this.batch = { puts, response: this.sendBatch(puts) };
    }
    const index =
      this.batch.puts.push({ tenant, name, ...position, expectedGeneration: generation, idempotencyKey }) - 1;
    const stored = (await this.batch.response)?.results[index]?.consumer;
    return stored && convertConsumer(stored);
  }

  private async sendBatch(puts: Put[]): Promise<PutConsumersResponse | undefined> {
    await sleep(BATCH_DELAY_MS);
    if (this.batch?.puts === puts) this.batch = undefined;
    if (puts.length === 1) return undefined; // A single put goes to its leader.
    const call = new Call(ANY_NODE, 0n, ONE_ATTEMPT);
    return this.dispatcher
      .runCall(call, (_, node) => sendUnary(call, node, LogService.method.putConsumers, { puts }))
      .catch(() => undefined);
  }
}
