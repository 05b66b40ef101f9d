"""Pipelines the appends of one tenant in order."""

import asyncio
import contextlib
import heapq
import inspect
import itertools
import math
import weakref
from collections import OrderedDict, deque
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, Self, Unpack

from fairlog._append import Append
from fairlog._append_stream import Send
from fairlog._call import CANCELED, AttemptError
from fairlog._dispatcher import CLOSED, Dispatcher
from fairlog._errors import FairlogError, create_argument_error, create_error, create_refusal
from fairlog._node import Node
from fairlog._tasks import capture_arguments, handle_cancellation
from fairlog._types import AppendOptions, AppendResult, Position, RetryPolicy
from fairlog.v1.failure_pb2 import Failure, Reason

# An epoch that no log has, and an offset that no earlier epoch has.
# The refusal of the first names the current epoch, and that of the second the end of the earlier one.
PROBE_VALUE = 2**64 - 1
MAX_PENDING_BYTES = 64 << 20
# After a failure, the appends in flight have this long to be answered. Their outcomes are unknown otherwise.
DRAIN_TIMEOUT = 1.0

_WRITER_CLOSED = create_refusal(Reason.FAILED_PRECONDITION, "the writer is closed")


@dataclass(eq=False, slots=True)
class _Entry:
    append: Append
    outcome: asyncio.Future[AppendResult]
    send: Send | None = None  # Its link in the current chain.


