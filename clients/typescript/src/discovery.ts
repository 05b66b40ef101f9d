/** Finds the positions that the caller of a tail does not state. */

import { setTimeout as sleep } from "node:timers/promises";
import { TRANSIENT_REASONS } from "./call.js";
import { convertSelection, fetchLag } from "./consumers.js";
import type { Dispatcher } from "./dispatcher.js";
import { createArgumentError, FairlogError } from "./errors.js";
import type { CallOptions, Consumer, ConsumerLag, TailOptions } from "./types.js";

const DISCOVERY_INTERVAL_MS = 500;
const FULL_SEARCH_PERIOD = 120; // One of this many searches lists all tenants, so that deleted ones are forgotten.
// A page waits no longer for leaders. The tenants of the others are read concurrently.
const SEARCH_LEADER_TIMEOUT_MS = 250;
// How long the tenants without the consumer wait for those that the first search could not read. A replaced worker that
// finds a consumer which its successor has created must see that it has lost its tenants, or it would take that over.
const ELECTION_TIMEOUT_MS = 3000;

type DiscoveryEvent = Consumer | FairlogError;

const hasConsumer = (event: DiscoveryEvent): boolean => "generation" in event && event.generation > 0n;

/** Puts the existing consumers first. */
function sortEvents(events: DiscoveryEvent[]): DiscoveryEvent[] {
  return [...events.filter(hasConsumer), ...events.filter((event) => !hasConsumer(event))];
}

export class Discovery {
  private readonly selectsTenants: boolean;
  /** The tenants that are read by name: the named ones with the ID 0, and those that a search could not read. */
  private readonly unreadIds: Map<string, bigint>;
  private marker = 0n;
  private searchCount = 0;

  /**
   * @param knownIds The tenants that need no start, at first those of the positions. The ID 0 matches any tenant.
   * @param namedTenants Those positions that start from the consumer.
   */
  constructor(
    private readonly dispatcher: Dispatcher,
    private readonly options: TailOptions,
    private readonly knownIds: Map<string, bigint>,
    namedTenants: string[],
  ) {
    const { tenantPrefix, part } = options;
    convertSelection(options);
    this.unreadIds = new Map(namedTenants.map((tenant) => [tenant, 0n]));
    this.selectsTenants = typeof tenantPrefix === "string";
    if (part && !this.selectsTenants) {
      throw createArgumentError("the call has a part, expected a tenantPrefix too");
    }
  }

  hasWork(): boolean {
    return this.selectsTenants || this.unreadIds.size > 0;
  }

  /** Lets a later search yield a deleted tenant again, because a recovery can undo the deletion. */
  forgetTenant(tenant: string, tenantId: bigint): void {
    if (this.knownIds.get(tenant) === tenantId) this.knownIds.delete(tenant);
  }

  /** Yields each tenant once, or the error that ends it. A temporary failure is thrown only in the first search. */
  async *generateTenants(limits: CallOptions & { signal: AbortSignal }): AsyncGenerator<DiscoveryEvent> {
    const { signal } = limits;
    const namedIds = new Map(this.unreadIds);
    const events = await this.searchSelection(limits);
    const isHolding = Boolean(this.options.consumer) && [...this.unreadIds.values()].some(Boolean);
    yield* isHolding ? events.filter(hasConsumer) : events;
    if (namedIds.size > 0) {
      yield* this.applyNamedRead(namedIds, await this.readByName(namedIds, limits, SEARCH_LEADER_TIMEOUT_MS));
    }
    const ignoreTemporaryFailure = (error: unknown): DiscoveryEvent[] => {
      const isTransient = error instanceof FairlogError && TRANSIENT_REASONS.has(error.failure.reason);
      if (!isTransient || signal.aborted || this.dispatcher.session.isClosed) throw error;
      return [];
    };
    if (isHolding && this.unreadIds.size > 0) {
      const requestedIds = new Map(this.unreadIds);
      const result = this.readByName(requestedIds, limits, ELECTION_TIMEOUT_MS);
      yield* await result.then((lag) => this.applyNamedRead(requestedIds, lag), ignoreTemporaryFailure);
    }
    if (isHolding) yield* events.filter((event) => !hasConsumer(event));
    // It can wait for seconds, so the searches continue meanwhile.
    let read: { requestedIds: Map<string, bigint>; result: Promise<ConsumerLag>; isDone: boolean } | undefined;
    while (this.hasWork()) {
      if (this.unreadIds.size > 0 && !read) {
        const requestedIds = new Map(this.unreadIds);
        const started = { requestedIds, result: this.readByName(requestedIds, limits, 0), isDone: false };
        void Promise.allSettled([started.result]).then(() => Object.assign(started, { isDone: true }));
        read = started;
      }
      await sleep(DISCOVERY_INTERVAL_MS, undefined, { signal }).catch(() => {});
      if (read && (read.isDone || signal.aborted)) {
        const { requestedIds, result } = read;
        read = undefined;
        yield* await result.then((lag) => this.applyNamedRead(requestedIds, lag), ignoreTemporaryFailure);
      }
      yield* await this.searchSelection(limits).catch(ignoreTemporaryFailure);
    }
  }

