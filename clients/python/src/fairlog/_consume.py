"""Takes the tenants of a consumer over, and commits their positions."""

import asyncio
import contextlib
import itertools
import math
import secrets
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field, replace

from fairlog._consumers import ConsumerCalls, check_start, create_consumer_error, create_lag_request
from fairlog._dispatcher import Dispatcher
from fairlog._errors import FairlogError, OutcomeUnknownError, create_argument_error, create_refusal
from fairlog._put_batcher import PutBatcher
from fairlog._tail import Tail, report_error
from fairlog._tasks import await_result
from fairlog._types import ConsumeOptions, Consumer, Position, RetryPolicy, TailBatch, TailOptions
from fairlog.v1.failure_pb2 import Reason

FINAL_COMMIT_TIMEOUT = 10.0
# A put stops counting after that time, so the tenants of a group without a leader do not stop the others' commits.
MAX_CONCURRENT_PUTS = 128
MAX_PUT_COUNT_TIME = 1.0
MAX_CHECKED_CLAIMS = 16  # Are read to tell whether another worker has replaced this one.
# Limits the wait of a new consumer for the takeovers of existing ones, whose groups can lose their leaders.
# A predecessor that finds the new consumer must see that it has lost its tenants, or it would take this one over.
MAX_CREATION_DELAY = 1.0

_UNLIMITED = RetryPolicy(timeout=math.inf)


