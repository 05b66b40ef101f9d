from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ArchiveReport(_message.Message):
    __slots__ = ("lag_seconds", "unarchived_bytes", "error", "error_count", "uploaded_bytes", "uploaded_object_count", "downloaded_bytes", "interval_seconds", "erasure_obstacle")
    LAG_SECONDS_FIELD_NUMBER: _ClassVar[int]
    UNARCHIVED_BYTES_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ERROR_COUNT_FIELD_NUMBER: _ClassVar[int]
    UPLOADED_BYTES_FIELD_NUMBER: _ClassVar[int]
    UPLOADED_OBJECT_COUNT_FIELD_NUMBER: _ClassVar[int]
    DOWNLOADED_BYTES_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_SECONDS_FIELD_NUMBER: _ClassVar[int]
    ERASURE_OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    lag_seconds: float
    unarchived_bytes: int
    error: str
    error_count: int
    uploaded_bytes: int
    uploaded_object_count: int
    downloaded_bytes: int
    interval_seconds: float
    erasure_obstacle: str
    def __init__(self, lag_seconds: _Optional[float] = ..., unarchived_bytes: _Optional[int] = ..., error: _Optional[str] = ..., error_count: _Optional[int] = ..., uploaded_bytes: _Optional[int] = ..., uploaded_object_count: _Optional[int] = ..., downloaded_bytes: _Optional[int] = ..., interval_seconds: _Optional[float] = ..., erasure_obstacle: _Optional[str] = ...) -> None: ...

class RestoreTenantRequest(_message.Message):
    __slots__ = ("tenant", "next_id", "cluster_state")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    NEXT_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_STATE_FIELD_NUMBER: _ClassVar[int]
    tenant: bytes
    next_id: int
    cluster_state: bytes
    def __init__(self, tenant: _Optional[bytes] = ..., next_id: _Optional[int] = ..., cluster_state: _Optional[bytes] = ...) -> None: ...

class RestoreLogRequest(_message.Message):
    __slots__ = ("tenant_id", "appends", "key_page", "log", "ages")
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    APPENDS_FIELD_NUMBER: _ClassVar[int]
    KEY_PAGE_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    AGES_FIELD_NUMBER: _ClassVar[int]
    tenant_id: int
    appends: bytes
    key_page: bytes
    log: bytes
    ages: bytes
    def __init__(self, tenant_id: _Optional[int] = ..., appends: _Optional[bytes] = ..., key_page: _Optional[bytes] = ..., log: _Optional[bytes] = ..., ages: _Optional[bytes] = ...) -> None: ...

class RestoreLogResponse(_message.Message):
    __slots__ = ("end_offset", "complete", "format_version")
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    end_offset: int
    complete: bool
    format_version: int
    def __init__(self, end_offset: _Optional[int] = ..., complete: bool = ..., format_version: _Optional[int] = ...) -> None: ...

class ListDeletionsRequest(_message.Message):
    __slots__ = ("name", "page_token")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    name: str
    page_token: str
    def __init__(self, name: _Optional[str] = ..., page_token: _Optional[str] = ...) -> None: ...

class ListDeletionsResponse(_message.Message):
    __slots__ = ("deletions", "next_page_token")
    DELETIONS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    deletions: _containers.RepeatedCompositeFieldContainer[Deletion]
    next_page_token: str
    def __init__(self, deletions: _Optional[_Iterable[_Union[Deletion, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class Deletion(_message.Message):
    __slots__ = ("name", "tenant_id", "delete_time", "erase_time", "pending_node_ids", "archive_pending", "archive_obstacle")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    DELETE_TIME_FIELD_NUMBER: _ClassVar[int]
    ERASE_TIME_FIELD_NUMBER: _ClassVar[int]
    PENDING_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_PENDING_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    name: str
    tenant_id: int
    delete_time: _timestamp_pb2.Timestamp
    erase_time: _timestamp_pb2.Timestamp
    pending_node_ids: _containers.RepeatedScalarFieldContainer[int]
    archive_pending: bool
    archive_obstacle: str
    def __init__(self, name: _Optional[str] = ..., tenant_id: _Optional[int] = ..., delete_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., erase_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., pending_node_ids: _Optional[_Iterable[int]] = ..., archive_pending: bool = ..., archive_obstacle: _Optional[str] = ...) -> None: ...
