/** Finds the positions that the caller of a tail does not state. */

import { setTimeout as sleep } from "node:timers/promises";
import { TRANSIENT_REASONS } from "./call.js";
import { convertSelection, fetchLag } from "./consumers.js";
import type { Dispatcher } from "./dispatcher.js";
import { createArgumentError, FairlogError } from "./errors.js";
import type { CallOptions, Consumer, TailOptions } from "./types.js";

const DISCOVERY_INTERVAL_MS = 500;
const FULL_SEARCH_PERIOD = 120; // One of this many searches lists all tenants, so that deleted ones are forgotten.

export class Discovery {
  private readonly selectsTenants: boolean;
  private marker = 0n;
  private searchCount = 0;

  /**
   * @param knownIds The tenants that need no start, at first those of the positions. The ID 0 matches any tenant.
   * @param namedTenants Those positions that start from the consumer, until they are found.
   */
  constructor(
    private readonly dispatcher: Dispatcher,
    private readonly options: TailOptions,
    private readonly knownIds: Map<string, bigint>,
    private namedTenants: string[],
  ) {
    const { tenantPrefix, part } = options;
    convertSelection(options);
    this.selectsTenants = typeof tenantPrefix === "string";
    if (part && !this.selectsTenants) {
      throw createArgumentError("the call has a part, expected a tenantPrefix too");
    }
  }

  hasWork(): boolean {
    return this.selectsTenants || this.namedTenants.length > 0;
  }

  /** Lets a later search yield a deleted tenant again, because a recovery can undo the deletion. */
  forgetTenant(tenant: string, tenantId: bigint): void {
    if (this.knownIds.get(tenant) === tenantId) this.knownIds.delete(tenant);
  }

  /** Yields each tenant once, or the error that ends it. A temporary failure is thrown only in the first search. */
  async *generateTenants(limits: CallOptions & { signal: AbortSignal }): AsyncGenerator<Consumer | FairlogError> {
    const { signal } = limits;
    for (let isFirst = true; this.hasWork(); isFirst = false) {
      if (!isFirst) await sleep(DISCOVERY_INTERVAL_MS, undefined, { signal }).catch(() => {});
      for (const search of [this.searchSelection, this.readNamedTenants]) {
        try {
          const found = await search.call(this, limits);
          const exists = (event: Consumer | FairlogError): boolean => "generation" in event && event.generation > 0n;
          yield* [...found.filter(exists), ...found.filter((event) => !exists(event))];
        } catch (error) {
          const isTransient = error instanceof FairlogError && TRANSIENT_REASONS.has(error.failure.reason);
          if (isFirst || !isTransient || signal.aborted || this.dispatcher.session.isClosed) throw error;
        }
      }
    }
  }

  private async searchSelection(limits: CallOptions): Promise<(Consumer | FairlogError)[]> {
    if (!this.selectsTenants) return [];
    const { consumer = "", tenantPrefix, part } = this.options;
    const options = { ...limits, tenantPrefix, part, includeMissing: true };
    if (this.searchCount++ % FULL_SEARCH_PERIOD === 0) this.marker = 0n;
    const { consumers, errors, nextMarker } = await fetchLag(this.dispatcher, consumer, options, this.marker);
    const found = consumers.filter(({ tenant, position: { tenantId } }) => {
      const knownId = this.knownIds.get(tenant);
      return knownId !== 0n && knownId !== tenantId;
    });
    if (!this.marker) for (const tenant of this.knownIds.keys()) if (!errors.has(tenant)) this.knownIds.delete(tenant);
    for (const { tenant, position } of consumers) this.knownIds.set(tenant, position.tenantId);
    this.marker = nextMarker;
    return found;
  }

  private async readNamedTenants(limits: CallOptions): Promise<(Consumer | FairlogError)[]> {
    if (this.namedTenants.length === 0) return [];
    const options = { ...limits, tenants: this.namedTenants, includeMissing: true };
    const { consumers, errors } = await fetchLag(this.dispatcher, this.options.consumer ?? "", options);
    const isTransient = (error: FairlogError): boolean => TRANSIENT_REASONS.has(error.failure.reason);
    this.namedTenants = [...errors.values()].filter(isTransient).map((error) => error.tenant);
    return [...consumers, ...[...errors.values()].filter((error) => !isTransient(error))];
  }
}
