"""Tests of the connections and the native memory that a client frees."""

import asyncio
import contextlib
import gc
from typing import Any

import grpc
import pytest
from local_cluster import LocalCluster
from test_recipient import relay_bytes

import fairlog
from fairlog import _node, _upload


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


def test_idle_connection_closes_without_a_collection(
    cluster: LocalCluster, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    options = dict(_node._CHANNEL_OPTIONS) | {"grpc.client_idle_timeout_ms": 1000}
    monkeypatch.setattr(_node, "_CHANNEL_OPTIONS", tuple(options.items()))
    gc.disable()  # A client with few calls allocates too little to start a collection.
    try:
        assert asyncio.run(is_idle_connection_closed(cluster, tenant, time_limit=30))
    finally:
        gc.enable()


def test_canceled_uploads_interrupt_no_operation(
    cluster: LocalCluster, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """grpc.aio frees the native memory of an operation only if it succeeds."""
    errors: list[BaseException] = []
    reads: list[asyncio.Task[bytes]] = []
    start_read = _upload._Exchange._start_read

    def record_read(exchange: _upload._Exchange) -> asyncio.Task[bytes]:
        reads.append(start_read(exchange))
        return reads[-1]

    def record_errors(name: str) -> None:
        operation = getattr(grpc.aio._call.StreamStreamCall, name)

        async def run_operation(*arguments: object) -> Any:
            try:
                return await operation(*arguments)
            except asyncio.CancelledError as error:
                errors.append(error)
                raise

        monkeypatch.setattr(grpc.aio._call.StreamStreamCall, name, run_operation)

    async def cancel_uploads() -> None:
        async with fairlog.AsyncClient(
            cluster.endpoints, token=cluster.admin_token, credentials=cluster.credentials
        ) as client:
            await client.append(tenant, [b"a"], bulk=True)
            for step_count in range(24):
                upload = asyncio.create_task(client.append(tenant, [b"a"], bulk=True))
                for _ in range(step_count):
                    await asyncio.sleep(0)
                upload.cancel()
                await asyncio.gather(upload, return_exceptions=True)
            tasks = [task for task in asyncio.all_tasks() if "_exchange_messages" in repr(task)]
            await asyncio.gather(*tasks)

    monkeypatch.setattr(_upload, "MAX_CANCELLATION_DELAY", 60, raising=False)
    monkeypatch.setattr(_upload._Exchange, "_start_read", record_read)
    record_errors("read")
    record_errors("write")
    asyncio.run(cancel_uploads())
    assert errors == []
    assert {read.cancelled() for read in reads} == {False}


def test_ended_tail_cancels_no_task_during_a_read(
    cluster: LocalCluster, tenant: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    read = grpc.aio._call.UnaryStreamCall.read

    async def count_cancellations() -> int:
        readers: asyncio.Queue[asyncio.Task[Any] | None] = asyncio.Queue()

        async def record_reader(rpc: object) -> Any:
            readers.put_nowait(asyncio.current_task())
            return await read(rpc)

        monkeypatch.setattr(grpc.aio._call.UnaryStreamCall, "read", record_reader)
        async with fairlog.AsyncClient(
            cluster.endpoints, token=cluster.admin_token, credentials=cluster.credentials
        ) as client:
            async with contextlib.aclosing(client.tail({tenant: 0})) as batches:
                consumer = asyncio.ensure_future(anext(batches))
                reader = await readers.get()
                consumer.cancel()
                await asyncio.wait([consumer])
            assert reader
            await asyncio.wait([reader])
            return reader.cancelling()

    assert asyncio.run(count_cancellations()) == 0
