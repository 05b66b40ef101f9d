"""The exceptions of failed calls."""

from datetime import datetime

from fairlog._types import Key, Position
from fairlog.v1.failure_pb2 import NOT_STORED, Failure, Reason


class FairlogError(Exception):
    """A failed call. It is exactly one of `NotStoredError`, `OutcomeUnknownError` and `KeyConflictError`."""

    tenant = ""
    tenant_id = 0
    """0 if the request was never sent."""
    key: Key = ""
    """The idempotency key of an append."""
    first_sent_time: datetime | None = None
    """When an append's key was first sent."""

    def __init__(self, reason: str, message: str, encoded_failure: bytes = b"") -> None:
        super().__init__(reason, message, encoded_failure)
        self.reason = reason
        """The name of the last attempt's `fairlog.v1.Reason`, such as "DISK_FULL"."""
        self._message = message
        self._encoded_failure = encoded_failure

    def __str__(self) -> str:
        return f"{self.reason}: {self._message}"

    @property
    def failure(self) -> Failure:
        """The protobuf message, with the outcome of the whole call."""
        return Failure.FromString(self._encoded_failure)

    def _get_position(self, offset: int) -> Position:
        return Position(tenant_id=self.tenant_id, log_epoch=self.failure.log_epoch, offset=offset)


class NotStoredError(FairlogError):
    """The call had no effect: none of its attempts was stored, or ever will be."""


class OutcomeUnknownError(FairlogError):
    """The append may be stored, now or later. Repeat it with the same key, or call `resolve_key`."""


class KeyConflictError(FairlogError):
    """The key is stored with other records."""

    @property
    def first_offset(self) -> int:
        """The offset of the append that is stored under the key."""
        return self.failure.first_offset

    @property
    def record_count(self) -> int:
        """The number of that append's records."""
        return self.failure.record_count


class InvalidArgumentError(NotStoredError, ValueError):
    """The request is invalid or too large."""


class TenantNotFoundError(NotStoredError):
    """The tenant does not exist, or the tenant of the given ID was deleted."""


class ThrottledError(NotStoredError):
    """The tenant is over its share."""

    @property
    def retry_after(self) -> float:
        """The seconds to wait before a retry."""
        return self.failure.retry_after.ToNanoseconds() / 1e9


class OffsetMismatchError(NotStoredError):
    """`expected_offset` is not the end of the log."""

    @property
    def end_position(self) -> Position:
        """The end of the log."""
        return self._get_position(self.failure.end_offset)


class VersionMismatchError(NotStoredError):
    """A stream's version differs from that in `expected_versions`."""

    @property
    def current_versions(self) -> dict[str, int]:
        """The version of each stream in `expected_versions`, as of one moment during the call."""
        return dict(self.failure.current_versions)


class GenerationMismatchError(NotStoredError):
    """A consumer's generation differs from `expected_generation`."""

    @property
    def current_generation(self) -> int:
        """0 if the consumer does not exist."""
        return self.failure.current_generation


class ConsumerNotFoundError(NotStoredError):
    """The tenant has no consumer of that name."""


class OffsetTrimmedError(NotStoredError):
    """A read began below the start of the log, or at a trimmed version of a stream."""

    @property
    def start_position(self) -> Position:
        """The position of the first retained record."""
        return self._get_position(self.failure.start_offset)


class PositionDiscardedError(NotStoredError):
    """A recovery or a restore has discarded records before a position."""

    @property
    def end_position(self) -> Position:
        """Of the records that were read or stored, those before this position are still in the log."""
        return self._get_position(self.failure.end_offset)


_REFUSAL_TYPES: dict[int, type[NotStoredError]] = {
    Reason.GENERATION_MISMATCH: GenerationMismatchError,
    Reason.INVALID_ARGUMENT: InvalidArgumentError,
    Reason.NOT_EXISTS: ConsumerNotFoundError,
    Reason.OFFSET_MISMATCH: OffsetMismatchError,
    Reason.OFFSET_TRIMMED: OffsetTrimmedError,
    Reason.POSITION_DISCARDED: PositionDiscardedError,
    Reason.TENANT_NOT_FOUND: TenantNotFoundError,
    Reason.THROTTLED: ThrottledError,
    Reason.TOO_LARGE: InvalidArgumentError,
    Reason.VERSION_MISMATCH: VersionMismatchError,
}


def create_error(failure: Failure) -> FairlogError:
    """Return the exception of a `failure` that has the outcome of a whole call."""
    error_type: type[FairlogError] = OutcomeUnknownError
    if failure.reason == Reason.KEY_CONFLICT:
        error_type = KeyConflictError
    elif failure.outcome == NOT_STORED:
        error_type = _REFUSAL_TYPES.get(failure.reason, NotStoredError)
    reason = Reason.Name(failure.reason) if failure.reason in Reason.values() else str(failure.reason)
    return error_type(reason, failure.message, failure.SerializeToString())


def create_refusal(reason: Reason, message: str) -> Failure:
    return Failure(outcome=NOT_STORED, reason=reason, message=message)


def create_argument_error(message: str, reason: Reason = Reason.INVALID_ARGUMENT) -> FairlogError:
    return create_error(create_refusal(reason, message))
