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
from fairlog._call import AttemptError, find_failure
from fairlog._node import MAX_RPC_TIMEOUT, Lane, Node
from fairlog._types import AppendResult
from fairlog.v1 import log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

MAX_CHUNK_BYTES = 64 << 10
MAX_HOLD_DURATION = 1.0  # The hint of a large upload does not hold the tenant's small ones back for longer.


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
    failure = Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message="the upload has ended without a result")
    sent_bytes = 0
    try:
        await _write_message(rpc, log_pb2.UploadRequest(header=header))
        while (response := await rpc.read()) is not grpc.aio.EOF:
            node.record_response()
            if response.HasField("result"):
                answer = append.apply_result(response.result)
                if isinstance(answer, AppendResult):
                    return answer
                failure = answer
                break
            while sent_bytes < min(response.granted_bytes, len(body)) and not rpc.done():
                chunk = body[sent_bytes : min(response.granted_bytes, sent_bytes + MAX_CHUNK_BYTES)]
                sent_bytes += len(chunk)
                append.open_send_count += sent_bytes == len(body)
                await _write_message(rpc, log_pb2.UploadRequest(chunk=bytes(chunk)))
                if append.on_progress:  # The loop reports its exceptions, which must not hide the outcome.
                    asyncio.get_running_loop().call_soon(append.on_progress, sent_bytes, len(body))
    except grpc.aio.AioRpcError as error:
        failure = find_failure(error)
    finally:
        rpc.cancel()
    if sent_bytes == len(body):
        append.record_answer(failure)
    raise AttemptError(failure, token)


async def _write_message(rpc: grpc.aio.StreamStreamCall, message: log_pb2.UploadRequest) -> None:
    with contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):  # The next read gets the status.
        await rpc.write(message)