class AsyncWriter:
    """Stores appends to one tenant in the order in which they were submitted. `AsyncClient.create_writer` makes one.

    Once an append has failed, nothing more is sent: later appends fail with the reason PREDECESSOR_MISSING, and those
    in flight report their own outcomes. To continue, submit them again from the failed one, with the same keys, to a
    new writer. The writer also fails if a recovery has discarded an append that it had acknowledged.
    """

    # Only the first pending append is retried. Each of its sends starts a chain, in which every later append names
    # the send before it, so the leader enforces the order whatever is lost, refused or a duplicate.

    def __init__(self, dispatcher: Dispatcher, tenant: str, max_pending_appends: int, retry: RetryPolicy) -> None:
        if max_pending_appends < 1:
            raise ValueError(f"max_pending_appends is {max_pending_appends}, expected at least 1")
        self._dispatcher = dispatcher
        self._tenant = tenant
        self._max_pending_appends = max_pending_appends
        self._retry = retry
        self._pending: deque[_Entry] = deque()
        self._pending_bytes = 0
        self._chain_end: Send | None = None  # None unless the next append can follow it.
        self._last_result: AppendResult | None = None  # The acknowledged append with the highest offset.
        self._first_error: FairlogError | None = None
        self._submit_error: Exception | None = None  # Of an append that was not issued. It follows all pending ones.
        self._refusal: Failure | None = None  # Of further appends.
        # As of _current_epoch, the positions of this epoch up to this offset had survived. Set by POSITION_DISCARDED.
        self._retained_end = Position()
        self._current_epoch = 0
        self._submission_lock = asyncio.Lock()
        self._submission_indexes = itertools.count(1)
        self._unstarted_submissions: OrderedDict[int, weakref.ref[Coroutine[Any, Any, object]]] = OrderedDict()
        self._turns: list[tuple[int, asyncio.Future[None]]] = []  # A heap by submission index.
        self._turn_waiter_count = 0  # Includes those that have left `_turns`, until they resume.
        self._progress = asyncio.Event()
        self._delivered_count = 0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            await self.close()
        elif issubclass(exception_type, Exception):
            with contextlib.suppress(Exception):
                await self.close()

    @capture_arguments
    def submit(
        self, records: Sequence[bytes], **options: Unpack[AppendOptions]
    ) -> Coroutine[Any, Any, asyncio.Future[AppendResult]]:
        """Issue an append, and return the future of its outcome. Futures complete in order, and need not be awaited.

        It waits only while the writer has `max_pending_appends` or 64 MiB pending. If it raises or is canceled, the
        append was not issued, and has failed the writer. Canceling the future does not cancel the append.
        """
        index = next(self._submission_indexes)
        try:
            submission = self._submit_append(self._create_append(records, options), index)
        except Exception as error:
            submission = self._submit_append(error, index)
        self._unstarted_submissions[index] = weakref.ref(submission)
        return submission

    def _create_append(self, records: Sequence[bytes], options: AppendOptions) -> Append:
        if options.get("after_key") is not None:
            raise create_argument_error("append has an after_key, which the writer sets itself")
        return Append(self._tenant, records, options, self._retry)

    async def _submit_append(self, append: Append | Exception, index: int = 0) -> asyncio.Future[AppendResult]:
        """Issue `append` behind the earlier submissions, or raise the error that has replaced it."""
        self._unstarted_submissions.pop(index, None)
        self._dispatcher.bind_loop()
        try:
            await self._wait_for_turn(index)
            async with self._submission_lock:
                self._check_submissions(index)
                if isinstance(append, Exception):
                    raise append
                while len(self._pending) >= self._max_pending_appends or self._pending_bytes >= MAX_PENDING_BYTES:
                    await self._wait_for_progress()
                return self._issue_append(append)
        except BaseException as error:
            self._record_submit_error(error)
            raise

    async def _wait_for_turn(self, index: int) -> None:
        """Let the submissions before `index` go first if their tasks are scheduled, as by `asyncio.as_completed`.

        It waits for no other, because the caller may await that one only afterwards.
        """
        if self._turn_waiter_count or next(iter(self._unstarted_submissions), index) < index:
            loop = asyncio.get_running_loop()
            turn = loop.create_future()
            heapq.heappush(self._turns, (index, turn))
            loop.call_soon(self._grant_turns, index)
            self._turn_waiter_count += 1
            try:
                await turn
            finally:
                self._turn_waiter_count -= 1

    def _grant_turns(self, last_index: int) -> None:
        while self._turns and self._turns[0][0] <= last_index:
            if not (turn := heapq.heappop(self._turns)[1]).cancelled():
                turn.set_result(None)

    def _check_submissions(self, end_index: float) -> None:
        """Fail the writer if a submission before `end_index` was canceled or dropped before its first step."""
        for index, reference in self._unstarted_submissions.items():
            if index >= end_index or self._refusal:
                break
            if not (submission := reference()) or inspect.getcoroutinestate(submission) == inspect.CORO_CLOSED:
                self._record_submit_error(asyncio.CancelledError("submit has ended before its first step"))

    def _record_submit_error(self, error: BaseException) -> None:
        """Refuse the appends behind one that was not issued."""
        if not self._refusal:
            message = f"the writer's earlier append was not issued: {type(error).__name__}: {error}"
            self._refusal = create_refusal(Reason.PREDECESSOR_MISSING, message)
            self._submit_error = error if isinstance(error, Exception) else create_error(self._refusal)

    def _get_refusal(self) -> Failure | None:
        return CLOSED if self._dispatcher.is_closed else self._refusal

    def _issue_append(self, append: Append) -> asyncio.Future[AppendResult]:
        if refusal := self._get_refusal():
            raise append.create_error(refusal) from self._first_error or self._submit_error
        entry = _Entry(append, asyncio.get_running_loop().create_future())
        self._pending.append(entry)
        self._pending_bytes += append.cost
        if len(self._pending) == 1:
            handle_cancellation(self._dispatcher.start_caller(self._store_appends()), self._abandon_appends)
        self._extend_chain(entry)
        return entry.outcome

    async def flush(self) -> None:
        """Wait for the outcomes of the appends submitted so far, and raise the error of the first that has failed."""
        self._dispatcher.bind_loop()
        await self._wait_for_turn(next(self._submission_indexes))
        async with self._submission_lock:
            self._check_submissions(math.inf)
            submitted_count = self._delivered_count + len(self._pending)
        while self._delivered_count < submitted_count:
            await self._wait_for_progress()
        if error := self._first_error or self._submit_error:
            raise error

    async def close(self) -> None:
        """Refuse further appends, and flush."""
        index = next(self._submission_indexes)
        await self._wait_for_turn(index)
        async with self._submission_lock:
            self._check_submissions(math.inf)
            if next(iter(self._unstarted_submissions), index) < index:
                self._record_submit_error(asyncio.CancelledError("submit was not awaited before close"))
            self._refusal = self._refusal or _WRITER_CLOSED
        await self.flush()

    async def _wait_for_progress(self) -> None:
        self._progress.clear()
        await self._progress.wait()

    async def _store_appends(self) -> None:
        while self._pending:
            append = self._pending[0].append
            try:
                result = append.result
                if not result:
                    result = await self._dispatcher.run_call(self._bind_append(append), self._send_first)
            except FairlogError as error:
                await self._fail_appends(error)
            else:
                self._deliver_first(result)
        self._chain_end = None

    def _bind_append(self, append: Append) -> Append:
        """Make `append` depend on the caller's position and on the writer's acknowledged appends."""
        positions = []
        if (given := append.after_position) and given.offset:
            positions.append(self._update_epoch(given.log_epoch, given.offset))
        if last := self._last_result:
            if not append.is_pinned:
                append.tenant_id, append.is_pinned = last.tenant_id, True
            positions.append(self._update_epoch(last.log_epoch, last.first_offset + last.record_count))
            own_epoch = positions[-1][0]
            # A later epoch of the caller can be another log's, so probes first move the writer's to the current one.
            if given and given.offset and given.log_epoch > own_epoch != self._retained_end.log_epoch:
                is_known = given.log_epoch <= self._current_epoch
                positions = [(own_epoch, PROBE_VALUE) if is_known else (PROBE_VALUE, given.offset)]
        if positions:
            # A request has one position. The earlier epoch with the higher offset fails whenever either one would.
            append.request.after_log_epoch = min(positions[0][0], positions[-1][0])
            append.request.after_offset = max(positions[0][1], positions[-1][1])
        return append

    def _update_epoch(self, log_epoch: int, offset: int) -> tuple[int, int]:
        """Return a position in the latest epoch that is known to have all records before it."""
        is_retained = offset <= self._retained_end.offset and log_epoch == self._retained_end.log_epoch
        return self._current_epoch if is_retained else log_epoch, offset

    async def _send_first(self, append: Append, node: Node) -> AppendResult:
        """Send one attempt of the first pending append, again if only a probe or a merged position was refused."""
        while True:
            sent = append.request.after_log_epoch, append.request.after_offset
            try:
                return await self._send_chain(append, node)
            except AttemptError as error:
                if error.failure.reason != Reason.POSITION_DISCARDED:
                    raise
                self._retained_end = Position(log_epoch=sent[0], offset=error.failure.end_offset)
                self._current_epoch = error.failure.log_epoch
                request = self._bind_append(append).request
                is_answered_probe = PROBE_VALUE in sent and (request.after_log_epoch, request.after_offset) != sent
                if request.after_log_epoch <= sent[0] and not is_answered_probe:
                    raise

    async def _send_chain(self, append: Append, node: Node) -> AppendResult:
        """Send the first pending append, unless it is on its way to `node` as a link of a chain."""
        first = self._pending[0]
        if append.is_bulk:
            return await self._dispatcher.send_append(append, node)
        try:
            if first.send and first.send.stream.node is node:
                first.send.submit_time = first.send.stream.loop.time()  # Its attempt starts only now.
                try:
                    return await first.send.wait_for_result()
                except AttemptError as error:
                    # A link has named the positions of its own time, which `_send_first` does not know.
                    if error.failure.reason not in (Reason.PREDECESSOR_MISSING, Reason.POSITION_DISCARDED):
                        raise
            self._break_chain()
            self._chain_end = send = self._dispatcher.open_stream(node).submit_append(append)
            for entry in self._pending:
                if entry is not first:
                    self._extend_chain(entry)
            return await send.wait_for_result()
        except BaseException:
            self._break_chain()
            raise

    def _extend_chain(self, entry: _Entry) -> None:
        append, previous = entry.append, self._chain_end
        if not previous or append.result:
            return
        if append.is_bulk or append.key == previous.append.key or not previous.stream.is_open:
            self._chain_end = None  # It is sent once it is the first.
            return
        self._bind_append(append)
        append.route = previous.append.route
        if not append.is_pinned:  # The ID of an earlier chain can be that of a deleted tenant.
            append.tenant_id = previous.append.tenant_id
        self._chain_end = entry.send = previous.stream.submit_append(append, previous)

    def _break_chain(self) -> None:
        self._chain_end = None
        for entry in self._pending:
            if entry.send:
                entry.send.withdraw()
                entry.send = None

    def _fail_first(self, error: FairlogError) -> Failure:
        """End the writer at its first pending append, and return the refusal of the later ones."""
        message = f"the writer's earlier append with key {error.key!r} failed: {error}"
        self._first_error, self._refusal = error, create_refusal(Reason.PREDECESSOR_MISSING, message)
        self._break_chain()
        self._deliver_first(error)
        return self._refusal

    async def _fail_appends(self, error: FairlogError) -> None:
        refusal, loop = self._fail_first(error), asyncio.get_running_loop()
        deadline = loop.time() + DRAIN_TIMEOUT
        while self._pending:
            append = self._pending[0].append
            while append.open_send_count and not append.result:
                if self._dispatcher.is_closed or loop.time() > deadline:
                    break
                await asyncio.sleep(DRAIN_TIMEOUT / 100)
            self._deliver_first(append.result or append.create_error(refusal))

    def _abandon_appends(self) -> None:
        """Give each pending append its true outcome, because the task that stores them was canceled."""
        self._break_chain()
        while self._pending:
            append = self._pending[0].append
            if append.result:
                self._deliver_first(append.result)
            elif self._first_error and self._refusal:
                self._deliver_first(append.create_error(self._refusal))
            else:
                self._fail_first(append.create_error(CANCELED))

    def _deliver_first(self, outcome: AppendResult | FairlogError) -> None:
        """Complete the first pending append."""
        entry = self._pending.popleft()
        self._pending_bytes -= entry.append.cost
        self._delivered_count += 1
        self._progress.set()
        last = self._last_result
        if isinstance(outcome, AppendResult) and (not last or outcome.first_offset > last.first_offset):
            self._last_result = outcome  # A duplicate can be older.
        if entry.outcome.cancelled():
            pass
        elif isinstance(outcome, AppendResult):
            entry.outcome.set_result(outcome)
        else:
            entry.outcome.set_exception(outcome)
            entry.outcome.exception()  # flush reports the failure, so asyncio need not log it.
