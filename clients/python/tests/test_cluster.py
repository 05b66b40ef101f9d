"""Tests against three real nodes with TLS."""

import asyncio
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from importlib.metadata import metadata

import grpc
import pytest
from local_cluster import LocalCluster, start_cluster

import fairlog


def read_log(client: fairlog.Client, tenant: str) -> list[bytes]:
    page = client.read(tenant)
    records = page.records
    while page.next_position.offset < page.end_offset:
        page = client.read(tenant, page.next_position)
        records += page.records
    return [record.data for record in records]


def test_readme_examples_run() -> None:
    examples = re.findall(r"```python\n(.*?)```", metadata("fairlog")["Description"], re.DOTALL)
    with start_cluster("--nodes", "1", "--groups", "1") as cluster:
        cluster.create_tenant("payments")
        token = cluster.run_command("token", "create", "--tenant", "payments")["token"]
        for example in examples:
            program = example.replace("127.0.0.1:7400", cluster.endpoints[0])
            environment = os.environ | {"FAIRLOG_TOKEN": token}
            result = subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, text=True)
            assert (result.returncode, result.stderr) == (0, "")
            assert result.stdout.splitlines() == re.findall(r"# Prints: (.*)", example)
    assert len(examples) >= 2


def test_append_is_read_back_with_its_key_and_headers(client: fairlog.Client, tenant: str) -> None:
    result = client.append(tenant, [b"debit", b""], key=b"\xff", headers={"näme": "välue"})
    page = client.read(tenant)
    assert [(r.offset, r.data, r.key, r.headers) for r in page.records] == [
        (0, b"debit", b"\xff", {"näme": "välue"}),
        (1, b"", b"\xff", {"näme": "välue"}),
    ]
    assert page.next_position == result.next_position
    assert client.read(tenant, page.records[0].commit_time).records == page.records
    assert client.read(tenant, page.records[0].commit_time + timedelta(seconds=1)).records == []


def test_key_is_stored_once(client: fairlog.Client, tenant: str) -> None:
    client.append(tenant, [b"first"])
    assert not client.append(tenant, [b"a"], key="k").duplicate
    assert client.append(tenant, [b"a"], key=b"k").duplicate
    with pytest.raises(fairlog.KeyConflictError) as conflict:
        client.append(tenant, [b"b"], key="k")
    assert (conflict.value.first_offset, conflict.value.record_count) == (1, 1)


def test_resolved_key_needs_its_fence_token(client: fairlog.Client, tenant: str) -> None:
    assert client.lookup_key(tenant, "k").state is fairlog.KeyState.NOT_FOUND
    answer = client.resolve_key(tenant, "k", first_sent_time=datetime.now(UTC))
    assert answer.state is fairlog.KeyState.NOT_STORED
    with pytest.raises(fairlog.NotStoredError, match="KEY_FENCED"):
        client.append(tenant, [b"a"], key="k")
    client.append(tenant, [b"a"], key="k", fence_token=answer.fence_token)
    assert client.resolve_key(tenant, "k").state is fairlog.KeyState.STORED


def test_errors_have_the_positions_at_which_to_continue(client: fairlog.Client, tenant: str) -> None:
    first = client.append(tenant, [b"a"])
    with pytest.raises(fairlog.OffsetMismatchError) as mismatch:
        client.append(tenant, [b"b"], expected_offset=0)
    client.append(tenant, [b"b"], expected_offset=mismatch.value.end_position)
    assert client.trim(tenant, first.next_position) == 1
    with pytest.raises(fairlog.OffsetTrimmedError) as trimmed:
        client.read(tenant)
    assert [record.data for record in client.read(tenant, trimmed.value.start_position).records] == [b"b"]


def test_largest_append_is_uploaded_and_read_back(client: fairlog.Client, tenant: str) -> None:
    records, headers, progress = [os.urandom(256) for _ in range(65_536)], {"h": "x" * 4000}, []
    client.append(tenant, records, headers=headers, on_progress=lambda *sizes: progress.append(sizes))
    page = client.read(tenant)
    assert [record.data for record in page.records] == records
    assert page.records[-1].headers == headers
    assert progress[-1] == (65_536 * 258, 65_536 * 258)


