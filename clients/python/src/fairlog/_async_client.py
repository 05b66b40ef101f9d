"""The client for asyncio."""

import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Mapping, Sequence
from datetime import datetime
from typing import Any, Self, Unpack

import grpc

from fairlog._append import Append
from fairlog._call import Call
from fairlog._consume import Worker
from fairlog._consumers import ConsumerCalls, ConsumerLag, convert_consumer, create_lag_request
from fairlog._dispatcher import Dispatcher, send_unary
from fairlog._errors import FairlogError
from fairlog._fork import fork_guard
from fairlog._keys import set_timestamp, split_key
from fairlog._node import Node, Session
from fairlog._streams import measure_stream_name
from fairlog._tail import Tail
from fairlog._tail_iterator import AsyncTailIterator
from fairlog._tasks import capture_arguments
from fairlog._types import (
    AppendOptions,
    AppendResult,
    ConsumeOptions,
    Consumer,
    Key,
    KeyOptions,
    KeyResult,
    KeyState,
    Page,
    Position,
    RetryPolicy,
    StreamOptions,
    StreamPage,
    TailBatch,
    TailOptions,
    TenantSelection,
    convert_position,
    convert_records,
)
from fairlog._writer import AsyncWriter
from fairlog.v1 import consumer_pb2, log_pb2

DEFAULT_MAX_PENDING_APPENDS = 1024


