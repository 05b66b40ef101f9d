"""Tests of the SDK in programs that fork, start tasks eagerly, cancel tasks or interrupt waits."""

import asyncio
import signal
import subprocess
import sys
from collections.abc import Awaitable, Callable
from unittest import mock

import pytest
from local_cluster import LocalCluster, start_cluster

import fairlog

TIMEOUT = 30

FORKING_PROGRAM = """
import asyncio, gc, multiprocessing, sys
import fairlog, grpc

def create_client(client_type=fairlog.Client):
    return client_type([sys.argv[1]], token=sys.argv[2])

def append_record(_):
    try:
        with create_client() as client:
            return client.append("t", [b"a"]).record_count
    except RuntimeError as error:
        return str(error)

def print_results():
    with multiprocessing.get_context("fork").Pool(2) as pool:
        print(*set(pool.map(append_record, range(2), chunksize=1)), flush=True)

async def use_async_client():
    async with create_client(fairlog.AsyncClient) as client:
        await client.append("t", [b"a"])
        batches = client.tail({"t": 0})
        await anext(batches)
    return client, batches

with create_client() as client:
    client.append("t", [b"a"])
    client.append("t", [b"a"], bulk=True)
    batches = client.tail({"t": 0})
    next(batches)
    try:
        client.read("t", 99)
    except fairlog.FairlogError as error:
        saved_error = error
    print_results()
    print(client.append("t", [b"a"]).first_offset, flush=True)
print_results()
closed_objects = asyncio.run(use_async_client())
print_results()
gc.disable()
append_record(0)
gc.freeze()
print_results()
with grpc.insecure_channel(sys.argv[1]):
    print_results()
"""


def run_with_client(cluster: LocalCluster, test: Callable[[fairlog.AsyncClient], Awaitable[None]]) -> None:
    async def run_test() -> None:
        token, credentials = cluster.admin_token, cluster.credentials
        async with fairlog.AsyncClient(cluster.endpoints, token=token, credentials=credentials) as client:
            async with asyncio.timeout(TIMEOUT):
                await test(client)

    asyncio.run(run_test())


async def cancel_other_tasks() -> None:
    tasks = asyncio.all_tasks() - {asyncio.current_task()}
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def test_client_after_a_fork_works_or_names_the_remedy() -> None:
    with start_cluster("--nodes", "1", "--groups", "1") as cluster:
        cluster.create_tenant("t")
        command = [sys.executable, "-c", FORKING_PROGRAM, cluster.endpoints[0], cluster.admin_token]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=50).stdout
    refusal, *results, last_refusal = output.splitlines()
    assert "close them before the fork" in refusal
    assert [*results, last_refusal] == ["2", "1", "1", "1", refusal]


@pytest.mark.skipif(sys.version_info < (3, 12), reason="eager tasks need Python 3.12")
def test_calls_work_with_eager_tasks(cluster: LocalCluster, tenant: str) -> None:
    async def call_each_kind(client: fairlog.AsyncClient) -> None:
        asyncio.get_running_loop().set_task_factory(vars(asyncio)["eager_task_factory"])
        await client.append(tenant, [b"0"])
        async with client.create_writer(tenant) as writer:
            await asyncio.gather(*(writer.submit([b"%d" % index], bulk=index == 2) for index in range(1, 4)))
        assert [record.data for record in (await client.read(tenant)).records] == [b"0", b"1", b"2", b"3"]
        assert (await anext(client.tail(consumer="c", tenant_prefix=tenant))).records[0].data == b"0"

    run_with_client(cluster, call_each_kind)


def test_async_client_refuses_a_second_event_loop(cluster: LocalCluster, tenant: str) -> None:
    async def read_on_two_loops(client: fairlog.AsyncClient) -> None:
        await client.read(tenant)
        with pytest.raises(RuntimeError, match="another event loop"):
            await asyncio.to_thread(asyncio.run, client.read(tenant))

    run_with_client(cluster, read_on_two_loops)


