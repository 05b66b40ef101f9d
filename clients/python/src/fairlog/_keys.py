"""Idempotency keys, and the times at which they were first sent."""

import os
import random
import re
import time
from datetime import UTC, datetime

from google.protobuf.timestamp_pb2 import Timestamp

from fairlog._errors import create_argument_error
from fairlog._types import Key

MAX_KEY_BYTES = 255
_UUID_V7 = re.compile(r"([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}", re.IGNORECASE)
# A key with an earlier time only resembles a UUIDv7.
_MIN_KEY_SECONDS = datetime(2020, 1, 1, tzinfo=UTC).timestamp()

# The operating system seeds it, and a key needs no system call. A forked process must not repeat its parent's keys.
_random = random.Random()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_random.seed)


def generate_key() -> str:
    """Return a new idempotency key: a UUIDv7 string."""
    milliseconds, nanoseconds = divmod(time.time_ns(), 1_000_000)
    digits = f"{milliseconds:012x}7{nanoseconds >> 8:03x}{_random.getrandbits(62) | 1 << 63:x}"
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def split_key(key: Key) -> tuple[str, bytes]:
    """Validate `key`, and return the values of its string field and of its binary field."""
    encoded = key.encode() if isinstance(key, str) else key
    if not 0 < len(encoded) <= MAX_KEY_BYTES:
        raise create_argument_error(f"key has {len(encoded)} bytes, expected 1 to {MAX_KEY_BYTES}")
    try:
        return encoded.decode(), b""
    except UnicodeDecodeError:
        return "", encoded


def find_creation_time(key: str) -> datetime | None:
    """Return the time in a `key` that is a UUIDv7, which an earlier process may have sent."""
    if match := _UUID_V7.fullmatch(key):
        seconds = int(match[1] + match[2], 16) // 1000
        if _MIN_KEY_SECONDS <= seconds < time.time():
            return datetime.fromtimestamp(seconds, UTC)
    return None


def set_timestamp(timestamp: Timestamp, value: datetime, name: str) -> None:
    """Set `timestamp` from the argument `name`. A naive `value` is refused, because its time zone is ambiguous."""
    if value.tzinfo is None:
        raise create_argument_error(f"{name} is {value}, expected a datetime with a time zone")
    timestamp.seconds, timestamp.nanos = int(value.timestamp() // 1), value.microsecond * 1000
