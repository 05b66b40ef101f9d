"""The limits and the cost of an append's streams, as in docs/streams.md."""

from collections.abc import Mapping, Sequence

from fairlog._errors import create_argument_error
from fairlog.v1.failure_pb2 import Reason

MAX_NAME_BYTES = 255
MAX_STREAM_COUNT = 100
MAX_RECORD_COUNT = 1000
MAX_TOTAL_NAME_BYTES = 64 << 10
STREAM_COST = 32


def measure_stream_name(name: str) -> int:
    """Validate `name`, and return its size in UTF-8."""
    if not isinstance(name, str):
        raise TypeError(f"a stream name is of type {type(name).__name__}, expected str")
    if not 0 < (name_bytes := len(name.encode())) <= MAX_NAME_BYTES:
        raise create_argument_error(f"stream name {name[:64]!r} has {name_bytes} bytes, expected 1 to {MAX_NAME_BYTES}")
    if name in (".", ".."):
        raise create_argument_error(f"stream name {name!r} is reserved")
    return name_bytes


def compute_stream_cost(record_count: int, streams: Sequence[str], expected_versions: Mapping[str, int]) -> int:
    """Validate the stream fields of an append, and return what they add to its cost."""
    if isinstance(streams, str):
        raise TypeError("streams is of type str, expected a sequence with one name for each record")
    if streams and len(streams) != record_count:
        raise create_argument_error(
            f"streams has {len(streams)} names, expected one for each of {record_count} records"
        )
    if len(streams) > MAX_RECORD_COUNT:
        message = f"append has {record_count} records with streams, expected at most {MAX_RECORD_COUNT}"
        raise create_argument_error(message, Reason.TOO_LARGE)
    names = [*streams, *expected_versions]
    name_bytes, stream_count = sum(map(measure_stream_name, names)), len(set(names))
    if stream_count > MAX_STREAM_COUNT or name_bytes > MAX_TOTAL_NAME_BYTES:
        raise create_argument_error(
            f"streams and expected_versions have {stream_count} distinct names and {name_bytes} bytes, "
            f"expected at most {MAX_STREAM_COUNT} names and {MAX_TOTAL_NAME_BYTES} bytes",
            Reason.TOO_LARGE,
        )
    return name_bytes + len(names) * STREAM_COST
