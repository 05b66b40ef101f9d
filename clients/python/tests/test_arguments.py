"""Tests that need no node."""

import pickle
import random
import socket
import time
import uuid
from collections.abc import Iterator
from datetime import datetime
from typing import Any

import pytest

import fairlog


@pytest.fixture
def offline_client() -> Iterator[fairlog.Client]:
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{unlistening_socket.getsockname()[1]}"
        with fairlog.Client([endpoint], token="t", retry=fairlog.RetryPolicy(timeout=0.2)) as client:
            yield client


@pytest.mark.parametrize(
    ("records", "options", "expected_message"),
    [
        ([], {}, "0 records"),
        ([b""] * 65_537, {}, "65537 records"),
        ([bytes(16 << 20), b"a"], {}, "16777217 bytes"),
        ([b"a"], {"key": ""}, "key has 0 bytes"),
        ([b"a"], {"key": "é" * 128}, "key has 256 bytes"),
        ([b"a"], {"headers": {"name": "x" * 4093}}, "4097 bytes"),
        ([b"a"], {"first_sent_time": datetime(2026, 1, 1)}, "time zone"),
        ([b"a"], {"tenant_id": 1, "after_position": fairlog.Position(tenant_id=2)}, "tenant IDs 1 and 2"),
        ([b"a"], {"tenant_id": -1}, "out of range"),
        ([b"a"], {"idempotency_key": "k"}, "idempotency_key"),
        ([b"a"], {"streams": "s"}, "streams is of type str"),
        ([b"a"], {"streams": [b"s"]}, "stream name is of type bytes"),
        ([b"a"], {"streams": ["s", "s"]}, "streams has 2 names"),
        ([b"a"], {"streams": ["é" * 128]}, "has 256 bytes"),
        ([b"a"] * 1001, {"streams": ["s"] * 1001}, "1001 records with streams"),
        ([b"a"] * 258, {"streams": ["s" * 255] * 258}, "65790 bytes"),
        ([b"a"], {"streams": ["s"], "expected_versions": dict.fromkeys(map(str, range(100)), 0)}, "101 distinct"),
        ([b"a"], {"expected_versions": {"..": 0}}, "reserved"),
        ([b"a"], {"expected_versions": {"s": -1}}, "out of range"),
        ([b"a"], {"expected_versions": {"s": None}}, "int"),
        (b"payment", {}, "expected a sequence of bytes"),
        (["payment"], {}, "expected.* bytes"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_append_names_its_cause(
    offline_client: fairlog.Client, records: Any, options: Any, expected_message: str
) -> None:
    with pytest.raises((ValueError, TypeError), match=expected_message):
        offline_client.append("t", records, **options)


@pytest.mark.parametrize("endpoints", [[], "127.0.0.1:7400", ["node1"], ["http://node1:7400"], ["a:1,b:2"]])
def test_invalid_endpoints_are_refused(endpoints: list[str]) -> None:
    with pytest.raises(ValueError, match="host:port"):
        fairlog.Client(endpoints, token="t")


def test_unreachable_cluster_stores_nothing(offline_client: fairlog.Client) -> None:
    with pytest.raises(fairlog.NotStoredError) as raised:
        offline_client.append("t", [b"a"], key="k")
    restored = pickle.loads(pickle.dumps(raised.value))
    assert (type(restored), restored.key, str(restored)) == (fairlog.NotStoredError, "k", str(raised.value))
    with pytest.raises(fairlog.NotStoredError):
        next(offline_client.tail({"t": 0}))


def test_generated_keys_are_distinct_uuids_with_the_current_time() -> None:
    start_milliseconds = time.time_ns() // 1_000_000
    keys = {fairlog.generate_key() for _ in range(1000)}
    assert len(keys) == 1000
    for key in keys:
        parsed = uuid.UUID(key)
        assert (str(parsed), parsed.version, parsed.variant) == (key, 7, uuid.RFC_4122)
        assert start_milliseconds <= parsed.int >> 80 <= time.time_ns() // 1_000_000


def test_position_parses_only_three_unsigned_integers() -> None:
    generator = random.Random(1)
    valid_fields, invalid_fields = ["0", "17", str((1 << 64) - 1)], ["", "-1", " 1", "1\n", "1_0", "٣", str(1 << 64)]
    for _ in range(2000):
        fields = generator.choices(valid_fields * 4 + invalid_fields, k=generator.randint(2, 4))
        text = ":".join(fields)
        if len(fields) == 3 and set(fields) <= set(valid_fields):
            assert str(fairlog.Position.parse(text)) == text
        else:
            with pytest.raises(ValueError, match="TENANT_ID:LOG_EPOCH:OFFSET"):
                fairlog.Position.parse(text)