class AsyncClient:
    """A connection to a cluster, for any number of tenants and of tasks on one event loop.

    Creating it does no I/O, so a wrong address or token fails the first call. A failed call raises `FairlogError`.

    Args:
        endpoints: The gRPC addresses (host:port) of some nodes. The client discovers the others.
        token: The bearer token, or a function that returns the current one and does not block.
        credentials: Enables TLS, as in `grpc.ssl_channel_credentials(authority_pem)`. The default is plaintext.
        retry: The policy of calls that do not have their own.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | Callable[[], str],
        credentials: grpc.ChannelCredentials | None = None,
        retry: RetryPolicy | None = None,
    ) -> None:
        fork_guard.check_process()
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError(f"endpoints is {endpoints!r}, expected a list with at least one host:port")
        for endpoint in endpoints:
            host, _, port = endpoint.rpartition(":")
            if not (host and port.isdecimal() and set(host).isdisjoint("/, ")):
                raise ValueError(f"endpoints has {endpoint!r}, expected host:port")
        if not (isinstance(token, str) or callable(token)):
            raise TypeError(f"token is of type {type(token).__name__}, expected str or a function")
        session = Session((lambda: token) if isinstance(token, str) else token, credentials)
        self._dispatcher = Dispatcher(session, endpoints)
        self._consumers = ConsumerCalls(self._dispatcher)
        self._retry = retry or RetryPolicy()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Fail every unfinished call with its true outcome, and close the connections."""
        await self._dispatcher.close()

    @capture_arguments
    def append(
        self, tenant: str, records: Sequence[bytes], **options: Unpack[AppendOptions]
    ) -> Coroutine[Any, Any, AppendResult]:
        """Store 1 to 65,536 `records` of at most 16 MiB atomically. Concurrent appends are batched, and have no order.

        If the task is canceled, the outcome is unknown.

        Raises:
            NotStoredError: No attempt of this call was stored, or ever will be.
            VersionMismatchError: The `NotStoredError` of `expected_versions`.
            OutcomeUnknownError: The append may be stored. Repeat it with the error's key, or call `resolve_key`.
            KeyConflictError: The key is stored with other records.
        """
        append = Append(tenant, records, options, self._retry)
        return self._dispatcher.run_call(append, self._dispatcher.send_append)

    def create_writer(
        self, tenant: str, *, max_pending_appends: int = DEFAULT_MAX_PENDING_APPENDS, retry: RetryPolicy | None = None
    ) -> AsyncWriter:
        """Return a writer that keeps appends in order. An append's `retry` starts once its predecessor is stored."""
        return AsyncWriter(self._dispatcher, tenant, max_pending_appends, retry or self._retry)

    async def resolve_key(self, tenant: str, key: Key, **options: Unpack[KeyOptions]) -> KeyResult:
        """Return the final outcome of `key`. After `NOT_STORED`, a new attempt must have the result's `fence_token`.

        An exception says nothing about the key: even `NotStoredError` only means that this query was refused.
        """
        return await self._query_key("ResolveKey", tenant, key, **options)

    async def lookup_key(self, tenant: str, key: Key, **options: Unpack[KeyOptions]) -> KeyResult:
        """Report whether `key` is stored now, without fencing it."""
        return await self._query_key("LookupKey", tenant, key, **options)

    async def _query_key(
        self,
        method: str,
        tenant: str,
        key: Key,
        *,
        tenant_id: int = 0,
        first_sent_time: datetime | None = None,
        retry: RetryPolicy | None = None,
    ) -> KeyResult:
        request = log_pb2.KeyRequest(tenant=tenant)
        request.idempotency_key, request.binary_idempotency_key = split_key(key)
        if first_sent_time:
            set_timestamp(request.first_sent_time, first_sent_time, "first_sent_time")

        async def send_request(call: Call, node: Node) -> KeyResult:
            request.tenant_id = call.tenant_id
            answer = await send_unary(
                call, node, method, request, log_pb2.KeyResponse, has_effect=method != "LookupKey"
            )
            state = KeyState(answer.state)
            return KeyResult(state, answer.first_offset, answer.record_count, answer.fence_token, call.tenant_id)

        return await self._dispatcher.run_call(Call(tenant, tenant_id, retry or self._retry), send_request)

    async def read(
        self,
        tenant: str,
        position: Position | int | datetime = 0,
        *,
        max_bytes: int = 1 << 20,
        retry: RetryPolicy | None = None,
    ) -> Page:
        """Return a page of committed records. The log includes every append that was acknowledged before the call.

        Args:
            position: An earlier result's `next_position`; an offset in whichever log has the name now; or the
                earliest commit time to return.
            max_bytes: At most 16 MiB. A page exceeds it only if its first append does.
        """
        request = log_pb2.ReadRequest(tenant=tenant, max_bytes=max_bytes)
        if isinstance(position, datetime):
            set_timestamp(request.since, position, "position")
            position = 0
        start = convert_position(position)
        request.offset = start.offset

        async def send_request(call: Call, node: Node) -> Page:
            request.tenant_id, request.log_epoch = call.tenant_id, call.omit_ambiguous_epoch(start.log_epoch)
            page = await send_unary(call, node, "Read", request, log_pb2.ReadResponse, has_effect=False)
            next_position = Position(tenant_id=call.tenant_id, log_epoch=page.log_epoch, offset=page.next_offset)
            return Page(convert_records(page.records), next_position, page.start_offset, page.end_offset)

        call = Call(tenant, start.tenant_id, retry or self._retry, default_attempt_timeout=math.inf)
        return await self._dispatcher.run_call(call, send_request)

    async def read_stream(
        self, tenant: str, stream: str, from_version: int = 0, **options: Unpack[StreamOptions]
    ) -> StreamPage:
        """Return a page of one stream. The stream includes every append that was acknowledged before the call.

        Args:
            from_version: The first version to return. 0 is the oldest retained one, or the newest with `backward`.

        Raises:
            OffsetTrimmedError: The read is forward, and `from_version` is trimmed.
        """
        return await self._read_stream(tenant, stream, from_version, **options)

    async def _read_stream(
        self,
        tenant: str,
        stream: str,
        from_version: int,
        *,
        backward: bool = False,
        max_bytes: int = 1 << 20,
        tenant_id: int = 0,
        retry: RetryPolicy | None = None,
    ) -> StreamPage:
        measure_stream_name(stream)
        request = log_pb2.ReadStreamRequest(
            tenant=tenant, stream=stream, from_version=from_version, backward=backward, max_bytes=max_bytes
        )

        async def send_request(call: Call, node: Node) -> StreamPage:
            request.tenant_id = call.tenant_id
            page = await send_unary(call, node, "ReadStream", request, log_pb2.ReadStreamResponse, has_effect=False)
            end_position = Position(tenant_id=call.tenant_id, log_epoch=page.log_epoch, offset=page.end_offset)
            return StreamPage(convert_records(page.records), page.version, page.next_version, end_position)

        call = Call(tenant, tenant_id, retry or self._retry, default_attempt_timeout=math.inf)
        return await self._dispatcher.run_call(call, send_request)

    async def trim(self, tenant: str, position: Position | int, *, retry: RetryPolicy | None = None) -> int:
        """Drop the whole appends before `position`, and return the log's new start offset."""
        end = convert_position(position)
        request = log_pb2.TrimRequest(tenant=tenant, offset=end.offset)

        async def send_request(call: Call, node: Node) -> int:
            request.tenant_id, request.log_epoch = call.tenant_id, call.omit_ambiguous_epoch(end.log_epoch)
            return (await send_unary(call, node, "Trim", request, log_pb2.TrimResponse, has_effect=True)).start_offset

        return await self._dispatcher.run_call(Call(tenant, end.tenant_id, retry or self._retry), send_request)

    def tail(
        self,
        positions: Mapping[str, Position | int] | None = None,
        *,
        max_bytes: int = 1 << 20,
        on_error: Callable[[FairlogError], object] | None = None,
        **options: Unpack[TailOptions],
    ) -> AsyncGenerator[TailBatch, None]:
        """Follow tenants from their `positions`, and those that `options` select, with no gap or repeat.

        Once it has reached a leader, it resumes after any node failure, leader change or move, with no time limit.
        After a canceled wait, as in `asyncio.wait_for`, the iterator continues with the next batch.

        Args:
            on_error: Receives an error that ends one `tenant`, such as `OffsetTrimmedError`, while the others go on.
                Without it, the iterator raises that error. The iterator ends once no tenant is left. It can be a
                coroutine function.
        """
        return AsyncTailIterator(self._create_tail(positions or {}, max_bytes, options), on_error)

    def _create_tail(self, positions: Mapping[str, Position | int], max_bytes: int, options: TailOptions) -> Tail:
        return Tail(self._dispatcher, positions, max_bytes, self._retry, options)

    @capture_arguments
    def consume(
        self,
        consumer: str,
        handler: Callable[[TailBatch], Awaitable[object]],
        *,
        on_error: Callable[[FairlogError], object] | None = None,
        **options: Unpack[ConsumeOptions],
    ) -> Coroutine[Any, Any, None]:
        """Await `handler` for the records from the consumer's positions on, and commit the position after each batch.

        Each record is handled at least once, and a tenant's records in order. The call first takes each tenant over,
        which fences the previous worker. A cancellation or an exception ends it, after a last commit.

        Args:
            on_error: Receives an error that ends one `tenant`, such as `GenerationMismatchError`, while the others go
                on. Without it, the call raises that error, except that of a deleted tenant which `tenants` lacks.
                It can be a coroutine function.
        """
        return self._create_worker(consumer, options).run_handler(handler, on_error)

    def _create_worker(self, consumer: str, options: ConsumeOptions) -> Worker:
        return Worker(self._dispatcher, consumer, options, self._retry)

    async def put_consumer(
        self,
        tenant: str,
        name: str,
        position: Position | int,
        *,
        expected_generation: int,
        key: str | None = None,
        retry: RetryPolicy | None = None,
    ) -> Consumer:
        """Store `position` if the consumer has `expected_generation`, or create it with 0.

        Args:
            key: Identifies the put in its retries. The default is random.

        Raises:
            GenerationMismatchError: Another writer has changed the consumer. If an earlier attempt may have been
                stored before that, the error is an `OutcomeUnknownError` with the reason "GENERATION_MISMATCH".
        """
        start, policy = convert_position(position), retry or self._retry
        return await self._consumers.put_consumer(tenant, name, start, expected_generation, key, policy)

    async def get_consumer(self, tenant: str, name: str, *, retry: RetryPolicy | None = None) -> Consumer:
        """Return a consumer's position, generation and lag, or raise `ConsumerNotFoundError`. It is linearizable."""
        request, policy = consumer_pb2.GetConsumerRequest(tenant=tenant, name=name), retry or self._retry
        return convert_consumer(
            await self._consumers.call_leader("GetConsumer", request, consumer_pb2.Consumer, policy)
        )

    async def list_consumers(self, tenant: str, *, retry: RetryPolicy | None = None) -> list[Consumer]:
        """Return all consumers of `tenant`, sorted by name. It is linearizable."""
        request, response_type = consumer_pb2.ListConsumersRequest(tenant=tenant), consumer_pb2.ListConsumersResponse
        response = await self._consumers.call_leader("ListConsumers", request, response_type, retry or self._retry)
        return list(map(convert_consumer, response.consumers))

    async def delete_consumer(
        self, tenant: str, name: str, *, expected_generation: int = 0, retry: RetryPolicy | None = None
    ) -> None:
        """Delete a consumer, which fences its workers. An `expected_generation` of 0 matches any."""
        request = consumer_pb2.DeleteConsumerRequest(tenant=tenant, name=name, expected_generation=expected_generation)
        response_type = consumer_pb2.DeleteConsumerResponse
        await self._consumers.call_leader("DeleteConsumer", request, response_type, retry or self._retry)

    @capture_arguments
    def get_consumer_lag(
        self,
        name: str,
        *,
        tenants: Sequence[str] | None = None,
        include_missing: bool = False,
        retry: RetryPolicy | None = None,
        **selection: Unpack[TenantSelection],
    ) -> Coroutine[Any, Any, ConsumerLag]:
        """Return a consumer in all tenants of the token, in those of `selection`, or in `tenants`.

        Args:
            include_missing: Also returns the tenants without it, with generation 0 and their oldest retained record.
        """
        request = create_lag_request(name, include_missing=include_missing, **selection)
        names = tenants if tenants is None or isinstance(tenants, str) else list(tenants)

        async def fetch_lag() -> ConsumerLag:
            return (await self._consumers.fetch_lag(request, names, retry or self._retry))[0]

        return fetch_lag()
