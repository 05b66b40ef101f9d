"""Batches point appends on the AppendStream of one node."""

import asyncio
import contextlib
import copy
from collections import OrderedDict

import grpc

from fairlog._append import Append
from fairlog._call import CANCELED, TOKEN_REASONS, AttemptError
from fairlog._errors import create_refusal
from fairlog._node import Lane, Node
from fairlog._tasks import handle_cancellation
from fairlog._types import AppendResult
from fairlog.v1 import log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import NOT_STORED, UNKNOWN, Failure, Reason

INITIAL_WINDOW_BYTES = 256 << 10
MAX_BATCH_BYTES = 512 << 10  # With one more append, a batch stays below the node's limit of 1 MiB.
MAX_OVERHEAD_BYTES = 768  # Of an append's tenant, keys and other fields, beyond its cost.
# A node refuses the appends of an ended token for twice this long before it ends their stream. After a pause of this
# length the client checks the token itself, so that no append meets the end and gets an unknown outcome.
MAX_UNCHECKED_PAUSE = 0.5

_PREDECESSOR_NOT_SENT = create_refusal(Reason.PREDECESSOR_MISSING, "the writer's previous append was not stored")
_TOKEN_REPLACED = create_refusal(Reason.UNAUTHENTICATED, "the stream's token is no longer valid")
_LEADER_REPLACED = create_refusal(Reason.NOT_LEADER, "the stream's node is no longer a leader")
WINDOW_FULL = create_refusal(Reason.THROTTLED, "the tenant is over its share, and its appends wait in the client")
WINDOW_FULL.retry_after.FromMilliseconds(100)


class _Window:
    """Limits the cost of a tenant's unanswered appends to what the leader grants. The excess waits in `queue`."""

    __slots__ = ("limit_bytes", "queue", "used_bytes")

    def __init__(self) -> None:
        self.limit_bytes = INITIAL_WINDOW_BYTES
        self.used_bytes = 0
        self.queue: OrderedDict[Send, None] = OrderedDict()

    def is_reduced(self) -> bool:
        return self.limit_bytes < INITIAL_WINDOW_BYTES


class Send:
    """One transmission of an append. `answer` is canceled once nobody waits for it."""

    __slots__ = ("answer", "append", "predecessor", "request_id", "stream", "submit_time", "window")

    def __init__(self, stream: "AppendStream", window: _Window, append: Append, predecessor: "Send | None") -> None:
        self.stream = stream
        self.window = window
        self.append = append
        self.predecessor = predecessor
        self.submit_time = stream.loop.time()
        self.request_id = 0  # Until it is written.
        self.answer: asyncio.Future[AppendResult | Failure] = stream.loop.create_future()

    async def wait_for_result(self) -> AppendResult:
        """Return the result, or raise `AttemptError`. A cancellation withdraws the send."""
        try:
            answer = await self.answer
        except asyncio.CancelledError:
            if not self.request_id and self.window.is_reduced():
                self.append.abort_failure = self.append.abort_failure or WINDOW_FULL
            self.withdraw()
            raise
        if isinstance(answer, Failure):
            raise AttemptError(answer, self.stream.token)
        return answer

    def is_overdue(self, now: float) -> bool:
        """Report whether half of the time has passed. A backlog would otherwise end each send as unknown."""
        return self.append.get_remaining_time(now) < now - self.submit_time

    def withdraw(self) -> None:
        """Remove the send from its queue, unless it has been written."""
        self.window.queue.pop(self, None)
        self.predecessor = None

    def set_answer(self, answer: AppendResult | Failure) -> None:
        if not self.answer.done():
            self.answer.set_result(answer)


