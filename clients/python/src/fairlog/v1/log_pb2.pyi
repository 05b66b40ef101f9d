from fairlog.v1 import consumer_pb2 as _consumer_pb2
from fairlog.v1 import failure_pb2 as _failure_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AppendRequest(_message.Message):
    __slots__ = ("tenant", "idempotency_key", "records", "expected_offset", "after_key", "fence_token", "first_sent_time", "headers", "bulk", "tenant_id", "binary_idempotency_key", "binary_after_key", "request_id", "timeout_ms", "after_request_id", "log_epoch", "forwarded_token_id", "after_offset", "after_log_epoch", "streams", "expected_versions", "stream_idempotency_key", "trace")
    class HeadersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class ExpectedVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TENANT_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_OFFSET_FIELD_NUMBER: _ClassVar[int]
    AFTER_KEY_FIELD_NUMBER: _ClassVar[int]
    FENCE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    FIRST_SENT_TIME_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    BULK_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    BINARY_IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    BINARY_AFTER_KEY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    AFTER_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    FORWARDED_TOKEN_ID_FIELD_NUMBER: _ClassVar[int]
    AFTER_OFFSET_FIELD_NUMBER: _ClassVar[int]
    AFTER_LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    STREAM_IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    TRACE_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    idempotency_key: str
    records: _containers.RepeatedScalarFieldContainer[bytes]
    expected_offset: int
    after_key: str
    fence_token: int
    first_sent_time: _timestamp_pb2.Timestamp
    headers: _containers.ScalarMap[str, str]
    bulk: bool
    tenant_id: int
    binary_idempotency_key: bytes
    binary_after_key: bytes
    request_id: int
    timeout_ms: int
    after_request_id: int
    log_epoch: int
    forwarded_token_id: str
    after_offset: int
    after_log_epoch: int
    streams: _containers.RepeatedScalarFieldContainer[str]
    expected_versions: _containers.ScalarMap[str, int]
    stream_idempotency_key: bytes
    trace: bool
    def __init__(self, tenant: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., records: _Optional[_Iterable[bytes]] = ..., expected_offset: _Optional[int] = ..., after_key: _Optional[str] = ..., fence_token: _Optional[int] = ..., first_sent_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., headers: _Optional[_Mapping[str, str]] = ..., bulk: bool = ..., tenant_id: _Optional[int] = ..., binary_idempotency_key: _Optional[bytes] = ..., binary_after_key: _Optional[bytes] = ..., request_id: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., after_request_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., forwarded_token_id: _Optional[str] = ..., after_offset: _Optional[int] = ..., after_log_epoch: _Optional[int] = ..., streams: _Optional[_Iterable[str]] = ..., expected_versions: _Optional[_Mapping[str, int]] = ..., stream_idempotency_key: _Optional[bytes] = ..., trace: bool = ...) -> None: ...

class AppendResponse(_message.Message):
    __slots__ = ("first_offset", "record_count", "duplicate")
    FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
    RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    first_offset: int
    record_count: int
    duplicate: bool
    def __init__(self, first_offset: _Optional[int] = ..., record_count: _Optional[int] = ..., duplicate: bool = ...) -> None: ...

class AppendBatch(_message.Message):
    __slots__ = ("appends",)
    APPENDS_FIELD_NUMBER: _ClassVar[int]
    appends: _containers.RepeatedCompositeFieldContainer[AppendRequest]
    def __init__(self, appends: _Optional[_Iterable[_Union[AppendRequest, _Mapping]]] = ...) -> None: ...

class AppendResult(_message.Message):
    __slots__ = ("request_id", "first_offset", "record_count", "duplicate", "failure", "window_bytes", "log_epoch", "trace")
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
    RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    WINDOW_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    TRACE_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    first_offset: int
    record_count: int
    duplicate: bool
    failure: _failure_pb2.Failure
    window_bytes: int
    log_epoch: int
    trace: AppendTrace
    def __init__(self, request_id: _Optional[int] = ..., first_offset: _Optional[int] = ..., record_count: _Optional[int] = ..., duplicate: bool = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ..., window_bytes: _Optional[int] = ..., log_epoch: _Optional[int] = ..., trace: _Optional[_Union[AppendTrace, _Mapping]] = ...) -> None: ...

