from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetUsageHistoryRequest(_message.Message):
    __slots__ = ("tenant", "to", "summary", "page_token")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    to: _timestamp_pb2.Timestamp
    summary: bool
    page_token: str
    def __init__(self, tenant: _Optional[str] = ..., to: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., summary: bool = ..., page_token: _Optional[str] = ..., **kwargs) -> None: ...

class GetUsageHistoryResponse(_message.Message):
    __slots__ = ("rows", "next_page_token", "missing_node_ids", "incomplete_intervals")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    MISSING_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_INTERVALS_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[UsageRow]
    next_page_token: str
    missing_node_ids: _containers.RepeatedScalarFieldContainer[int]
    incomplete_intervals: _containers.RepeatedCompositeFieldContainer[UsageInterval]
    def __init__(self, rows: _Optional[_Iterable[_Union[UsageRow, _Mapping]]] = ..., next_page_token: _Optional[str] = ..., missing_node_ids: _Optional[_Iterable[int]] = ..., incomplete_intervals: _Optional[_Iterable[_Union[UsageInterval, _Mapping]]] = ...) -> None: ...

class UsageInterval(_message.Message):
    __slots__ = ("start_time", "end_time")
    START_TIME_FIELD_NUMBER: _ClassVar[int]
    END_TIME_FIELD_NUMBER: _ClassVar[int]
    start_time: _timestamp_pb2.Timestamp
    end_time: _timestamp_pb2.Timestamp
    def __init__(self, start_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., end_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class UsageRow(_message.Message):
    __slots__ = ("tenant", "tenant_id", "start_time", "end_time", "point_count", "point_bytes", "bulk_count", "bulk_bytes", "point_rate", "bulk_rate", "peak_point_rate", "guaranteed_rate", "within_share", "over_share_count", "p50_ms", "p99_ms", "p999_ms", "max_ms", "late_count", "late_in_share_count", "missed_target", "refusal_counts", "node_ids", "unavailable_ms", "cluster_failure_count", "incomplete")
    class RefusalCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TENANT_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    START_TIME_FIELD_NUMBER: _ClassVar[int]
    END_TIME_FIELD_NUMBER: _ClassVar[int]
    POINT_COUNT_FIELD_NUMBER: _ClassVar[int]
    POINT_BYTES_FIELD_NUMBER: _ClassVar[int]
    BULK_COUNT_FIELD_NUMBER: _ClassVar[int]
    BULK_BYTES_FIELD_NUMBER: _ClassVar[int]
    POINT_RATE_FIELD_NUMBER: _ClassVar[int]
    BULK_RATE_FIELD_NUMBER: _ClassVar[int]
    PEAK_POINT_RATE_FIELD_NUMBER: _ClassVar[int]
    GUARANTEED_RATE_FIELD_NUMBER: _ClassVar[int]
    WITHIN_SHARE_FIELD_NUMBER: _ClassVar[int]
    OVER_SHARE_COUNT_FIELD_NUMBER: _ClassVar[int]
    P50_MS_FIELD_NUMBER: _ClassVar[int]
    P99_MS_FIELD_NUMBER: _ClassVar[int]
    P999_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_MS_FIELD_NUMBER: _ClassVar[int]
    LATE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LATE_IN_SHARE_COUNT_FIELD_NUMBER: _ClassVar[int]
    MISSED_TARGET_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_COUNTS_FIELD_NUMBER: _ClassVar[int]
    NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_MS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    tenant_id: int
    start_time: _timestamp_pb2.Timestamp
    end_time: _timestamp_pb2.Timestamp
    point_count: int
    point_bytes: int
    bulk_count: int
    bulk_bytes: int
    point_rate: int
    bulk_rate: int
    peak_point_rate: int
    guaranteed_rate: int
    within_share: bool
    over_share_count: int
    p50_ms: float
    p99_ms: float
    p999_ms: float
    max_ms: float
    late_count: int
    late_in_share_count: int
    missed_target: bool
    refusal_counts: _containers.ScalarMap[str, int]
    node_ids: _containers.RepeatedScalarFieldContainer[int]
    unavailable_ms: int
    cluster_failure_count: int
    incomplete: bool
    def __init__(self, tenant: _Optional[str] = ..., tenant_id: _Optional[int] = ..., start_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., end_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., point_count: _Optional[int] = ..., point_bytes: _Optional[int] = ..., bulk_count: _Optional[int] = ..., bulk_bytes: _Optional[int] = ..., point_rate: _Optional[int] = ..., bulk_rate: _Optional[int] = ..., peak_point_rate: _Optional[int] = ..., guaranteed_rate: _Optional[int] = ..., within_share: bool = ..., over_share_count: _Optional[int] = ..., p50_ms: _Optional[float] = ..., p99_ms: _Optional[float] = ..., p999_ms: _Optional[float] = ..., max_ms: _Optional[float] = ..., late_count: _Optional[int] = ..., late_in_share_count: _Optional[int] = ..., missed_target: bool = ..., refusal_counts: _Optional[_Mapping[str, int]] = ..., node_ids: _Optional[_Iterable[int]] = ..., unavailable_ms: _Optional[int] = ..., cluster_failure_count: _Optional[int] = ..., incomplete: bool = ...) -> None: ...

class GetNodeUsageRequest(_message.Message):
    __slots__ = ("tenant_id", "first_minute", "last_minute", "first_tenant_id", "summary", "max_record_count", "copied_source")
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_MINUTE_FIELD_NUMBER: _ClassVar[int]
    LAST_MINUTE_FIELD_NUMBER: _ClassVar[int]
    FIRST_TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    MAX_RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    COPIED_SOURCE_FIELD_NUMBER: _ClassVar[int]
    tenant_id: int
    first_minute: int
    last_minute: int
    first_tenant_id: int
    summary: bool
    max_record_count: int
    copied_source: UsageSource
    def __init__(self, tenant_id: _Optional[int] = ..., first_minute: _Optional[int] = ..., last_minute: _Optional[int] = ..., first_tenant_id: _Optional[int] = ..., summary: bool = ..., max_record_count: _Optional[int] = ..., copied_source: _Optional[_Union[UsageSource, _Mapping]] = ...) -> None: ...

class GetNodeUsageResponse(_message.Message):
    __slots__ = ("records", "truncated", "incomplete", "source", "copied_sources", "unreadable_block_ids", "coverage")
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    COPIED_SOURCES_FIELD_NUMBER: _ClassVar[int]
    UNREADABLE_BLOCK_IDS_FIELD_NUMBER: _ClassVar[int]
    COVERAGE_FIELD_NUMBER: _ClassVar[int]
    records: _containers.RepeatedCompositeFieldContainer[UsageRecord]
    truncated: bool
    incomplete: bool
    source: UsageSource
    copied_sources: _containers.RepeatedCompositeFieldContainer[UsageSource]
    unreadable_block_ids: _containers.RepeatedScalarFieldContainer[int]
    coverage: UsageCoverage
    def __init__(self, records: _Optional[_Iterable[_Union[UsageRecord, _Mapping]]] = ..., truncated: bool = ..., incomplete: bool = ..., source: _Optional[_Union[UsageSource, _Mapping]] = ..., copied_sources: _Optional[_Iterable[_Union[UsageSource, _Mapping]]] = ..., unreadable_block_ids: _Optional[_Iterable[int]] = ..., coverage: _Optional[_Union[UsageCoverage, _Mapping]] = ...) -> None: ...

class UsageCoverage(_message.Message):
    __slots__ = ("intervals", "ended_terms", "replaced_terms", "moves", "recording_nodes", "observed_terms")
    class Interval(_message.Message):
        __slots__ = ("group_id", "start_time_ms", "end_time_ms")
        GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        START_TIME_MS_FIELD_NUMBER: _ClassVar[int]
        END_TIME_MS_FIELD_NUMBER: _ClassVar[int]
        group_id: int
        start_time_ms: int
        end_time_ms: int
        def __init__(self, group_id: _Optional[int] = ..., start_time_ms: _Optional[int] = ..., end_time_ms: _Optional[int] = ...) -> None: ...
    class TermEvent(_message.Message):
        __slots__ = ("group_id", "term", "time_ms")
        GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        TERM_FIELD_NUMBER: _ClassVar[int]
        TIME_MS_FIELD_NUMBER: _ClassVar[int]
        group_id: int
        term: int
        time_ms: int
        def __init__(self, group_id: _Optional[int] = ..., term: _Optional[int] = ..., time_ms: _Optional[int] = ...) -> None: ...
    class MoveEvent(_message.Message):
        __slots__ = ("tenant_id", "source_group_id", "target_group_id", "time_ms")
        TENANT_ID_FIELD_NUMBER: _ClassVar[int]
        SOURCE_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        TARGET_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        TIME_MS_FIELD_NUMBER: _ClassVar[int]
        tenant_id: int
        source_group_id: int
        target_group_id: int
        time_ms: int
        def __init__(self, tenant_id: _Optional[int] = ..., source_group_id: _Optional[int] = ..., target_group_id: _Optional[int] = ..., time_ms: _Optional[int] = ...) -> None: ...
    class NodeInterval(_message.Message):
        __slots__ = ("node_id", "start_time_ms", "end_time_ms")
        NODE_ID_FIELD_NUMBER: _ClassVar[int]
        START_TIME_MS_FIELD_NUMBER: _ClassVar[int]
        END_TIME_MS_FIELD_NUMBER: _ClassVar[int]
        node_id: int
        start_time_ms: int
        end_time_ms: int
        def __init__(self, node_id: _Optional[int] = ..., start_time_ms: _Optional[int] = ..., end_time_ms: _Optional[int] = ...) -> None: ...
    class ObservedTerm(_message.Message):
        __slots__ = ("group_id", "term", "leader")
        GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        TERM_FIELD_NUMBER: _ClassVar[int]
        LEADER_FIELD_NUMBER: _ClassVar[int]
        group_id: int
        term: int
        leader: UsageCoverage.NodeInterval
        def __init__(self, group_id: _Optional[int] = ..., term: _Optional[int] = ..., leader: _Optional[_Union[UsageCoverage.NodeInterval, _Mapping]] = ...) -> None: ...
    INTERVALS_FIELD_NUMBER: _ClassVar[int]
    ENDED_TERMS_FIELD_NUMBER: _ClassVar[int]
    REPLACED_TERMS_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    RECORDING_NODES_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_TERMS_FIELD_NUMBER: _ClassVar[int]
    intervals: _containers.RepeatedCompositeFieldContainer[UsageCoverage.Interval]
    ended_terms: _containers.RepeatedCompositeFieldContainer[UsageCoverage.TermEvent]
    replaced_terms: _containers.RepeatedCompositeFieldContainer[UsageCoverage.TermEvent]
    moves: _containers.RepeatedCompositeFieldContainer[UsageCoverage.MoveEvent]
    recording_nodes: _containers.RepeatedCompositeFieldContainer[UsageCoverage.NodeInterval]
    observed_terms: _containers.RepeatedCompositeFieldContainer[UsageCoverage.ObservedTerm]
    def __init__(self, intervals: _Optional[_Iterable[_Union[UsageCoverage.Interval, _Mapping]]] = ..., ended_terms: _Optional[_Iterable[_Union[UsageCoverage.TermEvent, _Mapping]]] = ..., replaced_terms: _Optional[_Iterable[_Union[UsageCoverage.TermEvent, _Mapping]]] = ..., moves: _Optional[_Iterable[_Union[UsageCoverage.MoveEvent, _Mapping]]] = ..., recording_nodes: _Optional[_Iterable[_Union[UsageCoverage.NodeInterval, _Mapping]]] = ..., observed_terms: _Optional[_Iterable[_Union[UsageCoverage.ObservedTerm, _Mapping]]] = ...) -> None: ...

class UsageSource(_message.Message):
    __slots__ = ("node_id", "disk_id", "blocks")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    DISK_ID_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    disk_id: int
    blocks: UsageBlockSet
    def __init__(self, node_id: _Optional[int] = ..., disk_id: _Optional[int] = ..., blocks: _Optional[_Union[UsageBlockSet, _Mapping]] = ...) -> None: ...

class UsageBlockSet(_message.Message):
    __slots__ = ("block_ids", "revisions")
    BLOCK_IDS_FIELD_NUMBER: _ClassVar[int]
    REVISIONS_FIELD_NUMBER: _ClassVar[int]
    block_ids: _containers.RepeatedScalarFieldContainer[int]
    revisions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, block_ids: _Optional[_Iterable[int]] = ..., revisions: _Optional[_Iterable[int]] = ...) -> None: ...

