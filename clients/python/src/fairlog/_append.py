"""The call of an append."""

from collections.abc import Sequence
from datetime import UTC, datetime

from fairlog._call import Call
from fairlog._errors import FairlogError, create_argument_error, create_refusal
from fairlog._keys import find_creation_time, generate_key, set_timestamp, split_key
from fairlog._streams import compute_stream_cost
from fairlog._types import AppendOptions, AppendResult, Key, Position, RetryPolicy, convert_position
from fairlog.v1 import log_pb2
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

# The limits and the cost model of docs/api.md.
MAX_RECORD_COUNT = 65_536
MAX_PAYLOAD_BYTES = 16 << 20
MAX_HEADER_COUNT = 16
MAX_HEADER_BYTES = 4 << 10
APPEND_COST = 256
RECORD_COST = 16
MAX_POINT_COST = 64 << 10

BULK_TIMEOUT = 600.0
BULK_ATTEMPT_TIMEOUT = 120.0
MAX_TIMEOUT_MILLISECONDS = (1 << 32) - 1
_OPTION_NAMES = AppendOptions.__optional_keys__
_STREAMS_UNSUPPORTED = create_refusal(
    Reason.FAILED_PRECONDITION, "the tenant's leader runs a release without streams: upgrade every node first"
)


class Append(Call):
    """A validated append with a copy of its records. Validation keeps a bad one from breaking a shared stream."""

    def __init__(self, tenant: str, records: Sequence[bytes], options: AppendOptions, retry: RetryPolicy) -> None:
        if not _OPTION_NAMES.issuperset(options):
            raise TypeError(f"append has the unexpected keyword arguments {sorted(options.keys() - _OPTION_NAMES)}")
        if isinstance(records, bytes | bytearray | memoryview | str):
            raise TypeError(f"records is of type {type(records).__name__}, expected a sequence of bytes")
        self.cost = _compute_cost(records, options)
        streams, expected_versions = options.get("streams") or (), options.get("expected_versions")
        if has_streams := bool(streams or expected_versions):
            self.cost += compute_stream_cost(len(records), streams, expected_versions or {})
        self.is_bulk = options.get("bulk", False) or self.cost > MAX_POINT_COST
        self.on_progress = options.get("on_progress")
        self.result: AppendResult | None = None  # Of any send, even one whose attempt has ended.

        key = options.get("key")
        text_key, binary_key = (generate_key(), b"") if key is None else split_key(key)
        self.key: Key = text_key or binary_key
        self.request = request = log_pb2.AppendRequest(tenant=tenant, idempotency_key=text_key, records=records)
        # The default is set at the first send: after a long backlog, the key would otherwise look expired.
        self._first_sent_time = options.get("first_sent_time") or (find_creation_time(text_key) if key else None)
        if self._first_sent_time:
            set_timestamp(request.first_sent_time, self._first_sent_time, "first_sent_time")
        if has_streams:
            # A node that does not know these fields finds no key, and refuses the append instead of skipping the check.
            request.idempotency_key, request.stream_idempotency_key = "", binary_key or text_key.encode()
            request.streams.extend(streams)
            request.expected_versions.update(expected_versions or {})
        elif binary_key:
            request.binary_idempotency_key = binary_key
        if headers := options.get("headers"):
            request.headers.update(headers)
        if (after_key := options.get("after_key")) is not None:
            request.after_key, request.binary_after_key = split_key(after_key)
        if fence_token := options.get("fence_token"):
            request.fence_token = fence_token

        tenant_id, self._log_epoch = options.get("tenant_id", 0), 0
        if (expected_offset := options.get("expected_offset")) is not None:
            position = convert_position(expected_offset)
            request.expected_offset, self._log_epoch = position.offset, position.log_epoch
            tenant_id = _merge_tenant_id(tenant_id, position)
        self.after_position = after_position = options.get("after_position")
        if after_position is not None:
            if not isinstance(after_position, Position):
                raise TypeError(f"after_position is of type {type(after_position).__name__}, expected a Position")
            request.after_log_epoch, request.after_offset = after_position.log_epoch, after_position.offset
            tenant_id = _merge_tenant_id(tenant_id, after_position)

        retry = options.get("retry") or retry
        if self.is_bulk:
            request.bulk = True
            super().__init__(tenant, tenant_id, retry, BULK_TIMEOUT, BULK_ATTEMPT_TIMEOUT)
        else:
            super().__init__(tenant, tenant_id, retry)
        if tenant_id or self._log_epoch:  # Protobuf checks the ranges here instead of in a shared stream.
            request.tenant_id, request.log_epoch = tenant_id, self._log_epoch

    def _fix_first_sent_time(self) -> datetime:
        if not self._first_sent_time:
            self._first_sent_time = datetime.now(UTC)
            set_timestamp(self.request.first_sent_time, self._first_sent_time, "first_sent_time")
        return self._first_sent_time

    def prepare_request(self, now: float) -> log_pb2.AppendRequest:
        """Set the fields that depend on the attempt."""
        request = self.request
        request.tenant_id = self.tenant_id
        self._fix_first_sent_time()
        if self._log_epoch:
            request.log_epoch = self.omit_ambiguous_epoch(self._log_epoch)
        # The node stops earlier than the client, so that an append that is still queued ends as a refusal.
        request.timeout_ms = int(min(max(self.get_remaining_time(now) * 1000 * 7 / 8, 1), MAX_TIMEOUT_MILLISECONDS))
        return request

    def apply_result(self, result: log_pb2.AppendResult) -> AppendResult | Failure:
        """Convert the answer to a send, and record it if the append is stored."""
        if not result.record_count:
            if result.HasField("failure"):
                return result.failure
            return Failure(outcome=UNKNOWN, reason=Reason.INTERNAL, message="the result has no record_count or failure")
        self.result = AppendResult(
            result.first_offset,
            result.record_count,
            result.duplicate,
            self.tenant_id,
            result.log_epoch,
            self.key,
            self._fix_first_sent_time(),
        )
        return self.result

    def create_error(self, last_failure: Failure) -> FairlogError:
        if self.request.stream_idempotency_key and last_failure.message.startswith("idempotency_key is empty"):
            last_failure = _STREAMS_UNSUPPORTED
        error = super().create_error(last_failure)
        error.key, error.first_sent_time = self.key, self._fix_first_sent_time()
        return error


