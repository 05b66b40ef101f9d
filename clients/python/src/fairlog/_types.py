"""The values that calls take and return."""

import enum
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self, TypeAlias, TypedDict

from fairlog.v1 import log_pb2

Key: TypeAlias = str | bytes
"""An idempotency key of 1 to 255 bytes. A result has `bytes` only if the key is not UTF-8."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Position:
    """An offset together with the log that it belongs to. `Position()` is offset 0 of the tenant's current log.

    A call with a position fails if the tenant was deleted and created again, or if a recovery has discarded records
    before the offset. `str` and `parse` convert it to and from the text form that the other SDKs use.
    """

    tenant_id: int = 0
    log_epoch: int = 0
    offset: int = 0

    def __str__(self) -> str:
        return f"{self.tenant_id}:{self.log_epoch}:{self.offset}"

    @classmethod
    def parse(cls, text: str) -> Self:
        """Return the position of `text`, or raise `ValueError` unless it is TENANT_ID:LOG_EPOCH:OFFSET."""
        match = re.fullmatch(r"([0-9]{1,20}):([0-9]{1,20}):([0-9]{1,20})", text)
        if not match or any(int(field) >= 1 << 64 for field in match.groups()):
            raise ValueError(f"position is {text[:64]!r}, expected TENANT_ID:LOG_EPOCH:OFFSET")
        return cls(tenant_id=int(match[1]), log_epoch=int(match[2]), offset=int(match[3]))


def convert_position(position: Position | int) -> Position:
    return position if isinstance(position, Position) else Position(offset=position)


@dataclass(frozen=True, slots=True, kw_only=True)
class RetryPolicy:
    """The limits of a call, in seconds. Redirects and the wait for a leader are part of one attempt."""

    timeout: float | None = None
    """Limit of the call. The default is 30 s, and 600 s for a bulk append."""
    attempt_timeout: float | None = None
    """Limit of one attempt. The default is 5 s, 120 s for a bulk append, and `timeout` for a read."""
    max_attempts: int | None = None
    """The default is no limit."""

    def __post_init__(self) -> None:
        if not all(value is None or value > 0 for value in (self.timeout, self.attempt_timeout, self.max_attempts)):
            raise ValueError(f"{self}: expected positive values or None")


class AppendOptions(TypedDict, total=False):
    """The keyword arguments of an append."""

    key: Key
    """The idempotency key. The default is `generate_key()`."""
    headers: Mapping[str, str]
    """At most 16 entries, of 4 KiB in total."""
    streams: Sequence[str] | None
    """The stream of each record: 1 to 255 bytes of UTF-8. The append then has at most 1,000 records."""
    expected_versions: Mapping[str, int] | None
    """Stores the append only if these streams have these versions. With `streams`, at most 100 distinct names."""
    expected_offset: Position | int | None
    """Stores the append only if this is the end of the log."""
    after_key: Key | None
    """Stores the append only after the one with this key. A writer sets it itself."""
    after_position: Position | None
    """The position after an earlier append or read. This append fails if a recovery discarded a record before it."""
    fence_token: int
    """The token from `resolve_key`, if that has fenced `key`."""
    first_sent_time: datetime | None
    """When `key` was first sent. The default is the time in a key that is a UUIDv7, and otherwise now."""
    tenant_id: int
    """If not 0, it must be the ID of the tenant."""
    bulk: bool
    """Uploads the append in the bulk class whatever its size."""
    on_progress: Callable[[int, int], object] | None
    """Called with the sent and the total bytes after each chunk of a bulk append. It must not block."""
    retry: RetryPolicy | None


class KeyOptions(TypedDict, total=False):
    """The keyword arguments of a key query. Take the first two from the append's error."""

    tenant_id: int
    first_sent_time: datetime | None
    """Without it or a UUIDv7 key, a missing key is `EXPIRED` once the tenant has forgotten any key."""
    retry: RetryPolicy | None


class StreamOptions(TypedDict, total=False):
    """The keyword arguments of a read of a stream."""

    backward: bool
    """The versions descend."""
    max_bytes: int
    """The default is 1 MiB, and the maximum 16 MiB. It counts whole appends, and a page has at least one."""
    tenant_id: int
    """If not 0, it must be the ID of the tenant. Take it from the `end_position` of the previous page."""
    retry: RetryPolicy | None


@dataclass(slots=True)
class AppendResult:
    """An append that is stored on a majority of its replicas."""

    first_offset: int
    record_count: int
    duplicate: bool
    """An earlier attempt or call stored the append."""
    tenant_id: int
    log_epoch: int
    key: Key
    first_sent_time: datetime

    @property
    def next_position(self) -> Position:
        """The position after the append."""
        next_offset = self.first_offset + self.record_count
        return Position(tenant_id=self.tenant_id, log_epoch=self.log_epoch, offset=next_offset)


