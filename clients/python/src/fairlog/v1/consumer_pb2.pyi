from fairlog.v1 import failure_pb2 as _failure_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Consumer(_message.Message):
    __slots__ = ("tenant", "name", "tenant_id", "log_epoch", "offset", "generation", "lag", "start_offset", "end_offset", "discarded_offset")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    LAG_FIELD_NUMBER: _ClassVar[int]
    START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    DISCARDED_OFFSET_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    name: str
    tenant_id: int
    log_epoch: int
    offset: int
    generation: int
    lag: int
    start_offset: int
    end_offset: int
    discarded_offset: int
    def __init__(self, tenant: _Optional[str] = ..., name: _Optional[str] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., offset: _Optional[int] = ..., generation: _Optional[int] = ..., lag: _Optional[int] = ..., start_offset: _Optional[int] = ..., end_offset: _Optional[int] = ..., discarded_offset: _Optional[int] = ...) -> None: ...

class PutConsumerRequest(_message.Message):
    __slots__ = ("tenant", "name", "tenant_id", "log_epoch", "offset", "expected_generation", "idempotency_key")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_GENERATION_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    name: str
    tenant_id: int
    log_epoch: int
    offset: int
    expected_generation: int
    idempotency_key: str
    def __init__(self, tenant: _Optional[str] = ..., name: _Optional[str] = ..., tenant_id: _Optional[int] = ..., log_epoch: _Optional[int] = ..., offset: _Optional[int] = ..., expected_generation: _Optional[int] = ..., idempotency_key: _Optional[str] = ...) -> None: ...

class PutConsumersRequest(_message.Message):
    __slots__ = ("puts",)
    PUTS_FIELD_NUMBER: _ClassVar[int]
    puts: _containers.RepeatedCompositeFieldContainer[PutConsumerRequest]
    def __init__(self, puts: _Optional[_Iterable[_Union[PutConsumerRequest, _Mapping]]] = ...) -> None: ...

class PutConsumersResponse(_message.Message):
    __slots__ = ("results",)
    class Result(_message.Message):
        __slots__ = ("consumer", "failure")
        CONSUMER_FIELD_NUMBER: _ClassVar[int]
        FAILURE_FIELD_NUMBER: _ClassVar[int]
        consumer: Consumer
        failure: _failure_pb2.Failure
        def __init__(self, consumer: _Optional[_Union[Consumer, _Mapping]] = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ...) -> None: ...
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[PutConsumersResponse.Result]
    def __init__(self, results: _Optional[_Iterable[_Union[PutConsumersResponse.Result, _Mapping]]] = ...) -> None: ...

class GetConsumerRequest(_message.Message):
    __slots__ = ("tenant", "name", "tenant_id")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    name: str
    tenant_id: int
    def __init__(self, tenant: _Optional[str] = ..., name: _Optional[str] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class DeleteConsumerRequest(_message.Message):
    __slots__ = ("tenant", "name", "tenant_id", "expected_generation")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_GENERATION_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    name: str
    tenant_id: int
    expected_generation: int
    def __init__(self, tenant: _Optional[str] = ..., name: _Optional[str] = ..., tenant_id: _Optional[int] = ..., expected_generation: _Optional[int] = ...) -> None: ...

class DeleteConsumerResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListConsumersRequest(_message.Message):
    __slots__ = ("tenant", "tenant_id")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    tenant_id: int
    def __init__(self, tenant: _Optional[str] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class ListConsumersResponse(_message.Message):
    __slots__ = ("consumers",)
    CONSUMERS_FIELD_NUMBER: _ClassVar[int]
    consumers: _containers.RepeatedCompositeFieldContainer[Consumer]
    def __init__(self, consumers: _Optional[_Iterable[_Union[Consumer, _Mapping]]] = ...) -> None: ...

class GetConsumerLagRequest(_message.Message):
    __slots__ = ("name", "tenant_prefix", "part_index", "part_count", "include_missing", "page_size", "page_token", "since_marker", "tenants", "tenant_ids", "leader_timeout_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_PREFIX_FIELD_NUMBER: _ClassVar[int]
    PART_INDEX_FIELD_NUMBER: _ClassVar[int]
    PART_COUNT_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_MISSING_FIELD_NUMBER: _ClassVar[int]
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    SINCE_MARKER_FIELD_NUMBER: _ClassVar[int]
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    TENANT_IDS_FIELD_NUMBER: _ClassVar[int]
    LEADER_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    tenant_prefix: str
    part_index: int
    part_count: int
    include_missing: bool
    page_size: int
    page_token: str
    since_marker: int
    tenants: _containers.RepeatedScalarFieldContainer[str]
    tenant_ids: _containers.RepeatedScalarFieldContainer[int]
    leader_timeout_ms: int
    def __init__(self, name: _Optional[str] = ..., tenant_prefix: _Optional[str] = ..., part_index: _Optional[int] = ..., part_count: _Optional[int] = ..., include_missing: bool = ..., page_size: _Optional[int] = ..., page_token: _Optional[str] = ..., since_marker: _Optional[int] = ..., tenants: _Optional[_Iterable[str]] = ..., tenant_ids: _Optional[_Iterable[int]] = ..., leader_timeout_ms: _Optional[int] = ...) -> None: ...

class GetConsumerLagResponse(_message.Message):
    __slots__ = ("consumers", "failures", "next_page_token", "next_marker")
    class TenantFailure(_message.Message):
        __slots__ = ("tenant", "failure", "tenant_id")
        TENANT_FIELD_NUMBER: _ClassVar[int]
        FAILURE_FIELD_NUMBER: _ClassVar[int]
        TENANT_ID_FIELD_NUMBER: _ClassVar[int]
        tenant: str
        failure: _failure_pb2.Failure
        tenant_id: int
        def __init__(self, tenant: _Optional[str] = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ..., tenant_id: _Optional[int] = ...) -> None: ...
    CONSUMERS_FIELD_NUMBER: _ClassVar[int]
    FAILURES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    NEXT_MARKER_FIELD_NUMBER: _ClassVar[int]
    consumers: _containers.RepeatedCompositeFieldContainer[Consumer]
    failures: _containers.RepeatedCompositeFieldContainer[GetConsumerLagResponse.TenantFailure]
    next_page_token: str
    next_marker: int
    def __init__(self, consumers: _Optional[_Iterable[_Union[Consumer, _Mapping]]] = ..., failures: _Optional[_Iterable[_Union[GetConsumerLagResponse.TenantFailure, _Mapping]]] = ..., next_page_token: _Optional[str] = ..., next_marker: _Optional[int] = ...) -> None: ...
