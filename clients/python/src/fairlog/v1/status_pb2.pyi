from fairlog.v1 import archive_pb2 as _archive_pb2
from fairlog.v1 import keys_pb2 as _keys_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class NodeReport(_message.Message):
    __slots__ = ("node_id", "ready", "stopping", "metadata_version", "disk", "replicas", "windows", "tenants", "queued_bytes", "stored_append_count", "point_bytes", "bulk_bytes", "refusal_counts", "in_share_p50_ms", "in_share_p99_ms", "election_count", "process", "pools", "problems", "build", "max_format_version", "disk_id", "running_peer_ids", "max_log_id", "creation_term", "tenant_counts", "in_share_latency", "over_share_latency", "certificate_expire_time", "expiring_tokens", "clock_skew_seconds", "archive", "balance_plan", "metadata_checksum", "keys", "key_file_error")
    class RefusalCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    STOPPING_FIELD_NUMBER: _ClassVar[int]
    METADATA_VERSION_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    WINDOWS_FIELD_NUMBER: _ClassVar[int]
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    QUEUED_BYTES_FIELD_NUMBER: _ClassVar[int]
    STORED_APPEND_COUNT_FIELD_NUMBER: _ClassVar[int]
    POINT_BYTES_FIELD_NUMBER: _ClassVar[int]
    BULK_BYTES_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_COUNTS_FIELD_NUMBER: _ClassVar[int]
    IN_SHARE_P50_MS_FIELD_NUMBER: _ClassVar[int]
    IN_SHARE_P99_MS_FIELD_NUMBER: _ClassVar[int]
    ELECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    PROCESS_FIELD_NUMBER: _ClassVar[int]
    POOLS_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    BUILD_FIELD_NUMBER: _ClassVar[int]
    MAX_FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    DISK_ID_FIELD_NUMBER: _ClassVar[int]
    RUNNING_PEER_IDS_FIELD_NUMBER: _ClassVar[int]
    MAX_LOG_ID_FIELD_NUMBER: _ClassVar[int]
    CREATION_TERM_FIELD_NUMBER: _ClassVar[int]
    TENANT_COUNTS_FIELD_NUMBER: _ClassVar[int]
    IN_SHARE_LATENCY_FIELD_NUMBER: _ClassVar[int]
    OVER_SHARE_LATENCY_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    EXPIRING_TOKENS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_SKEW_SECONDS_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_FIELD_NUMBER: _ClassVar[int]
    BALANCE_PLAN_FIELD_NUMBER: _ClassVar[int]
    METADATA_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    KEY_FILE_ERROR_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    ready: bool
    stopping: bool
    metadata_version: int
    disk: DiskReport
    replicas: _containers.RepeatedCompositeFieldContainer[ReplicaReport]
    windows: _containers.RepeatedCompositeFieldContainer[WindowReport]
    tenants: _containers.RepeatedCompositeFieldContainer[TenantUsage]
    queued_bytes: int
    stored_append_count: int
    point_bytes: int
    bulk_bytes: int
    refusal_counts: _containers.ScalarMap[str, int]
    in_share_p50_ms: float
    in_share_p99_ms: float
    election_count: int
    process: ProcessReport
    pools: _containers.RepeatedCompositeFieldContainer[PoolReport]
    problems: _containers.RepeatedCompositeFieldContainer[Problem]
    build: str
    max_format_version: int
    disk_id: int
    running_peer_ids: _containers.RepeatedScalarFieldContainer[int]
    max_log_id: int
    creation_term: int
    tenant_counts: TenantCounts
    in_share_latency: LatencyHistogram
    over_share_latency: LatencyHistogram
    certificate_expire_time: _timestamp_pb2.Timestamp
    expiring_tokens: _containers.RepeatedCompositeFieldContainer[ExpiringToken]
    clock_skew_seconds: float
    archive: _archive_pb2.ArchiveReport
    balance_plan: BalancePlan
    metadata_checksum: MetadataChecksum
    keys: _containers.RepeatedCompositeFieldContainer[_keys_pb2.ClusterKey]
    key_file_error: str
    def __init__(self, node_id: _Optional[int] = ..., ready: bool = ..., stopping: bool = ..., metadata_version: _Optional[int] = ..., disk: _Optional[_Union[DiskReport, _Mapping]] = ..., replicas: _Optional[_Iterable[_Union[ReplicaReport, _Mapping]]] = ..., windows: _Optional[_Iterable[_Union[WindowReport, _Mapping]]] = ..., tenants: _Optional[_Iterable[_Union[TenantUsage, _Mapping]]] = ..., queued_bytes: _Optional[int] = ..., stored_append_count: _Optional[int] = ..., point_bytes: _Optional[int] = ..., bulk_bytes: _Optional[int] = ..., refusal_counts: _Optional[_Mapping[str, int]] = ..., in_share_p50_ms: _Optional[float] = ..., in_share_p99_ms: _Optional[float] = ..., election_count: _Optional[int] = ..., process: _Optional[_Union[ProcessReport, _Mapping]] = ..., pools: _Optional[_Iterable[_Union[PoolReport, _Mapping]]] = ..., problems: _Optional[_Iterable[_Union[Problem, _Mapping]]] = ..., build: _Optional[str] = ..., max_format_version: _Optional[int] = ..., disk_id: _Optional[int] = ..., running_peer_ids: _Optional[_Iterable[int]] = ..., max_log_id: _Optional[int] = ..., creation_term: _Optional[int] = ..., tenant_counts: _Optional[_Union[TenantCounts, _Mapping]] = ..., in_share_latency: _Optional[_Union[LatencyHistogram, _Mapping]] = ..., over_share_latency: _Optional[_Union[LatencyHistogram, _Mapping]] = ..., certificate_expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., expiring_tokens: _Optional[_Iterable[_Union[ExpiringToken, _Mapping]]] = ..., clock_skew_seconds: _Optional[float] = ..., archive: _Optional[_Union[_archive_pb2.ArchiveReport, _Mapping]] = ..., balance_plan: _Optional[_Union[BalancePlan, _Mapping]] = ..., metadata_checksum: _Optional[_Union[MetadataChecksum, _Mapping]] = ..., keys: _Optional[_Iterable[_Union[_keys_pb2.ClusterKey, _Mapping]]] = ..., key_file_error: _Optional[str] = ...) -> None: ...

