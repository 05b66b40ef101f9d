"""The connections to one node."""

import asyncio
import contextlib
import enum
import logging
import math
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from fairlog._call import AttemptError, Call, find_failure, is_bare_refusal, is_other_service
from fairlog._errors import create_refusal
from fairlog._fork import fork_guard
from fairlog._tasks import start_task
from fairlog.v1.cluster_pb2 import GetRoutesRequest, GetRoutesResponse
from fairlog.v1.failure_pb2 import UNKNOWN, Failure, Reason

Result = TypeVar("Result")
Response = TypeVar("Response", bound=Message)

CONNECT_POLL_INTERVAL = 0.005
LOOKUP_TIMEOUT = 5.0
REDIAL_DELAY = 1.0  # A connection to another service is replaced after this time.
TOKEN_KEY_CHECK_INTERVAL = 5.0
MAX_RPC_TIMEOUT = 86_400.0
MAX_TOKEN_BYTES = 4096  # gRPC would refuse a much longer one with a status that looks temporary.

_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 128 << 20),  # The page of the largest append has about 100 MiB.
    ("grpc.use_local_subchannel_pool", 1),  # Each channel has a connection of its own.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.dns_min_time_between_resolutions_ms", 500),  # The default keeps a node's previous IP address for 30 s.
    ("grpc.client_idle_timeout_ms", 30_000),  # A search connects to every replica, and nodes limit their connections.
    # Pings replace a half-open connection.
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """Drop two harmless errors of grpc.aio in a process that has several event loops, as beside a blocking client.

    All loops wait on one socket. The loop that reads its byte delivers every event, and each other loop logs a
    `BlockingIOError`. The last event of a canceled RPC can also arrive after its loop has closed.
    """
    error = record.exc_info[1] if record.exc_info else None
    is_harmless = isinstance(error, BlockingIOError) or str(error) == "Event loop is closed"
    return not (is_harmless and "PollerCompletionQueue._handle_events" in record.getMessage())


logging.getLogger("asyncio").addFilter(_is_worth_logging)


def cancel_rpc(rpc: Any) -> None:
    """Cancel only the native call. grpc.aio leaks the memory of each operation whose task is canceled."""
    rpc._cython_call.cancel("the attempt has ended")


class Lane(enum.Enum):
    """A node has a connection for each lane, so that large messages do not delay small ones."""

    MAIN = enum.auto()
    UPLOAD = enum.auto()
    READ = enum.auto()
    TAIL = enum.auto()  # A node closes the connection of a consumer that stops reading.