class AppendTrace(_message.Message):
    __slots__ = ("leader_node_id", "follower_node_id", "decode_us", "loop_wait_us", "check_us", "admission_us", "replication_us", "follower_flush_us", "leader_flush_us", "apply_us", "result_us", "over_share")
    LEADER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    FOLLOWER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    DECODE_US_FIELD_NUMBER: _ClassVar[int]
    LOOP_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    CHECK_US_FIELD_NUMBER: _ClassVar[int]
    ADMISSION_US_FIELD_NUMBER: _ClassVar[int]
    REPLICATION_US_FIELD_NUMBER: _ClassVar[int]
    FOLLOWER_FLUSH_US_FIELD_NUMBER: _ClassVar[int]
    LEADER_FLUSH_US_FIELD_NUMBER: _ClassVar[int]
    APPLY_US_FIELD_NUMBER: _ClassVar[int]
    RESULT_US_FIELD_NUMBER: _ClassVar[int]
    OVER_SHARE_FIELD_NUMBER: _ClassVar[int]
    leader_node_id: int
    follower_node_id: int
    decode_us: int
    loop_wait_us: int
    check_us: int
    admission_us: int
    replication_us: int
    follower_flush_us: int
    leader_flush_us: int
    apply_us: int
    result_us: int
    over_share: bool
    def __init__(self, leader_node_id: _Optional[int] = ..., follower_node_id: _Optional[int] = ..., decode_us: _Optional[int] = ..., loop_wait_us: _Optional[int] = ..., check_us: _Optional[int] = ..., admission_us: _Optional[int] = ..., replication_us: _Optional[int] = ..., follower_flush_us: _Optional[int] = ..., leader_flush_us: _Optional[int] = ..., apply_us: _Optional[int] = ..., result_us: _Optional[int] = ..., over_share: bool = ...) -> None: ...

