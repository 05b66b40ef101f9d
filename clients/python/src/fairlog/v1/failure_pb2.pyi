from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    OUTCOME_UNSPECIFIED: _ClassVar[Outcome]
    NOT_STORED: _ClassVar[Outcome]
    UNKNOWN: _ClassVar[Outcome]

class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    REASON_UNSPECIFIED: _ClassVar[Reason]
    THROTTLED: _ClassVar[Reason]
    NOT_LEADER: _ClassVar[Reason]
    UNAVAILABLE: _ClassVar[Reason]
    DISK_FULL: _ClassVar[Reason]
    QUOTA_EXCEEDED: _ClassVar[Reason]
    KEY_CONFLICT: _ClassVar[Reason]
    KEY_FENCED: _ClassVar[Reason]
    KEY_EXPIRED: _ClassVar[Reason]
    OFFSET_MISMATCH: _ClassVar[Reason]
    PREDECESSOR_MISSING: _ClassVar[Reason]
    OFFSET_TRIMMED: _ClassVar[Reason]
    OFFSET_OUT_OF_RANGE: _ClassVar[Reason]
    TENANT_NOT_FOUND: _ClassVar[Reason]
    TENANT_MOVING: _ClassVar[Reason]
    INVALID_ARGUMENT: _ClassVar[Reason]
    TOO_LARGE: _ClassVar[Reason]
    UNAUTHENTICATED: _ClassVar[Reason]
    PERMISSION_DENIED: _ClassVar[Reason]
    TIMEOUT: _ClassVar[Reason]
    LEADERSHIP_LOST: _ClassVar[Reason]
    CONNECTION_LOST: _ClassVar[Reason]
    ALREADY_EXISTS: _ClassVar[Reason]
    NOT_EXISTS: _ClassVar[Reason]
    FAILED_PRECONDITION: _ClassVar[Reason]
    INTERNAL: _ClassVar[Reason]
    POSITION_DISCARDED: _ClassVar[Reason]
    VERSION_MISMATCH: _ClassVar[Reason]
    GENERATION_MISMATCH: _ClassVar[Reason]
OUTCOME_UNSPECIFIED: Outcome
NOT_STORED: Outcome
UNKNOWN: Outcome
REASON_UNSPECIFIED: Reason
THROTTLED: Reason
NOT_LEADER: Reason
UNAVAILABLE: Reason
DISK_FULL: Reason
QUOTA_EXCEEDED: Reason
KEY_CONFLICT: Reason
KEY_FENCED: Reason
KEY_EXPIRED: Reason
OFFSET_MISMATCH: Reason
PREDECESSOR_MISSING: Reason
OFFSET_TRIMMED: Reason
OFFSET_OUT_OF_RANGE: Reason
TENANT_NOT_FOUND: Reason
TENANT_MOVING: Reason
INVALID_ARGUMENT: Reason
TOO_LARGE: Reason
UNAUTHENTICATED: Reason
PERMISSION_DENIED: Reason
TIMEOUT: Reason
LEADERSHIP_LOST: Reason
CONNECTION_LOST: Reason
ALREADY_EXISTS: Reason
NOT_EXISTS: Reason
FAILED_PRECONDITION: Reason
INTERNAL: Reason
POSITION_DISCARDED: Reason
VERSION_MISMATCH: Reason
GENERATION_MISMATCH: Reason

class Failure(_message.Message):
    __slots__ = ("outcome", "reason", "message", "retry_after", "group_id", "leader_node_id", "first_offset", "record_count", "start_offset", "end_offset", "log_epoch", "current_versions", "current_generation")
    class CurrentVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    LEADER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
    RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    CURRENT_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    CURRENT_GENERATION_FIELD_NUMBER: _ClassVar[int]
    outcome: Outcome
    reason: Reason
    message: str
    retry_after: _duration_pb2.Duration
    group_id: int
    leader_node_id: int
    first_offset: int
    record_count: int
    start_offset: int
    end_offset: int
    log_epoch: int
    current_versions: _containers.ScalarMap[str, int]
    current_generation: int
    def __init__(self, outcome: _Optional[_Union[Outcome, str]] = ..., reason: _Optional[_Union[Reason, str]] = ..., message: _Optional[str] = ..., retry_after: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., group_id: _Optional[int] = ..., leader_node_id: _Optional[int] = ..., first_offset: _Optional[int] = ..., record_count: _Optional[int] = ..., start_offset: _Optional[int] = ..., end_offset: _Optional[int] = ..., log_epoch: _Optional[int] = ..., current_versions: _Optional[_Mapping[str, int]] = ..., current_generation: _Optional[int] = ...) -> None: ...
