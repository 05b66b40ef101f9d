"""Sends a bulk append in chunks, as the leader grants credit."""

import asyncio
import contextlib
import math
from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import grpc
import xxhash

from fairlog._append import Append
from fairlog._append_stream import WINDOW_FULL
from fairlog._call import AttemptError
from fairlog._node import MAX_RPC_TIMEOUT, Lane, Node, cancel_rpc
from fairlog._types import AppendResult
from fairlog.v1 import log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

MAX_CHUNK_BYTES = 64 << 10
MAX_HOLD_DURATION = 1.0  # The hint of a large upload does not hold the tenant's small ones back for longer.
MAX_CANCELLATION_DELAY = 1.0  # Limits the wait for the node to end a canceled upload.


@dataclass(slots=True)
class _Window:
    """Limits the number of one tenant's uploads from its first THROTTLED on, until it has none."""

    limit: float = math.inf
    used_count: int = 0
    queue: OrderedDict[asyncio.Future[None], None] = field(default_factory=OrderedDict)


class Uploader:
    """Keeps the excess uploads of a throttled tenant waiting, because their refusals would occupy the event loop."""

    def __init__(self) -> None:
        self._windows: defaultdict[str, _Window] = defaultdict(_Window)

    async def send_append(self, append: Append, node: Node) -> AppendResult:
        loop, window, hold_duration = asyncio.get_running_loop(), self._windows[append.tenant], 0.0
        turn: asyncio.Future[None] = loop.create_future()
        window.queue[turn] = None
        self._fill_window(append.tenant, 0)
        try:
            if not turn.done():  # A later start would probably end as unknown.
                await asyncio.wait([turn], timeout=min(append.get_remaining_time(loop.time()) / 2, MAX_RPC_TIMEOUT))
            if not turn.done():
                raise AttemptError(WINDOW_FULL)
            result = await _upload_append(append, node)
            window.limit += 1
            return result
        except AttemptError as error:
            if turn.done() and error.failure.reason == Reason.THROTTLED:
                window.limit = max(min(window.limit, window.used_count) // 2, 1)
                hold_duration = min(error.failure.retry_after.ToNanoseconds() / 1e9, MAX_HOLD_DURATION)
            raise
        finally:
            if not turn.done():
                del window.queue[turn]
            elif hold_duration:
                loop.call_later(hold_duration, self._fill_window, append.tenant, 1)
            else:
                self._fill_window(append.tenant, 1)

    def _fill_window(self, tenant: str, released_count: int) -> None:
        window = self._windows[tenant]
        window.used_count -= released_count
        while window.queue and window.used_count < window.limit:
            window.used_count += 1
            window.queue.popitem(last=False)[0].set_result(None)
        if not window.used_count:
            del self._windows[tenant]


def encode_body(records: Iterable[bytes]) -> bytearray:
    """Return each record's length as a varint, followed by its bytes."""
    body = bytearray()
    for record in records:
        length = len(record)
        while length >= 0x80:
            body.append(length & 0x7F | 0x80)
            length >>= 7
        body.append(length)
        body += record
    return body


async def _upload_append(append: Append, node: Node) -> AppendResult:
    """Send one attempt. Without its last chunk an upload cannot be stored, so until then it counts as unsent."""
    channel, token = await node.connect_channel(Lane.UPLOAD), node.session.fetch_token()
    request = append.prepare_request(asyncio.get_running_loop().time())
    body = memoryview(encode_body(request.records))
    header = log_pb2.UploadHeader(
        append=log_pb2.AppendRequest(
            **{field.name: value for field, value in request.ListFields() if field.name != "records"}
        ),
        record_count=len(request.records),
        body_bytes=len(body),
        digest=xxhash.xxh64_intdigest(body),
    )
    rpc = log_pb2_grpc.LogServiceStub(channel).Upload(metadata=node.create_metadata(token))
    exchange = _Exchange(append, node, rpc, header, body)
    outcome = await exchange.outcome
    answer = outcome if isinstance(outcome, Failure) else append.apply_result(outcome)
    if isinstance(answer, AppendResult):
        return answer
    if exchange.sent_bytes == len(body):
        append.record_answer(answer)
    raise AttemptError(answer, token)


class _Exchange:
    """Sends the messages of one upload, and none after `outcome` has been canceled.

    grpc.aio leaks the native memory of an operation whose task is canceled, and of one that fails. So the
    exchange has a task of its own, and ends by closing its side, after which the node refuses an incomplete body.
    """

    def __init__(
        self, append: Append, node: Node, rpc: grpc.aio.StreamStreamCall, header: log_pb2.UploadHeader, body: memoryview
    ) -> None:
        self._rpc, self._session = rpc, node.session
        self._write_lock = asyncio.Lock()
        self.sent_bytes = 0
        task = node.session.start_task(self._exchange_messages(append, node, header, body))
        task.add_done_callback(lambda _: cancel_rpc(rpc))
        self.outcome = asyncio.shield(task)
        self.outcome.add_done_callback(lambda _: self._cancel_call(task))

    def _cancel_call(self, task: asyncio.Task[log_pb2.AppendResult | Failure]) -> None:
        if not task.done():
            timer = task.get_loop().call_later(MAX_CANCELLATION_DELAY, cancel_rpc, self._rpc)
            task.add_done_callback(lambda _: timer.cancel())
            self._session.start_task(self._close_requests())

    async def _close_requests(self) -> None:
        async with self._write_lock:
            with contextlib.suppress(Exception):  # Its type is private to grpcio. The running read gets the status.
                await self._rpc.done_writing()

    async def _exchange_messages(
        self, append: Append, node: Node, header: log_pb2.UploadHeader, body: memoryview
    ) -> log_pb2.AppendResult | Failure:
        try:
            # HAProxy resets a stream whose response ends before its request. gRPC then drops the messages that no read
            # awaits. So a read precedes each write, and the request ends with its last chunk.
            read = self._start_read()
            await self._write_message(log_pb2.UploadRequest(header=header))
            while (data := await read) is not grpc.aio.EOF:
                response = log_pb2.UploadResponse.FromString(data)
                node.record_response()
                if response.HasField("result"):
                    result: log_pb2.AppendResult = response.result
                    return result
                read = self._start_read()
                end_bytes = min(response.granted_bytes, len(body))
                while self.sent_bytes < end_bytes and not (self._rpc.done() or self.outcome.cancelled()):
                    chunk = body[self.sent_bytes : min(end_bytes, self.sent_bytes + MAX_CHUNK_BYTES)]
                    self.sent_bytes += len(chunk)
                    append.open_send_count += self.sent_bytes == len(body)
                    await self._write_message(log_pb2.UploadRequest(chunk=bytes(chunk)))
                    # The loop reports its exceptions, which must not hide the outcome.
                    if append.on_progress and not self.outcome.cancelled():
                        asyncio.get_running_loop().call_soon(append.on_progress, self.sent_bytes, len(body))
                if self.sent_bytes == len(body):
                    await self._close_requests()
            await self._rpc.read()  # Raises the status.
        except grpc.aio.AioRpcError as error:
            return node.convert_error(Lane.UPLOAD, error)
        return Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message="the upload has ended without a result")

    def _start_read(self) -> asyncio.Task[bytes]:
        """Receive one serialized message. `read` would start only after the response's headers have arrived."""
        return self._session.start_task(self._rpc._cython_call.receive_serialized_message())

    async def _write_message(self, message: log_pb2.UploadRequest) -> None:
        async with self._write_lock:
            with contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):  # The next read gets the status.
                await self._rpc.write(message)