class UsageBlock(_message.Message):
    __slots__ = ("minute", "node_id", "disk_id", "block_id", "data", "revision")
    MINUTE_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    DISK_ID_FIELD_NUMBER: _ClassVar[int]
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    minute: int
    node_id: int
    disk_id: int
    block_id: int
    data: bytes
    revision: int
    def __init__(self, minute: _Optional[int] = ..., node_id: _Optional[int] = ..., disk_id: _Optional[int] = ..., block_id: _Optional[int] = ..., data: _Optional[bytes] = ..., revision: _Optional[int] = ...) -> None: ...

class UsageRecord(_message.Message):
    __slots__ = ("tenant_id", "minute", "point_bytes", "bulk_count", "bulk_bytes", "peak_point_rate", "guaranteed_rate", "over_share_count", "late_count", "late_in_share_count", "max_latency_us", "first_bucket", "bucket_counts", "refusal_counts", "over_limit_count", "partial_period_bytes", "groups", "cluster_failure_count", "unacknowledged_count")
    class RefusalCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class PartialPeriodBytesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class GroupSpan(_message.Message):
        __slots__ = ("group_id", "first_minute", "last_minute")
        GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        FIRST_MINUTE_FIELD_NUMBER: _ClassVar[int]
        LAST_MINUTE_FIELD_NUMBER: _ClassVar[int]
        group_id: int
        first_minute: int
        last_minute: int
        def __init__(self, group_id: _Optional[int] = ..., first_minute: _Optional[int] = ..., last_minute: _Optional[int] = ...) -> None: ...
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    MINUTE_FIELD_NUMBER: _ClassVar[int]
    POINT_BYTES_FIELD_NUMBER: _ClassVar[int]
    BULK_COUNT_FIELD_NUMBER: _ClassVar[int]
    BULK_BYTES_FIELD_NUMBER: _ClassVar[int]
    PEAK_POINT_RATE_FIELD_NUMBER: _ClassVar[int]
    GUARANTEED_RATE_FIELD_NUMBER: _ClassVar[int]
    OVER_SHARE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LATE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LATE_IN_SHARE_COUNT_FIELD_NUMBER: _ClassVar[int]
    MAX_LATENCY_US_FIELD_NUMBER: _ClassVar[int]
    FIRST_BUCKET_FIELD_NUMBER: _ClassVar[int]
    BUCKET_COUNTS_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_COUNTS_FIELD_NUMBER: _ClassVar[int]
    OVER_LIMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_PERIOD_BYTES_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNACKNOWLEDGED_COUNT_FIELD_NUMBER: _ClassVar[int]
    tenant_id: int
    minute: int
    point_bytes: int
    bulk_count: int
    bulk_bytes: int
    peak_point_rate: int
    guaranteed_rate: int
    over_share_count: int
    late_count: int
    late_in_share_count: int
    max_latency_us: int
    first_bucket: int
    bucket_counts: _containers.RepeatedScalarFieldContainer[int]
    refusal_counts: _containers.ScalarMap[int, int]
    over_limit_count: int
    partial_period_bytes: _containers.ScalarMap[int, int]
    groups: _containers.RepeatedCompositeFieldContainer[UsageRecord.GroupSpan]
    cluster_failure_count: int
    unacknowledged_count: int
    def __init__(self, tenant_id: _Optional[int] = ..., minute: _Optional[int] = ..., point_bytes: _Optional[int] = ..., bulk_count: _Optional[int] = ..., bulk_bytes: _Optional[int] = ..., peak_point_rate: _Optional[int] = ..., guaranteed_rate: _Optional[int] = ..., over_share_count: _Optional[int] = ..., late_count: _Optional[int] = ..., late_in_share_count: _Optional[int] = ..., max_latency_us: _Optional[int] = ..., first_bucket: _Optional[int] = ..., bucket_counts: _Optional[_Iterable[int]] = ..., refusal_counts: _Optional[_Mapping[int, int]] = ..., over_limit_count: _Optional[int] = ..., partial_period_bytes: _Optional[_Mapping[int, int]] = ..., groups: _Optional[_Iterable[_Union[UsageRecord.GroupSpan, _Mapping]]] = ..., cluster_failure_count: _Optional[int] = ..., unacknowledged_count: _Optional[int] = ...) -> None: ...
