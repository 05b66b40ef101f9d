"""Finds the positions that the caller of a tail does not state."""

import contextlib
from collections.abc import AsyncIterator, Iterator, Mapping

from fairlog._call import TRANSIENT_REASONS
from fairlog._consumers import ConsumerCalls, ConsumerLag, create_lag_request
from fairlog._errors import FairlogError, create_argument_error
from fairlog._types import Consumer, Position, RetryPolicy, TailOptions

DISCOVERY_INTERVAL = 0.5
FULL_SEARCH_PERIOD = 120  # One of this many searches lists all tenants, so that deleted ones are forgotten.
SEARCH_LEADER_TIMEOUT_MS = 250  # A page waits no longer for leaders. The tenants of the others are read concurrently.
# How long the tenants without the consumer wait for those that the first search could not read. A replaced worker that
# finds a consumer which its successor has created must see that it has lost its tenants, or it would take that over.
ELECTION_TIMEOUT_MS = 3000

_Events = list[Consumer | FairlogError]
_NamedRead = tuple[dict[str, int], ConsumerLag | FairlogError]  # With the requested part of `_unread_ids`.


class Discovery:
    def __init__(
        self, calls: ConsumerCalls, positions: Mapping[str, Position | int], options: TailOptions, retry: RetryPolicy
    ) -> None:
        consumer, prefix, part = options.get("consumer"), options.get("tenant_prefix"), options.get("part")
        self._calls, self._retry = calls, retry
        self._selects_tenants = prefix is not None
        if part and not self._selects_tenants:
            raise create_argument_error("the call has a part, expected a tenant_prefix too")
        self._selection = create_lag_request(consumer or "", include_missing=True, tenant_prefix=prefix, part=part)
        self._selection.leader_timeout_ms = SEARCH_LEADER_TIMEOUT_MS
        self.named_tenants = {tenant for tenant, start in positions.items() if consumer and start == Position()}
        """Those of `positions` that start from the consumer."""
        # The tenants that are read by name: the named ones with the ID 0, and those that a search could not read.
        self._unread_ids = dict.fromkeys(self.named_tenants, 0)
        # The tenants that need no start. The ID 0 of a stated position matches any tenant.
        self._known_ids = {tenant: getattr(start, "tenant_id", 0) for tenant, start in positions.items()}
        self._search_count = 0

    def has_work(self) -> bool:
        return self._selects_tenants or bool(self._unread_ids)

    def forget_tenant(self, tenant: str, tenant_id: int) -> None:
        """Let a later search yield a deleted tenant again, because a recovery can undo the deletion."""
        if self._known_ids.get(tenant) == tenant_id:
            del self._known_ids[tenant]

    async def generate_tenants(self) -> AsyncIterator[Consumer | FairlogError]:
        """Yield each tenant once, or the error that ends it. A temporary failure is raised only in the first search."""
        named_ids, reader = dict(self._unread_ids), None
        events, held = _sort_events(await self._search_selection()), []
        is_holding = bool(self._selection.name) and any(self._unread_ids.values())
        for event in events:
            if is_holding and not getattr(event, "generation", 0):
                held.append(event)
            else:
                yield event
        if named_ids:
            read = await self._read_by_name(named_ids, SEARCH_LEADER_TIMEOUT_MS)
            for event in _sort_events(self._apply_named_read(read)):
                yield event
        if is_holding and self._unread_ids:
            with self._ignore_temporary_failure():
                read = await self._read_by_name(dict(self._unread_ids), ELECTION_TIMEOUT_MS)
                held = _sort_events(self._apply_named_read(read)) + held
        for event in held:
            yield event
        try:
            while self.has_work():
                if self._unread_ids and not reader:  # It can wait for seconds, so the searches continue meanwhile.
                    reader = self._calls.start_caller(self._read_by_name(dict(self._unread_ids), 0))
                await self._calls.sleep_unless_closed(DISCOVERY_INTERVAL)
                if reader and reader.done():
                    with self._ignore_temporary_failure():
                        finished, reader = reader, None
                        for event in _sort_events(self._apply_named_read(finished.result())):
                            yield event
                with self._ignore_temporary_failure():
                    for event in _sort_events(await self._search_selection()):
                        yield event
        finally:
            if reader:
                reader.cancel()

    @contextlib.contextmanager
    def _ignore_temporary_failure(self) -> Iterator[None]:
        try:
            yield
        except FairlogError as error:
            if error.failure.reason not in TRANSIENT_REASONS or self._calls.is_closed():
                raise

    async def _search_selection(self) -> _Events:
        if not self._selects_tenants:
            return []
        if self._search_count % FULL_SEARCH_PERIOD == 0:
            self._selection.since_marker = 0
        self._search_count += 1
        lag, next_marker = await self._calls.fetch_lag(self._selection, None, self._retry)
        found = self._filter_new_tenants(lag.consumers)
        if not self._selection.since_marker:
            listed_names = lag.errors.keys() | {consumer.tenant for consumer in lag.consumers}
            self._known_ids = {name: known_id for name, known_id in self._known_ids.items() if name in listed_names}
        for consumer in lag.consumers:
            if self._unread_ids.get(consumer.tenant):
                del self._unread_ids[consumer.tenant]
        for name, error in lag.errors.items():
            if self._unread_ids.get(name) != 0:
                self._unread_ids[name] = error.tenant_id
        self._selection.since_marker = next_marker
        return found

    def _filter_new_tenants(self, consumers: list[Consumer]) -> _Events:
        """Return those whose tenants were not known. Afterwards all are."""
        found: _Events = [
            consumer
            for consumer in consumers
            if self._known_ids.get(consumer.tenant) not in (0, consumer.position.tenant_id)
        ]
        self._known_ids.update((consumer.tenant, consumer.position.tenant_id) for consumer in consumers)
        return found

    async def _read_by_name(self, requested_ids: dict[str, int], leader_timeout_ms: int) -> _NamedRead:
        """The error is returned, so that a task with this call may be left unawaited."""
        request = create_lag_request(self._selection.name, include_missing=True)
        request.leader_timeout_ms = leader_timeout_ms
        try:
            return requested_ids, (await self._calls.fetch_lag(request, list(requested_ids), self._retry))[0]
        except FairlogError as error:
            return requested_ids, error

    def _apply_named_read(self, read: _NamedRead) -> _Events:
        """Leave the tenants with temporary failures in `_unread_ids`. Ignore a result that a search has outdated."""
        requested_ids, lag = read
        if isinstance(lag, FairlogError):
            raise lag
        found: _Events = []
        for consumer in lag.consumers:
            if self._unread_ids.get(consumer.tenant) in (0, consumer.position.tenant_id):
                found += self._filter_new_tenants([consumer]) if self._unread_ids.pop(consumer.tenant) else [consumer]
        for name, error in lag.errors.items():
            if not requested_ids[name] and error.failure.reason not in TRANSIENT_REASONS:
                del self._unread_ids[name]
                found.append(error)
            elif requested_ids[name] == self._unread_ids.get(name) and error.reason == "TENANT_NOT_FOUND":
                del self._unread_ids[name]
        return found


def _sort_events(events: _Events) -> _Events:
    """Put the existing consumers first."""
    return sorted(events, key=lambda event: not getattr(event, "generation", 0))
