"""Finds the leader of each tenant, and leaves a leader that has been replaced."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from fairlog._call import CANCELED, TRANSIENT_REASONS, AttemptError, Call
from fairlog._errors import create_refusal
from fairlog._node import Node, Session
from fairlog._tasks import handle_cancellation
from fairlog.v1.cluster_pb2 import GetRoutesResponse
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

MAX_LOOKUP_TENANTS = 10_000
HEDGE_DELAY = 0.1  # A lookup also asks the next node after this time.
REFUSAL_DELAY = 1.0  # The other endpoints have this long to accept a first lookup that one has refused.
PROBE_DELAY = 0.2  # A node with unanswered calls is probed after this silence.
PROBE_MARGIN = 0.05  # A probe is overdue after this time.
POLL_INTERVAL = 0.01
SEARCH_TIMEOUT = 2.0  # The route is then looked up again, because the replicas may all have been replaced.
REFRESH_INTERVAL = 5.0  # Of the topology, while there are calls. A steady leader gives no other cause for a lookup.


@dataclass(eq=False, slots=True)
class Group:
    id: int
    replicas: list[Node] = field(default_factory=list)
    leader: Node | None = None
    search: asyncio.Task[None] | None = None


@dataclass(eq=False, slots=True)
class Route:
    tenant: str
    tenant_id: int
    ambiguous_log_epoch: int
    group: Group


@dataclass(eq=False)
class _Lookup:
    """One GetRoutes call, which tenants can join until it starts."""

    tenants: set[str] = field(default_factory=set)
    finished: asyncio.Event = field(default_factory=asyncio.Event)
    error: AttemptError | None = None
    routes: dict[str, Route] = field(default_factory=dict)

    def cancel(self) -> None:
        self.error = AttemptError(CANCELED)
        self.finished.set()


class Router:
    def __init__(self, session: Session, endpoints: Sequence[str]) -> None:
        self._session = session
        self.nodes = {address: Node(session, address) for address in endpoints}
        self.routes: dict[str, Route] = {}
        self._preferred_node = self.nodes[endpoints[0]]
        self._nodes_by_id: dict[int, Node] = {}
        self._groups: dict[int, Group] = {}
        # By local_only, so that a name which needs the metadata group's quorum does not delay the others.
        self._next_lookups: dict[bool, _Lookup] = {}
        self._lookup_locks = {True: asyncio.Lock(), False: asyncio.Lock()}
        self._refresh_time = 0.0

    async def locate_any_node(self) -> Node:
        """Return the preferred node once the cluster has answered a lookup, or raise `AttemptError`."""
        if not self._nodes_by_id:
            await self._look_up_route("", local_only=True)
        return self._preferred_node

    def list_leaders(self) -> set[Node]:
        return {group.leader for group in self._groups.values() if group.leader}

    def skip_node(self, node: Node) -> None:
        """Prefer the node after one that has failed."""
        if node is self._preferred_node:
            nodes = list(self.nodes.values())
            self._preferred_node = nodes[(nodes.index(node) + 1) % len(nodes)]

    async def locate_leader(self, tenant: str) -> tuple[Route, Node]:
        """Wait until the leader of `tenant` is known, or raise `AttemptError`."""
        while True:
            route = (
                self.routes.get(tenant)
                or await self._look_up_route(tenant, local_only=True)
                or await self._look_up_route(tenant, local_only=False)
            )
            if not route:
                message = f"tenant {tenant!r} does not exist, or the token is for another tenant"
                raise AttemptError(create_refusal(Reason.TENANT_NOT_FOUND, message))
            if not route.group.leader:
                await asyncio.wait([self.start_search(route)])
            if route.group.leader:
                return route, route.group.leader

    async def _look_up_route(self, tenant: str, *, local_only: bool) -> Route | None:
        lookup = self._next_lookups.get(local_only)
        if not lookup or lookup.error or len(lookup.tenants) == MAX_LOOKUP_TENANTS:
            lookup = self._next_lookups[local_only] = _Lookup()
            handle_cancellation(self._session.start_task(self._run_lookup(lookup, local_only)), lookup.cancel)
        lookup.tenants.add(tenant)
        await lookup.finished.wait()
        if lookup.error:
            raise AttemptError(lookup.error.failure, lookup.error.token)
        return lookup.routes.get(tenant)

    async def _run_lookup(self, lookup: _Lookup, local_only: bool) -> None:
        async with self._lookup_locks[local_only]:
            if self._next_lookups.get(local_only) is lookup:
                del self._next_lookups[local_only]
            response = await self._query_any_node(list(lookup.tenants - {""}), local_only)
            if isinstance(response, AttemptError):
                lookup.error = response
            else:
                self._apply_topology(response)
                for route in response.routes:
                    group = self._groups[route.group_id]
                    lookup.routes[route.tenant] = Route(route.tenant, route.tenant_id, route.ambiguous_log_epoch, group)
                self.routes.update(lookup.routes)
            lookup.finished.set()

    async def _query_any_node(self, tenants: list[str], local_only: bool) -> GetRoutesResponse | AttemptError:
        """Return the first answer, or the last error if no node answers.

        A refusal may be that of another server at an endpoint's address, so only the nodes' count once they are known.
        """
        refusal = None
        candidates = sorted(self.nodes.values(), key=lambda node: node is self._preferred_node)
        queries: dict[asyncio.Task[GetRoutesResponse | AttemptError], Node] = {}
        try:
            while candidates or queries:
                if candidates:
                    node = candidates.pop()
                    queries[self._session.start_task(node.fetch_routes(tenants, local_only=local_only))] = node
                timeout = HEDGE_DELAY if candidates else REFUSAL_DELAY if refusal else None
                finished, _ = await asyncio.wait(queries, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                if not finished and timeout == REFUSAL_DELAY:
                    break
                for query in finished:
                    node = queries.pop(query)
                    if isinstance(query.result(), AttemptError) and not node.id and self._nodes_by_id:
                        continue
                    response = query.result()
                    if _is_transient(response):
                        continue
                    if self._nodes_by_id or not isinstance(response, AttemptError):
                        self._preferred_node = node
                        return response
                    refusal = response
            return refusal or response
        finally:
            for query in queries:
                query.cancel()

    def _apply_topology(self, response: GetRoutesResponse) -> None:
        """Cache the nodes and groups of `response`. A known leader is kept."""
        self._refresh_time = self._refresh_time or asyncio.get_running_loop().time() + REFRESH_INTERVAL
        self._session.cluster_id = response.cluster_id or self._session.cluster_id
        for node in response.nodes:
            if node.grpc_address not in self.nodes:
                self.nodes[node.grpc_address] = Node(self._session, node.grpc_address)
            self.nodes[node.grpc_address].id = node.id
            self._nodes_by_id[node.id] = self.nodes[node.grpc_address]
        self._session.node_count = len({node.grpc_address for node in response.nodes})
        for described in response.groups:
            if described.id not in self._groups:
                self._groups[described.id] = Group(described.id, leader=self._nodes_by_id.get(described.leader_node_id))
            replicas = map(self._nodes_by_id.get, described.replica_node_ids)
            self._groups[described.id].replicas = [replica for replica in replicas if replica]

    def apply_failure(self, route: Route, node: Node, failure: Failure, *, follows_hint: bool) -> None:
        """Learn from a `failure` which says that `node` cannot serve `route`."""
        group, hinted_node = route.group, self._nodes_by_id.get(failure.leader_node_id)
        if failure.group_id not in (0, group.id):
            self.discard_route(route, node)
        elif group.leader is node and hinted_node is not node:
            group.leader = hinted_node if follows_hint else None

    def discard_route(self, route: Route, source: Node | None) -> None:
        """Forget a route. The next lookup asks `source`, because the node that gave the route may be partitioned."""
        if self.routes.get(route.tenant) is route:
            del self.routes[route.tenant]
        self._preferred_node = source or self._preferred_node

    def start_search(self, route: Route) -> asyncio.Task[None]:
        """Return the task that polls the replicas of the route's group until one names itself as the leader."""
        group = route.group
        if not group.search or group.search.done():
            group.search = self._session.start_task(self._search_leader(route))
        return group.search

    async def _search_leader(self, route: Route) -> None:
        polls: dict[Node, asyncio.Task[None]] = {}
        results: asyncio.Queue[tuple[Node, bool]] = asyncio.Queue()

        async def run_poll(node: Node) -> None:
            results.put_nowait((node, await self._poll_replica(route, node, start_polls)))

        def start_polls() -> None:
            for node in route.group.replicas:
                polls[node] = polls.get(node) or self._session.start_task(run_poll(node))

        start_polls()
        source, ended_count = None, 0
        try:
            with contextlib.suppress(TimeoutError):
                while ended_count < len(polls):
                    # A replica that contradicts the route may be the one that is out of date.
                    async with asyncio.timeout(PROBE_MARGIN if source else SEARCH_TIMEOUT):
                        source, is_leader = await results.get()
                    if is_leader:
                        route.group.leader = source
                        return
                    ended_count += 1
            self.discard_route(route, source)
            await asyncio.sleep(POLL_INTERVAL)
        finally:
            for poll in polls.values():
                poll.cancel()

    async def _poll_replica(self, route: Route, node: Node, start_polls: Callable[[], None]) -> bool:
        """Return True once `node` leads the route's group, or False if it contradicts the route."""
        delay = POLL_INTERVAL
        while True:
            response = await node.fetch_routes([route.tenant])
            if isinstance(response, GetRoutesResponse):
                self._apply_topology(response)
                if not response.routes or response.routes[0].group_id != route.group.id:
                    return False
                if any(group.id == route.group.id and group.leader_node_id == node.id for group in response.groups):
                    return True
                start_polls()  # The response can name a new replica.
            elif not _is_transient(response):
                return False
            await asyncio.sleep(delay)
            delay *= 1.05

    def watch_call(self, call: Call, node: Node) -> None:
        """Add `call` to `node.calls`, whose attempts end if the node falls silent and is replaced."""
        node.calls.add(call)
        if not node.watcher or node.watcher.done():
            node.watcher = self._session.start_task(self._watch_node(node))

    async def _watch_node(self, node: Node) -> None:
        loop = asyncio.get_running_loop()
        delay = PROBE_DELAY
        while node.calls:
            self._refresh_topology(node)
            await asyncio.sleep(delay)
            delay = node.response_time + PROBE_DELAY - loop.time()
            if delay <= 0 and node.calls:
                await self._probe_node(node)
                delay = PROBE_DELAY

    def _refresh_topology(self, node: Node) -> None:
        """Ask `node` for the current nodes, if that is due. It must have a call."""

        async def apply_routes(tenant: str) -> None:
            if isinstance(response := await node.fetch_routes([tenant] if tenant else []), GetRoutesResponse):
                self._apply_topology(response)

        if (now := asyncio.get_running_loop().time()) >= self._refresh_time:
            self._refresh_time = now + REFRESH_INTERVAL
            self._session.start_task(apply_routes(next(iter(node.calls)).tenant))

    async def _probe_node(self, node: Node) -> None:
        """Search for the successors of `node` while it does not answer. Silence alone ends no attempt."""
        start_time, probe = asyncio.get_running_loop().time(), self._session.start_task(node.fetch_routes([]))
        await asyncio.wait([probe], timeout=PROBE_MARGIN)
        message = f"node {node.address} is silent, and another node has replaced it"
        lookup = None  # It makes the first node that answers the preferred one.
        while node.calls and node.response_time < start_time:
            for call in node.calls:
                route = self.routes.get(call.tenant)
                if not call.tenant and self._preferred_node is node:
                    lookup = lookup or self._session.start_task(self._query_any_node([], local_only=True))
                elif not route or route.group is not call.route.group or route.group.leader not in (node, None):
                    call.abort_attempt(Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message=message))
                else:
                    self.start_search(route)
            if probe.done():
                return
            await asyncio.wait([probe], timeout=POLL_INTERVAL)
        probe.cancel()


def _is_transient(response: GetRoutesResponse | AttemptError) -> bool:
    return isinstance(response, AttemptError) and response.failure.reason in TRANSIENT_REASONS