def test_writer_keeps_order_across_duplicates_and_uploads(client: fairlog.Client, tenant: str) -> None:
    records = [b"%d" % index * (40_000 if index % 97 == 0 else 1) for index in range(500)]
    with client.create_writer(tenant, max_pending_appends=50) as writer:
        for index, record in enumerate(records):
            last = writer.submit([record], key=str(index))
            if index % 7 == 0:
                writer.submit([records[index - index % 3]], key=str(index - index % 3))
    assert last.result(0).first_offset == 499
    assert read_log(client, tenant) == records


def test_writer_stops_at_a_failed_append(client: fairlog.Client, tenant: str) -> None:
    writer = client.create_writer(tenant)
    writer.submit([b"a"])
    writer.submit([b"b"], expected_offset=7)
    with pytest.raises(fairlog.NotStoredError, match="PREDECESSOR_MISSING"):
        writer.submit([b"c"]).result()
    with pytest.raises(fairlog.OffsetMismatchError):
        writer.close()
    assert read_log(client, tenant) == [b"a"]


@pytest.mark.parametrize("invalid_record", [bytes(17 << 20), "text"], ids=["size", "type"])
def test_writer_stops_at_an_invalid_append(client: fairlog.Client, tenant: str, invalid_record: bytes) -> None:
    writer = client.create_writer(tenant)
    writer.submit([b"a"])
    with pytest.raises((fairlog.InvalidArgumentError, TypeError)) as refused:
        writer.submit([invalid_record])
    with pytest.raises(fairlog.NotStoredError, match="PREDECESSOR_MISSING"):
        writer.submit([b"c"]).result()
    with pytest.raises(refused.type):
        writer.close()
    assert read_log(client, tenant) == [b"a"]


def test_only_calls_without_a_position_follow_a_reused_name(
    cluster: LocalCluster, client: fairlog.Client, tenant: str
) -> None:
    writer = client.create_writer(tenant)
    position = writer.submit([b"old"]).result().next_position
    cluster.run_command("tenant", "delete", tenant, "--yes")
    cluster.create_tenant(tenant)
    result = client.append(tenant, [b"new", b"new"])
    assert next(client.tail({tenant: 0})).next_position == result.next_position
    with pytest.raises(fairlog.TenantNotFoundError):
        client.read(tenant, position)
    with pytest.raises(fairlog.TenantNotFoundError):
        next(client.tail({tenant: position}))
    with pytest.raises(fairlog.PositionDiscardedError):
        next(client.tail({tenant: fairlog.Position(log_epoch=position.log_epoch, offset=1)}))
    with pytest.raises(fairlog.TenantNotFoundError):
        writer.submit([b"old"]).result()
    assert read_log(client, tenant) == [b"new", b"new"]


def test_new_writer_follows_a_reused_name(cluster: LocalCluster, client: fairlog.Client, tenant: str) -> None:
    client.append(tenant, [b"old"])
    cluster.run_command("tenant", "delete", tenant, "--yes")
    cluster.create_tenant(tenant)
    with client.create_writer(tenant) as writer:
        for _ in range(5):
            writer.submit([b"new"])
    assert read_log(client, tenant) == [b"new"] * 5


def test_tail_reports_a_missing_tenant_and_follows_the_others(client: fairlog.Client, tenant: str) -> None:
    errors: list[fairlog.FairlogError] = []
    batches = client.tail({"missing": 0, tenant: 0}, on_error=errors.append)
    while not errors:
        result = client.append(tenant, [b"a"])
        assert next(batches).next_position == result.next_position
    assert [(type(error), error.tenant) for error in errors] == [(fairlog.TenantNotFoundError, "missing")]


def test_close_ends_a_waiting_tail(client: fairlog.Client, tenant: str) -> None:
    client.append(tenant, [b"a"])
    batches = client.tail({tenant: 0})
    next(batches)
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(next, batches)
        client.close()
        with pytest.raises(fairlog.NotStoredError, match="the client is closed"):
            waiting.result()


