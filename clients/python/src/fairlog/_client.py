"""The blocking client, which runs an `AsyncClient` on a background thread."""

import asyncio
import concurrent.futures
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Generator, Mapping, Sequence
from datetime import datetime
from typing import Any, Self, TypeVar, Unpack

import grpc

from fairlog._append import Append
from fairlog._async_client import DEFAULT_MAX_PENDING_APPENDS, AsyncClient
from fairlog._consume import report_final_error
from fairlog._consumers import ConsumerLag
from fairlog._errors import FairlogError
from fairlog._tail import Tail, report_error
from fairlog._tail_iterator import TailIterator
from fairlog._tasks import refuse_awaitable
from fairlog._types import (
    AppendOptions,
    AppendResult,
    ConsumeOptions,
    Consumer,
    Key,
    KeyOptions,
    KeyResult,
    Page,
    Position,
    RetryPolicy,
    StreamOptions,
    StreamPage,
    TailBatch,
    TailOptions,
    TenantSelection,
)
from fairlog._writer import AsyncWriter

Result = TypeVar("Result")


class _LoopThread:
    """The event loop of all blocking clients of a process."""

    def __init__(self, process_id: int) -> None:
        self._process_id = process_id
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, name="fairlog", daemon=True)
        self._thread.start()

    def check_caller(self) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError(f"the client belongs to process {self._process_id}: create it after the fork")
        if threading.current_thread() is self._thread:
            raise RuntimeError("a callback has called a blocking method, which would deadlock")

    def wait_for_result(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        try:
            self.check_caller()
        except RuntimeError:
            coroutine.close()
            raise
        future = asyncio.run_coroutine_threadsafe(coroutine, self.loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After KeyboardInterrupt.


_get_loop_thread = functools.cache(_LoopThread)


class Writer:
    """The blocking form of `AsyncWriter`. `Client.create_writer` makes one."""

    def __init__(self, thread: _LoopThread, writer: AsyncWriter) -> None:
        self._thread = thread
        self._writer = writer
        self._slots = threading.Semaphore(writer._max_pending_appends)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self._thread.wait_for_result(self._writer.__aexit__(exception_type))

    def submit(
        self, records: Sequence[bytes], **options: Unpack[AppendOptions]
    ) -> concurrent.futures.Future[AppendResult]:
        """See `AsyncWriter.submit`. The future's callbacks run on the client's thread, and must not block."""
        self._thread.check_caller()
        try:
            return self._submit_append(self._writer._create_append(records, options))
        except BaseException as error:
            self._thread.loop.call_soon_threadsafe(self._writer._record_submit_error, error)
            raise

    def _submit_append(self, append: Append) -> concurrent.futures.Future[AppendResult]:
        outcome: concurrent.futures.Future[AppendResult] = concurrent.futures.Future()
        outcome.set_running_or_notify_cancel()

        def copy_outcome(source: asyncio.Future[AppendResult]) -> None:
            if error := source.exception():
                outcome.set_exception(error)
            else:
                outcome.set_result(source.result())

        async def submit_append() -> None:
            (await self._writer._submit_append(append)).add_done_callback(copy_outcome)

        def issue_append() -> None:
            try:
                self._writer._issue_append(append).add_done_callback(copy_outcome)
            except FairlogError as error:
                self._writer._record_submit_error(error)
                outcome.set_exception(error)

        if append.is_bulk or self._writer._get_refusal():
            self._thread.wait_for_result(submit_append())
        else:  # A round trip to the other thread would cost several times as much as the append.
            self._slots.acquire()
            outcome.add_done_callback(lambda _: self._slots.release())
            self._thread.loop.call_soon_threadsafe(issue_append)
        return outcome

    def flush(self) -> None:
        """Wait for the outcomes of the appends submitted so far, and raise the error of the first that has failed."""
        self._thread.wait_for_result(self._writer.flush())

    def close(self) -> None:
        """Refuse further appends, and flush."""
        self._thread.wait_for_result(self._writer.close())


class Client:
    """The blocking form of `AsyncClient`, which documents the arguments. Any number of threads may share it."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | Callable[[], str],
        credentials: grpc.ChannelCredentials | None = None,
        retry: RetryPolicy | None = None,
    ) -> None:
        self._client = AsyncClient(endpoints, token=token, credentials=credentials, retry=retry)
        self._thread = _get_loop_thread(os.getpid())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Fail every unfinished call with its true outcome, and close the connections."""
        self._thread.wait_for_result(self._client.close())

    def append(self, tenant: str, records: Sequence[bytes], **options: Unpack[AppendOptions]) -> AppendResult:
        """Store `records` atomically. See `AsyncClient.append`."""
        return self._thread.wait_for_result(self._client.append(tenant, records, **options))

    def create_writer(
        self, tenant: str, *, max_pending_appends: int = DEFAULT_MAX_PENDING_APPENDS, retry: RetryPolicy | None = None
    ) -> Writer:
        """Return a writer that keeps the order of appends. See `AsyncClient.create_writer`."""
        writer = self._client.create_writer(tenant, max_pending_appends=max_pending_appends, retry=retry)
        return Writer(self._thread, writer)

    def resolve_key(self, tenant: str, key: Key, **options: Unpack[KeyOptions]) -> KeyResult:
        """Return the final outcome of `key`. See `AsyncClient.resolve_key`."""
        return self._thread.wait_for_result(self._client.resolve_key(tenant, key, **options))

    def lookup_key(self, tenant: str, key: Key, **options: Unpack[KeyOptions]) -> KeyResult:
        """Report whether `key` is stored now, without fencing it."""
        return self._thread.wait_for_result(self._client.lookup_key(tenant, key, **options))

    def read(
        self,
        tenant: str,
        position: Position | int | datetime = 0,
        *,
        max_bytes: int = 1 << 20,
        retry: RetryPolicy | None = None,
    ) -> Page:
        """Return a page of committed records. See `AsyncClient.read`."""
        return self._thread.wait_for_result(self._client.read(tenant, position, max_bytes=max_bytes, retry=retry))

    def read_stream(
        self, tenant: str, stream: str, from_version: int = 0, **options: Unpack[StreamOptions]
    ) -> StreamPage:
        """Return a page of one stream. See `AsyncClient.read_stream`."""
        return self._thread.wait_for_result(self._client.read_stream(tenant, stream, from_version, **options))

    def trim(self, tenant: str, position: Position | int, *, retry: RetryPolicy | None = None) -> int:
        """Drop the whole appends before `position`, and return the log's new start offset."""
        return self._thread.wait_for_result(self._client.trim(tenant, position, retry=retry))

    def tail(
        self,
        positions: Mapping[str, Position | int] | None = None,
        *,
        max_bytes: int = 1 << 20,
        on_error: Callable[[FairlogError], object] | None = None,
        **options: Unpack[TailOptions],
    ) -> Generator[TailBatch, None, None]:
        """Follow tenants from their `positions`. See `AsyncClient.tail`. `on_error` runs on the iterating thread."""
        return TailIterator(
            self._generate_batches(self._client._create_tail(positions or {}, max_bytes, options), on_error)
        )

    def _generate_batches(
        self, tail: Tail, on_error: Callable[[FairlogError], object] | None
    ) -> Generator[TailBatch, None, None]:
        try:
            while event := self._thread.wait_for_result(tail.receive_event()):
                if isinstance(event, TailBatch):
                    yield event
                else:
                    refuse_awaitable(report_error(event, on_error), "on_error")
        finally:
            # This does not wait, because the garbage collector can run it on any thread.
            self._thread.loop.call_soon_threadsafe(tail.stop_followers)

    def consume(
        self,
        consumer: str,
        handler: Callable[[TailBatch], object],
        *,
        on_error: Callable[[FairlogError], object] | None = None,
        **options: Unpack[ConsumeOptions],
    ) -> None:
        """Call `handler` on this thread for each batch, and commit its position. See `AsyncClient.consume`."""
        worker = self._client._create_worker(consumer, options)
        with report_final_error() as final_errors:
            try:
                while event := self._thread.wait_for_result(worker.tail.receive_event()):
                    if isinstance(event, TailBatch):
                        if event.records:
                            refuse_awaitable(handler(event), "handler")
                        self._thread.loop.call_soon_threadsafe(worker.record_handled, event)
                    else:
                        refuse_awaitable(worker.report_error(event, on_error), "on_error")
            finally:
                final_errors.append(self._thread.wait_for_result(worker.finish()))

    def put_consumer(
        self,
        tenant: str,
        name: str,
        position: Position | int,
        *,
        expected_generation: int,
        key: str | None = None,
        retry: RetryPolicy | None = None,
    ) -> Consumer:
        """Store `position` if the consumer has `expected_generation`. See `AsyncClient.put_consumer`."""
        return self._thread.wait_for_result(
            self._client.put_consumer(
                tenant, name, position, expected_generation=expected_generation, key=key, retry=retry
            )
        )

    def get_consumer(self, tenant: str, name: str, *, retry: RetryPolicy | None = None) -> Consumer:
        """Return a consumer's position, generation and lag, or raise `ConsumerNotFoundError`. It is linearizable."""
        return self._thread.wait_for_result(self._client.get_consumer(tenant, name, retry=retry))

    def list_consumers(self, tenant: str, *, retry: RetryPolicy | None = None) -> list[Consumer]:
        """Return all consumers of `tenant`, sorted by name. It is linearizable."""
        return self._thread.wait_for_result(self._client.list_consumers(tenant, retry=retry))

    def delete_consumer(
        self, tenant: str, name: str, *, expected_generation: int = 0, retry: RetryPolicy | None = None
    ) -> None:
        """Delete a consumer, which fences its workers. An `expected_generation` of 0 matches any."""
        self._thread.wait_for_result(
            self._client.delete_consumer(tenant, name, expected_generation=expected_generation, retry=retry)
        )

    def get_consumer_lag(
        self,
        name: str,
        *,
        tenants: Sequence[str] | None = None,
        include_missing: bool = False,
        retry: RetryPolicy | None = None,
        **selection: Unpack[TenantSelection],
    ) -> ConsumerLag:
        """Return a consumer in many tenants. See `AsyncClient.get_consumer_lag`."""
        return self._thread.wait_for_result(
            self._client.get_consumer_lag(
                name, tenants=tenants, include_missing=include_missing, retry=retry, **selection
            )
        )
