"""Follows the logs of many tenants."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field, replace

import grpc

from fairlog._call import CANCELED, TRANSIENT_REASONS, AttemptError, Call
from fairlog._consumers import ConsumerCalls, check_start
from fairlog._discovery import Discovery
from fairlog._dispatcher import Dispatcher, send_unary
from fairlog._errors import FairlogError, OffsetTrimmedError, create_argument_error, create_error
from fairlog._node import Lane, Node, cancel_rpc
from fairlog._streams import MAX_NAME_BYTES
from fairlog._tasks import handle_cancellation
from fairlog._types import Consumer, Position, RetryPolicy, TailBatch, TailOptions, convert_position, convert_records
from fairlog.v1 import log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

MAX_STREAM_TENANTS = 10_000
MAX_CONCURRENT_LOOKUPS = 64
# Collects the tenants that arrive at a node, so that its streams are restarted once for all of them.
# A restart costs time for each tenant that the node has already.
RESTART_DELAY = 0.005
RESTART_DELAY_PER_TENANT = 0.0001

MIN_HEARTBEAT_INTERVAL, MAX_HEARTBEAT_INTERVAL = 0.1, 600

_UNLIMITED = RetryPolicy(timeout=math.inf, attempt_timeout=math.inf)


class _Cursor(Call):
    """One tenant of a tail. An attempt lasts as long as one node streams the tenant."""

    interruption: asyncio.Future[AttemptError]

    def __init__(self, tenant: str, position: Position) -> None:
        super().__init__(tenant, position.tenant_id, _UNLIMITED)
        self.position = position  # After the last batch that the consumer has taken.
        self.stream: _Stream | None = None  # The only stream whose responses count.
        self.found: Consumer | None = None  # Set if a search has supplied the position.
        # The log's end when it was found without the consumer, and 0 from the first batch on.
        # The position follows a trim up to there, because it stands for the oldest retained record.
        self.max_start_offset = 0
        self.last_batch_time = -math.inf
        self.follower: asyncio.Task[None] | None = None
        self.successor: _Cursor | None = None  # A later tenant of the same name, which starts once this one has ended.

    def interrupt_attempt(self, failure: Failure, token: str | None) -> None:
        self.stream = None
        if not self.interruption.done():
            self.interruption.set_result(AttemptError(failure, token))


@dataclass(eq=False)
class _Stream:
    cursors: dict[str, _Cursor]
    token: str | None = None
    reading_rpc: grpc.aio.UnaryStreamCall | None = None  # Set while the receiver waits for it, until it is canceled.


@dataclass(eq=False)
class _NodeState:
    cursors: set[_Cursor] = field(default_factory=set)
    receivers: list[tuple[_Stream, asyncio.Task[None]]] = field(default_factory=list)
    restart: asyncio.TimerHandle | None = None
    lookup_slots: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_LOOKUPS))


@dataclass(slots=True)
class _TenantEnd:
    cursor: _Cursor | None  # None if the tenant was never followed.
    error: FairlogError


@dataclass(slots=True)
class _SearchEnd:
    error: FairlogError | None  # Ends the whole tail.


class Tail:
    """Responses and failures reach the consumer through one queue, and only the consumer advances a position.

    A stream that is replaced therefore causes no gap or repeat: its queued responses are dropped and fetched again.
    """

    def __init__(
        self,
        dispatcher: Dispatcher,
        positions: Mapping[str, Position | int],
        max_bytes: int,
        retry: RetryPolicy,
        options: TailOptions,
    ) -> None:
        if unknown_names := options.keys() - TailOptions.__optional_keys__:
            raise TypeError(f"unexpected keyword arguments: {sorted(unknown_names)}")
        self._discovery = Discovery(ConsumerCalls(dispatcher), positions, options, retry)
        if not positions and not self._discovery.has_work():
            raise create_argument_error("positions has 0 tenants, expected at least 1, or a tenant_prefix ('' for all)")
        self._stream_prefix, interval = options.get("stream_prefix", ""), options.get("heartbeat_interval")
        if len(self._stream_prefix.encode()) > MAX_NAME_BYTES:
            raise create_argument_error(f"stream_prefix is too long, expected at most {MAX_NAME_BYTES} bytes")
        if interval is not None and not MIN_HEARTBEAT_INTERVAL <= interval <= MAX_HEARTBEAT_INTERVAL:
            limits = f"{MIN_HEARTBEAT_INTERVAL} to {MAX_HEARTBEAT_INTERVAL}"
            raise create_argument_error(f"heartbeat_interval is {interval}, expected {limits}")
        self._request = log_pb2.TailRequest(
            max_bytes=max_bytes, stream_prefix=self._stream_prefix, heartbeat_interval_ms=round((interval or 0) * 1000)
        )
        self.take_over: Callable[[Consumer], Awaitable[Consumer]] | None = None
        """Runs before a found tenant is followed, and returns its current consumer."""
        self._retry = retry
        self._dispatcher = dispatcher
        self._loop: asyncio.AbstractEventLoop | None = None  # Set once the followers have started.
        self._checker: asyncio.Task[None] | None = None
        self._searcher: asyncio.Task[None] | None = None
        self._is_searching = self._discovery.has_work()  # Until the consumer has taken the searcher's last event.
        self._cursors = {
            tenant: _Cursor(tenant, convert_position(position))
            for tenant, position in positions.items()
            if tenant not in self._discovery.named_tenants
        }
        for cursor in self._cursors.values():  # Protobuf checks the ranges here instead of in a shared stream.
            position = cursor.position
            log_pb2.TailPosition(tenant_id=position.tenant_id, log_epoch=position.log_epoch, offset=position.offset)
        self._nodes: defaultdict[Node, _NodeState] = defaultdict(_NodeState)  # The leaders that have been located.
        self._events: asyncio.Queue[tuple[_Stream, log_pb2.TailResponse | Failure] | _TenantEnd | _SearchEnd] = (
            asyncio.Queue()
        )
        self._response_slot = asyncio.Semaphore(1)  # Bounds the responses in the queue.

    async def receive_event(self) -> TailBatch | FairlogError | None:
        """Return the next batch, the error that ends one tenant, or None once no tenant is left."""
        if self._dispatcher.bind_loop() is not self._loop:
            self._start_followers()
        while self._cursors or self._is_searching:
            event = await self._events.get()
            if isinstance(event, _SearchEnd):
                self._is_searching = False
                if event.error:
                    raise event.error
            elif isinstance(event, _TenantEnd):
                if event.error.reason == "UNAUTHENTICATED" or self._dispatcher.is_closed:
                    raise event.error
                if event.cursor and event.error.reason == "TENANT_NOT_FOUND":
                    self._discovery.forget_tenant(event.cursor.tenant, event.cursor.tenant_id)
                if not event.cursor or self._remove_cursor(event.cursor):
                    return event.error
            elif batch := self._apply_event(*event):
                return batch
        return None

    def stop_followers(self) -> None:
        for task in (self._checker, self._searcher, *(cursor.follower for cursor in self._cursors.values())):
            if task:
                task.cancel()

    def stop_from_any_thread(self) -> None:
        """Stop the followers without waiting, as the garbage collector needs."""
        if self._loop:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                self._loop.call_soon_threadsafe(self.stop_followers)

    def end_tenant(self, error: FairlogError) -> bool:
        """Stop following the tenant of `error`, which becomes its last event. Return False if it has ended already."""
        cursor = self._cursors.get(error.tenant)
        if not (cursor and cursor.follower and cursor.tenant_id == error.tenant_id):
            return False
        cursor.follower.cancel()
        cursor.stream = cursor.follower = None
        self._events.put_nowait(_TenantEnd(cursor, error))
        return True

    def _start_followers(self) -> None:
        self._loop = asyncio.get_running_loop()
        if self._cursors:
            self._checker = self._dispatcher.start_caller(self._check_cluster(next(iter(self._cursors))))
        for cursor in self._cursors.values():
            self._add_cursor(cursor)
        if self._is_searching:
            self._searcher = self._dispatcher.start_caller(self._search_tenants())
            handle_cancellation(self._searcher, self._report_cancellation)

    def _add_cursor(self, cursor: _Cursor) -> None:
        self._cursors[cursor.tenant] = cursor
        cursor.follower = self._dispatcher.start_caller(self._follow_tenant(cursor))
        handle_cancellation(cursor.follower, lambda: self._report_cancellation() if cursor.follower else None)

    def _report_cancellation(self) -> None:
        """End the tail for a consumer that outlives the cancellation of its tasks."""
        self._events.put_nowait(_SearchEnd(create_error(CANCELED)))

    def _remove_cursor(self, cursor: _Cursor) -> bool:
        """Report whether `cursor` was still followed."""
        if self._cursors.get(cursor.tenant) is not cursor:
            return False
        del self._cursors[cursor.tenant]
        if cursor.successor:
            self._add_cursor(cursor.successor)
        return True

    async def _search_tenants(self) -> None:
        try:
            async for found in self._discovery.generate_tenants():
                if isinstance(found, FairlogError):
                    self._events.put_nowait(_TenantEnd(None, found))
                    continue
                cursor = _Cursor(found.tenant, found.position)
                cursor.found = found
                if earlier := self._cursors.get(found.tenant):
                    earlier.successor = cursor
                else:
                    self._add_cursor(cursor)
            self._events.put_nowait(_SearchEnd(None))
        except FairlogError as error:
            self._events.put_nowait(_SearchEnd(error))

    async def _check_cluster(self, tenant: str) -> None:
        """End the tail within the retry policy if it reaches no leader at all, as with a wrong endpoint."""
        try:
            await self._dispatcher.run_call(Call(tenant, 0, self._retry), lambda *_: asyncio.sleep(0))
        except FairlogError as error:
            if error.failure.reason in TRANSIENT_REASONS and not self._nodes:
                self._events.put_nowait(_SearchEnd(error))

    async def _confirm_tenant_id(self, cursor: _Cursor, node: Node) -> None:
        """Have the leader accept the routed ID, which may be that of a tenant that was deleted before the tail."""
        request = log_pb2.KeyRequest(tenant=cursor.tenant, tenant_id=cursor.tenant_id, idempotency_key="tail")
        async with self._nodes[node].lookup_slots:
            await send_unary(cursor, node, "LookupKey", request, log_pb2.KeyResponse, has_effect=False)

    async def _follow_tenant(self, cursor: _Cursor) -> None:
        try:
            if cursor.found:
                found = await self.take_over(cursor.found) if self.take_over else cursor.found
                check_start(found)
                cursor.position, cursor.max_start_offset = found.position, 0 if found.generation else found.end_offset
            if not cursor.tenant_id:
                await self._dispatcher.run_call(cursor, self._confirm_tenant_id)
                log_epoch = cursor.omit_ambiguous_epoch(cursor.position.log_epoch)
                cursor.position = replace(cursor.position, tenant_id=cursor.tenant_id, log_epoch=log_epoch)
                cursor.is_pinned = True
            await self._follow_leaders(cursor)
        except FairlogError as error:
            self._events.put_nowait(_TenantEnd(cursor, error))

    async def _follow_leaders(self, cursor: _Cursor) -> None:
        while True:
            try:
                await self._dispatcher.run_call(cursor, self._follow_at_node)
            except OffsetTrimmedError as error:
                if error.start_position.offset > cursor.max_start_offset:
                    raise
                cursor.position = error.start_position

    async def _follow_at_node(self, cursor: _Cursor, node: Node) -> None:
        loop, state = asyncio.get_running_loop(), self._nodes[node]
        cursor.interruption = loop.create_future()
        state.cursors.add(cursor)
        delay = RESTART_DELAY + RESTART_DELAY_PER_TENANT * len(state.cursors)
        state.restart = state.restart or loop.call_later(delay, self._restart_streams, node, state)
        try:
            raise await cursor.interruption
        finally:
            cursor.stream = None
            state.cursors.discard(cursor)
            if not state.cursors:
                self._restart_streams(node, state)

    def _restart_streams(self, node: Node, state: _NodeState) -> None:
        for stream, receiver in state.receivers:
            if stream.reading_rpc:
                cancel_rpc(stream.reading_rpc)
                stream.reading_rpc = None
            else:
                receiver.cancel()
        state.receivers, state.restart = [], None
        cursors = [cursor for cursor in state.cursors if not cursor.interruption.done()]
        cursors.sort(key=lambda cursor: cursor.last_batch_time)  # The node starts its turns at the first.
        for index in range(0, len(cursors), MAX_STREAM_TENANTS):
            stream = _Stream({cursor.tenant: cursor for cursor in cursors[index : index + MAX_STREAM_TENANTS]})
            request = log_pb2.TailRequest()
            request.CopyFrom(self._request)
            for tenant, cursor in stream.cursors.items():
                cursor.stream, position = stream, cursor.position
                request.positions.add(
                    tenant=tenant, tenant_id=position.tenant_id, log_epoch=position.log_epoch, offset=position.offset
                )
            state.receivers.append((stream, node.session.start_task(self._receive_responses(node, stream, request))))

    async def _receive_responses(self, node: Node, stream: _Stream, request: log_pb2.TailRequest) -> None:
        failure = Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message="the tail stream has ended")
        try:
            channel, stream.token = await node.connect_channel(Lane.TAIL), node.session.fetch_token()
            rpc = log_pb2_grpc.LogServiceStub(channel).Tail(request, metadata=node.create_metadata(stream.token))
            watcher = node.session.start_task(
                node.session.watch_token_key(stream.token, lambda: self._restart_streams(node, self._nodes[node]))
            )
            try:
                stream.reading_rpc = rpc
                while (response := await rpc.read()) is not grpc.aio.EOF and stream.reading_rpc:
                    stream.reading_rpc = None
                    node.record_response()
                    await self._response_slot.acquire()
                    self._events.put_nowait((stream, response))
                    stream.reading_rpc = rpc
            finally:
                stream.reading_rpc = None
                watcher.cancel()
                cancel_rpc(rpc)
        except grpc.aio.AioRpcError as error:
            failure = node.convert_error(Lane.TAIL, error)
            if failure.reason == Reason.UNAUTHENTICATED and node.session.is_token_replaced(stream.token):
                failure.reason = Reason.UNAVAILABLE  # A tail outlasts any number of tokens. A lookup checks the next.
        except AttemptError as error:
            failure = error.failure
        self._events.put_nowait((stream, failure))

    def _apply_event(self, stream: _Stream, event: log_pb2.TailResponse | Failure) -> TailBatch | None:
        if isinstance(event, Failure):
            for cursor in stream.cursors.values():
                if cursor.stream is stream:
                    cursor.interrupt_attempt(event, stream.token)
            return None
        self._response_slot.release()
        cursor = stream.cursors[event.tenant]
        if cursor.stream is not stream:
            return None
        if event.HasField("failure"):
            cursor.interrupt_attempt(event.failure, stream.token)
            return None
        prefix, expected = self._stream_prefix, cursor.position.offset
        if not (event.records or event.heartbeat or prefix):
            return None
        offset = event.records[0].offset if event.records else event.next_offset
        if offset < expected or (offset > expected and not prefix):
            message = f"tail of tenant {event.tenant!r} received offset {offset}, expected {expected}"
            raise cursor.create_error(Failure(reason=Reason.INTERNAL, message=message))
        cursor.position = Position(tenant_id=cursor.tenant_id, log_epoch=event.log_epoch, offset=event.next_offset)
        cursor.last_batch_time = time.monotonic()
        cursor.max_start_offset, records = 0, convert_records(event.records)
        if prefix:  # A node of an earlier release does not filter.
            records = [record for record in records if record.stream.startswith(prefix)]
        return TailBatch(event.tenant, records, cursor.position, max(event.end_offset, event.next_offset))


def report_error(error: FairlogError, on_error: Callable[[FairlogError], object] | None) -> object:
    """Return the result of `on_error`, which can be awaitable."""
    if not on_error:
        raise error
    return on_error(error)
