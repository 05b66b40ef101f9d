"""Measures the append rate of one process and the time to leave a frozen leader, on three local nodes.

Every acknowledged append is read back. The exit code is 1 if a figure misses its target.
"""

import argparse
import asyncio
import os
import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable

from local_cluster import LocalCluster, start_cluster

import fairlog

MIN_APPEND_RATE = 20_000
MAX_FAILOVER_SECONDS = 0.5
RECORD_BYTES = 1000


class Load:
    """Appends to new tenants, whose rates follow Zipf's law, and remembers where each record was stored."""

    def __init__(self, cluster: LocalCluster, client: fairlog.AsyncClient, tenant_count: int) -> None:
        self.client = client
        self.tenants = [f"tenant-{os.urandom(6).hex()}" for _ in range(tenant_count)]
        for tenant in self.tenants:
            cluster.create_tenant(tenant)
        self._choices = random.choices(self.tenants, [1 / rank for rank in range(1, tenant_count + 1)], k=10_000)
        self._padding = os.urandom(RECORD_BYTES - 8)
        self._numbers_by_offset: dict[str, dict[int, int]] = defaultdict(dict)
        self.append_count = 0
        self.is_running = True

    def _create_record(self, number: int) -> bytes:
        return number.to_bytes(8) + self._padding

    async def append_record(self) -> None:
        self.append_count = number = self.append_count + 1
        tenant = self._choices[number % len(self._choices)]
        result = await self.client.append(tenant, [self._create_record(number)])
        self._numbers_by_offset[tenant][result.first_offset] = number

    async def append_sequentially(self) -> None:
        while self.is_running:
            await self.append_record()

    async def append_concurrently(self) -> None:
        await asyncio.gather(*(self.append_sequentially() for _ in range(512)))

    async def write_in_order(self) -> None:
        numbers = self._numbers_by_offset[self.tenants[0]]
        async with self.client.create_writer(self.tenants[0]) as writer:
            while self.is_running:
                numbers[self.append_count] = self.append_count
                await writer.submit([self._create_record(self.append_count)])
                self.append_count += 1

    async def verify_logs(self) -> None:
        for tenant, numbers in self._numbers_by_offset.items():
            page = fairlog.Page([], fairlog.Position(), 0, len(numbers))
            while page.next_position.offset < page.end_offset:
                page = await self.client.read(tenant, page.next_position)
                for record in page.records:
                    if record.data != self._create_record(numbers.pop(record.offset)):
                        raise AssertionError(f"tenant {tenant} has other data at offset {record.offset}")
            if numbers:
                raise AssertionError(f"tenant {tenant} lacks {len(numbers)} acknowledged appends")


async def measure_rate(name: str, load: Load, run_load: Callable[[], Awaitable[None]], duration: float) -> bool:
    asyncio.get_running_loop().call_later(duration, setattr, load, "is_running", False)
    start_time, start_processor_time = time.monotonic(), time.process_time()
    await run_load()
    rate = load.append_count / (time.monotonic() - start_time)
    microseconds = (time.process_time() - start_processor_time) / load.append_count * 1e6
    await load.verify_logs()
    print(f"{name}: {rate:,.0f} appends/s, {microseconds:.1f} us of processor time each")
    return rate >= MIN_APPEND_RATE


async def measure_failover(cluster: LocalCluster, load: Load, freeze_count: int) -> bool:
    durations = []
    for _ in range(freeze_count):
        await load.append_record()
        leader_id = cluster.find_leader(load.tenants[0])
        await load.append_record()
        with cluster.freeze_node(leader_id):
            await asyncio.sleep(0.001)  # The signal takes effect asynchronously.
            start_time = time.monotonic()
            await load.append_record()
            durations.append(time.monotonic() - start_time + 0.001)
        await asyncio.sleep(2)
    await load.verify_logs()
    print(
        f"frozen leader: next acknowledgment after a median of {statistics.median(durations) * 1000:.0f} ms, "
        f"at most {max(durations) * 1000:.0f} ms, in {freeze_count} freezes"
    )
    return max(durations) < MAX_FAILOVER_SECONDS


async def run_benchmark(cluster: LocalCluster, duration: float, freeze_count: int) -> bool:
    client = fairlog.AsyncClient(cluster.endpoints, token=cluster.admin_token, credentials=cluster.credentials)
    async with client:
        concurrent, ordered = Load(cluster, client, 64), Load(cluster, client, 1)
        return all(
            [
                await measure_rate("512 tasks on 64 tenants", concurrent, concurrent.append_concurrently, duration),
                await measure_rate("one writer", ordered, ordered.write_in_order, duration),
                await measure_failover(cluster, Load(cluster, client, 1), freeze_count),
            ]
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments, such as --tls, go to `fairlog dev`.")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each load")
    parser.add_argument("--freezes", type=int, default=10, help="number of times that a leader is frozen")
    options, cluster_arguments = parser.parse_known_args()
    with start_cluster(*cluster_arguments) as local_cluster:
        sys.exit(not asyncio.run(run_benchmark(local_cluster, options.duration, options.freezes)))
