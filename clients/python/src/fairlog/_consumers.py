"""The calls for consumers, as in docs/consumers.md."""

import asyncio
import contextlib
import math
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Unpack

from fairlog._call import Call
from fairlog._dispatcher import Dispatcher, send_unary
from fairlog._errors import FairlogError, create_argument_error, create_error, create_refusal
from fairlog._node import Node, Response
from fairlog._types import Consumer, Position, RetryPolicy, TenantSelection
from fairlog.v1 import consumer_pb2
from fairlog.v1.failure_pb2 import Failure, Reason

MAX_PAGE_TENANTS = 1000


@dataclass(slots=True)
class ConsumerLag:
    """A consumer in many tenants."""

    consumers: list[Consumer]
    """Sorted by tenant."""
    errors: dict[str, FairlogError]
    """The selected tenants that could not be read, such as those of a group without a leader."""


def convert_consumer(message: consumer_pb2.Consumer) -> Consumer:
    return Consumer(
        tenant=message.tenant,
        name=message.name,
        position=Position(tenant_id=message.tenant_id, log_epoch=message.log_epoch, offset=message.offset),
        generation=message.generation,
        lag=message.lag,
        start_offset=message.start_offset,
        end_offset=message.end_offset,
        discarded_offset=message.discarded_offset if message.HasField("discarded_offset") else None,
    )


def check_start(consumer: Consumer) -> None:
    """Refuse a position that has survived a recovery or a restore, until a put confirms it. A node refuses others."""
    position = consumer.position
    if consumer.discarded_offset == position.offset:
        failure = create_refusal(
            Reason.POSITION_DISCARDED,
            f"a recovery or a restore can have discarded records that consumer {consumer.name!r} had handled: "
            f"undo their effects from offset {position.offset} on, and put the position {position}",
        )
        failure.end_offset, failure.log_epoch = position.offset, position.log_epoch
        raise create_consumer_error(consumer, failure)


def create_consumer_error(consumer: Consumer, failure: Failure) -> FairlogError:
    error = create_error(failure)
    error.tenant, error.tenant_id = consumer.tenant, consumer.position.tenant_id
    return error


def create_lag_request(
    name: str, *, include_missing: bool, **selection: Unpack[TenantSelection]
) -> consumer_pb2.GetConsumerLagRequest:
    if unknown_names := selection.keys() - TenantSelection.__optional_keys__:
        raise TypeError(f"unexpected keyword arguments: {sorted(unknown_names)}")
    part_index, part_count = selection.get("part") or (0, 1)
    if not 0 <= part_index < part_count:
        raise create_argument_error(f"part is {(part_index, part_count)}, expected (I, N) with I from 0 to N-1")
    request = consumer_pb2.GetConsumerLagRequest(
        name=name, include_missing=include_missing, tenant_prefix=selection.get("tenant_prefix") or ""
    )
    if part_count > 1:
        request.part_index, request.part_count = part_index, part_count
    return request


class ConsumerCalls:
    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher = dispatcher
        self.start_caller = dispatcher.start_caller

    def is_closed(self) -> bool:
        return self._dispatcher.is_closed

    async def sleep_unless_closed(self, delay: float) -> None:
        closed, callbacks = asyncio.Event(), self._dispatcher.close_callbacks
        callbacks.add(closed.set)
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(closed.wait(), delay)
        finally:
            callbacks.discard(closed.set)

    async def put_consumer(
        self, tenant: str, name: str, position: Position, expected_generation: int, key: str | None, retry: RetryPolicy
    ) -> Consumer:
        request = consumer_pb2.PutConsumerRequest(
            tenant=tenant,
            name=name,
            offset=position.offset,
            expected_generation=expected_generation,
            idempotency_key=key or secrets.token_hex(16),
        )

        async def send_request(call: Call, node: Node) -> consumer_pb2.Consumer:
            request.tenant_id, request.log_epoch = call.tenant_id, call.omit_ambiguous_epoch(position.log_epoch)
            return await send_unary(call, node, "PutConsumer", request, consumer_pb2.Consumer, has_effect=True)

        return convert_consumer(await self._dispatcher.run_call(Call(tenant, position.tenant_id, retry), send_request))

    async def call_leader(
        self,
        method: str,
        request: consumer_pb2.GetConsumerRequest
        | consumer_pb2.ListConsumersRequest
        | consumer_pb2.DeleteConsumerRequest,
        response_type: type[Response],
        retry: RetryPolicy,
    ) -> Response:
        async def send_request(call: Call, node: Node) -> Response:
            request.tenant_id = call.tenant_id
            return await send_unary(call, node, method, request, response_type, has_effect=method == "DeleteConsumer")

        return await self._dispatcher.run_call(Call(request.tenant, request.tenant_id, retry), send_request)

    async def fetch_lag(
        self, template: consumer_pb2.GetConsumerLagRequest, tenants: Sequence[str] | None, retry: RetryPolicy
    ) -> tuple[ConsumerLag, int]:
        """Return all pages, and the `since_marker` of the next search."""
        if isinstance(tenants, str) or (tenants is not None and not tenants):
            raise create_argument_error(f"tenants is {tenants!r}, expected None or a list with at least one name")
        request, names = consumer_pb2.GetConsumerLagRequest(), sorted(set(tenants or ()))
        request.CopyFrom(template)
        result, next_marker = ConsumerLag([], {}), math.inf

        async def send_request(call: Call, node: Node) -> consumer_pb2.GetConsumerLagResponse:
            response_type = consumer_pb2.GetConsumerLagResponse
            return await send_unary(call, node, "GetConsumerLag", request, response_type, has_effect=False)

        while True:
            request.tenants[:], names = names[:MAX_PAGE_TENANTS], names[MAX_PAGE_TENANTS:]
            page = await self._dispatcher.run_call(Call(None, 0, retry), send_request)
            result.consumers += map(convert_consumer, page.consumers)
            next_marker = min(next_marker, page.next_marker)
            for failed in page.failures:
                error = result.errors[failed.tenant] = create_error(failed.failure)
                error.tenant, error.tenant_id = failed.tenant, failed.tenant_id
            request.page_token = page.next_page_token
            if not (request.page_token or names):
                return result, int(next_marker)
