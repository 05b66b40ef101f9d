"""Finds the positions that the caller of a tail does not state."""

from collections.abc import AsyncIterator, Mapping

from fairlog._call import TRANSIENT_REASONS
from fairlog._consumers import ConsumerCalls, create_lag_request
from fairlog._errors import FairlogError, create_argument_error
from fairlog._types import Consumer, Position, RetryPolicy, TailOptions

DISCOVERY_INTERVAL = 0.5
FULL_SEARCH_PERIOD = 120  # One of this many searches lists all tenants, so that deleted ones are forgotten.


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
        self.named_tenants = {tenant for tenant, start in positions.items() if consumer and start == Position()}
        """Those of `positions` that start from the consumer, until they are found."""
        # The tenants that need no start. The ID 0 of a stated position matches any tenant.
        self._known_ids = {tenant: getattr(start, "tenant_id", 0) for tenant, start in positions.items()}
        self._search_count = 0

    def has_work(self) -> bool:
        return self._selects_tenants or bool(self.named_tenants)

    def forget_tenant(self, tenant: str, tenant_id: int) -> None:
        """Let a later search yield a deleted tenant again, because a recovery can undo the deletion."""
        if self._known_ids.get(tenant) == tenant_id:
            del self._known_ids[tenant]

    async def generate_tenants(self) -> AsyncIterator[Consumer | FairlogError]:
        """Yield each tenant once, or the error that ends it. A temporary failure is raised only in the first search."""
        is_first = True
        while self.has_work():
            if not is_first:
                await self._calls.sleep_unless_closed(DISCOVERY_INTERVAL)
            for search in (self._search_selection, self._read_named_tenants):
                try:
                    found = await search()
                except FairlogError as error:
                    if is_first or error.failure.reason not in TRANSIENT_REASONS or self._calls.is_closed():
                        raise
                    continue
                for event in sorted(found, key=lambda event: not getattr(event, "generation", 0)):  # Existing first.
                    yield event
            is_first = False

    async def _search_selection(self) -> list[Consumer | FairlogError]:
        if not self._selects_tenants:
            return []
        if self._search_count % FULL_SEARCH_PERIOD == 0:
            self._selection.since_marker = 0
        self._search_count += 1
        lag, next_marker = await self._calls.fetch_lag(self._selection, None, self._retry)
        found: list[Consumer | FairlogError] = [
            consumer
            for consumer in lag.consumers
            if self._known_ids.get(consumer.tenant) not in (0, consumer.position.tenant_id)
        ]
        if not self._selection.since_marker:
            self._known_ids = {name: known_id for name, known_id in self._known_ids.items() if name in lag.errors}
        self._known_ids.update((consumer.tenant, consumer.position.tenant_id) for consumer in lag.consumers)
        self._selection.since_marker = next_marker
        return found

    async def _read_named_tenants(self) -> list[Consumer | FairlogError]:
        if not self.named_tenants:
            return []
        request = create_lag_request(self._selection.name, include_missing=True)
        lag, _ = await self._calls.fetch_lag(request, list(self.named_tenants), self._retry)
        self.named_tenants = {name for name, error in lag.errors.items() if error.failure.reason in TRANSIENT_REASONS}
        return [*lag.consumers, *(error for name, error in lag.errors.items() if name not in self.named_tenants)]