  private async searchSelection(limits: CallOptions): Promise<DiscoveryEvent[]> {
    if (!this.selectsTenants) return [];
    const { consumer = "", tenantPrefix, part } = this.options;
    const options = { ...limits, tenantPrefix, part, includeMissing: true };
    if (this.searchCount++ % FULL_SEARCH_PERIOD === 0) this.marker = 0n;
    const search = { sinceMarker: this.marker, leaderTimeoutMs: SEARCH_LEADER_TIMEOUT_MS };
    const { consumers, errors, nextMarker } = await fetchLag(this.dispatcher, consumer, options, search);
    const found = consumers.filter((listed) => this.addKnownTenant(listed));
    if (!this.marker) {
      const listedNames = new Set([...errors.keys(), ...consumers.map(({ tenant }) => tenant)]);
      for (const tenant of this.knownIds.keys()) if (!listedNames.has(tenant)) this.knownIds.delete(tenant);
    }
    for (const { tenant } of consumers) if (this.unreadIds.get(tenant)) this.unreadIds.delete(tenant);
    for (const [tenant, { tenantId }] of errors) {
      if (this.unreadIds.get(tenant) !== 0n) this.unreadIds.set(tenant, tenantId);
    }
    this.marker = nextMarker;
    return sortEvents(found);
  }

  /** Returns false if the tenant was known. */
  private addKnownTenant({ tenant, position: { tenantId } }: Consumer): boolean {
    const knownId = this.knownIds.get(tenant);
    this.knownIds.set(tenant, tenantId);
    return knownId !== 0n && knownId !== tenantId;
  }

  private readByName(ids: Map<string, bigint>, limits: CallOptions, leaderTimeoutMs: number): Promise<ConsumerLag> {
    const options = { ...limits, tenants: [...ids.keys()], includeMissing: true };
    return fetchLag(this.dispatcher, this.options.consumer ?? "", options, { leaderTimeoutMs });
  }

  /** Leaves the tenants with temporary failures in `unreadIds`. Ignores a result that a search has outdated. */
  private applyNamedRead(requestedIds: Map<string, bigint>, { consumers, errors }: ConsumerLag): DiscoveryEvent[] {
    const found: DiscoveryEvent[] = [];
    for (const consumer of consumers) {
      const unreadId = this.unreadIds.get(consumer.tenant);
      if (unreadId !== 0n && unreadId !== consumer.position.tenantId) continue;
      this.unreadIds.delete(consumer.tenant);
      if (unreadId === 0n || this.addKnownTenant(consumer)) found.push(consumer);
    }
    for (const [tenant, error] of errors) {
      const requestedId = requestedIds.get(tenant);
      if (requestedId === 0n && !TRANSIENT_REASONS.has(error.failure.reason)) {
        this.unreadIds.delete(tenant);
        found.push(error);
      } else if (requestedId === this.unreadIds.get(tenant) && error.reason === "TENANT_NOT_FOUND") {
        this.unreadIds.delete(tenant);
      }
    }
    return sortEvents(found);
  }
}
