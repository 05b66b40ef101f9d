/** Finds the leader of each tenant, and leaves a leader that has been replaced. */

import { setTimeout as sleep, setImmediate as waitForImmediate } from "node:timers/promises";
import { Deferred, waitForFirst } from "./async.js";
import { AttemptError, type Call, TRANSIENT_REASONS } from "./call.js";
import { createRefusal, createUnknownFailure } from "./errors.js";
import type { GetRoutesResponse } from "./generated/fairlog/v1/cluster_pb.js";
import { type Failure, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { CLOSED, Node, type Session } from "./node.js";

const MAX_LOOKUP_TENANTS = 10_000;
const HEDGE_DELAY_MS = 100; // A lookup also asks the next node after this time.
const REFUSAL_DELAY_MS = 1000; // The other endpoints have this long to accept a first lookup that one has refused.
const PROBE_DELAY_MS = 200; // A node with unanswered calls is probed after this silence.
const PROBE_MARGIN_MS = 50; // A probe is overdue after this time.
const POLL_INTERVAL_MS = 10;
const SEARCH_TIMEOUT_MS = 2000; // The route is then looked up again, because the replicas may all have been replaced.
// Of the topology, while there are calls. A steady leader gives no other cause for a lookup.
const REFRESH_INTERVAL_MS = 5000;

interface Group {
  id: number;
  replicas: Node[];
  leader?: Node;
  search?: Promise<void>;
}

export interface Route {
  tenant: string;
  tenantId: bigint;
  ambiguousLogEpoch: bigint;
  group: Group;
}

/** One GetRoutes call, which tenants can join until it starts. */
interface Lookup {
  tenants: Set<string>;
  isStarted: boolean;
  result: Promise<Map<string, Route> | AttemptError>;
}

export class Router {
  readonly nodes = new Map<string, Node>();
  private readonly routes = new Map<string, Route>();
  private readonly nodesById = new Map<number, Node>();
  private readonly groups = new Map<number, Group>();
  /** By `localOnly`, so that a name which needs the metadata group's quorum does not delay the others. */
  private readonly lastLookups = new Map<boolean, Lookup>();
  private preferredNode?: Node;
  private refreshTime = 0;

  constructor(
    private readonly session: Session,
    endpoints: readonly string[],
  ) {
    [this.preferredNode] = endpoints.map((address) => this.addNode(address));
  }

  /** Returns the preferred node once the cluster has answered a lookup. Throws an `AttemptError`. */
  async locateAnyNode(call: Call): Promise<Node> {
    if (this.nodesById.size === 0) await this.lookUpRoute(call, true);
    return this.preferredNode as Node;
  }

  listLeaders(): Set<Node | undefined> {
    return new Set(Array.from(this.groups.values(), (group) => group.leader));
  }

  /** Prefers the node after one that has failed. */
  skipNode(node: Node): void {
    const nodes = [...this.nodes.values()];
    if (node === this.preferredNode) this.preferredNode = nodes[(nodes.indexOf(node) + 1) % nodes.length];
  }

  /** Sets the route of `call` and returns its leader, if both are known. */
  findCachedLeader(call: Call): Node | undefined {
    const route = this.routes.get(call.tenant);
    if (route) call.route = route;
    return route?.group.leader;
  }

  /** Sets the route of `call`, and waits until its leader is known. Throws an `AttemptError`. */
  async locateLeader(call: Call): Promise<Node> {
    for (;;) {
      const route =
        this.routes.get(call.tenant) ?? (await this.lookUpRoute(call, true)) ?? (await this.lookUpRoute(call, false));
      if (!route) {
        const message = `tenant ${JSON.stringify(call.tenant)} does not exist, or the token is for another tenant`;
        throw new AttemptError(createRefusal(Reason.TENANT_NOT_FOUND, message));
      }
      call.route = route;
      if (!route.group.leader) await call.waitFor(this.startSearch(route));
      if (route.group.leader) return route.group.leader;
    }
  }

  /** Learns from a `failure` which says that `node` cannot serve `route`. */
  applyFailure(route: Route, node: Node, failure: Failure, followsHint: boolean): void {
    const hintedNode = this.nodesById.get(failure.leaderNodeId);
    if (failure.groupId !== 0 && failure.groupId !== route.group.id) {
      this.discardRoute(route, node);
    } else if (route.group.leader === node && hintedNode !== node) {
      route.group.leader = followsHint ? hintedNode : undefined;
    }
  }

  /** Forgets a route. The next lookup asks `source`, because the node that gave the route may be partitioned. */
  discardRoute(route: Route, source: Node | undefined): void {
    if (this.routes.get(route.tenant) === route) this.routes.delete(route.tenant);
    this.preferredNode = source ?? this.preferredNode;
  }

  /** Polls the replicas of the route's group until one names itself as the leader. A group has one search at a time. */
  startSearch(route: Route): Promise<void> {
    route.group.search ??= this.searchLeader(route).finally(() => {
      route.group.search = undefined;
    });
    return route.group.search;
  }

  /** Adds `call` to `node.calls`, whose attempts end if the node falls silent and is replaced. */
  watchCall(call: Call, node: Node): void {
    node.calls.add(call);
    if (!node.isWatched) void this.watchNode(node);
  }

  private addNode(address: string): Node {
    const node = this.nodes.get(address) ?? new Node(this.session, address);
    this.nodes.set(address, node);
    return node;
  }

  private async lookUpRoute(call: Call, localOnly: boolean): Promise<Route | undefined> {
    let lookup = this.lastLookups.get(localOnly);
    if (!lookup || lookup.isStarted || lookup.tenants.size === MAX_LOOKUP_TENANTS) {
      const turn: Promise<unknown> = lookup?.result ?? Promise.resolve();
      const next: Lookup = {
        tenants: new Set(),
        isStarted: false,
        result: turn.then(() => this.runLookup(next, localOnly)),
      };
      lookup = next;
      this.lastLookups.set(localOnly, lookup);
    }
    if (call.tenant) lookup.tenants.add(call.tenant);
    const result = await call.waitFor(lookup.result);
    if (result instanceof AttemptError) throw result;
    return result.get(call.tenant);
  }

  private async runLookup(lookup: Lookup, localOnly: boolean): Lookup["result"] {
    await waitForImmediate();
    lookup.isStarted = true;
    const response = await this.queryAnyNode([...lookup.tenants], localOnly);
    if (response instanceof AttemptError) return response;
    this.applyTopology(response);
    const routes = new Map<string, Route>();
    for (const { tenant, tenantId, ambiguousLogEpoch, groupId } of response.routes) {
      const route = { tenant, tenantId, ambiguousLogEpoch, group: this.groups.get(groupId) as Group };
      routes.set(tenant, route);
      this.routes.set(tenant, route);
    }
    return routes;
  }

  /**
   * Returns the first answer, or the last error if no node answers.
   * A refusal may be that of another server at an endpoint's address, so only the nodes' count once they are known.
   */
  private async queryAnyNode(tenants: string[], localOnly: boolean): Promise<GetRoutesResponse | AttemptError> {
    const candidates = [...new Set([this.preferredNode, ...this.nodes.values()])];
    const queries = new Map<Node, Promise<[Node, GetRoutesResponse | AttemptError]>>();
    const controller = new AbortController();
    let response: GetRoutesResponse | AttemptError = new AttemptError(CLOSED);
    let refusal: AttemptError | undefined;
    while (candidates.length > 0 || queries.size > 0) {
      const node = candidates.shift();
      if (node)
        queries.set(
          node,
          node.fetchRoutes(tenants, localOnly, controller.signal).then((answer) => [node, answer]),
        );
      const lastDelayMs = refusal ? REFUSAL_DELAY_MS : Infinity;
      const finished = await waitForFirst(queries.values(), candidates.length > 0 ? HEDGE_DELAY_MS : lastDelayMs);
      if (!finished && candidates.length === 0) break;
      if (!finished) continue;
      queries.delete(finished[0]);
      if (finished[1] instanceof AttemptError && finished[0].id === 0 && this.nodesById.size > 0) continue;
      response = finished[1];
      if (isTransient(response)) continue;
      refusal = response instanceof AttemptError && this.nodesById.size === 0 ? response : undefined;
      if (!refusal) {
        this.preferredNode = finished[0];
        break;
      }
    }
    controller.abort();
    return refusal ?? response;
  }

  /** Caches the nodes and groups of `response`. A known leader is kept. */
  private applyTopology(response: GetRoutesResponse): void {
    this.refreshTime ||= performance.now() + REFRESH_INTERVAL_MS;
    this.session.clusterId = response.clusterId || this.session.clusterId;
    for (const { id, grpcAddress } of response.nodes) {
      const node = this.addNode(grpcAddress);
      node.id = id;
      this.nodesById.set(id, node);
    }
    this.session.nodeCount = new Set(response.nodes.map((node) => node.grpcAddress)).size;
    for (const { id, leaderNodeId, replicaNodeIds } of response.groups) {
      const group = this.groups.get(id) ?? { id, replicas: [], leader: this.nodesById.get(leaderNodeId) };
      group.replicas = replicaNodeIds.flatMap((nodeId) => this.nodesById.get(nodeId) ?? []);
      this.groups.set(id, group);
    }
  }

  private async searchLeader(route: Route): Promise<void> {
    const controller = new AbortController();
    const polledNodes = new Set<Node>();
    const leader = new Deferred<Node | undefined>();
    let timer = setTimeout(leader.resolve, SEARCH_TIMEOUT_MS, undefined);
    let source: Node | undefined;
    let endedCount = 0;
    const runPoll = async (node: Node): Promise<void> => {
      const isLeader = await this.pollReplica(route, node, controller.signal, startPolls);
      if (controller.signal.aborted) return;
      source = node;
      if (isLeader || ++endedCount === polledNodes.size) leader.resolve(isLeader ? node : undefined);
      clearTimeout(timer); // A replica that contradicts the route may be the one that is out of date.
      timer = setTimeout(leader.resolve, PROBE_MARGIN_MS, undefined);
    };
    const startPolls = (): void => {
      for (const node of route.group.replicas) {
        if (polledNodes.has(node)) continue;
        polledNodes.add(node);
        void runPoll(node);
      }
    };
    startPolls();
    const found = polledNodes.size > 0 ? await leader.promise : undefined;
    clearTimeout(timer);
    controller.abort();
    if (found) {
      route.group.leader = found;
    } else {
      this.discardRoute(route, source);
      await sleep(POLL_INTERVAL_MS);
    }
  }

  /** Returns true once `node` leads the route's group, or false if it contradicts the route. */
  private async pollReplica(route: Route, node: Node, signal: AbortSignal, startPolls: () => void): Promise<boolean> {
    for (let delayMs = POLL_INTERVAL_MS; !signal.aborted && !this.session.isClosed; delayMs *= 1.05) {
      const response = await node.fetchRoutes([route.tenant], true, signal);
      if (!(response instanceof AttemptError)) {
        this.applyTopology(response);
        if (response.routes[0]?.groupId !== route.group.id) break;
        if (response.groups.some(({ id, leaderNodeId }) => id === route.group.id && leaderNodeId === node.id))
          return true;
        startPolls(); // The response can name a new replica.
      } else if (!isTransient(response)) {
        break;
      }
      await sleep(delayMs);
    }
    return false;
  }

  private async watchNode(node: Node): Promise<void> {
    node.isWatched = true;
    let delayMs = PROBE_DELAY_MS;
    while (node.calls.size > 0) {
      void this.refreshTopology(node);
      await sleep(delayMs, undefined, { ref: false });
      delayMs = node.responseTime + PROBE_DELAY_MS - performance.now();
      if (delayMs <= 0 && node.calls.size > 0) {
        await this.probeNode(node);
        delayMs = PROBE_DELAY_MS;
      }
    }
    node.isWatched = false;
  }

  /** Asks `node` for the current nodes, if that is due and it has a call. */
  private async refreshTopology(node: Node): Promise<void> {
    const [call] = node.calls;
    if (!call || performance.now() < this.refreshTime) return;
    this.refreshTime = performance.now() + REFRESH_INTERVAL_MS;
    const response = await node.fetchRoutes(call.tenant ? [call.tenant] : [], true, new AbortController().signal);
    if (!(response instanceof AttemptError)) this.applyTopology(response);
  }

  /** Searches for the successors of `node` while it does not answer. Silence alone ends no attempt. */
  private async probeNode(node: Node): Promise<void> {
    const startTime = performance.now();
    const controller = new AbortController();
    const probe = node.fetchRoutes([], true, controller.signal);
    const message = `node ${node.address} is silent, and another node has replaced it`;
    let answer = await waitForFirst([probe], PROBE_MARGIN_MS);
    let hasLookup = false;
    while (node.calls.size > 0 && node.responseTime < startTime) {
      for (const call of node.calls) {
        const route = this.routes.get(call.tenant);
        if (!call.tenant && this.preferredNode === node) {
          if (!hasLookup) void this.queryAnyNode([], true); // It makes the first node that answers the preferred one.
          hasLookup = true;
        } else if (route && route.group === call.route.group && (route.group.leader ?? node) === node) {
          void this.startSearch(route);
        } else {
          call.abortAttempt(createUnknownFailure(Reason.CONNECTION_LOST, message));
        }
      }
      if (answer) break;
      answer = await waitForFirst([probe], POLL_INTERVAL_MS);
    }
    controller.abort();
  }
}

function isTransient(response: GetRoutesResponse | AttemptError): boolean {
  return response instanceof AttemptError && TRANSIENT_REASONS.has(response.failure.reason);
}
