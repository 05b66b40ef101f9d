"""The iterators of a tail. A generator would end at an interrupted wait, and then look like a complete tail."""

import weakref
from collections.abc import AsyncGenerator, Callable, Generator
from typing import Any, NoReturn

from fairlog._errors import FairlogError
from fairlog._tail import Tail, report_error
from fairlog._tasks import await_result
from fairlog._types import TailBatch


class AsyncTailIterator(AsyncGenerator[TailBatch, None]):
    """Continues after a canceled wait, and repeats the error that has ended it."""

    def __init__(self, tail: Tail, on_error: Callable[[FairlogError], object] | None) -> None:
        self._tail, self._on_error = tail, on_error
        self._stop_tail = weakref.finalize(self, tail.stop_from_any_thread)
        self._error: Exception | None = None
        self._unreported_error: FairlogError | None = None  # `on_error` gets it again if the wait was canceled.

    async def asend(self, _: None) -> TailBatch:
        if self._error:
            raise self._error
        try:
            while self._stop_tail.alive and (event := self._unreported_error or await self._tail.receive_event()):
                if isinstance(event, TailBatch):
                    return event
                self._unreported_error = event
                await await_result(report_error(event, self._on_error))
                self._unreported_error = None
        except Exception as error:
            self._error = error
            self._stop_tail()
            raise
        raise StopAsyncIteration

    async def athrow(self, error: Any, *_: Any) -> NoReturn:
        self._stop_tail()
        raise error


class TailIterator(Generator[TailBatch, None, None]):
    """Repeats the error that has ended `batches`. An interruption ends it too, because it can have dropped a batch."""

    def __init__(self, batches: Generator[TailBatch, None, None]) -> None:
        self._batches = batches
        self._error: Exception | None = None

    def send(self, _: None) -> TailBatch:
        if self._error:
            raise self._error
        try:
            return next(self._batches)
        except BaseException as error:
            message = f"the tail was interrupted by {error!r}: start another one from the last next_position"
            self._error = error if isinstance(error, FairlogError | StopIteration) else RuntimeError(message)
            raise

    def throw(self, error: Any, *_: Any) -> NoReturn:
        self._batches.close()
        raise error