def _merge_tenant_id(tenant_id: int, position: Position) -> int:
    if tenant_id and position.tenant_id not in (0, tenant_id):
        raise create_argument_error(f"append has the tenant IDs {tenant_id} and {position.tenant_id}, expected one")
    return tenant_id or position.tenant_id


def _compute_cost(records: Sequence[bytes], options: AppendOptions) -> int:
    record_count, payload_bytes, header_bytes = len(records), sum(map(len, records)), 0
    if not 0 < record_count <= MAX_RECORD_COUNT:
        reason = Reason.TOO_LARGE if record_count else Reason.INVALID_ARGUMENT
        raise create_argument_error(f"append has {record_count} records, expected 1 to {MAX_RECORD_COUNT}", reason)
    if payload_bytes > MAX_PAYLOAD_BYTES:
        message = f"append has {payload_bytes} bytes of records, expected at most {MAX_PAYLOAD_BYTES}"
        raise create_argument_error(message, Reason.TOO_LARGE)
    if headers := options.get("headers"):
        header_bytes = sum(len(name.encode()) + len(value.encode()) for name, value in headers.items())
        if len(headers) > MAX_HEADER_COUNT or header_bytes > MAX_HEADER_BYTES:
            raise create_argument_error(
                f"append has {len(headers)} headers of {header_bytes} bytes, "
                f"expected at most {MAX_HEADER_COUNT} headers and {MAX_HEADER_BYTES} bytes",
                Reason.TOO_LARGE,
            )
    return payload_bytes + header_bytes + APPEND_COST + record_count * RECORD_COST