@dataclass
class Session:
    """What the parts of one client share."""

    get_token: Callable[[], str]
    credentials: grpc.ChannelCredentials | None
    cluster_id: str = ""  # Empty until a node has named it.
    node_count: int = 0  # Of the addresses that the cluster advertises.
    refusing_nodes: set["Node"] = field(default_factory=set)  # Have given a bare refusal since the last unary success.
    tasks: set[asyncio.Task[Any]] = field(default_factory=set)

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run `coroutine` until it ends or the client closes."""
        return start_task(coroutine, self.tasks)

    def fetch_token(self) -> str:
        """Return the current token. An exception of `get_token` refuses the attempt."""
        try:
            token = self.get_token().strip()
        except Exception as error:
            raise AttemptError(create_refusal(Reason.UNAUTHENTICATED, f"get_token raised {error!r}")) from error
        if not (len(token) <= MAX_TOKEN_BYTES and token.isascii() and token.isprintable()):
            message = f"token has {len(token)} characters, expected at most {MAX_TOKEN_BYTES} of printable ASCII"
            raise AttemptError(create_refusal(Reason.UNAUTHENTICATED, message))
        return token

    def is_token_replaced(self, token: str | None) -> bool:
        try:
            return token is not None and self.fetch_token() != token
        except AttemptError:
            return False

    async def watch_token_key(self, stream_token: str, replace_stream: Callable[[], None]) -> None:
        """Call `replace_stream` once the current token has another cluster key than `stream_token`.

        An open stream would otherwise keep its key in use, and `fairlog key retire` would refuse that key.
        """
        while True:
            await asyncio.sleep(TOKEN_KEY_CHECK_INTERVAL)
            with contextlib.suppress(AttemptError):
                header, dot, _ = self.fetch_token().partition(".")  # The header of a JWT names its key.
                if dot and not stream_token.startswith(header + dot):
                    break
        replace_stream()


class Node:
    """One address. Its channels are created on first use."""

    def __init__(self, session: Session, address: str) -> None:
        self.session = session
        self.address = address
        self.id = 0  # Of the node that should answer. 0 for an endpoint that is no node's address.
        self.calls: set[Call] = set()  # Those whose current attempt waits for this node.
        self.watcher: asyncio.Task[None] | None = None
        self.response_time = -math.inf
        self._channels: dict[Lane, grpc.aio.Channel] = {}
        self._redials: dict[Lane, asyncio.Task[None]] = {}

    def create_metadata(self, token: str, *, is_for_any_node: bool = False) -> tuple[tuple[str, str], ...]:
        """Name the recipient of a call. Any other node refuses it and closes the connection, so gRPC dials again."""
        metadata = {
            "authorization": f"Bearer {token}",
            "fairlog-no-forward": "1",
            "fairlog-cluster-id": self.session.cluster_id,
            "fairlog-node-id": "" if is_for_any_node or not self.id else str(self.id),
        }
        return tuple((key, value) for key, value in metadata.items() if value)

    def record_response(self) -> None:
        self.response_time = asyncio.get_running_loop().time()

    async def connect_channel(self, lane: Lane) -> grpc.aio.Channel:
        """Return a channel that has a connection. A failure to connect is a refusal, because nothing was sent."""
        while (state := self._get_channel(lane).get_state(try_to_connect=True)) != grpc.ChannelConnectivity.READY:
            if state in (grpc.ChannelConnectivity.TRANSIENT_FAILURE, grpc.ChannelConnectivity.SHUTDOWN):
                raise AttemptError(create_refusal(Reason.UNAVAILABLE, f"no connection to node {self.address}"))
            # wait_for_state_change would leave a watcher in gRPC for each attempt that ends first.
            await asyncio.sleep(CONNECT_POLL_INTERVAL)
        return self._get_channel(lane)

    def convert_error(self, lane: Lane, error: grpc.aio.AioRpcError) -> Failure:
        """Return the failure of an RPC on `lane`. If another service has the address, the node is unreachable."""
        is_unreachable = is_other_service(error)
        if self.id and is_bare_refusal(error):  # A proxy would refuse the token at a second node too.
            self.session.refusing_nodes.add(self)
            is_unreachable = len(self.session.refusing_nodes) < min(2, self.session.node_count)
        if not is_unreachable:
            return find_failure(error)
        if lane not in self._redials or self._redials[lane].done():
            self._redials[lane] = self.session.start_task(self._discard_channel(lane))
        message = f"the server at {self.address} is not a fairlog node: {error.details()}"
        return Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message=message)

    async def _discard_channel(self, lane: Lane) -> None:
        """Make the next call of `lane` look the name up again, which can lead to the node by then."""
        await asyncio.sleep(REDIAL_DELAY)
        if channel := self._channels.pop(lane, None):
            channel._channel.close()  # `channel.close` would raise CancelledError in the tasks of its calls.
            fork_guard.record_close(channel)

    def _get_channel(self, lane: Lane) -> grpc.aio.Channel:
        if lane not in self._channels:
            if credentials := self.session.credentials:
                self._channels[lane] = grpc.aio.secure_channel(self.address, credentials, _CHANNEL_OPTIONS)
            else:
                self._channels[lane] = grpc.aio.insecure_channel(self.address, _CHANNEL_OPTIONS)
            # From grpcio 1.83 on, this method also gives each call a done callback. That reference cycle would keep an
            # idle connection open until a garbage collection.
            attributes = vars(self._channels[lane])
            attributes["_register_call"] = attributes.get("_active_calls", set()).add
            fork_guard.record_open(self._channels[lane])
        return self._channels[lane]

    async def invoke_method(
        self, lane: Lane, method: str, request: Message, response_type: type[Response], time_limit: float
    ) -> Response:
        """Perform one unary RPC, or raise `AttemptError`."""
        token = self.session.fetch_token()
        invoke = self._get_channel(lane).unary_unary(method, type(request).SerializeToString, response_type.FromString)
        metadata = self.create_metadata(token, is_for_any_node=isinstance(request, GetRoutesRequest))
        rpc = invoke(request, timeout=min(time_limit, MAX_RPC_TIMEOUT), metadata=metadata)
        try:
            # grpc.aio leaks the native memory of a call whose task is canceled, which `cancel` and `await` would do.
            await asyncio.wait([rpc._call_response])
            response: Response = await rpc
        except asyncio.CancelledError:
            cancel_rpc(rpc)
            raise
        except grpc.aio.AioRpcError as error:
            raise AttemptError(self.convert_error(lane, error), token) from None
        self.record_response()
        self.session.refusing_nodes.clear()
        return response

    async def fetch_routes(self, tenants: list[str], *, local_only: bool = True) -> GetRoutesResponse | AttemptError:
        """Call GetRoutes. The error is returned, so that a task with this call may be left unawaited."""
        request = GetRoutesRequest(tenants=tenants, local_only=local_only)
        method = "/fairlog.v1.ClusterService/GetRoutes"
        try:
            return await self.invoke_method(Lane.MAIN, method, request, GetRoutesResponse, LOOKUP_TIMEOUT)
        except AttemptError as error:
            return error

    async def close_channels(self) -> None:
        while self._channels:  # Even a closed channel keeps the thread of grpc.aio running.
            _, channel = self._channels.popitem()
            await channel.close()
            fork_guard.record_close(channel)
