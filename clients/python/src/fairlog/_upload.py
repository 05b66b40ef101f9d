"""Sends a bulk append in chunks, as the leader grants credit."""

import asyncio
import contextlib
from collections.abc import Iterable

import grpc
import xxhash

from fairlog._append import Append
from fairlog._call import AttemptError, find_failure
from fairlog._node import Lane, Node
from fairlog._types import AppendResult
from fairlog.v1 import log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

MAX_CHUNK_BYTES = 64 << 10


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


async def upload_append(append: Append, node: Node) -> AppendResult:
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
