"""The Python SDK of fairlog: `Client` blocks, and `AsyncClient` is for asyncio."""

from fairlog._async_client import AsyncClient
from fairlog._client import Client, Writer
from fairlog._errors import (
    FairlogError,
    InvalidArgumentError,
    KeyConflictError,
    NotStoredError,
    OffsetMismatchError,
    OffsetTrimmedError,
    OutcomeUnknownError,
    PositionDiscardedError,
    TenantNotFoundError,
    ThrottledError,
    VersionMismatchError,
)
from fairlog._keys import generate_key
from fairlog._types import (
    AppendOptions,
    AppendResult,
    Key,
    KeyOptions,
    KeyResult,
    KeyState,
    Page,
    Position,
    Record,
    RetryPolicy,
    StreamOptions,
    StreamPage,
    TailBatch,
)
from fairlog._writer import AsyncWriter

__all__ = [
    "AppendOptions",
    "AppendResult",
    "AsyncClient",
    "AsyncWriter",
    "Client",
    "FairlogError",
    "InvalidArgumentError",
    "Key",
    "KeyConflictError",
    "KeyOptions",
    "KeyResult",
    "KeyState",
    "NotStoredError",
    "OffsetMismatchError",
    "OffsetTrimmedError",
    "OutcomeUnknownError",
    "Page",
    "Position",
    "PositionDiscardedError",
    "Record",
    "RetryPolicy",
    "StreamOptions",
    "StreamPage",
    "TailBatch",
    "TenantNotFoundError",
    "ThrottledError",
    "VersionMismatchError",
    "Writer",
    "generate_key",
]
