"""Tests of a name that leads to the wrong node."""

import asyncio
import contextlib

import pytest
from local_cluster import LocalCluster, start_cluster

import fairlog


async def relay_bytes(source: asyncio.StreamReader, destination: asyncio.StreamWriter) -> None:
    with contextlib.closing(destination), contextlib.suppress(ConnectionError):
        while data := await source.read(1 << 16):
            destination.write(data)


async def create_refused_client(cluster: LocalCluster, expected_text: str) -> tuple[fairlog.AsyncClient, str]:
    """Return a client whose first append has failed with `expected_text`, and its tenant.

    On a busy machine, that append can end before the wrong node has answered, or reach another leader.
    """
    for index in range(30):
        tenant = f"payments-{index}"
        await asyncio.to_thread(cluster.create_tenant, tenant)
        await asyncio.to_thread(cluster.run_command, "group", "transfer-leader", "1", "1")
        client = fairlog.AsyncClient(cluster.endpoints[:1], token=cluster.admin_token)
        try:
            outcome = str(await client.append(tenant, [b"first"], retry=fairlog.RetryPolicy(timeout=0.7)))
        except fairlog.FairlogError as error:
            outcome = str(error)
        if expected_text in outcome:
            return client, tenant
        await client.close()
    pytest.fail(f"last outcome = {outcome}, expected {expected_text!r}")


async def append_through_stale_name(cluster: LocalCluster) -> None:
    target = cluster.endpoints[1]

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = target.split(":")
        node_reader, node_writer = await asyncio.open_connection(host, port)
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(relay_bytes(reader, node_writer), relay_bytes(node_reader, writer))

    with contextlib.closing(await asyncio.start_server(relay_connection, "127.0.0.1")) as proxy:
        address = f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        await asyncio.to_thread(cluster.run_command, "node", "update", "1", "--grpc-address", address)
        client, tenant = await create_refused_client(cluster, "leads to node 2, expected node 1")
        async with client:
            target = cluster.endpoints[0]
            await client.append(tenant, [b"second"])
            assert [record.data for record in (await client.read(tenant)).records] == [b"second"]


def test_connection_to_the_wrong_node_is_replaced() -> None:
    with start_cluster("--groups", "1") as cluster:
        asyncio.run(append_through_stale_name(cluster))