def test_arguments_are_captured_at_the_call(cluster: LocalCluster, tenant: str) -> None:
    async def change_arguments(client: fairlog.AsyncClient) -> None:
        records, positions, tenants, writer = [b"a"], {tenant: 0}, [tenant], client.create_writer(tenant)
        append, submission = client.append(tenant, records), writer.submit(records)
        batches, lag = client.tail(positions), client.get_consumer_lag("c", tenants=tenants, include_missing=True)
        records[0], positions[tenant], tenants[0] = b"changed", 1, "changed"
        await append
        await (await submission)
        assert [record.data for record in (await anext(batches)).records] == [b"a", b"a"]
        assert [consumer.tenant for consumer in (await lag).consumers] == [tenant]

    run_with_client(cluster, change_arguments)
    assert isinstance(mock.AsyncMock(fairlog.AsyncClient).append, mock.AsyncMock)


@pytest.mark.parametrize("step_count", [0, 1, 2, 3, 5, 8, 1000])
def test_writer_and_client_survive_the_cancellation_of_all_tasks(
    cluster: LocalCluster, tenant: str, step_count: int
) -> None:
    async def cancel_writer(client: fairlog.AsyncClient) -> None:
        writer = client.create_writer(tenant)
        outcomes = [await writer.submit([b"a"], key=str(index)) for index in range(20)]
        for _ in range(step_count):
            await asyncio.sleep(0)
        await cancel_other_tasks()
        (close_error,) = await asyncio.gather(writer.close(), return_exceptions=True)
        assert close_error is next(filter(None, (outcome.exception() for outcome in outcomes)), None)
        for index, outcome in enumerate(outcomes):
            is_stored = (await client.resolve_key(tenant, str(index))).state is fairlog.KeyState.STORED
            error = outcome.exception()
            assert isinstance(error, fairlog.OutcomeUnknownError) or is_stored == (error is None)
        await client.append(tenant, [b"a"])

    run_with_client(cluster, cancel_writer)


def test_tail_raises_after_the_cancellation_of_all_tasks(cluster: LocalCluster, tenant: str) -> None:
    async def cancel_tail(client: fairlog.AsyncClient) -> None:
        await client.append(tenant, [b"a"])
        batches = client.tail({tenant: 0})
        await anext(batches)
        await cancel_other_tasks()
        for _ in range(2):
            with pytest.raises(fairlog.NotStoredError, match="canceled"):
                await anext(batches)

    run_with_client(cluster, cancel_tail)


def test_consume_commits_after_the_cancellation_of_all_tasks(cluster: LocalCluster, tenant: str) -> None:
    async def cancel_consumer(client: fairlog.AsyncClient) -> None:
        handled: asyncio.Queue[fairlog.TailBatch] = asyncio.Queue()
        await client.append(tenant, [b"a"])
        worker = asyncio.create_task(client.consume("c", handled.put, tenants=[tenant], commit_interval=3600))
        await handled.get()
        await cancel_other_tasks()
        assert worker.cancelled()
        assert (await client.get_consumer(tenant, "c")).position.offset == 1

    run_with_client(cluster, cancel_consumer)


def test_tail_continues_after_a_timed_out_wait(cluster: LocalCluster, tenant: str) -> None:
    async def poll_tail(client: fairlog.AsyncClient) -> None:
        batches = client.tail({tenant: 0})
        for timeout in (0.0001, 0.1):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(batches), timeout)
            position = (await client.append(tenant, [b"a"])).next_position
            assert (await anext(batches)).next_position == position
        await batches.aclose()
        assert await anext(batches, None) is None

    run_with_client(cluster, poll_tail)