class AppendResultBatch(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[AppendResult]
    def __init__(self, results: _Optional[_Iterable[_Union[AppendResult, _Mapping]]] = ...) -> None: ...

class UploadHeader(_message.Message):
    __slots__ = ("append", "record_count", "body_bytes", "digest")
    APPEND_FIELD_NUMBER: _ClassVar[int]
    RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    BODY_BYTES_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    append: AppendRequest
    record_count: int
    body_bytes: int
    digest: int
    def __init__(self, append: _Optional[_Union[AppendRequest, _Mapping]] = ..., record_count: _Optional[int] = ..., body_bytes: _Optional[int] = ..., digest: _Optional[int] = ...) -> None: ...

class UploadRequest(_message.Message):
    __slots__ = ("header", "chunk")
    HEADER_FIELD_NUMBER: _ClassVar[int]
    CHUNK_FIELD_NUMBER: _ClassVar[int]
    header: UploadHeader
    chunk: bytes
    def __init__(self, header: _Optional[_Union[UploadHeader, _Mapping]] = ..., chunk: _Optional[bytes] = ...) -> None: ...

class UploadResponse(_message.Message):
    __slots__ = ("granted_bytes", "result")
    GRANTED_BYTES_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    granted_bytes: int
    result: AppendResult
    def __init__(self, granted_bytes: _Optional[int] = ..., result: _Optional[_Union[AppendResult, _Mapping]] = ...) -> None: ...

class Record(_message.Message):
    __slots__ = ("offset", "data", "idempotency_key", "commit_time", "append_first_offset", "append_record_count", "headers", "binary_idempotency_key", "stream", "stream_version")
    class HeadersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
    APPEND_RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    BINARY_IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    STREAM_VERSION_FIELD_NUMBER: _ClassVar[int]
    offset: int
    data: bytes
    idempotency_key: str
    commit_time: _timestamp_pb2.Timestamp
    append_first_offset: int
    append_record_count: int
    headers: _containers.ScalarMap[str, str]
    binary_idempotency_key: bytes
    stream: str
    stream_version: int
    def __init__(self, offset: _Optional[int] = ..., data: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ..., commit_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., append_first_offset: _Optional[int] = ..., append_record_count: _Optional[int] = ..., headers: _Optional[_Mapping[str, str]] = ..., binary_idempotency_key: _Optional[bytes] = ..., stream: _Optional[str] = ..., stream_version: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("tenant", "offset", "max_bytes", "tenant_id", "log_epoch", "since", "reserved_bytes", "skips_archive", "stream")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    RESERVED_BYTES_FIELD_NUMBER: _ClassVar[int]
    SKIPS_ARCHIVE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    offset: int
    max_bytes: int
    tenant_id: int
    log_epoch: int
    since: _timestamp_pb2.Timestamp
    reserved_bytes: int
    skips_archive: bool
    stream: ReadStreamRequest
    def __init__(self, tenant: _Optional[str] = ..., offset: _Optional[int] = ..., max_bytes: _Optional[int] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., since: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., reserved_bytes: _Optional[int] = ..., skips_archive: bool = ..., stream: _Optional[_Union[ReadStreamRequest, _Mapping]] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("records", "next_offset", "end_offset", "start_offset", "tenant_id", "log_epoch", "required_bytes", "archive_skipped", "stream_version", "next_stream_version")
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    NEXT_OFFSET_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_BYTES_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_SKIPPED_FIELD_NUMBER: _ClassVar[int]
    STREAM_VERSION_FIELD_NUMBER: _ClassVar[int]
    NEXT_STREAM_VERSION_FIELD_NUMBER: _ClassVar[int]
    records: _containers.RepeatedCompositeFieldContainer[Record]
    next_offset: int
    end_offset: int
    start_offset: int
    tenant_id: int
    log_epoch: int
    required_bytes: int
    archive_skipped: bool
    stream_version: int
    next_stream_version: int
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., next_offset: _Optional[int] = ..., end_offset: _Optional[int] = ..., start_offset: _Optional[int] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., required_bytes: _Optional[int] = ..., archive_skipped: bool = ..., stream_version: _Optional[int] = ..., next_stream_version: _Optional[int] = ...) -> None: ...

class ReadStreamRequest(_message.Message):
    __slots__ = ("tenant", "stream", "from_version", "backward", "max_bytes", "tenant_id")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    FROM_VERSION_FIELD_NUMBER: _ClassVar[int]
    BACKWARD_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    stream: str
    from_version: int
    backward: bool
    max_bytes: int
    tenant_id: int
    def __init__(self, tenant: _Optional[str] = ..., stream: _Optional[str] = ..., from_version: _Optional[int] = ..., backward: bool = ..., max_bytes: _Optional[int] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class ReadStreamResponse(_message.Message):
    __slots__ = ("records", "version", "next_version", "tenant_id", "log_epoch", "end_offset")
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    NEXT_VERSION_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    records: _containers.RepeatedCompositeFieldContainer[Record]
    version: int
    next_version: int
    tenant_id: int
    log_epoch: int
    end_offset: int
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., version: _Optional[int] = ..., next_version: _Optional[int] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., end_offset: _Optional[int] = ...) -> None: ...

class TailPosition(_message.Message):
    __slots__ = ("tenant", "offset", "tenant_id", "log_epoch")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    offset: int
    tenant_id: int
    log_epoch: int
    def __init__(self, tenant: _Optional[str] = ..., offset: _Optional[int] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ...) -> None: ...

class TailRequest(_message.Message):
    __slots__ = ("positions", "max_bytes", "accepts_batches", "consumer", "tenant_prefix", "part_index", "part_count", "stream_prefix", "heartbeat_interval_ms")
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_BATCHES_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    TENANT_PREFIX_FIELD_NUMBER: _ClassVar[int]
    PART_INDEX_FIELD_NUMBER: _ClassVar[int]
    PART_COUNT_FIELD_NUMBER: _ClassVar[int]
    STREAM_PREFIX_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_INTERVAL_MS_FIELD_NUMBER: _ClassVar[int]
    positions: _containers.RepeatedCompositeFieldContainer[TailPosition]
    max_bytes: int
    accepts_batches: bool
    consumer: str
    tenant_prefix: str
    part_index: int
    part_count: int
    stream_prefix: str
    heartbeat_interval_ms: int
    def __init__(self, positions: _Optional[_Iterable[_Union[TailPosition, _Mapping]]] = ..., max_bytes: _Optional[int] = ..., accepts_batches: bool = ..., consumer: _Optional[str] = ..., tenant_prefix: _Optional[str] = ..., part_index: _Optional[int] = ..., part_count: _Optional[int] = ..., stream_prefix: _Optional[str] = ..., heartbeat_interval_ms: _Optional[int] = ...) -> None: ...

class TailResponse(_message.Message):
    __slots__ = ("tenant", "records", "next_offset", "failure", "tenant_id", "log_epoch", "batch", "end_offset", "heartbeat")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    NEXT_OFFSET_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    records: _containers.RepeatedCompositeFieldContainer[Record]
    next_offset: int
    failure: _failure_pb2.Failure
    tenant_id: int
    log_epoch: int
    batch: _containers.RepeatedCompositeFieldContainer[TailResponse]
    end_offset: int
    heartbeat: bool
    def __init__(self, tenant: _Optional[str] = ..., records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., next_offset: _Optional[int] = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., batch: _Optional[_Iterable[_Union[TailResponse, _Mapping]]] = ..., end_offset: _Optional[int] = ..., heartbeat: bool = ...) -> None: ...

class TrimRequest(_message.Message):
    __slots__ = ("tenant", "offset", "tenant_id", "log_epoch")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    offset: int
    tenant_id: int
    log_epoch: int
    def __init__(self, tenant: _Optional[str] = ..., offset: _Optional[int] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ...) -> None: ...

class TrimResponse(_message.Message):
    __slots__ = ("start_offset", "previous_start_offset")
    START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    start_offset: int
    previous_start_offset: int
    def __init__(self, start_offset: _Optional[int] = ..., previous_start_offset: _Optional[int] = ...) -> None: ...

class KeyRequest(_message.Message):
    __slots__ = ("tenant", "idempotency_key", "first_sent_time", "tenant_id", "binary_idempotency_key")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    FIRST_SENT_TIME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    BINARY_IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    idempotency_key: str
    first_sent_time: _timestamp_pb2.Timestamp
    tenant_id: int
    binary_idempotency_key: bytes
    def __init__(self, tenant: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., first_sent_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., tenant_id: _Optional[int] = ..., binary_idempotency_key: _Optional[bytes] = ...) -> None: ...

class KeyResponse(_message.Message):
    __slots__ = ("state", "first_offset", "record_count", "fence_token")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[KeyResponse.State]
        STORED: _ClassVar[KeyResponse.State]
        NOT_STORED: _ClassVar[KeyResponse.State]
        EXPIRED: _ClassVar[KeyResponse.State]
        NOT_FOUND: _ClassVar[KeyResponse.State]
    STATE_UNSPECIFIED: KeyResponse.State
    STORED: KeyResponse.State
    NOT_STORED: KeyResponse.State
    EXPIRED: KeyResponse.State
    NOT_FOUND: KeyResponse.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
    RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    FENCE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    state: KeyResponse.State
    first_offset: int
    record_count: int
    fence_token: int
    def __init__(self, state: _Optional[_Union[KeyResponse.State, str]] = ..., first_offset: _Optional[int] = ..., record_count: _Optional[int] = ..., fence_token: _Optional[int] = ...) -> None: ...