class AppendStream:
    """One AppendStream RPC. The appends that arrive during a write share the next message."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self.loop = asyncio.get_running_loop()
        self.token: str | None = None
        self.is_open = True
        self._windows: dict[str, _Window] = {}
        self._ready_windows: OrderedDict[_Window, None] = OrderedDict()  # Those that may have an append to write.
        self._wakeup = asyncio.Event()
        self._in_flight: dict[int, Send] = {}
        self._last_request_id = 0
        handle_cancellation(node.session.start_task(self._run_stream()), lambda: self._close_queues(CANCELED))

    def submit_append(self, append: Append, predecessor: Send | None = None) -> Send:
        """Queue `append` behind the others of its tenant. It is stored only if `predecessor` stores its own append."""
        window = self._windows.get(append.tenant) or self._windows.setdefault(append.tenant, _Window())
        send = Send(self, window, append, predecessor)
        window.queue[send] = None
        self._ready_windows[window] = None
        self._wakeup.set()
        return send

    def leave_node(self) -> None:
        """Redirect the unsent appends. The node answers those in flight, and then ends the stream."""
        self._close_queues(_LEADER_REPLACED)

    async def _run_stream(self) -> None:
        failure = Failure(outcome=UNKNOWN, reason=Reason.CONNECTION_LOST, message="the append stream has ended")
        try:
            channel = await self.node.connect_channel(Lane.MAIN)
            self.token = self.node.session.fetch_token()
            rpc = log_pb2_grpc.LogServiceStub(channel).AppendStream(metadata=self.node.create_metadata(self.token))
            sender = self.node.session.start_task(self._send_batches(rpc))
            watcher = self.node.session.start_task(self.node.session.watch_token_key(self.token, self._replace_stream))
            try:
                while (batch := await rpc.read()) is not grpc.aio.EOF:
                    self._apply_results(batch)
            finally:
                sender.cancel()
                watcher.cancel()
                rpc.cancel()
        except grpc.aio.AioRpcError as error:
            failure = self.node.convert_error(Lane.MAIN, error)
        except AttemptError as error:
            failure = error.failure
        finally:
            # A node's final refusal covers the appends that it has not answered, but gRPC may have dropped answers.
            failure = copy.copy(failure)
            failure.outcome = UNKNOWN
            for send in self._in_flight.values():
                send.set_answer(failure)
            self._in_flight.clear()
            unsent_failure = Failure(outcome=NOT_STORED, reason=failure.reason, message=failure.message)
            if failure.HasField("retry_after"):
                unsent_failure.retry_after.CopyFrom(failure.retry_after)
            self._close_queues(unsent_failure)

    def _close_queues(self, failure: Failure) -> None:
        self.is_open = False
        self._wakeup.set()
        for window in self._windows.values():
            for send in window.queue:
                send.set_answer(failure)
            window.queue.clear()

    async def _send_batches(self, rpc: grpc.aio.StreamStreamCall) -> None:
        with contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):  # The reader gets the status.
            await rpc.initial_metadata()  # The node has accepted or refused the stream.
            write_time = self.loop.time()
            while self.is_open and not rpc.done():
                batch = self._take_batch()
                if batch.appends:
                    write_time = self.loop.time()
                    await rpc.write(batch)
                else:
                    self._wakeup.clear()
                    await self._wakeup.wait()
                    if self.loop.time() - write_time > MAX_UNCHECKED_PAUSE:
                        self._check_token()
            await rpc.done_writing()

    def _take_batch(self) -> log_pb2.AppendBatch:
        """Move appends that their windows have room for into a message. Tenants take turns at a full message."""
        batch, batch_bytes = log_pb2.AppendBatch(), 0
        requests, now = batch.appends, self.loop.time()
        while self._ready_windows:
            window, _ = self._ready_windows.popitem(last=False)
            while window.queue:
                send = next(iter(window.queue))
                append = send.append
                if window.used_bytes and window.used_bytes + append.cost > window.limit_bytes:
                    break
                if batch_bytes >= MAX_BATCH_BYTES:
                    self._ready_windows[window] = None
                    return batch
                predecessor = send.predecessor
                send.withdraw()
                if append.result:  # An earlier send was answered late, as on a slow uplink.
                    send.set_answer(append.result)
                elif predecessor and not predecessor.request_id:
                    send.set_answer(_PREDECESSOR_NOT_SENT)
                elif window.is_reduced() and append.attempt_deadline and send.is_overdue(now):
                    send.set_answer(WINDOW_FULL)
                if send.answer.done():
                    continue
                requests.append(append.prepare_request(now))
                request = requests[-1]
                self._last_request_id += 1
                request.request_id = send.request_id = self._last_request_id
                if predecessor:
                    request.after_request_id = predecessor.request_id
                    if isinstance(key := predecessor.append.key, str):
                        request.after_key = key
                    else:
                        request.binary_after_key = key
                self._in_flight[send.request_id] = send
                append.open_send_count += 1
                window.used_bytes += append.cost
                batch_bytes += append.cost + MAX_OVERHEAD_BYTES
        return batch

    def _apply_results(self, batch: log_pb2.AppendResultBatch) -> None:
        self.node.record_response()
        depends_on_token = False
        for result in batch.results:
            send = self._in_flight.pop(result.request_id)
            append, window = send.append, send.window
            window.used_bytes -= append.cost
            answer = append.apply_result(result)
            if isinstance(answer, Failure):
                append.record_answer(answer)
                depends_on_token = depends_on_token or answer.reason in TOKEN_REASONS
                if answer.reason == Reason.THROTTLED:
                    window.limit_bytes = 0
            elif not answer.duplicate:  # The window at most doubles in a round trip.
                window.limit_bytes = min(result.window_bytes or INITIAL_WINDOW_BYTES, window.limit_bytes + append.cost)
            send.set_answer(answer)
            if window.queue:
                self._ready_windows[window] = None
                self._wakeup.set()
        if depends_on_token:
            self._check_token()

    def _check_token(self) -> None:
        if self.node.session.is_token_replaced(self.token):
            self._replace_stream()

    def _replace_stream(self) -> None:
        self._close_queues(_TOKEN_REPLACED)  # The node answers the appends in flight, and then ends the stream.
