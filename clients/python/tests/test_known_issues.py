"""Tests of open bugs. Each is expected to fail, and names its file in journal/bugs."""

import asyncio
import contextlib
import ctypes
import gc

import grpc
import pytest
from local_cluster import LocalCluster
from test_recipient import relay_bytes

import fairlog
from fairlog import _node

HAS_CALL_CYCLE = tuple(map(int, grpc.__version__.split(".")[:2])) >= (1, 83)


async def is_idle_connection_closed(cluster: LocalCluster, tenant: str, time_limit: float) -> bool:
    """Report whether a client closes the connection to an endpoint that it has only asked for a route."""
    closed = asyncio.Event()

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = cluster.endpoints[0].split(":")
        node_reader, node_writer = await asyncio.open_connection(host, port)
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(relay_bytes(reader, node_writer), relay_bytes(node_reader, writer))
            closed.set()

    with contextlib.closing(await asyncio.start_server(relay_connection, "127.0.0.1")) as proxy:
        endpoints = [f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"]
        async with fairlog.AsyncClient(endpoints, token=cluster.admin_token, credentials=cluster.credentials) as client:
            await client.append(tenant, [b"first"])
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(closed.wait(), time_limit)
            return closed.is_set()


@pytest.mark.xfail(HAS_CALL_CYCLE, reason="python-idle-connection-stays-open", raises=AssertionError, strict=False)
def test_idle_connection_closes_without_a_collection(
    cluster: LocalCluster, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    options = dict(_node._CHANNEL_OPTIONS) | {"grpc.client_idle_timeout_ms": 1000}
    monkeypatch.setattr(_node, "_CHANNEL_OPTIONS", tuple(options.items()))
    gc.disable()  # A client with few calls allocates too little to start a collection.
    try:
        assert asyncio.run(is_idle_connection_closed(cluster, tenant, time_limit=4 if HAS_CALL_CYCLE else 30))
    finally:
        gc.enable()


class HeapStatistics(ctypes.Structure):
    """The result of `mallinfo2` in glibc."""

    _fields_ = (("earlier", ctypes.c_size_t * 7), ("allocated_bytes", ctypes.c_size_t), ("later", ctypes.c_size_t * 2))


# It is not strict, because gRPC's threads allocate and free meanwhile.
@pytest.mark.xfail(reason="python-canceled-call-leaks", raises=AssertionError, strict=False)
def test_canceled_uploads_free_their_native_memory(cluster: LocalCluster, tenant: str) -> None:
    upload_count = 300
    get_statistics = getattr(ctypes.CDLL(None), "mallinfo2", None) or pytest.skip("the C library has no mallinfo2")
    get_statistics.restype = HeapStatistics

    async def cancel_uploads(client: fairlog.AsyncClient) -> int:
        for index in range(upload_count):
            upload = asyncio.create_task(client.append(tenant, [b"a"], bulk=True))
            for _ in range(index % 12):
                await asyncio.sleep(0)
            upload.cancel()
            await asyncio.gather(upload, return_exceptions=True)
        await client.read(tenant, max_bytes=1)
        gc.collect()
        return int(get_statistics().allocated_bytes)

    async def measure_growth() -> int:
        async with fairlog.AsyncClient(
            cluster.endpoints, token=cluster.admin_token, credentials=cluster.credentials
        ) as client:
            await client.append(tenant, [b"a"], bulk=True)
            initial_bytes = await cancel_uploads(client)
            return await cancel_uploads(client) - initial_bytes

    assert asyncio.run(measure_growth()) < 50 * upload_count
