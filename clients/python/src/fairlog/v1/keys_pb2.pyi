from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ClusterKey(_message.Message):
    __slots__ = ("key_id", "state", "node_ids", "last_use_time", "last_token_id")
    KEY_ID_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    LAST_USE_TIME_FIELD_NUMBER: _ClassVar[int]
    LAST_TOKEN_ID_FIELD_NUMBER: _ClassVar[int]
    key_id: str
    state: str
    node_ids: _containers.RepeatedScalarFieldContainer[int]
    last_use_time: _timestamp_pb2.Timestamp
    last_token_id: str
    def __init__(self, key_id: _Optional[str] = ..., state: _Optional[str] = ..., node_ids: _Optional[_Iterable[int]] = ..., last_use_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., last_token_id: _Optional[str] = ...) -> None: ...

class ListClusterKeysRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListClusterKeysResponse(_message.Message):
    __slots__ = ("keys", "silent_node_ids")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    SILENT_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedCompositeFieldContainer[ClusterKey]
    silent_node_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, keys: _Optional[_Iterable[_Union[ClusterKey, _Mapping]]] = ..., silent_node_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class ChangeClusterKeyRequest(_message.Message):
    __slots__ = ("key_id", "down_node_ids", "force")
    KEY_ID_FIELD_NUMBER: _ClassVar[int]
    DOWN_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    key_id: str
    down_node_ids: _containers.RepeatedScalarFieldContainer[int]
    force: bool
    def __init__(self, key_id: _Optional[str] = ..., down_node_ids: _Optional[_Iterable[int]] = ..., force: bool = ...) -> None: ...

class ChangeClusterKeyResponse(_message.Message):
    __slots__ = ("unconfirmed_node_ids",)
    UNCONFIRMED_NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    unconfirmed_node_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, unconfirmed_node_ids: _Optional[_Iterable[int]] = ...) -> None: ...