class KeyState(enum.Enum):
    """The answer to a key query."""

    STORED = log_pb2.KeyResponse.STORED
    NOT_STORED = log_pb2.KeyResponse.NOT_STORED
    """From `resolve_key`, and final: no earlier attempt can be stored."""
    EXPIRED = log_pb2.KeyResponse.EXPIRED
    """The tenant no longer holds keys that old."""
    NOT_FOUND = log_pb2.KeyResponse.NOT_FOUND
    """From `lookup_key`: a delayed attempt can still be stored."""


@dataclass(slots=True)
class KeyResult:
    """The offsets of a key that is `STORED`, or the fence token of one that is `NOT_STORED`."""

    state: KeyState
    first_offset: int
    record_count: int
    fence_token: int
    tenant_id: int


@dataclass(slots=True)
class Record:
    """A committed record. The fields from `commit_time_ns` on describe its append."""

    offset: int
    data: bytes
    stream: str
    """Empty for a record without a stream."""
    stream_version: int
    """Counts from 1 in each stream. It is 0 without a stream."""
    commit_time_ns: int
    """Nanoseconds since the Unix epoch."""
    key: Key
    headers: Mapping[str, str]
    append_first_offset: int
    append_record_count: int

    @property
    def commit_time(self) -> datetime:
        """`commit_time_ns` in UTC, rounded down to microseconds."""
        return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=self.commit_time_ns // 1000)


@dataclass(slots=True)
class Page:
    """Records up to an append boundary. The log continues while `next_position.offset` is below `end_offset`."""

    records: list[Record]
    next_position: Position
    start_offset: int
    end_offset: int


@dataclass(slots=True)
class StreamPage:
    """Records of one stream, with consecutive versions."""

    records: list[Record]
    version: int
    """The stream's current version, even if its records are trimmed. It is 0 if the stream has never had a record."""
    next_version: int
    """`from_version` of the next page."""
    end_position: Position
    """The position at which the stream had `version`. An append that depends on it can pass it as `after_position`."""

    @property
    def has_more(self) -> bool:
        """Whether the stream continues at `next_version`, in the direction of the read."""
        return 0 < self.next_version <= self.version


@dataclass(slots=True)
class TailBatch:
    """Whole appends of one tenant, and the position at which to resume after them."""

    tenant: str
    records: list[Record]
    next_position: Position
    end_offset: int = 0
    """The log's end when the node took the records from it."""


class TenantSelection(TypedDict, total=False):
    """The keyword arguments that select tenants of the token."""

    tenant_prefix: str | None
    """Selects those whose names start with it. The empty prefix selects all."""
    part: tuple[int, int] | None
    """(I, N) selects part I, from 0, of N parts. A tenant's part depends only on its name and N."""


class TailOptions(TenantSelection, total=False):
    """The keyword arguments of a tail. It follows the selected tenants, including new ones, beside its positions.

    Only `tenant_prefix` selects tenants, and the empty one selects all.
    """

    consumer: str | None
    """Gives the position of each selected tenant, and of each with `Position()`. The tail does not change it."""
    stream_prefix: str
    """Omits the records whose stream does not start with it. A batch can then have only a `next_position`."""
    heartbeat_interval: float | None
    """0.1 to 600 seconds. An idle tenant then has a batch without records at the start and in each interval."""


class ConsumeOptions(TenantSelection, total=False):
    """The keyword arguments of `consume`, which by default processes every tenant of the token, including new ones."""

    tenants: Sequence[str] | None
    """Replaces `tenant_prefix` and `part`."""
    stream_prefix: str
    """Selects the records whose stream starts with it."""
    max_bytes: int
    """Limits a batch, as in `read`."""
    commit_interval: float
    """The shortest time between two commits of one tenant. The default is 1 s."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Consumer:
    """A named position in one tenant's log."""

    tenant: str
    name: str
    position: Position
    """That of the next record to process."""
    generation: int
    """It rises with each put, and never repeats for a name, even after a deletion."""
    lag: int
    """The number of records from `position` to `end_offset`."""
    start_offset: int
    end_offset: int
    discarded_offset: int | None
    """Set from a recovery or a restore until the next put: records from this offset on can have been discarded."""


def convert_records(messages: Iterable[log_pb2.Record]) -> list[Record]:
    """Decode the fields of each append from its first record, which for a large append is the only one with headers."""
    records = []
    append_first_offset = -1
    for message in messages:
        if message.append_first_offset != append_first_offset:
            append_first_offset, record_count = message.append_first_offset, message.append_record_count
            commit_time = message.commit_time.ToNanoseconds()
            key: Key = message.idempotency_key or message.binary_idempotency_key
            headers = dict(message.headers)
        records.append(
            Record(
                message.offset,
                message.data,
                message.stream,
                message.stream_version,
                commit_time,
                key,
                headers,
                append_first_offset,
                record_count,
            )
        )
    return records
