"""The state of one request across its attempts, and the failures of attempts."""

import asyncio
import math
from typing import TYPE_CHECKING

import grpc
from google.protobuf.any_pb2 import Any
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from fairlog._errors import FairlogError, create_argument_error, create_error, create_refusal
from fairlog._types import RetryPolicy
from fairlog.v1.failure_pb2 import NOT_STORED, UNKNOWN, Failure, Reason

if TYPE_CHECKING:
    from fairlog._router import Route

STATUS_DETAILS_FIELD = 3
MAX_TENANT_BYTES = 128
DEFAULT_TIMEOUT = 30.0
DEFAULT_ATTEMPT_TIMEOUT = 5.0

# The node that was asked cannot serve the call.
ROUTING_REASONS = frozenset({Reason.NOT_LEADER, Reason.UNAVAILABLE, Reason.LEADERSHIP_LOST, Reason.CONNECTION_LOST})
# A later attempt can succeed without a change by the caller.
TRANSIENT_REASONS = ROUTING_REASONS | {Reason.TENANT_MOVING, Reason.THROTTLED, Reason.TIMEOUT, Reason.INTERNAL}
# Another token may be accepted. A token for a deleted tenant stays valid, and gets TENANT_NOT_FOUND.
TOKEN_REASONS = frozenset({Reason.UNAUTHENTICATED, Reason.PERMISSION_DENIED, Reason.TENANT_NOT_FOUND})

CANCELED = create_refusal(Reason.UNAVAILABLE, "the program has canceled a task of the client")

_REASONS_BY_CODE = {
    grpc.StatusCode.DEADLINE_EXCEEDED: Reason.TIMEOUT,
    grpc.StatusCode.INVALID_ARGUMENT: Reason.INVALID_ARGUMENT,
    grpc.StatusCode.PERMISSION_DENIED: Reason.PERMISSION_DENIED,
    grpc.StatusCode.RESOURCE_EXHAUSTED: Reason.TOO_LARGE,
    grpc.StatusCode.UNAUTHENTICATED: Reason.UNAUTHENTICATED,
    grpc.StatusCode.UNIMPLEMENTED: Reason.INVALID_ARGUMENT,
}


class AttemptError(Exception):
    """The failure of one attempt. `token` is the one that the node has judged, if any."""

    def __init__(self, failure: Failure, token: str | None = None) -> None:
        super().__init__()
        self.failure = failure
        self.token = token


def is_other_service(error: grpc.aio.AioRpcError) -> bool:
    """Report whether the server lacks fairlog's services. A node of an earlier release only lacks a method."""
    return error.code() == grpc.StatusCode.UNIMPLEMENTED and "unknown method" not in (error.details() or "")


def is_bare_refusal(error: grpc.aio.AioRpcError) -> bool:
    """Report whether the token was refused without a `Failure`, as by a proxy or another service."""
    is_refusal = error.code() in (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)
    return is_refusal and not _parse_failure(error)


def _parse_failure(error: grpc.aio.AioRpcError) -> Failure | None:
    for name, value in error.trailing_metadata() or ():
        if name == "grpc-status-details-bin":
            # Reading the one field of google.rpc.Status saves two dependencies.
            fields = UnknownFieldSet(Empty.FromString(value))
            for index in range(len(fields)):
                field, failure = fields[index], Failure()
                if field.field_number == STATUS_DETAILS_FIELD and Any.FromString(field.data).Unpack(failure):
                    return failure
    return None


def find_failure(error: grpc.aio.AioRpcError) -> Failure:
    """Return the `Failure` in the status details of `error`. Without one, the outcome is unknown."""
    if failure := _parse_failure(error):
        return failure
    reason = _REASONS_BY_CODE.get(error.code(), Reason.CONNECTION_LOST)
    return Failure(outcome=UNKNOWN, reason=reason, message=error.details() or error.code().name)


class Call:
    """One request of the user. Times are those of the event loop."""

    route: "Route"
    """The route of the current attempt."""

    def __init__(
        self,
        tenant: str | None,
        tenant_id: int,
        retry: RetryPolicy,
        default_timeout: float = DEFAULT_TIMEOUT,
        default_attempt_timeout: float = DEFAULT_ATTEMPT_TIMEOUT,
    ) -> None:
        """Without a `tenant`, the call goes to any node."""
        if tenant is not None and not 0 < (tenant_bytes := len(tenant.encode())) <= MAX_TENANT_BYTES:
            raise create_argument_error(f"tenant has {tenant_bytes} bytes, expected 1 to {MAX_TENANT_BYTES}")
        self.tenant = tenant or ""
        self._has_given_tenant_id = bool(tenant_id)
        self.is_pinned = bool(tenant_id)  # The call fails instead of following the name to another tenant.
        # Fixed at the first send, so that a retry cannot reach a new tenant of the same name.
        self.tenant_id = tenant_id
        self.attempt_timeout = retry.attempt_timeout or default_attempt_timeout
        self.timeout = retry.timeout or max(default_timeout, retry.attempt_timeout or 0)
        self.max_attempts = retry.max_attempts or math.inf
        self.attempt_deadline: float | None = None
        self.timeout_scope: asyncio.Timeout | None = None
        self.abort_failure: Failure | None = None
        # The sends that can have an effect and that no node has refused. The outcome is unknown unless this is 0.
        self.open_send_count = 0

    def abort_attempt(self, failure: Failure) -> None:
        """End the current attempt with `failure`, wherever it is waiting."""
        if self.timeout_scope and not self.timeout_scope.expired():
            self.abort_failure = failure
            self.timeout_scope.reschedule(0)

    def record_answer(self, failure: Failure) -> None:
        """Record the failure of a send that is counted in `open_send_count`."""
        if failure.outcome == NOT_STORED:
            self.open_send_count -= 1

    def get_remaining_time(self, now: float) -> float:
        """Return the seconds until the current attempt ends."""
        if self.attempt_deadline is None:
            return min(self.attempt_timeout, self.timeout)
        return self.attempt_deadline - now

    def omit_ambiguous_epoch(self, log_epoch: int) -> int:
        """Return 0 for an epoch that would pass for the present tenant's beside the ID that the client adds."""
        return 0 if not self._has_given_tenant_id and log_epoch == self.route.ambiguous_log_epoch else log_epoch

    def create_error(self, last_failure: Failure) -> FairlogError:
        """Return the exception that ends the call. A refusal says nothing about an earlier attempt."""
        failure = Failure()
        failure.CopyFrom(last_failure)
        failure.outcome = UNKNOWN if self.open_send_count and failure.reason != Reason.KEY_CONFLICT else NOT_STORED
        if failure.outcome == UNKNOWN:
            failure.message += " (an attempt may have taken effect)"
        error = create_error(failure)
        error.tenant, error.tenant_id = self.tenant, self.tenant_id
        return error
