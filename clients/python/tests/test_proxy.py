"""Tests behind a proxy that resets streams as HAProxy does."""

import asyncio
import contextlib

import pytest
from local_cluster import LocalCluster, start_cluster

import fairlog

PREFACE_BYTES, FRAME_HEADER_BYTES = 24, 9
DATA, HEADERS, RST_STREAM, END_STREAM = 0, 1, 3, 1
CANCEL = (8).to_bytes(4)


async def read_frame(reader: asyncio.StreamReader) -> tuple[bytes, bytes, bool]:
    """Return an HTTP/2 frame, its stream's ID, and whether it ends the stream."""
    header = await reader.readexactly(FRAME_HEADER_BYTES)
    is_last = header[3] in (DATA, HEADERS) and bool(header[4] & END_STREAM)
    return header + await reader.readexactly(int.from_bytes(header[:3])), header[5:], is_last


async def relay_requests(source: asyncio.StreamReader, destination: asyncio.StreamWriter, ended: set[bytes]) -> None:
    with contextlib.closing(destination), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
        destination.write(await source.readexactly(PREFACE_BYTES))
        while True:
            frame, stream_id, is_last = await read_frame(source)
            if is_last:
                ended.add(stream_id)
            destination.write(frame)


async def relay_responses(source: asyncio.StreamReader, destination: asyncio.StreamWriter, ended: set[bytes]) -> None:
    """Write a result together with its trailers, and with a reset if the request has not `ended`."""
    held, held_stream_id = b"", None
    with contextlib.closing(destination), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
        while True:
            frame, stream_id, is_last = await read_frame(source)
            if frame[3] != RST_STREAM:
                held += frame
            if is_last and stream_id not in ended:
                held += len(CANCEL).to_bytes(3) + bytes([RST_STREAM, 0]) + stream_id + CANCEL
            if frame[3] in (DATA, HEADERS):
                # After the prefix of a message, the field 1 of an UploadResponse is a grant.
                is_grant = frame[3] == DATA and frame[FRAME_HEADER_BYTES + 5 :].startswith(b"\x08")
                held_stream_id = None if is_last or is_grant else stream_id
            if not held_stream_id:
                destination.write(held)
                held = b""


async def upload_through_proxy(cluster: LocalCluster) -> None:
    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = cluster.endpoints[0].split(":")
        node_reader, node_writer = await asyncio.open_connection(host, port)
        ended: set[bytes] = set()
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(
                relay_requests(reader, node_writer, ended), relay_responses(node_reader, writer, ended)
            )

    with contextlib.closing(await asyncio.start_server(relay_connection, "127.0.0.1")) as proxy:
        address = f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        await asyncio.to_thread(cluster.create_tenant, "t")
        await asyncio.to_thread(cluster.run_command, "node", "update", "1", "--grpc-address", address)
        retry = fairlog.RetryPolicy(timeout=30)
        async with fairlog.AsyncClient([address], token=cluster.admin_token, retry=retry) as client:
            for _ in range(2):  # The second result precedes any grant.
                assert (await client.append("t", [b"a"], key="k", bulk=True)).first_offset == 0
            with pytest.raises(fairlog.KeyConflictError):
                await client.append("t", [b"b"], key="k", bulk=True)
            with pytest.raises(fairlog.FairlogError, match="OFFSET_MISMATCH"):
                await client.append("t", [b"b"], expected_offset=0, bulk=True)


def test_upload_receives_a_result_that_a_reset_follows() -> None:
    with start_cluster("--nodes", "1", "--groups", "1") as cluster:
        asyncio.run(upload_through_proxy(cluster))
