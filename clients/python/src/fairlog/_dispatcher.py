"""Runs the attempts of every kind of call."""

import asyncio
import copy
import math
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar

from google.protobuf.message import Message

from fairlog._append import Append
from fairlog._append_stream import AppendStream
from fairlog._call import ROUTING_REASONS, TOKEN_REASONS, TRANSIENT_REASONS, AttemptError, Call
from fairlog._errors import create_refusal
from fairlog._fork import fork_guard
from fairlog._node import Lane, Node, Response, Result, Session
from fairlog._router import Router
from fairlog._tasks import start_task
from fairlog._types import AppendResult
from fairlog._upload import Uploader
from fairlog.v1.failure_pb2 import NOT_STORED, Failure, Reason

CallType = TypeVar("CallType", bound=Call)

MAX_HINT_COUNT = 2  # Later redirects are verified by a search and paced, which ends cycles of stale hints.
MAX_TOKEN_COUNT = 8  # Makes a refusal final although get_token returns a new token each time.
RETRY_DELAY = 0.02
HEALTHY_SEND_DURATION = 1.0  # A send that has lasted this long, such as a tail's, resets both counts.
ARMING_INTERVAL = 0.25

CLOSED = create_refusal(Reason.UNAVAILABLE, "the client is closed")


class Dispatcher:
    def __init__(self, session: Session, endpoints: Sequence[str]) -> None:
        self.session = session
        self.is_closed = False
        self.close_callbacks: set[Callable[[], object]] = set()
        """End the waits of callers that are between two calls."""
        self._router = Router(session, endpoints)
        self._calls: set[Call] = set()
        self._callers: set[asyncio.Task[Any]] = set()
        self._arming_timer: asyncio.TimerHandle | None = None
        self._streams: dict[Node, AppendStream] = {}
        self._uploader = Uploader()
        self._loop: asyncio.AbstractEventLoop | None = None

    def bind_loop(self) -> asyncio.AbstractEventLoop:
        """Return the running event loop, which must be that of the client's first call."""
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            fork_guard.check_process()
            if self._loop:
                raise RuntimeError(
                    "the AsyncClient belongs to another event loop: create one for each loop, or use fairlog.Client"
                )
            self._loop = loop
        return loop

    async def run_call(self, call: CallType, send: Callable[[CallType, Node], Awaitable[Result]]) -> Result:
        """Await `send` at the tenant's leader until it returns, or raise the `FairlogError` that ends `call`."""
        loop, router = self.bind_loop(), self._router
        now = loop.time()
        deadline = now + call.timeout
        call.attempt_deadline = min(now + call.attempt_timeout, deadline)
        attempt_count, redirect_count, token_count, delay = 1, 0, 0, 0.0
        last_failure: Failure | None = None
        self._calls.add(call)
        try:
            while not self.is_closed:
                node = token = call.abort_failure = None
                try:
                    async with self._create_timeout(loop, call.attempt_deadline, now) as call.timeout_scope:
                        if delay:
                            await asyncio.sleep(delay)
                        if not call.tenant:
                            node = await router.locate_any_node()
                            router.watch_call(call, node)
                            return await send(call, node)
                        call.route, node = await router.locate_leader(call.tenant)
                        call.tenant_id = call.tenant_id or call.route.tenant_id
                        router.watch_call(call, node)
                        return await send(call, node)
                except AttemptError as error:
                    failure, token = error.failure, error.token
                except TimeoutError:
                    failure = call.abort_failure or _describe_timeout(call, node, last_failure)
                finally:
                    call.timeout_scope = None
                    if node:
                        node.calls.discard(call)
                if self.is_closed:
                    break

                start_time, now, last_failure = now, loop.time(), failure
                if now - start_time - delay > HEALTHY_SEND_DURATION:
                    redirect_count = token_count = 0
                is_redirect = self._update_route(call, node, failure, follows_hint=redirect_count < MAX_HINT_COUNT)
                if not is_redirect and failure.reason in TOKEN_REASONS and self.session.is_token_replaced(token):
                    token_count += 1
                    if is_redirect := token_count <= MAX_TOKEN_COUNT:
                        # The call can end before its next send, and no node has refused the current token.
                        failure = last_failure = copy.copy(failure)
                        failure.reason = Reason.UNAVAILABLE
                if not is_redirect and failure.reason not in TRANSIENT_REASONS:
                    raise call.create_error(failure)

                delay = failure.retry_after.ToNanoseconds() / 1e9
                if not delay and (redirect_count >= MAX_HINT_COUNT or failure.reason == Reason.INTERNAL):
                    delay = RETRY_DELAY
                redirect_count += 1
                is_refused = failure.outcome == NOT_STORED or not call.open_send_count
                if not (is_redirect and is_refused and now < call.attempt_deadline):
                    attempt_count += 1
                    call.attempt_deadline = min(now + delay + call.attempt_timeout, deadline)
                if attempt_count > call.max_attempts or now + delay >= deadline:
                    raise call.create_error(failure)
            raise call.create_error(CLOSED)
        finally:
            self._calls.discard(call)

    def _create_timeout(self, loop: asyncio.AbstractEventLoop, deadline: float, now: float) -> asyncio.Timeout:
        """Return the scope of an attempt. Most end long before a distant deadline, so its timer is armed later."""
        if deadline < now + 2 * ARMING_INTERVAL:
            return asyncio.timeout_at(deadline)
        if not self._arming_timer:
            self._arming_timer = loop.call_later(ARMING_INTERVAL, self._arm_timeouts)
        return asyncio.timeout_at(None)

    def _arm_timeouts(self) -> None:
        self._arming_timer = None
        for call in self._calls:
            if call.timeout_scope and call.timeout_scope.when() is None and call.attempt_deadline != math.inf:
                call.timeout_scope.reschedule(call.attempt_deadline)

    def _update_route(self, call: Call, node: Node | None, failure: Failure, *, follows_hint: bool) -> bool:
        """Apply the failure of `call` at `node` to its route, and report whether it is a redirect."""
        if not call.tenant:
            if node and failure.reason in TRANSIENT_REASONS:
                self._router.skip_node(node)
        elif node and failure.reason in ROUTING_REASONS:
            self._router.apply_failure(call.route, node, failure, follows_hint=follows_hint)
        elif node and failure.reason == Reason.TIMEOUT:
            self._router.start_search(call.route)  # A short attempt ends before a silent node is probed.
        elif node and failure.reason == Reason.TENANT_NOT_FOUND:
            # The cached ID may be that of a deleted tenant whose name is in use again.
            if call.route.tenant_id == call.tenant_id:
                self._router.discard_route(call.route, node)
            if not call.is_pinned and not call.open_send_count:
                call.tenant_id = 0
                return True
        return failure.reason in ROUTING_REASONS or failure.reason == Reason.TENANT_MOVING

    def start_caller(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run a `coroutine` that makes calls. `close` does not cancel it, but waits until it has seen them fail."""
        return start_task(coroutine, self._callers)

    def open_stream(self, node: Node) -> AppendStream:
        """Return the append stream of `node`, which is started if there is none."""
        stream = self._streams.get(node)
        if not stream or not stream.is_open:
            for former_leader in self._streams.keys() - self._router.list_leaders():
                self._streams.pop(former_leader).leave_node()  # Its connection can then become idle.
            stream = self._streams[node] = AppendStream(node)
        return stream

    async def send_append(self, append: Append, node: Node) -> AppendResult:
        if append.is_bulk:
            return await self._uploader.send_append(append, node)
        return await self.open_stream(node).submit_append(append).wait_for_result()

    async def close(self) -> None:
        """End every call with its true outcome, and then the tasks and connections."""
        self.is_closed = True
        for callback in list(self.close_callbacks):
            callback()
        for call in self._calls:
            call.abort_attempt(CLOSED)
        while self._calls or self._callers:  # noqa: ASYNC110 - Each aborted call ends within a few iterations of the event loop.
            await asyncio.sleep(0)
        while tasks := list(self.session.tasks):
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        for node in list(self._router.nodes.values()):
            await node.close_channels()


async def send_unary(
    call: Call, node: Node, method: str, request: Message, response_type: type[Response], *, has_effect: bool
) -> Response:
    """Send one attempt of a unary method of LogService."""
    lane = Lane.READ if method in ("Read", "ReadStream") else Lane.MAIN
    await node.connect_channel(lane)
    call.open_send_count += has_effect
    try:
        path = f"/fairlog.v1.LogService/{method}"
        return await node.invoke_method(
            lane, path, request, response_type, call.get_remaining_time(asyncio.get_running_loop().time())
        )
    except AttemptError as error:
        if has_effect:
            call.record_answer(error.failure)
        raise


def _describe_timeout(call: Call, node: Node | None, last_failure: Failure | None) -> Failure:
    if node:
        failure = create_refusal(Reason.TIMEOUT, f"node {node.address} did not answer in time")
    else:
        failure = create_refusal(Reason.UNAVAILABLE, f"the leader of tenant {call.tenant!r} was not reached in time")
    if last_failure:
        failure.message += f"; earlier failure: {last_failure.message.rpartition('; earlier failure: ')[2]}"
    return failure
