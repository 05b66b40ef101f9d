"""Tests of open bugs. Each is expected to fail, and names its file in journal/bugs."""

import asyncio
import contextlib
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


@pytest.mark.xfail(HAS_CALL_CYCLE, reason="python-idle-connection-stays-open", raises=AssertionError, strict=True)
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
