from fairlog.v1 import archive_pb2 as _archive_pb2
from fairlog.v1 import keys_pb2 as _keys_pb2
from fairlog.v1 import status_pb2 as _status_pb2
from fairlog.v1 import usage_pb2 as _usage_pb2
from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetRoutesRequest(_message.Message):
    __slots__ = ("tenants", "local_only")
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    LOCAL_ONLY_FIELD_NUMBER: _ClassVar[int]
    tenants: _containers.RepeatedScalarFieldContainer[str]
    local_only: bool
    def __init__(self, tenants: _Optional[_Iterable[str]] = ..., local_only: bool = ...) -> None: ...

class GetRoutesResponse(_message.Message):
    __slots__ = ("nodes", "groups", "routes", "cluster_id")
    class Node(_message.Message):
        __slots__ = ("id", "grpc_address")
        ID_FIELD_NUMBER: _ClassVar[int]
        GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
        id: int
        grpc_address: str
        def __init__(self, id: _Optional[int] = ..., grpc_address: _Optional[str] = ...) -> None: ...
    class Group(_message.Message):
        __slots__ = ("id", "leader_node_id", "replica_node_ids")
        ID_FIELD_NUMBER: _ClassVar[int]
        LEADER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
        REPLICA_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
        id: int
        leader_node_id: int
        replica_node_ids: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, id: _Optional[int] = ..., leader_node_id: _Optional[int] = ..., replica_node_ids: _Optional[_Iterable[int]] = ...) -> None: ...
    class Route(_message.Message):
        __slots__ = ("tenant", "tenant_id", "group_id", "ambiguous_log_epoch")
        TENANT_FIELD_NUMBER: _ClassVar[int]
        TENANT_ID_FIELD_NUMBER: _ClassVar[int]
        GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        AMBIGUOUS_LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
        tenant: str
        tenant_id: int
        group_id: int
        ambiguous_log_epoch: int
        def __init__(self, tenant: _Optional[str] = ..., tenant_id: _Optional[int] = ..., group_id: _Optional[int] = ..., ambiguous_log_epoch: _Optional[int] = ...) -> None: ...
    NODES_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedCompositeFieldContainer[GetRoutesResponse.Node]
    groups: _containers.RepeatedCompositeFieldContainer[GetRoutesResponse.Group]
    routes: _containers.RepeatedCompositeFieldContainer[GetRoutesResponse.Route]
    cluster_id: str
    def __init__(self, nodes: _Optional[_Iterable[_Union[GetRoutesResponse.Node, _Mapping]]] = ..., groups: _Optional[_Iterable[_Union[GetRoutesResponse.Group, _Mapping]]] = ..., routes: _Optional[_Iterable[_Union[GetRoutesResponse.Route, _Mapping]]] = ..., cluster_id: _Optional[str] = ...) -> None: ...

