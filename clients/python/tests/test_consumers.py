"""Tests of consumers against three real nodes."""

import asyncio
import contextlib
import time

import pytest
from local_cluster import LocalCluster

import fairlog


class HandlerError(Exception):
    pass


def test_generations_fence_a_worker_across_a_deletion(client: fairlog.Client, tenant: str) -> None:
    client.append(tenant, [b"1", b"2", b"3"])
    created = client.put_consumer(tenant, "projector", 1, expected_generation=0, key="k")
    assert (created.generation, created.lag, created.discarded_offset) == (1, 2, None)
    assert client.put_consumer(tenant, "projector", 1, expected_generation=0, key="k") == created
    with pytest.raises(fairlog.GenerationMismatchError) as mismatch:
        client.put_consumer(tenant, "projector", 1, expected_generation=0)
    assert mismatch.value.current_generation == 1
    assert client.list_consumers(tenant) == [client.get_consumer(tenant, "projector")] == [created]
    assert client.get_consumer_lag("projector", tenant_prefix=tenant).consumers == [created]
    lag = client.get_consumer_lag("other", tenants=[tenant, "missing"], include_missing=True)
    assert [(consumer.generation, consumer.lag) for consumer in lag.consumers] == [(0, 3)]
    assert isinstance(lag.errors["missing"], fairlog.TenantNotFoundError)
    client.delete_consumer(tenant, "projector")
    with pytest.raises(fairlog.ConsumerNotFoundError):
        client.get_consumer(tenant, "projector")
    assert client.put_consumer(tenant, "projector", created.position, expected_generation=0).generation == 2


def test_tail_follows_a_consumer_and_new_tenants(cluster: LocalCluster, client: fairlog.Client, tenant: str) -> None:
    client.append(tenant, [b"1", b"2", b"3", b"4"], streams=["a1", "a1", "b", "a2"])
    client.put_consumer(tenant, "projector", 1, expected_generation=0)
    errors: list[fairlog.FairlogError] = []
    batches = client.tail(
        consumer="projector", tenant_prefix=tenant, stream_prefix="a", heartbeat_interval=0.1, on_error=errors.append
    )
    with contextlib.closing(batches):
        assert [record.data for record in next(batches).records] == [b"2", b"4"]
        heartbeat = next(batches)
        assert (heartbeat.records, heartbeat.next_position.offset, heartbeat.end_offset) == ([], 4, 4)
        for data in (b"first", b"second"):
            cluster.create_tenant(f"{tenant}-new")
            client.append(f"{tenant}-new", [data], streams=["a"])
            assert next(batch.records[0].data for batch in batches if batch.records) == data
            cluster.run_command("tenant", "delete", f"{tenant}-new", "--yes")
    assert [(error.tenant, error.reason) for error in errors] == [(f"{tenant}-new", "TENANT_NOT_FOUND")]


def test_consume_commits_only_handled_batches(client: fairlog.Client, tenant: str) -> None:
    handled = []

    def handle_batch(batch: fairlog.TailBatch) -> None:
        if batch.records[0].data == b"poison":
            raise HandlerError
        handled.append(batch.records[0].data)
        client.append(tenant, [b"poison"])

    client.append(tenant, [b"1"])
    for _ in range(2):
        with pytest.raises(HandlerError):
            client.consume("projector", handle_batch, tenants=[tenant], commit_interval=3600)
    assert handled == [b"1"]
    assert client.get_consumer(tenant, "projector").position.offset == 1


def test_consume_reports_a_commit_that_fails_during_the_last_batch(client: fairlog.Client, tenant: str) -> None:
    def handle_batch(batch: fairlog.TailBatch) -> None:
        if batch.records[0].offset == 0:
            client.delete_consumer(tenant, "projector")
        else:
            time.sleep(1)  # The commit of the first batch fails meanwhile.
            raise HandlerError

    for _ in range(2):
        client.append(tenant, [b"1"])
    with pytest.raises((HandlerError, fairlog.GenerationMismatchError)) as raised:
        client.consume("projector", handle_batch, tenants=[tenant], commit_interval=0.3, max_bytes=1)
    assert "GENERATION_MISMATCH" in f"{raised.value} {getattr(raised.value, '__notes__', '')}"


def test_consume_commits_many_tenants(cluster: LocalCluster, client: fairlog.Client, tenant: str) -> None:
    names = [f"{tenant}-{index}" for index in range(4)]
    for name in names:
        cluster.create_tenant(name)
        client.append(name, [b"1"])
    handled: list[str] = []

    def handle_batch(batch: fairlog.TailBatch) -> None:
        if len(handled) == len(names) - 1:
            raise HandlerError
        handled.append(batch.tenant)

    with pytest.raises(HandlerError):
        client.consume("projector", handle_batch, tenant_prefix=f"{tenant}-", commit_interval=3600)
    consumers = client.get_consumer_lag("projector", tenants=names).consumers
    assert [(c.generation, c.lag) for c in consumers] == [(2, 0) if name in handled else (1, 1) for name in names]


def test_successor_fences_a_worker(cluster: LocalCluster, tenant: str) -> None:
    async def run_workers() -> None:
        batches: asyncio.Queue[fairlog.TailBatch] = asyncio.Queue()
        async with fairlog.AsyncClient(
            cluster.endpoints, token=cluster.admin_token, credentials=cluster.credentials
        ) as client:

            async def start_worker(commit_interval: float, generation: int) -> asyncio.Task[None]:
                consumption = client.consume(
                    "worker", batches.put, tenant_prefix=tenant, commit_interval=commit_interval
                )
                worker = asyncio.create_task(consumption)
                while [consumer.generation for consumer in await client.list_consumers(tenant)] != [generation]:
                    assert not worker.done()
                return worker

            replaced, successor = await start_worker(0, 1), await start_worker(3600, 2)
            await client.append(tenant, [b"1"])
            with pytest.raises(fairlog.GenerationMismatchError):
                await replaced
            assert [(await batches.get()).next_position.offset for _ in range(2)] == [1, 1]
            successor.cancel()
            await asyncio.wait([successor])
            consumer = await client.get_consumer(tenant, "worker")
            assert (consumer.generation, consumer.lag) == (3, 0)

            unfinished = await start_worker(3600, 4)
            await client.append(tenant, [b"2"])
            await batches.get()
        with pytest.raises(fairlog.FairlogError, match="closed"):
            await unfinished

    asyncio.run(asyncio.wait_for(run_workers(), 60))