def test_interrupted_blocking_tail_does_not_look_complete(client: fairlog.Client, tenant: str) -> None:
    batches = client.tail({"missing": 0, tenant: 0}, on_error=lambda _: signal.raise_signal(signal.SIGINT))
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            next(batches)
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    with pytest.raises(RuntimeError, match="interrupted"):
        next(batches)


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("is_dropped", [False, True])
@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_submit_that_ends_before_its_first_step_fails_the_writer(
    cluster: LocalCluster, tenant: str, is_dropped: bool, has_successor: bool
) -> None:
    async def cancel_submission(client: fairlog.AsyncClient) -> None:
        writer = client.create_writer(tenant)
        first, second = writer.submit([b"0"]), writer.submit([b"1"])
        if is_dropped:
            del second
        else:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(second, 0)
        await first
        if has_successor:
            with pytest.raises(fairlog.NotStoredError, match="PREDECESSOR_MISSING"):
                await writer.submit([b"2"])
        with pytest.raises(fairlog.NotStoredError, match="PREDECESSOR_MISSING"):
            await writer.close()
        assert [record.data for record in (await client.read(tenant)).records] == [b"0"]

    run_with_client(cluster, cancel_submission)


@pytest.mark.parametrize("last_call", ["submit", "flush", "close"])
@pytest.mark.parametrize("start_order", [(0, 1, 2, 3), (3, 2, 1, 0), (1, 3, 0, 2)])
def test_submissions_in_tasks_keep_the_order_of_their_calls(
    cluster: LocalCluster, tenant: str, start_order: tuple[int, ...], last_call: str
) -> None:
    async def start_submissions(client: fairlog.AsyncClient) -> None:
        writer, expected = client.create_writer(tenant, max_pending_appends=2), [b"0", b"1", b"2", b"3"]
        submissions = [writer.submit([record]) for record in expected]
        tasks = [asyncio.create_task(submissions[index]) for index in start_order]
        if last_call == "submit":
            expected.append(b"4")
            await (await writer.submit([b"4"]))
        else:
            await getattr(writer, last_call)()
        assert all(task.done() and task.result().done() for task in tasks)
        assert [record.data for record in (await client.read(tenant)).records] == expected

    run_with_client(cluster, start_submissions)


def test_submission_that_is_not_awaited_fails_only_close(cluster: LocalCluster, tenant: str) -> None:
    async def postpone_submission(client: fairlog.AsyncClient) -> None:
        writer = client.create_writer(tenant)
        postponed = writer.submit([b"0"])
        assert (await (await writer.submit([b"1"]))).first_offset == 0
        await writer.flush()
        with pytest.raises(fairlog.NotStoredError, match="not awaited before close"):
            await writer.close()
        with pytest.raises(fairlog.NotStoredError):
            await postponed

    run_with_client(cluster, postpone_submission)


async def raise_later(error: fairlog.FairlogError) -> None:
    await asyncio.sleep(0)
    raise error


def test_async_client_awaits_on_error(cluster: LocalCluster) -> None:
    async def follow_missing_tenant(client: fairlog.AsyncClient) -> None:
        with pytest.raises(fairlog.TenantNotFoundError):
            await anext(client.tail({"missing": 0}, on_error=raise_later))
        with pytest.raises(fairlog.TenantNotFoundError):
            await client.consume("c", mock.AsyncMock(), tenants=["missing"], on_error=raise_later)

    run_with_client(cluster, follow_missing_tenant)


def test_tail_repeats_on_error_after_a_canceled_wait(cluster: LocalCluster) -> None:
    async def cancel_callback(client: fairlog.AsyncClient) -> None:
        errors: list[fairlog.FairlogError] = []

        async def cancel_first_wait(error: fairlog.FairlogError) -> None:
            errors.append(error)
            first_wait.cancel()
            await asyncio.sleep(0)

        batches = client.tail({"missing": 0}, on_error=cancel_first_wait)
        first_wait = asyncio.ensure_future(anext(batches))
        await asyncio.wait([first_wait])
        assert await anext(batches, None) is None
        assert [error.tenant for error in errors] == ["missing", "missing"]

    run_with_client(cluster, cancel_callback)


def test_blocking_client_refuses_an_awaitable_of_on_error(client: fairlog.Client) -> None:
    with pytest.raises(TypeError, match="on_error has returned an awaitable"):
        next(client.tail({"missing": 0}, on_error=raise_later))
    with pytest.raises(TypeError, match="on_error has returned an awaitable"):
        client.consume("c", print, tenants=["missing"], on_error=raise_later)