class Tenant(_message.Message):
    __slots__ = ("name", "tenant_id", "group_id", "weight", "reserved_rate", "limit_rate", "guaranteed_rate", "storage_quota", "retention_age", "retention_bytes", "key_retention", "target_group_id", "usage", "hold", "restoring", "max_key_age")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    RESERVED_RATE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_RATE_FIELD_NUMBER: _ClassVar[int]
    GUARANTEED_RATE_FIELD_NUMBER: _ClassVar[int]
    STORAGE_QUOTA_FIELD_NUMBER: _ClassVar[int]
    RETENTION_AGE_FIELD_NUMBER: _ClassVar[int]
    RETENTION_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_RETENTION_FIELD_NUMBER: _ClassVar[int]
    TARGET_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    RESTORING_FIELD_NUMBER: _ClassVar[int]
    MAX_KEY_AGE_FIELD_NUMBER: _ClassVar[int]
    name: str
    tenant_id: int
    group_id: int
    weight: int
    reserved_rate: int
    limit_rate: int
    guaranteed_rate: int
    storage_quota: int
    retention_age: _duration_pb2.Duration
    retention_bytes: int
    key_retention: _duration_pb2.Duration
    target_group_id: int
    usage: _status_pb2.TenantUsage
    hold: bool
    restoring: bool
    max_key_age: _duration_pb2.Duration
    def __init__(self, name: _Optional[str] = ..., tenant_id: _Optional[int] = ..., group_id: _Optional[int] = ..., weight: _Optional[int] = ..., reserved_rate: _Optional[int] = ..., limit_rate: _Optional[int] = ..., guaranteed_rate: _Optional[int] = ..., storage_quota: _Optional[int] = ..., retention_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., retention_bytes: _Optional[int] = ..., key_retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., target_group_id: _Optional[int] = ..., usage: _Optional[_Union[_status_pb2.TenantUsage, _Mapping]] = ..., hold: bool = ..., restoring: bool = ..., max_key_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class CreateTenantRequest(_message.Message):
    __slots__ = ("name", "weight", "reserved_rate", "limit_rate", "storage_quota", "retention_age", "retention_bytes", "key_retention", "group_id", "max_key_age")
    NAME_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    RESERVED_RATE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_RATE_FIELD_NUMBER: _ClassVar[int]
    STORAGE_QUOTA_FIELD_NUMBER: _ClassVar[int]
    RETENTION_AGE_FIELD_NUMBER: _ClassVar[int]
    RETENTION_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_RETENTION_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    MAX_KEY_AGE_FIELD_NUMBER: _ClassVar[int]
    name: str
    weight: int
    reserved_rate: int
    limit_rate: int
    storage_quota: int
    retention_age: _duration_pb2.Duration
    retention_bytes: int
    key_retention: _duration_pb2.Duration
    group_id: int
    max_key_age: _duration_pb2.Duration
    def __init__(self, name: _Optional[str] = ..., weight: _Optional[int] = ..., reserved_rate: _Optional[int] = ..., limit_rate: _Optional[int] = ..., storage_quota: _Optional[int] = ..., retention_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., retention_bytes: _Optional[int] = ..., key_retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., group_id: _Optional[int] = ..., max_key_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class CreateTenantsRequest(_message.Message):
    __slots__ = ("tenants",)
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    tenants: _containers.RepeatedCompositeFieldContainer[CreateTenantRequest]
    def __init__(self, tenants: _Optional[_Iterable[_Union[CreateTenantRequest, _Mapping]]] = ...) -> None: ...

class GetTenantRequest(_message.Message):
    __slots__ = ("name", "require_current")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REQUIRE_CURRENT_FIELD_NUMBER: _ClassVar[int]
    name: str
    require_current: bool
    def __init__(self, name: _Optional[str] = ..., require_current: bool = ...) -> None: ...

class ListTenantsRequest(_message.Message):
    __slots__ = ("page_size", "page_token")
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    page_size: int
    page_token: str
    def __init__(self, page_size: _Optional[int] = ..., page_token: _Optional[str] = ...) -> None: ...

class ListTenantsResponse(_message.Message):
    __slots__ = ("tenants", "next_page_token")
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    tenants: _containers.RepeatedCompositeFieldContainer[Tenant]
    next_page_token: str
    def __init__(self, tenants: _Optional[_Iterable[_Union[Tenant, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class UpdateTenantRequest(_message.Message):
    __slots__ = ("name", "weight", "reserved_rate", "limit_rate", "storage_quota", "retention_age", "retention_bytes", "key_retention", "hold", "max_key_age", "tenant_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    RESERVED_RATE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_RATE_FIELD_NUMBER: _ClassVar[int]
    STORAGE_QUOTA_FIELD_NUMBER: _ClassVar[int]
    RETENTION_AGE_FIELD_NUMBER: _ClassVar[int]
    RETENTION_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_RETENTION_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    MAX_KEY_AGE_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    weight: int
    reserved_rate: int
    limit_rate: int
    storage_quota: int
    retention_age: _duration_pb2.Duration
    retention_bytes: int
    key_retention: _duration_pb2.Duration
    hold: bool
    max_key_age: _duration_pb2.Duration
    tenant_id: int
    def __init__(self, name: _Optional[str] = ..., weight: _Optional[int] = ..., reserved_rate: _Optional[int] = ..., limit_rate: _Optional[int] = ..., storage_quota: _Optional[int] = ..., retention_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., retention_bytes: _Optional[int] = ..., key_retention: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., hold: bool = ..., max_key_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class MoveTenantRequest(_message.Message):
    __slots__ = ("name", "group_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    group_id: int
    def __init__(self, name: _Optional[str] = ..., group_id: _Optional[int] = ...) -> None: ...

class CancelMoveRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class DeleteTenantRequest(_message.Message):
    __slots__ = ("name", "tenant_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    tenant_id: int
    def __init__(self, name: _Optional[str] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class CheckDeletionRequest(_message.Message):
    __slots__ = ("name", "trim_offset", "retention_age", "retention_bytes", "tenant_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TRIM_OFFSET_FIELD_NUMBER: _ClassVar[int]
    RETENTION_AGE_FIELD_NUMBER: _ClassVar[int]
    RETENTION_BYTES_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    trim_offset: int
    retention_age: _duration_pb2.Duration
    retention_bytes: int
    tenant_id: int
    def __init__(self, name: _Optional[str] = ..., trim_offset: _Optional[int] = ..., retention_age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., retention_bytes: _Optional[int] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class CheckDeletionResponse(_message.Message):
    __slots__ = ("deleted_record_count", "deleted_bytes", "start_offset", "end_offset")
    DELETED_RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    DELETED_BYTES_FIELD_NUMBER: _ClassVar[int]
    START_OFFSET_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    deleted_record_count: int
    deleted_bytes: int
    start_offset: int
    end_offset: int
    def __init__(self, deleted_record_count: _Optional[int] = ..., deleted_bytes: _Optional[int] = ..., start_offset: _Optional[int] = ..., end_offset: _Optional[int] = ...) -> None: ...

class AddNodeRequest(_message.Message):
    __slots__ = ("node_id", "zone", "peer_address", "grpc_address", "http_address")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    zone: str
    peer_address: str
    grpc_address: str
    http_address: str
    def __init__(self, node_id: _Optional[int] = ..., zone: _Optional[str] = ..., peer_address: _Optional[str] = ..., grpc_address: _Optional[str] = ..., http_address: _Optional[str] = ...) -> None: ...

class UpdateNodeRequest(_message.Message):
    __slots__ = ("node_id", "peer_address", "grpc_address", "http_address")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    peer_address: str
    grpc_address: str
    http_address: str
    def __init__(self, node_id: _Optional[int] = ..., peer_address: _Optional[str] = ..., grpc_address: _Optional[str] = ..., http_address: _Optional[str] = ...) -> None: ...

class UpdateClusterRequest(_message.Message):
    __slots__ = ("point_capacity", "latency_target", "balancing_paused", "accept_earlier_tokens", "old_bucket_lost")
    POINT_CAPACITY_FIELD_NUMBER: _ClassVar[int]
    LATENCY_TARGET_FIELD_NUMBER: _ClassVar[int]
    BALANCING_PAUSED_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_EARLIER_TOKENS_FIELD_NUMBER: _ClassVar[int]
    OLD_BUCKET_LOST_FIELD_NUMBER: _ClassVar[int]
    point_capacity: int
    latency_target: _duration_pb2.Duration
    balancing_paused: bool
    accept_earlier_tokens: bool
    old_bucket_lost: bool
    def __init__(self, point_capacity: _Optional[int] = ..., latency_target: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., balancing_paused: bool = ..., accept_earlier_tokens: bool = ..., old_bucket_lost: bool = ...) -> None: ...

class NodeRequest(_message.Message):
    __slots__ = ("node_id",)
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    def __init__(self, node_id: _Optional[int] = ...) -> None: ...

class ConfirmDiskRequest(_message.Message):
    __slots__ = ("node_id", "accept_data_loss", "lost_node_ids", "lost_zones", "allow_single_voter", "no_earlier_mark")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_DATA_LOSS_FIELD_NUMBER: _ClassVar[int]
    LOST_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    LOST_ZONES_FIELD_NUMBER: _ClassVar[int]
    ALLOW_SINGLE_VOTER_FIELD_NUMBER: _ClassVar[int]
    NO_EARLIER_MARK_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    accept_data_loss: bool
    lost_node_ids: _containers.RepeatedScalarFieldContainer[int]
    lost_zones: _containers.RepeatedScalarFieldContainer[str]
    allow_single_voter: bool
    no_earlier_mark: bool
    def __init__(self, node_id: _Optional[int] = ..., accept_data_loss: bool = ..., lost_node_ids: _Optional[_Iterable[int]] = ..., lost_zones: _Optional[_Iterable[str]] = ..., allow_single_voter: bool = ..., no_earlier_mark: bool = ...) -> None: ...

class ConfirmDiskResponse(_message.Message):
    __slots__ = ("group_ids", "recoveries")
    GROUP_IDS_FIELD_NUMBER: _ClassVar[int]
    RECOVERIES_FIELD_NUMBER: _ClassVar[int]
    group_ids: _containers.RepeatedScalarFieldContainer[int]
    recoveries: _containers.RepeatedCompositeFieldContainer[RecoverNodeResponse]
    def __init__(self, group_ids: _Optional[_Iterable[int]] = ..., recoveries: _Optional[_Iterable[_Union[RecoverNodeResponse, _Mapping]]] = ...) -> None: ...

class RecoverNodeRequest(_message.Message):
    __slots__ = ("node_id", "accept_data_loss", "lost_node_ids", "lost_zones", "allow_single_voter")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_DATA_LOSS_FIELD_NUMBER: _ClassVar[int]
    LOST_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    LOST_ZONES_FIELD_NUMBER: _ClassVar[int]
    ALLOW_SINGLE_VOTER_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    accept_data_loss: bool
    lost_node_ids: _containers.RepeatedScalarFieldContainer[int]
    lost_zones: _containers.RepeatedScalarFieldContainer[str]
    allow_single_voter: bool
    def __init__(self, node_id: _Optional[int] = ..., accept_data_loss: bool = ..., lost_node_ids: _Optional[_Iterable[int]] = ..., lost_zones: _Optional[_Iterable[str]] = ..., allow_single_voter: bool = ...) -> None: ...

class RecoverNodeResponse(_message.Message):
    __slots__ = ("groups", "lost_node_ids", "tenants", "remaining_groups", "earlier_losses", "unfinished", "may_lack_tenants", "last_known_tenant", "omitted_changes")
    class Group(_message.Message):
        __slots__ = ("id", "source_node_id")
        ID_FIELD_NUMBER: _ClassVar[int]
        SOURCE_NODE_ID_FIELD_NUMBER: _ClassVar[int]
        id: int
        source_node_id: int
        def __init__(self, id: _Optional[int] = ..., source_node_id: _Optional[int] = ...) -> None: ...
    class Tenant(_message.Message):
        __slots__ = ("name", "group_id", "end_offset", "log_epoch")
        NAME_FIELD_NUMBER: _ClassVar[int]
        GROUP_ID_FIELD_NUMBER: _ClassVar[int]
        END_OFFSET_FIELD_NUMBER: _ClassVar[int]
        LOG_EPOCH_FIELD_NUMBER: _ClassVar[int]
        name: str
        group_id: int
        end_offset: int
        log_epoch: int
        def __init__(self, name: _Optional[str] = ..., group_id: _Optional[int] = ..., end_offset: _Optional[int] = ..., log_epoch: _Optional[int] = ...) -> None: ...
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    LOST_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_GROUPS_FIELD_NUMBER: _ClassVar[int]
    EARLIER_LOSSES_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_FIELD_NUMBER: _ClassVar[int]
    MAY_LACK_TENANTS_FIELD_NUMBER: _ClassVar[int]
    LAST_KNOWN_TENANT_FIELD_NUMBER: _ClassVar[int]
    OMITTED_CHANGES_FIELD_NUMBER: _ClassVar[int]
    groups: _containers.RepeatedCompositeFieldContainer[RecoverNodeResponse.Group]
    lost_node_ids: _containers.RepeatedScalarFieldContainer[int]
    tenants: _containers.RepeatedCompositeFieldContainer[RecoverNodeResponse.Tenant]
    remaining_groups: _containers.RepeatedCompositeFieldContainer[RecoverNodeResponse.Group]
    earlier_losses: _containers.RepeatedCompositeFieldContainer[RecoverNodeResponse.Tenant]
    unfinished: bool
    may_lack_tenants: bool
    last_known_tenant: str
    omitted_changes: _containers.RepeatedCompositeFieldContainer[OmittedChange]
    def __init__(self, groups: _Optional[_Iterable[_Union[RecoverNodeResponse.Group, _Mapping]]] = ..., lost_node_ids: _Optional[_Iterable[int]] = ..., tenants: _Optional[_Iterable[_Union[RecoverNodeResponse.Tenant, _Mapping]]] = ..., remaining_groups: _Optional[_Iterable[_Union[RecoverNodeResponse.Group, _Mapping]]] = ..., earlier_losses: _Optional[_Iterable[_Union[RecoverNodeResponse.Tenant, _Mapping]]] = ..., unfinished: bool = ..., may_lack_tenants: bool = ..., last_known_tenant: _Optional[str] = ..., omitted_changes: _Optional[_Iterable[_Union[OmittedChange, _Mapping]]] = ...) -> None: ...

class OmittedChange(_message.Message):
    __slots__ = ("tenant", "deletion", "hold_release", "lower_retention", "trim_offset")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    DELETION_FIELD_NUMBER: _ClassVar[int]
    HOLD_RELEASE_FIELD_NUMBER: _ClassVar[int]
    LOWER_RETENTION_FIELD_NUMBER: _ClassVar[int]
    TRIM_OFFSET_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    deletion: bool
    hold_release: bool
    lower_retention: bool
    trim_offset: int
    def __init__(self, tenant: _Optional[str] = ..., deletion: bool = ..., hold_release: bool = ..., lower_retention: bool = ..., trim_offset: _Optional[int] = ...) -> None: ...

class CheckSafeToStopResponse(_message.Message):
    __slots__ = ("safe", "reasons")
    SAFE_FIELD_NUMBER: _ClassVar[int]
    REASONS_FIELD_NUMBER: _ClassVar[int]
    safe: bool
    reasons: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, safe: bool = ..., reasons: _Optional[_Iterable[str]] = ...) -> None: ...

class AddGroupsRequest(_message.Message):
    __slots__ = ("count",)
    COUNT_FIELD_NUMBER: _ClassVar[int]
    count: int
    def __init__(self, count: _Optional[int] = ...) -> None: ...

class TransferLeaderRequest(_message.Message):
    __slots__ = ("group_id", "node_id")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    node_id: int
    def __init__(self, group_id: _Optional[int] = ..., node_id: _Optional[int] = ...) -> None: ...

class CreateTokenRequest(_message.Message):
    __slots__ = ("tenant", "scopes", "lifetime", "subject")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    SCOPES_FIELD_NUMBER: _ClassVar[int]
    LIFETIME_FIELD_NUMBER: _ClassVar[int]
    SUBJECT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    scopes: _containers.RepeatedScalarFieldContainer[str]
    lifetime: _duration_pb2.Duration
    subject: str
    def __init__(self, tenant: _Optional[str] = ..., scopes: _Optional[_Iterable[str]] = ..., lifetime: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., subject: _Optional[str] = ...) -> None: ...

class CreateTokenResponse(_message.Message):
    __slots__ = ("token", "token_id", "expire_time")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TOKEN_ID_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    token: str
    token_id: str
    expire_time: _timestamp_pb2.Timestamp
    def __init__(self, token: _Optional[str] = ..., token_id: _Optional[str] = ..., expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class ListTokensRequest(_message.Message):
    __slots__ = ("tenant", "page_size", "page_token")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    page_size: int
    page_token: str
    def __init__(self, tenant: _Optional[str] = ..., page_size: _Optional[int] = ..., page_token: _Optional[str] = ...) -> None: ...

class ListTokensResponse(_message.Message):
    __slots__ = ("tokens", "next_page_token", "omitted_expire_time")
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    OMITTED_EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    tokens: _containers.RepeatedCompositeFieldContainer[Token]
    next_page_token: str
    omitted_expire_time: _timestamp_pb2.Timestamp
    def __init__(self, tokens: _Optional[_Iterable[_Union[Token, _Mapping]]] = ..., next_page_token: _Optional[str] = ..., omitted_expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class Token(_message.Message):
    __slots__ = ("token_id", "subject", "tenant", "scopes", "issue_time", "expire_time", "revoked", "key_id")
    TOKEN_ID_FIELD_NUMBER: _ClassVar[int]
    SUBJECT_FIELD_NUMBER: _ClassVar[int]
    TENANT_FIELD_NUMBER: _ClassVar[int]
    SCOPES_FIELD_NUMBER: _ClassVar[int]
    ISSUE_TIME_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    REVOKED_FIELD_NUMBER: _ClassVar[int]
    KEY_ID_FIELD_NUMBER: _ClassVar[int]
    token_id: str
    subject: str
    tenant: str
    scopes: _containers.RepeatedScalarFieldContainer[str]
    issue_time: _timestamp_pb2.Timestamp
    expire_time: _timestamp_pb2.Timestamp
    revoked: bool
    key_id: str
    def __init__(self, token_id: _Optional[str] = ..., subject: _Optional[str] = ..., tenant: _Optional[str] = ..., scopes: _Optional[_Iterable[str]] = ..., issue_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., revoked: bool = ..., key_id: _Optional[str] = ...) -> None: ...

class RevokeTokenRequest(_message.Message):
    __slots__ = ("token_id", "force")
    TOKEN_ID_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    token_id: str
    force: bool
    def __init__(self, token_id: _Optional[str] = ..., force: bool = ...) -> None: ...

class RevokeTokenResponse(_message.Message):
    __slots__ = ("unconfirmed_node_ids",)
    UNCONFIRMED_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    unconfirmed_node_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, unconfirmed_node_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class SetFaultsRequest(_message.Message):
    __slots__ = ("fsync_delay", "fsync_stall", "disk_stall", "disk_bandwidth", "partition", "partition_node_ids", "fsync_error", "disk_full", "clock_offset", "archive_outage", "archive_errors", "synthetic_keys")
    class SyntheticKeysEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    FSYNC_DELAY_FIELD_NUMBER: _ClassVar[int]
    FSYNC_STALL_FIELD_NUMBER: _ClassVar[int]
    DISK_STALL_FIELD_NUMBER: _ClassVar[int]
    DISK_BANDWIDTH_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PARTITION_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    FSYNC_ERROR_FIELD_NUMBER: _ClassVar[int]
    DISK_FULL_FIELD_NUMBER: _ClassVar[int]
    CLOCK_OFFSET_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_OUTAGE_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_ERRORS_FIELD_NUMBER: _ClassVar[int]
    SYNTHETIC_KEYS_FIELD_NUMBER: _ClassVar[int]
    fsync_delay: _duration_pb2.Duration
    fsync_stall: bool
    disk_stall: bool
    disk_bandwidth: int
    partition: bool
    partition_node_ids: _containers.RepeatedScalarFieldContainer[int]
    fsync_error: bool
    disk_full: bool
    clock_offset: _duration_pb2.Duration
    archive_outage: bool
    archive_errors: bool
    synthetic_keys: _containers.ScalarMap[str, int]
    def __init__(self, fsync_delay: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., fsync_stall: bool = ..., disk_stall: bool = ..., disk_bandwidth: _Optional[int] = ..., partition: bool = ..., partition_node_ids: _Optional[_Iterable[int]] = ..., fsync_error: bool = ..., disk_full: bool = ..., clock_offset: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., archive_outage: bool = ..., archive_errors: bool = ..., synthetic_keys: _Optional[_Mapping[str, int]] = ...) -> None: ...