def test_single_attempts_continue_with_a_rotated_token(cluster: LocalCluster, tenant: str) -> None:
    tokens = [cluster.run_command("token", "create", "--tenant", tenant) for _ in range(3)]
    retry = fairlog.RetryPolicy(max_attempts=1)
    with fairlog.Client(
        cluster.endpoints, token=lambda: tokens[0]["token"], credentials=cluster.credentials, retry=retry
    ) as client:
        batches = client.tail({tenant: 0})
        while tokens:
            result = client.append(tenant, [b"a"])
            assert next(batches).next_position == result.next_position
            revoked = tokens.pop(0)
            cluster.run_command("token", "revoke", revoked["tokenId"])
        tokens.append(revoked)
        with pytest.raises(fairlog.NotStoredError, match="UNAUTHENTICATED"):
            client.append(tenant, [b"b"])
        with pytest.raises(fairlog.NotStoredError, match="UNAUTHENTICATED"):
            next(batches)


def test_open_streams_leave_the_previous_cluster_key() -> None:
    with start_cluster("--nodes", "1", "--groups", "1") as cluster:
        cluster.create_tenant("payments")
        token, retry = cluster.admin_token, fairlog.RetryPolicy(max_attempts=1)
        with fairlog.Client(cluster.endpoints, token=lambda: token, retry=retry) as client:
            batches = client.tail({"payments": 0})

            def append_and_list_keys() -> list[dict[str, str]]:
                assert client.append("payments", [b"a"]).next_position == next(batches).next_position
                return list(cluster.run_command("key", "list", "--token", token)["keys"])

            cluster.run_command("key", "add", cluster.key_file)
            while len(append_and_list_keys()) < 2:
                pass
            flags = ("--all-tenants", "--scopes", "admin", "--cluster-key-file", cluster.key_file)
            token = cluster.run_command("token", "create", *flags)["token"]
            deadline = datetime.now(UTC) + timedelta(seconds=30)
            while True:
                old_time, new_time = (datetime.fromisoformat(key["lastUseTime"]) for key in append_and_list_keys())
                if new_time - old_time > timedelta(seconds=2):
                    break
                assert old_time < deadline


def test_untrusted_certificate_is_named_as_the_cause(cluster: LocalCluster, tenant: str) -> None:
    with fairlog.Client(cluster.endpoints, token="t", credentials=grpc.ssl_channel_credentials()) as client:
        for timeout in (2, 20):  # On a busy machine, the first call can end before a handshake does.
            with pytest.raises(fairlog.NotStoredError) as raised:
                client.append(tenant, [b"a"], retry=fairlog.RetryPolicy(timeout=timeout))
            if "handshake" in str(raised.value).lower():
                break
    raised.match(r"(?i)handshake")


def test_calls_and_tails_leave_a_frozen_leader(cluster: LocalCluster, client: fairlog.Client, tenant: str) -> None:
    client.append(tenant, [b"a"])
    batches = client.tail({tenant: 0})
    next(batches)
    # No attempt can time out and start another.
    retry = fairlog.RetryPolicy(timeout=30, attempt_timeout=30)
    with cluster.freeze_node(cluster.find_leader(tenant)):
        assert client.append(tenant, [b"b"], retry=retry).first_offset == 1
        assert [record.data for record in next(batches).records] == [b"b"]
        # Each endpoint is the first of one new client.
        for index in range(len(cluster.endpoints)):
            endpoints = cluster.endpoints[index:] + cluster.endpoints[:index]
            with fairlog.Client(endpoints, token=cluster.admin_token, credentials=cluster.credentials) as other:
                assert other.read(tenant, retry=retry).end_offset == 2


def test_async_client_works_beside_a_blocking_one(cluster: LocalCluster, client: fairlog.Client, tenant: str) -> None:
    async def append_records() -> None:
        token, credentials = cluster.admin_token, cluster.credentials
        async with fairlog.AsyncClient(cluster.endpoints, token=token, credentials=credentials) as async_client:
            for _ in range(100):
                await async_client.append(tenant, [b"a"])

    with ThreadPoolExecutor(4) as executor:
        appends = [executor.submit(client.append, tenant, [b"a"]) for _ in range(100)]
        asyncio.run(append_records())
    assert len({append.result().first_offset for append in appends}) == 100
    assert read_log(client, tenant) == [b"a"] * 200