class MetadataChecksum(_message.Message):
    __slots__ = ("version", "value")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    version: int
    value: int
    def __init__(self, version: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...

class BalancePlan(_message.Message):
    __slots__ = ("nodes", "moves")
    class NodeLoad(_message.Message):
        __slots__ = ("node_id", "rate", "disk_fraction", "eligible")
        NODE_ID_FIELD_NUMBER: _ClassVar[int]
        RATE_FIELD_NUMBER: _ClassVar[int]
        DISK_FRACTION_FIELD_NUMBER: _ClassVar[int]
        ELIGIBLE_FIELD_NUMBER: _ClassVar[int]
        node_id: int
        rate: int
        disk_fraction: float
        eligible: bool
        def __init__(self, node_id: _Optional[int] = ..., rate: _Optional[int] = ..., disk_fraction: _Optional[float] = ..., eligible: bool = ...) -> None: ...
    NODES_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedCompositeFieldContainer[BalancePlan.NodeLoad]
    moves: _containers.RepeatedCompositeFieldContainer[TenantMove]
    def __init__(self, nodes: _Optional[_Iterable[_Union[BalancePlan.NodeLoad, _Mapping]]] = ..., moves: _Optional[_Iterable[_Union[TenantMove, _Mapping]]] = ...) -> None: ...

class TenantMove(_message.Message):
    __slots__ = ("tenant", "source_group_id", "target_group_id", "cause", "limit_rate")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    SOURCE_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    TARGET_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_RATE_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    source_group_id: int
    target_group_id: int
    cause: str
    limit_rate: int
    def __init__(self, tenant: _Optional[str] = ..., source_group_id: _Optional[int] = ..., target_group_id: _Optional[int] = ..., cause: _Optional[str] = ..., limit_rate: _Optional[int] = ...) -> None: ...

class PoolReport(_message.Message):
    __slots__ = ("name", "used", "capacity", "refusal_count")
    NAME_FIELD_NUMBER: _ClassVar[int]
    USED_FIELD_NUMBER: _ClassVar[int]
    CAPACITY_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_COUNT_FIELD_NUMBER: _ClassVar[int]
    name: str
    used: int
    capacity: int
    refusal_count: int
    def __init__(self, name: _Optional[str] = ..., used: _Optional[int] = ..., capacity: _Optional[int] = ..., refusal_count: _Optional[int] = ...) -> None: ...

class TenantCounts(_message.Message):
    __slots__ = ("total", "missed_target", "over_quota", "throttled")
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    MISSED_TARGET_FIELD_NUMBER: _ClassVar[int]
    OVER_QUOTA_FIELD_NUMBER: _ClassVar[int]
    THROTTLED_FIELD_NUMBER: _ClassVar[int]
    total: int
    missed_target: int
    over_quota: int
    throttled: int
    def __init__(self, total: _Optional[int] = ..., missed_target: _Optional[int] = ..., over_quota: _Optional[int] = ..., throttled: _Optional[int] = ...) -> None: ...

class LatencyHistogram(_message.Message):
    __slots__ = ("upper_bounds_seconds", "cumulative_counts", "count", "sum_seconds", "target_seconds")
    UPPER_BOUNDS_SECONDS_FIELD_NUMBER: _ClassVar[int]
    CUMULATIVE_COUNTS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    SUM_SECONDS_FIELD_NUMBER: _ClassVar[int]
    TARGET_SECONDS_FIELD_NUMBER: _ClassVar[int]
    upper_bounds_seconds: _containers.RepeatedScalarFieldContainer[float]
    cumulative_counts: _containers.RepeatedScalarFieldContainer[int]
    count: int
    sum_seconds: float
    target_seconds: float
    def __init__(self, upper_bounds_seconds: _Optional[_Iterable[float]] = ..., cumulative_counts: _Optional[_Iterable[int]] = ..., count: _Optional[int] = ..., sum_seconds: _Optional[float] = ..., target_seconds: _Optional[float] = ...) -> None: ...

class ExpiringToken(_message.Message):
    __slots__ = ("token_id", "tenant", "expire_time")
    TOKEN_ID_FIELD_NUMBER: _ClassVar[int]
    TENANT_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    token_id: str
    tenant: str
    expire_time: _timestamp_pb2.Timestamp
    def __init__(self, token_id: _Optional[str] = ..., tenant: _Optional[str] = ..., expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class DiskReport(_message.Message):
    __slots__ = ("slow", "fsync_p50_ms", "fsync_p99_ms", "oldest_fsync_age_ms", "stalled_read_age_ms", "fsync_count", "unsynced_bytes", "used_bytes", "free_bytes", "total_bytes", "key_count", "key_memory_bytes", "damaged_append_count", "repaired_append_count", "scrubbed_bytes", "unsorted_bytes", "unerased_log_count", "oldest_unerased_age_seconds", "budget")
    SLOW_FIELD_NUMBER: _ClassVar[int]
    FSYNC_P50_MS_FIELD_NUMBER: _ClassVar[int]
    FSYNC_P99_MS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_FSYNC_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    STALLED_READ_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    FSYNC_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNSYNCED_BYTES_FIELD_NUMBER: _ClassVar[int]
    USED_BYTES_FIELD_NUMBER: _ClassVar[int]
    FREE_BYTES_FIELD_NUMBER: _ClassVar[int]
    TOTAL_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_COUNT_FIELD_NUMBER: _ClassVar[int]
    KEY_MEMORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_APPEND_COUNT_FIELD_NUMBER: _ClassVar[int]
    REPAIRED_APPEND_COUNT_FIELD_NUMBER: _ClassVar[int]
    SCRUBBED_BYTES_FIELD_NUMBER: _ClassVar[int]
    UNSORTED_BYTES_FIELD_NUMBER: _ClassVar[int]
    UNERASED_LOG_COUNT_FIELD_NUMBER: _ClassVar[int]
    OLDEST_UNERASED_AGE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    BUDGET_FIELD_NUMBER: _ClassVar[int]
    slow: bool
    fsync_p50_ms: float
    fsync_p99_ms: float
    oldest_fsync_age_ms: float
    stalled_read_age_ms: float
    fsync_count: int
    unsynced_bytes: int
    used_bytes: int
    free_bytes: int
    total_bytes: int
    key_count: int
    key_memory_bytes: int
    damaged_append_count: int
    repaired_append_count: int
    scrubbed_bytes: int
    unsorted_bytes: int
    unerased_log_count: int
    oldest_unerased_age_seconds: float
    budget: DiskBudgetReport
    def __init__(self, slow: bool = ..., fsync_p50_ms: _Optional[float] = ..., fsync_p99_ms: _Optional[float] = ..., oldest_fsync_age_ms: _Optional[float] = ..., stalled_read_age_ms: _Optional[float] = ..., fsync_count: _Optional[int] = ..., unsynced_bytes: _Optional[int] = ..., used_bytes: _Optional[int] = ..., free_bytes: _Optional[int] = ..., total_bytes: _Optional[int] = ..., key_count: _Optional[int] = ..., key_memory_bytes: _Optional[int] = ..., damaged_append_count: _Optional[int] = ..., repaired_append_count: _Optional[int] = ..., scrubbed_bytes: _Optional[int] = ..., unsorted_bytes: _Optional[int] = ..., unerased_log_count: _Optional[int] = ..., oldest_unerased_age_seconds: _Optional[float] = ..., budget: _Optional[_Union[DiskBudgetReport, _Mapping]] = ...) -> None: ...

class DiskBudgetReport(_message.Message):
    __slots__ = ("source", "bytes_per_second", "operations_per_second", "wal_bytes_per_second", "background_bytes_per_second", "used_operations_per_second", "grant_bytes_per_second")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    WAL_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    BACKGROUND_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    USED_OPERATIONS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    GRANT_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    source: str
    bytes_per_second: int
    operations_per_second: int
    wal_bytes_per_second: int
    background_bytes_per_second: int
    used_operations_per_second: int
    grant_bytes_per_second: int
    def __init__(self, source: _Optional[str] = ..., bytes_per_second: _Optional[int] = ..., operations_per_second: _Optional[int] = ..., wal_bytes_per_second: _Optional[int] = ..., background_bytes_per_second: _Optional[int] = ..., used_operations_per_second: _Optional[int] = ..., grant_bytes_per_second: _Optional[int] = ...) -> None: ...

class ProcessReport(_message.Message):
    __slots__ = ("cpu_seconds", "peak_rss_bytes", "disk_write_bytes", "uninjected_fsync_p99_ms", "disk_read_bytes", "disk_read_operation_count", "disk_write_operation_count", "disk_flush_count", "shard_count", "shard_pause_count", "shard_pause_wait_seconds", "shard_pause_seconds")
    CPU_SECONDS_FIELD_NUMBER: _ClassVar[int]
    PEAK_RSS_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_WRITE_BYTES_FIELD_NUMBER: _ClassVar[int]
    UNINJECTED_FSYNC_P99_MS_FIELD_NUMBER: _ClassVar[int]
    DISK_READ_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_READ_OPERATION_COUNT_FIELD_NUMBER: _ClassVar[int]
    DISK_WRITE_OPERATION_COUNT_FIELD_NUMBER: _ClassVar[int]
    DISK_FLUSH_COUNT_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SHARD_PAUSE_COUNT_FIELD_NUMBER: _ClassVar[int]
    SHARD_PAUSE_WAIT_SECONDS_FIELD_NUMBER: _ClassVar[int]
    SHARD_PAUSE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    cpu_seconds: float
    peak_rss_bytes: int
    disk_write_bytes: int
    uninjected_fsync_p99_ms: float
    disk_read_bytes: int
    disk_read_operation_count: int
    disk_write_operation_count: int
    disk_flush_count: int
    shard_count: int
    shard_pause_count: int
    shard_pause_wait_seconds: float
    shard_pause_seconds: float
    def __init__(self, cpu_seconds: _Optional[float] = ..., peak_rss_bytes: _Optional[int] = ..., disk_write_bytes: _Optional[int] = ..., uninjected_fsync_p99_ms: _Optional[float] = ..., disk_read_bytes: _Optional[int] = ..., disk_read_operation_count: _Optional[int] = ..., disk_write_operation_count: _Optional[int] = ..., disk_flush_count: _Optional[int] = ..., shard_count: _Optional[int] = ..., shard_pause_count: _Optional[int] = ..., shard_pause_wait_seconds: _Optional[float] = ..., shard_pause_seconds: _Optional[float] = ...) -> None: ...

class ReplicaReport(_message.Message):
    __slots__ = ("group_id", "replica_id", "role", "leader_node_id", "term", "applied_index", "progress", "outstanding_bytes", "last_term", "last_index", "voters", "outgoing_voters", "rolled_back", "read_only", "unlisted_logs")
    class UnlistedLog(_message.Message):
        __slots__ = ("tenant_id", "log_id")
        TENANT_ID_FIELD_NUMBER: _ClassVar[int]
        LOG_ID_FIELD_NUMBER: _ClassVar[int]
        tenant_id: int
        log_id: int
        def __init__(self, tenant_id: _Optional[int] = ..., log_id: _Optional[int] = ...) -> None: ...
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    REPLICA_ID_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    LEADER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    APPLIED_INDEX_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    OUTSTANDING_BYTES_FIELD_NUMBER: _ClassVar[int]
    LAST_TERM_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    OUTGOING_VOTERS_FIELD_NUMBER: _ClassVar[int]
    ROLLED_BACK_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    UNLISTED_LOGS_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    replica_id: int
    role: str
    leader_node_id: int
    term: int
    applied_index: int
    progress: _containers.RepeatedCompositeFieldContainer[ProgressReport]
    outstanding_bytes: int
    last_term: int
    last_index: int
    voters: _containers.RepeatedScalarFieldContainer[int]
    outgoing_voters: _containers.RepeatedScalarFieldContainer[int]
    rolled_back: bool
    read_only: bool
    unlisted_logs: _containers.RepeatedCompositeFieldContainer[ReplicaReport.UnlistedLog]
    def __init__(self, group_id: _Optional[int] = ..., replica_id: _Optional[int] = ..., role: _Optional[str] = ..., leader_node_id: _Optional[int] = ..., term: _Optional[int] = ..., applied_index: _Optional[int] = ..., progress: _Optional[_Iterable[_Union[ProgressReport, _Mapping]]] = ..., outstanding_bytes: _Optional[int] = ..., last_term: _Optional[int] = ..., last_index: _Optional[int] = ..., voters: _Optional[_Iterable[int]] = ..., outgoing_voters: _Optional[_Iterable[int]] = ..., rolled_back: bool = ..., read_only: bool = ..., unlisted_logs: _Optional[_Iterable[_Union[ReplicaReport.UnlistedLog, _Mapping]]] = ...) -> None: ...

class ProgressReport(_message.Message):
    __slots__ = ("node_id", "voter", "reachable", "lagging", "lag_bytes")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    VOTER_FIELD_NUMBER: _ClassVar[int]
    REACHABLE_FIELD_NUMBER: _ClassVar[int]
    LAGGING_FIELD_NUMBER: _ClassVar[int]
    LAG_BYTES_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    voter: bool
    reachable: bool
    lagging: bool
    lag_bytes: int
    def __init__(self, node_id: _Optional[int] = ..., voter: bool = ..., reachable: bool = ..., lagging: bool = ..., lag_bytes: _Optional[int] = ...) -> None: ...

class WindowReport(_message.Message):
    __slots__ = ("node_id", "window_bytes", "outstanding_bytes", "delay_ms", "baseline_ms", "slow")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    WINDOW_BYTES_FIELD_NUMBER: _ClassVar[int]
    OUTSTANDING_BYTES_FIELD_NUMBER: _ClassVar[int]
    DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    BASELINE_MS_FIELD_NUMBER: _ClassVar[int]
    SLOW_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    window_bytes: int
    outstanding_bytes: int
    delay_ms: float
    baseline_ms: float
    slow: bool
    def __init__(self, node_id: _Optional[int] = ..., window_bytes: _Optional[int] = ..., outstanding_bytes: _Optional[int] = ..., delay_ms: _Optional[float] = ..., baseline_ms: _Optional[float] = ..., slow: bool = ...) -> None: ...

class TenantUsage(_message.Message):
    __slots__ = ("tenant", "start_offset", "end_offset", "stored_bytes", "point_rate", "bulk_rate", "p99_ms", "queued_bytes", "throttled", "refusal_counts", "missed_target", "over_quota", "share_rate", "archived_offset", "local_start_offset")
    class RefusalCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TENANT_FIELD_NUMBER: _ClassVar[int]
    START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    POINT_RATE_FIELD_NUMBER: _ClassVar[int]
    BULK_RATE_FIELD_NUMBER: _ClassVar[int]
    P99_MS_FIELD_NUMBER: _ClassVar[int]
    QUEUED_BYTES_FIELD_NUMBER: _ClassVar[int]
    THROTTLED_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_COUNTS_FIELD_NUMBER: _ClassVar[int]
    MISSED_TARGET_FIELD_NUMBER: _ClassVar[int]
    OVER_QUOTA_FIELD_NUMBER: _ClassVar[int]
    SHARE_RATE_FIELD_NUMBER: _ClassVar[int]
    ARCHIVED_OFFSET_FIELD_NUMBER: _ClassVar[int]
    LOCAL_START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    start_offset: int
    end_offset: int
    stored_bytes: int
    point_rate: int
    bulk_rate: int
    p99_ms: float
    queued_bytes: int
    throttled: bool
    refusal_counts: _containers.ScalarMap[str, int]
    missed_target: bool
    over_quota: bool
    share_rate: int
    archived_offset: int
    local_start_offset: int
    def __init__(self, tenant: _Optional[str] = ..., start_offset: _Optional[int] = ..., end_offset: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., point_rate: _Optional[int] = ..., bulk_rate: _Optional[int] = ..., p99_ms: _Optional[float] = ..., queued_bytes: _Optional[int] = ..., throttled: bool = ..., refusal_counts: _Optional[_Mapping[str, int]] = ..., missed_target: bool = ..., over_quota: bool = ..., share_rate: _Optional[int] = ..., archived_offset: _Optional[int] = ..., local_start_offset: _Optional[int] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("id", "zone", "state", "grpc_address", "http_address", "report", "peer_address")
    ID_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    REPORT_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    id: int
    zone: str
    state: str
    grpc_address: str
    http_address: str
    report: NodeReport
    peer_address: str
    def __init__(self, id: _Optional[int] = ..., zone: _Optional[str] = ..., state: _Optional[str] = ..., grpc_address: _Optional[str] = ..., http_address: _Optional[str] = ..., report: _Optional[_Union[NodeReport, _Mapping]] = ..., peer_address: _Optional[str] = ...) -> None: ...

class GroupStatus(_message.Message):
    __slots__ = ("id", "leader_node_id", "replica_node_ids", "outstanding_bytes", "lagging_node_ids", "reconfiguring")
    ID_FIELD_NUMBER: _ClassVar[int]
    LEADER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    REPLICA_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    OUTSTANDING_BYTES_FIELD_NUMBER: _ClassVar[int]
    LAGGING_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    RECONFIGURING_FIELD_NUMBER: _ClassVar[int]
    id: int
    leader_node_id: int
    replica_node_ids: _containers.RepeatedScalarFieldContainer[int]
    outstanding_bytes: int
    lagging_node_ids: _containers.RepeatedScalarFieldContainer[int]
    reconfiguring: bool
    def __init__(self, id: _Optional[int] = ..., leader_node_id: _Optional[int] = ..., replica_node_ids: _Optional[_Iterable[int]] = ..., outstanding_bytes: _Optional[int] = ..., lagging_node_ids: _Optional[_Iterable[int]] = ..., reconfiguring: bool = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetStatusResponse(_message.Message):
    __slots__ = ("nodes", "groups", "metadata_group", "problems", "problem_details", "format_version", "point_capacity", "latency_target_ms", "tokens_suspended", "balancing_paused", "balance_plan", "running_moves")
    NODES_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    METADATA_GROUP_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_DETAILS_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    POINT_CAPACITY_FIELD_NUMBER: _ClassVar[int]
    LATENCY_TARGET_MS_FIELD_NUMBER: _ClassVar[int]
    TOKENS_SUSPENDED_FIELD_NUMBER: _ClassVar[int]
    BALANCING_PAUSED_FIELD_NUMBER: _ClassVar[int]
    BALANCE_PLAN_FIELD_NUMBER: _ClassVar[int]
    RUNNING_MOVES_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    groups: _containers.RepeatedCompositeFieldContainer[GroupStatus]
    metadata_group: GroupStatus
    problems: _containers.RepeatedScalarFieldContainer[str]
    problem_details: _containers.RepeatedCompositeFieldContainer[Problem]
    format_version: int
    point_capacity: int
    latency_target_ms: float
    tokens_suspended: bool
    balancing_paused: bool
    balance_plan: BalancePlan
    running_moves: _containers.RepeatedCompositeFieldContainer[TenantMove]
    def __init__(self, nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., groups: _Optional[_Iterable[_Union[GroupStatus, _Mapping]]] = ..., metadata_group: _Optional[_Union[GroupStatus, _Mapping]] = ..., problems: _Optional[_Iterable[str]] = ..., problem_details: _Optional[_Iterable[_Union[Problem, _Mapping]]] = ..., format_version: _Optional[int] = ..., point_capacity: _Optional[int] = ..., latency_target_ms: _Optional[float] = ..., tokens_suspended: bool = ..., balancing_paused: bool = ..., balance_plan: _Optional[_Union[BalancePlan, _Mapping]] = ..., running_moves: _Optional[_Iterable[_Union[TenantMove, _Mapping]]] = ...) -> None: ...

class Problem(_message.Message):
    __slots__ = ("kind", "severity", "message")
    KIND_FIELD_NUMBER: _ClassVar[int]
    SEVERITY_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    kind: str
    severity: str
    message: str
    def __init__(self, kind: _Optional[str] = ..., severity: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...

class GetNodeReportRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
