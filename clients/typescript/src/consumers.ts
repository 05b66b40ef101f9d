/** The calls for consumers, as in docs/consumers.md. */

import { randomUUID } from "node:crypto";
import { ANY_NODE, Call } from "./call.js";
import { type Dispatcher, sendUnary } from "./dispatcher.js";
import { createArgumentError, createError, createRefusal, type FairlogError } from "./errors.js";
import type { Consumer as ConsumerMessage } from "./generated/fairlog/v1/consumer_pb.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { LogService } from "./generated/fairlog/v1/log_pb.js";
import { Position } from "./position.js";
import type { CallOptions, Consumer, ConsumerLag, ConsumerLagOptions, TenantSelection } from "./types.js";

const MAX_PAGE_TENANTS = 1000;

export function convertConsumer(message: ConsumerMessage): Consumer {
  const { tenant, name, generation, lag, startOffset, endOffset, discardedOffset } = message;
  const position = new Position({ tenantId: message.tenantId, logEpoch: message.logEpoch, offset: message.offset });
  return { tenant, name, position, generation, lag, startOffset, endOffset, discardedOffset };
}

/** Refuses a position that has survived a recovery or a restore, until a put confirms it. A node refuses the others. */
export function checkStart(consumer: Consumer): Consumer {
  const { name, position, discardedOffset } = consumer;
  if (discardedOffset !== position.offset) return consumer;
  const cause = `a recovery or a restore can have discarded records that consumer "${name}" had handled`;
  const remedy = `undo their effects from offset ${position.offset} on, and put the position ${position}`;
  const failure = createRefusal(Reason.POSITION_DISCARDED, `${cause}: ${remedy}`);
  throw createConsumerError(consumer, { ...failure, endOffset: position.offset, logEpoch: position.logEpoch });
}

export function createConsumerError({ tenant, position }: Consumer, failure: Failure): FairlogError {
  return Object.assign(createError(failure), { tenant, tenantId: position.tenantId });
}

/** Returns the fields of a request for `selection`. */
export function convertSelection({ tenantPrefix = "", part = { index: 0, count: 1 } }: TenantSelection) {
  const { index, count } = part;
  if (!(Number.isInteger(index) && Number.isInteger(count) && index >= 0 && index < count && count < 2 ** 32)) {
    throw createArgumentError(`part is ${JSON.stringify(part)}, expected { index, count } with an index below count`);
  }
  return { tenantPrefix, partIndex: index, partCount: count > 1 ? count : 0 };
}

export async function putConsumer(
  dispatcher: Dispatcher,
  { tenant, name, position, generation }: Pick<Consumer, "tenant" | "name" | "position" | "generation">,
  options: CallOptions,
  idempotencyKey: string = randomUUID(),
): Promise<Consumer> {
  const request = { tenant, name, offset: position.offset, expectedGeneration: generation, idempotencyKey };
  const response = await dispatcher.runCall(new Call(tenant, position.tenantId, options), (call, node) => {
    const logEpoch = call.omitAmbiguousEpoch(position.logEpoch);
    return sendUnary(call, node, LogService.method.putConsumer, { ...request, tenantId: call.tenantId, logEpoch });
  });
  return convertConsumer(response);
}

/** Returns all pages, and the `sinceMarker` of the next search. */
export async function fetchLag(
  dispatcher: Dispatcher,
  name: string,
  options: ConsumerLagOptions,
  { sinceMarker = 0n, leaderTimeoutMs = 0 } = {},
): Promise<ConsumerLag & { nextMarker: bigint }> {
  const { tenants, includeMissing } = options;
  if (tenants !== undefined && !(Array.isArray(tenants) && tenants.length > 0)) {
    throw createArgumentError(`tenants is ${JSON.stringify(tenants)}, expected an array with at least one name`);
  }
  const template = { name, includeMissing, sinceMarker, leaderTimeoutMs, ...convertSelection(options) };
  const names = [...new Set(tenants)].sort();
  const result = { consumers: [] as Consumer[], errors: new Map<string, FairlogError>(), nextMarker: 2n ** 64n };
  let pageToken = "";
  do {
    const request = { ...template, pageToken, tenants: names.splice(0, MAX_PAGE_TENANTS) };
    const page = await dispatcher.runCall(new Call(ANY_NODE, 0n, options), (call, node) =>
      sendUnary(call, node, LogService.method.getConsumerLag, request),
    );
    result.consumers.push(...page.consumers.map(convertConsumer));
    if (page.nextMarker < result.nextMarker) result.nextMarker = page.nextMarker;
    for (const { tenant, tenantId, failure } of page.failures) {
      result.errors.set(tenant, Object.assign(createError(failure as Failure), { tenant, tenantId }));
    }
    pageToken = page.nextPageToken;
  } while (pageToken || names.length > 0);
  return result;
}
