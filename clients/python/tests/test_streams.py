"""Tests of streams against three real nodes."""

import pytest
from local_cluster import LocalCluster

import fairlog


@pytest.mark.parametrize("bulk", [False, True])
def test_mismatch_stores_nothing_and_a_retry_is_a_duplicate(client: fairlog.Client, tenant: str, bulk: bool) -> None:
    options: fairlog.AppendOptions = {"streams": ["a", "é/", "a"], "expected_versions": {"a": 0, "c": 0}, "bulk": bulk}
    records = [b"1", b"2", b"3"]
    assert not client.append(tenant, records, **options | {"key": b"\xff"}).duplicate
    assert client.append(tenant, records, **options | {"key": b"\xff"}).duplicate
    with pytest.raises(fairlog.VersionMismatchError) as mismatch:
        client.append(tenant, records, **options)
    assert mismatch.value.current_versions == {"a": 2, "c": 0}
    client.append(tenant, [b"4"], key="k", expected_versions=mismatch.value.current_versions, bulk=bulk)
    assert [(record.stream, record.stream_version, record.key) for record in client.read(tenant).records] == [
        ("a", 1, b"\xff"),
        ("é/", 1, b"\xff"),
        ("a", 2, b"\xff"),
        ("", 0, "k"),
    ]


@pytest.mark.parametrize("backward", [False, True])
def test_pipelined_versions_are_read_in_pages(client: fairlog.Client, tenant: str, backward: bool) -> None:
    with client.create_writer(tenant) as writer:
        for index in range(20):
            writer.submit([b"x", b"1", b"2"], streams=["b", "a", "a"], expected_versions={"a": 2 * index})
    pages = [client.read_stream(tenant, "a", backward=backward, max_bytes=1)]
    while pages[-1].has_more:
        pages.append(client.read_stream(tenant, "a", pages[-1].next_version, backward=backward, max_bytes=1))
    expected = [(version, b"1" if version % 2 else b"2") for version in range(1, 41)]
    assert [(r.stream_version, r.data) for page in pages for r in page.records] == sorted(expected, reverse=backward)
    assert (len(pages), pages[0].version, pages[0].end_position) == (20, 40, client.read(tenant).next_position)
    unused = client.read_stream(tenant, "unused", backward=backward)
    assert (unused.records, unused.version, unused.has_more) == ([], 0, False)


@pytest.mark.parametrize("backward", [False, True])
def test_records_of_a_large_append_have_its_headers(client: fairlog.Client, tenant: str, backward: bool) -> None:
    headers = {"h": "x" * 4000}
    client.append(tenant, [bytes(100)] * 1000, streams=["b"] + ["a"] * 999, headers=headers)
    page = client.read_stream(tenant, "a", backward=backward)
    assert [record.headers for record in page.records] == [headers] * 999


def test_read_refuses_a_trimmed_version_and_another_tenant(
    cluster: LocalCluster, client: fairlog.Client, tenant: str
) -> None:
    position = client.append(tenant, [b"1"], streams=["a"]).next_position
    client.append(tenant, [b"2"], streams=["a"])
    client.trim(tenant, position)
    assert [record.stream_version for record in client.read_stream(tenant, "a").records] == [2]
    with pytest.raises(fairlog.OffsetTrimmedError):
        client.read_stream(tenant, "a", 1)
    cluster.run_command("tenant", "delete", tenant, "--yes")
    cluster.create_tenant(tenant)
    with pytest.raises(fairlog.TenantNotFoundError):
        client.read_stream(tenant, "a", tenant_id=position.tenant_id)
