"""Follows the logs of many tenants."""

import asyncio
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace

import grpc

from fairlog._call import TRANSIENT_REASONS, AttemptError, Call, find_failure
from fairlog._dispatcher import Dispatcher, send_unary
from fairlog._errors import FairlogError, create_argument_error
from fairlog._node import Lane, Node
from fairlog._types import Position, RetryPolicy, TailBatch, convert_position, convert_records
from fairlog.v1 import log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

MAX_STREAM_TENANTS = 10_000
MAX_CONCURRENT_LOOKUPS = 64
# Collects the tenants that arrive at a node, so that its streams are restarted once for all of them.
# A restart costs time for each tenant that the node has already.
RESTART_DELAY = 0.005
RESTART_DELAY_PER_TENANT = 0.0001

_UNLIMITED = RetryPolicy(timeout=math.inf, attempt_timeout=math.inf)


class _Cursor(Call):
    """One tenant of a tail. An attempt lasts as long as one node streams the tenant."""

    interruption: asyncio.Future[AttemptError]

    def __init__(self, tenant: str, position: Position) -> None:
        super().__init__(tenant, position.tenant_id, _UNLIMITED)
        self.position = position  # After the last batch that the consumer has taken.
        self.stream: _Stream | None = None  # The only stream whose responses count.

    def interrupt_attempt(self, failure: Failure, token: str | None) -> None:
        self.stream = None
        if not self.interruption.done():
            self.interruption.set_result(AttemptError(failure, token))


@dataclass(eq=False)
class _Stream:
    cursors: dict[str, _Cursor]
    token: str | None = None


@dataclass(eq=False)
class _NodeState:
    cursors: set[_Cursor] = field(default_factory=set)
    receivers: list[asyncio.Task[None]] = field(default_factory=list)
    restart: asyncio.TimerHandle | None = None


class Tail:
    """Responses and failures reach the consumer through one queue, and only the consumer advances a position.

    A stream that is replaced therefore causes no gap or repeat: its queued responses are dropped and fetched again.
    """

    def __init__(
        self, dispatcher: Dispatcher, positions: Mapping[str, Position | int], max_bytes: int, retry: RetryPolicy
    ) -> None:
        if not positions:
            raise create_argument_error("positions has 0 tenants, expected at least 1")
        self._retry = retry
        self._followers: list[asyncio.Task[None]] = []
        self._active_count = len(positions)
        self._dispatcher = dispatcher
        self._max_bytes = log_pb2.TailRequest(max_bytes=max_bytes).max_bytes
        self._cursors = [_Cursor(tenant, convert_position(position)) for tenant, position in positions.items()]
        for cursor in self._cursors:  # Protobuf checks the ranges here instead of in a shared stream.
            position = cursor.position
            log_pb2.TailPosition(tenant_id=position.tenant_id, log_epoch=position.log_epoch, offset=position.offset)
        self._nodes: dict[Node, _NodeState] = {}
        self._lookup_slots = asyncio.Semaphore(MAX_CONCURRENT_LOOKUPS)
        self._events: asyncio.Queue[tuple[_Stream, log_pb2.TailResponse | Failure] | FairlogError] = asyncio.Queue()
        self._response_slot = asyncio.Semaphore(1)  # Bounds the responses in the queue.

    async def receive_event(self) -> TailBatch | FairlogError | None:
        """Return the next batch, the error that ends one tenant, or None once no tenant is left."""
        if not self._followers:
            await self._check_cluster()
            self._followers = [self._dispatcher.start_caller(self._follow_tenant(cursor)) for cursor in self._cursors]
        while self._active_count:
            event = await self._events.get()
            if isinstance(event, FairlogError):
                self._active_count -= 1
                if event.reason == "UNAUTHENTICATED" or self._dispatcher.is_closed:
                    raise event
                return event
            if batch := self._apply_event(*event):
                return batch
        return None

    def stop_followers(self) -> None:
        for follower in self._followers:
            follower.cancel()

    async def _check_cluster(self) -> None:
        """Fail within the retry policy if no leader is reachable at the start, as with a wrong endpoint."""
        try:
            await self._dispatcher.run_call(Call(self._cursors[0].tenant, 0, self._retry), lambda *_: asyncio.sleep(0))
        except FairlogError as error:
            if error.failure.reason in TRANSIENT_REASONS:
                raise

    async def _follow_tenant(self, cursor: _Cursor) -> None:
        try:
            if not cursor.tenant_id:
                async with self._lookup_slots:
                    await self._dispatcher.run_call(cursor, _confirm_tenant_id)
                log_epoch = cursor.omit_ambiguous_epoch(cursor.position.log_epoch)
                cursor.position = replace(cursor.position, tenant_id=cursor.tenant_id, log_epoch=log_epoch)
                cursor.is_pinned = True
            await self._dispatcher.run_call(cursor, self._follow_at_node)
        except FairlogError as error:
            self._events.put_nowait(error)

    async def _follow_at_node(self, cursor: _Cursor, node: Node) -> None:
        loop, state = asyncio.get_running_loop(), self._nodes.setdefault(node, _NodeState())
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
        for receiver in state.receivers:
            receiver.cancel()
        state.receivers, state.restart = [], None
        cursors = [cursor for cursor in state.cursors if not cursor.interruption.done()]
        for index in range(0, len(cursors), MAX_STREAM_TENANTS):
            stream = _Stream({cursor.tenant: cursor for cursor in cursors[index : index + MAX_STREAM_TENANTS]})
            request = log_pb2.TailRequest(max_bytes=self._max_bytes)
            for tenant, cursor in stream.cursors.items():
                cursor.stream, position = stream, cursor.position
                request.positions.add(
                    tenant=tenant, tenant_id=position.tenant_id, log_epoch=position.log_epoch, offset=position.offset
                )
            state.receivers.append(node.session.start_task(self._receive_responses(node, stream, request)))

    async def _receive_responses(self, node: Node, stream: _Stream, request: log_pb2.TailRequest) -> None:
        failure = Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message="the tail stream has ended")
        try:
            channel, stream.token = await node.connect_channel(Lane.TAIL), node.session.fetch_token()
            rpc = log_pb2_grpc.LogServiceStub(channel).Tail(request, metadata=node.create_metadata(stream.token))
            try:
                while (response := await rpc.read()) is not grpc.aio.EOF:
                    node.record_response()
                    await self._response_slot.acquire()
                    self._events.put_nowait((stream, response))
            finally:
                rpc.cancel()
        except grpc.aio.AioRpcError as error:
            failure = find_failure(error)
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
        if not event.records:
            return None
        if (offset := event.records[0].offset) != cursor.position.offset:
            message = f"tail of tenant {event.tenant!r} received offset {offset}, expected {cursor.position.offset}"
            raise cursor.create_error(Failure(reason=Reason.INTERNAL, message=message))
        cursor.position = Position(tenant_id=cursor.tenant_id, log_epoch=event.log_epoch, offset=event.next_offset)
        return TailBatch(event.tenant, convert_records(event.records), cursor.position)


def report_error(error: FairlogError, on_error: Callable[[FairlogError], object] | None) -> None:
    if not on_error:
        raise error
    on_error(error)


async def _confirm_tenant_id(cursor: _Cursor, node: Node) -> None:
    """Have the leader accept the routed ID, which may be that of a tenant that was deleted before the tail began."""
    request = log_pb2.KeyRequest(tenant=cursor.tenant, tenant_id=cursor.tenant_id, idempotency_key="tail")
    await send_unary(cursor, node, "LookupKey", request, log_pb2.KeyResponse, has_effect=False)