@dataclass(eq=False, slots=True)
class _Claim:
    """A tenant that the worker has taken over."""

    committed: Consumer
    commit_time: float
    handled: Position
    committer: asyncio.Task[None] | None = None  # It stays set after a failure, so no other commit follows.
    open_put: tuple[Position, str] | None = None  # With its key. It is repeated if the program cancels the committer.
    put_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class Worker:
    def __init__(self, dispatcher: Dispatcher, consumer: str, options: ConsumeOptions, retry: RetryPolicy) -> None:
        if unknown_names := options.keys() - ConsumeOptions.__optional_keys__:
            raise TypeError(f"unexpected keyword arguments: {sorted(unknown_names)}")
        tenants, self._interval = options.get("tenants"), options.get("commit_interval", 1.0)
        if not consumer or not self._interval >= 0:
            raise create_argument_error(
                f"consumer is {consumer!r} and commit_interval {self._interval}, expected a name and 0 or more"
            )
        tail_options: TailOptions = {
            "consumer": consumer,
            "tenant_prefix": (options.get("tenant_prefix") or "") if tenants is None else None,
            "part": options.get("part"),
            "stream_prefix": options.get("stream_prefix", ""),
        }
        if tenants is not None and (isinstance(tenants, str) or not tenants or options.get("tenant_prefix")):
            raise create_argument_error(f"tenants is {tenants!r}, expected at least one name, and no tenant_prefix")
        positions = dict.fromkeys(tenants or (), Position())
        self.tail = Tail(dispatcher, positions, options.get("max_bytes", 1 << 20), retry, tail_options)
        self.tail.take_over = self._take_over
        self._has_named_tenants = bool(tenants)
        self._dispatcher, self._calls, self._retry = dispatcher, ConsumerCalls(dispatcher), retry
        self._batcher = PutBatcher(dispatcher)
        self._claims: dict[str, _Claim] = {}
        self._committers: set[asyncio.Task[None]] = set()
        self._put_slots = asyncio.Semaphore(MAX_CONCURRENT_PUTS)
        self._takeover_count = 0  # Of existing consumers.
        self._takeovers_ended = asyncio.Event()
        self._stopped = asyncio.Event()
        self._commit_errors: list[FairlogError] = []  # Until the caller has received them.

    async def run_handler(
        self, handler: Callable[[TailBatch], Awaitable[object]], on_error: Callable[[FairlogError], object] | None
    ) -> None:
        with report_final_error() as final_errors:
            try:
                while event := await self.tail.receive_event():
                    if isinstance(event, TailBatch):
                        if event.records:
                            await handler(event)
                        self.record_handled(event)
                    else:
                        await await_result(self.report_error(event, on_error))
            finally:
                final_errors.append(await self.finish())

    def report_error(self, error: FairlogError, on_error: Callable[[FairlogError], object] | None) -> object:
        """Handle the error that has ended one tenant, and return the result of `on_error`. It can run on any thread."""
        with contextlib.suppress(ValueError):
            self._commit_errors.remove(error)
        if error.reason == "PERMISSION_DENIED":
            raise error
        if on_error or error.reason != "TENANT_NOT_FOUND" or self._has_named_tenants:
            return report_error(error, on_error)
        return None

    async def _put_position(self, current: Consumer, position: Position, key: str) -> Consumer:
        """Repeat a put until its outcome is known."""
        if stored := await self._batcher.try_put(current, position, key):
            return stored
        await self._put_slots.acquire()
        slot = contextlib.ExitStack()
        slot.callback(self._put_slots.release)
        timer = asyncio.get_running_loop().call_later(MAX_PUT_COUNT_TIME, slot.close)
        try:
            return await self._calls.put_consumer(
                current.tenant, current.name, position, current.generation, key, _UNLIMITED
            )
        except OutcomeUnknownError as error:
            if error.reason != "GENERATION_MISMATCH":
                raise
            # The worker is fenced, whether or not an earlier attempt was stored before that.
            raise _create_mismatch(current, error.failure.current_generation, "has been changed") from error
        finally:
            timer.cancel()
            slot.close()

    async def _take_over(self, found: Consumer) -> Consumer:
        claims = list(itertools.islice(reversed(self._claims.values()), MAX_CHECKED_CLAIMS))
        if not found.generation:
            if self._takeover_count:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(MAX_CREATION_DELAY):
                        await self._takeovers_ended.wait()
            return await self._claim_tenant(found, claims)
        self._takeover_count += 1
        self._takeovers_ended.clear()
        try:
            return await self._claim_tenant(found, claims)
        finally:
            self._takeover_count -= 1
            if not self._takeover_count:
                self._takeovers_ended.set()

    async def _claim_tenant(self, found: Consumer, claims: list[_Claim]) -> Consumer:
        """Store the consumer's own position, and return the consumer that the put has replaced."""
        while True:
            check_start(found)
            if found.generation and await self._has_lost_claim(claims):
                raise _create_mismatch(found, found.generation, "belongs to the worker that has replaced this one")
            try:
                taken = await self._put_position(found, found.position, secrets.token_hex(16))
            except FairlogError as error:
                if error.reason != "GENERATION_MISMATCH":
                    raise
            else:
                if found.generation and taken.position.log_epoch != found.position.log_epoch:
                    check_start(replace(taken, discarded_offset=taken.position.offset))  # A recovery followed the read.
                self._claims[found.tenant] = _Claim(taken, asyncio.get_running_loop().time(), taken.position)
                return found
            # The previous worker has committed meanwhile. If this read fails, so does the next put.
            with contextlib.suppress(FairlogError):
                request = create_lag_request(found.name, include_missing=True)
                lag, _ = await self._calls.fetch_lag(request, [found.tenant], self._retry)
                if lag.consumers and lag.consumers[0].position.tenant_id == found.position.tenant_id:
                    found = lag.consumers[0]

    async def _has_lost_claim(self, claims: list[_Claim]) -> bool:
        """Report whether another writer has changed one of `claims`. An idle worker does not notice that otherwise."""
        by_tenant_id = {claim.committed.position.tenant_id: claim for claim in claims}
        if claims:
            with contextlib.suppress(FairlogError):
                request = create_lag_request(claims[0].committed.name, include_missing=False)
                lag, _ = await self._calls.fetch_lag(request, [claim.committed.tenant for claim in claims], self._retry)
                for current in lag.consumers:
                    if claim := by_tenant_id.get(current.position.tenant_id):
                        async with claim.put_lock:  # The generation can be that of this worker's unanswered put.
                            if current.generation > claim.committed.generation:
                                return True
        return False

    def record_handled(self, batch: TailBatch) -> None:
        claim = self._claims[batch.tenant]
        if claim.committed.position.tenant_id != batch.next_position.tenant_id:
            return
        claim.handled = batch.next_position
        if not claim.committer:
            self._dispatcher.close_callbacks.add(self._stopped.set)
            self._start_committer(claim)

    def _start_committer(self, claim: _Claim) -> None:
        claim.committer = self._dispatcher.start_caller(self._commit_positions(claim))
        self._committers.add(claim.committer)
        claim.committer.add_done_callback(self._committers.discard)

    async def _commit_positions(self, claim: _Claim) -> None:
        loop, position = asyncio.get_running_loop(), None
        while position != claim.handled:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(claim.commit_time + self._interval):
                    await self._stopped.wait()
            position, key = claim.open_put = claim.open_put or (claim.handled, secrets.token_hex(16))
            try:
                async with claim.put_lock:
                    claim.committed = await self._put_position(claim.committed, position, key)
            except FairlogError as error:
                if (self._stopped.is_set() or self.tail.end_tenant(error)) and error.reason != "TENANT_NOT_FOUND":
                    self._commit_errors.append(error)
                return
            claim.commit_time, claim.open_put = loop.time(), None
        claim.committer = None

    async def finish(self) -> FairlogError | None:
        """End the tail, commit the handled positions, and return the error of one that is not committed."""
        self.tail.stop_followers()
        self._stopped.set()
        self._dispatcher.close_callbacks.discard(self._stopped.set)
        for claim in self._claims.values():
            if claim.committer and claim.committer.cancelling():  # By a shutdown handler that cancels every task.
                self._start_committer(claim)
        if self._committers:
            _, unfinished = await asyncio.wait(self._committers, timeout=FINAL_COMMIT_TIMEOUT)
            for committer in unfinished:
                committer.cancel()
            if unfinished:
                return OutcomeUnknownError("TIMEOUT", f"{len(unfinished)} tenants have not committed in time")
        return next(iter(self._commit_errors), None)


def _create_mismatch(consumer: Consumer, current_generation: int, cause: str) -> FairlogError:
    failure = create_refusal(
        Reason.GENERATION_MISMATCH, f"consumer {consumer.name!r} of tenant {consumer.tenant!r} {cause}"
    )
    failure.current_generation = current_generation
    return create_consumer_error(consumer, failure)


@contextlib.contextmanager
def report_final_error() -> Iterator[list[FairlogError | None]]:
    """Raise the result of `Worker.finish` that the block adds to the list, or note it in the block's own exception."""
    final_errors: list[FairlogError | None] = []
    try:
        yield final_errors
    except BaseException as cause:
        for error in filter(None, final_errors):
            cause.add_note(f"the last position was not committed: {error}")
        raise
    for error in filter(None, final_errors):
        raise error
