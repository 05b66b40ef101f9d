"""Performs the calls of `fairlog check --client-command` with this SDK. docs/testing.md specifies the protocol."""

import asyncio
import json
import os
import sys
from collections.abc import Awaitable, Iterable
from datetime import UTC
from pathlib import Path
from typing import Any

from google.protobuf.json_format import MessageToDict, ParseDict
from google.protobuf.message import Message

import fairlog
from fairlog.v1 import consumer_pb2, failure_pb2, log_pb2

MAX_LINE_BYTES = 256 << 20


def convert_error(error: fairlog.FairlogError) -> failure_pb2.Failure:
    """Take the outcome from the exception's type, as an application does."""
    failure = error.failure
    is_unknown = isinstance(error, fairlog.OutcomeUnknownError)
    failure.outcome = failure_pb2.UNKNOWN if is_unknown else failure_pb2.NOT_STORED
    failure.current_versions.clear()
    if isinstance(error, fairlog.VersionMismatchError):
        failure.current_versions.update(error.current_versions)
    return failure


def convert_records(records: Iterable[fairlog.Record]) -> list[log_pb2.Record]:
    messages = []
    for record in records:
        message = log_pb2.Record(
            offset=record.offset,
            data=record.data,
            stream=record.stream,
            stream_version=record.stream_version,
            headers=record.headers,
            binary_idempotency_key=record.key.encode() if isinstance(record.key, str) else record.key,
            append_first_offset=record.append_first_offset,
            append_record_count=record.append_record_count,
        )
        message.commit_time.FromNanoseconds(record.commit_time_ns)
        messages.append(message)
    return messages


def convert_options(request: log_pb2.AppendRequest) -> fairlog.AppendOptions:
    expected_position = fairlog.Position(log_epoch=request.log_epoch, offset=request.expected_offset)
    return {
        "key": request.idempotency_key or request.binary_idempotency_key,
        "streams": request.streams,
        "expected_versions": request.expected_versions,
        "headers": request.headers,
        "expected_offset": expected_position if request.HasField("expected_offset") else None,
        "after_key": request.after_key or request.binary_after_key or None,
        "after_position": fairlog.Position(log_epoch=request.after_log_epoch, offset=request.after_offset),
        "fence_token": request.fence_token,
        "bulk": request.bulk,
    }


async def convert_result(outcome: Awaitable[fairlog.AppendResult]) -> log_pb2.AppendResponse:
    result = await outcome
    return log_pb2.AppendResponse(
        first_offset=result.first_offset, record_count=result.record_count, duplicate=result.duplicate
    )


class DriverCall:
    def __init__(self, client: fairlog.AsyncClient, line: dict[str, Any]) -> None:
        self.client = client
        self.line = line
        self.retry = fairlog.RetryPolicy(
            timeout=line["timeout"] or None,
            attempt_timeout=line["attemptTimeout"] or None,
            max_attempts=line["maxAttempts"] or None,
        )

    def write_reply(self, message: Message) -> None:
        field = "failure" if isinstance(message, failure_pb2.Failure) else "response"
        print(json.dumps({"id": self.line["id"], field: MessageToDict(message)}), flush=True)

    async def write_outcome(self, outcome: Awaitable[Message]) -> None:
        try:
            self.write_reply(await outcome)
        except fairlog.FairlogError as error:
            self.write_reply(convert_error(error))

    async def run_method(self) -> None:
        match self.line["method"]:
            case "Append":
                await self.write_outcome(self.append_records())
            case "Read":
                await self.write_outcome(self.read_page())
            case "ReadStream":
                await self.write_outcome(self.read_stream())
            case "Trim":
                await self.write_outcome(self.trim_log())
            case "ResolveKey" | "LookupKey":
                await self.write_outcome(self.query_key())
            case "PutConsumer" | "GetConsumer" | "DeleteConsumer":
                await self.write_outcome(self.call_consumer())
            case "Write":
                await self.write_in_order()
            case "Tail":
                await self.follow_tenants()
            case "Consume":
                await self.consume_tenants()
            case method:
                raise ValueError(f"method is {method!r}, which the driver does not know")

    async def append_records(self) -> Message:
        request = ParseDict(self.line["request"], log_pb2.AppendRequest())
        options = convert_options(request)
        options["retry"] = self.retry
        return await convert_result(self.client.append(request.tenant, request.records, **options))

    async def read_page(self) -> Message:
        request = ParseDict(self.line["request"], log_pb2.ReadRequest())
        position = fairlog.Position(log_epoch=request.log_epoch, offset=request.offset)
        page = await self.client.read(request.tenant, position, max_bytes=request.max_bytes, retry=self.retry)
        return log_pb2.ReadResponse(
            records=convert_records(page.records),
            next_offset=page.next_position.offset,
            start_offset=page.start_offset,
            end_offset=page.end_offset,
        )

    async def read_stream(self) -> Message:
        request = ParseDict(self.line["request"], log_pb2.ReadStreamRequest())
        page = await self.client.read_stream(
            request.tenant,
            request.stream,
            request.from_version,
            backward=request.backward,
            max_bytes=request.max_bytes,
            retry=self.retry,
        )
        return log_pb2.ReadStreamResponse(
            records=convert_records(page.records),
            version=page.version,
            next_version=page.next_version,
            end_offset=page.end_position.offset,
        )

    async def trim_log(self) -> Message:
        request = ParseDict(self.line["request"], log_pb2.TrimRequest())
        position = fairlog.Position(log_epoch=request.log_epoch, offset=request.offset)
        return log_pb2.TrimResponse(start_offset=await self.client.trim(request.tenant, position, retry=self.retry))

    async def query_key(self) -> Message:
        request = ParseDict(self.line["request"], log_pb2.KeyRequest())
        query = self.client.resolve_key if self.line["method"] == "ResolveKey" else self.client.lookup_key
        key = request.idempotency_key or request.binary_idempotency_key
        first_sent_time = request.first_sent_time.ToDatetime(UTC)
        result = await query(request.tenant, key, first_sent_time=first_sent_time, retry=self.retry)
        return log_pb2.KeyResponse(
            state=result.state.name,
            first_offset=result.first_offset,
            record_count=result.record_count,
            fence_token=result.fence_token,
        )

    async def call_consumer(self) -> Message:
        request = ParseDict(self.line["request"], consumer_pb2.PutConsumerRequest())  # It has the fields of all three.
        tenant, name, generation = request.tenant, request.name, request.expected_generation
        if self.line["method"] == "DeleteConsumer":
            await self.client.delete_consumer(tenant, name, expected_generation=generation, retry=self.retry)
            return consumer_pb2.DeleteConsumerResponse()
        if self.line["method"] == "GetConsumer":
            consumer = await self.client.get_consumer(tenant, name, retry=self.retry)
        else:
            position = fairlog.Position(log_epoch=request.log_epoch, offset=request.offset)
            consumer = await self.client.put_consumer(
                tenant, name, position, expected_generation=generation, key=request.idempotency_key, retry=self.retry
            )
        return consumer_pb2.Consumer(
            offset=consumer.position.offset,
            generation=consumer.generation,
            lag=consumer.lag,
            end_offset=consumer.end_offset,
            discarded_offset=consumer.discarded_offset,
        )

    async def write_in_order(self) -> None:
        requests = ParseDict(self.line["request"], log_pb2.AppendBatch()).appends
        limit = self.line["maxPendingAppends"]
        writer = self.client.create_writer(requests[0].tenant, max_pending_appends=limit, retry=self.retry)

        async def append_in_order(request: log_pb2.AppendRequest) -> Message:
            return await convert_result(await writer.submit(request.records, **convert_options(request)))

        for task in [asyncio.create_task(append_in_order(request)) for request in requests]:
            await self.write_outcome(task)

    async def write_batch(self, batch: fairlog.TailBatch) -> None:
        position, records = batch.next_position, convert_records(batch.records)
        self.write_reply(
            log_pb2.TailResponse(
                tenant=batch.tenant, records=records, next_offset=position.offset, log_epoch=position.log_epoch
            )
        )

    async def consume_tenants(self) -> None:
        request = ParseDict(self.line["request"], log_pb2.TailRequest())
        try:
            await self.client.consume(request.consumer, self.write_batch, tenant_prefix=request.tenant_prefix)
        except fairlog.FairlogError as error:
            self.write_reply(convert_error(error))

    async def follow_tenants(self) -> None:
        request = ParseDict(self.line["request"], log_pb2.TailRequest())
        positions = {
            position.tenant: fairlog.Position(log_epoch=position.log_epoch, offset=position.offset)
            for position in request.positions
        }
        try:
            async for batch in self.client.tail(positions, consumer=request.consumer):
                await self.write_batch(batch)
        except (fairlog.OffsetTrimmedError, fairlog.PositionDiscardedError) as error:
            self.write_reply(log_pb2.TailResponse(tenant=error.tenant, failure=convert_error(error)))
        except fairlog.FairlogError as error:
            self.write_reply(convert_error(error))


def exit_on_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Fail the check if an exception escapes from a task or a callback of the SDK."""
    asyncio.get_running_loop().default_exception_handler(context)
    os._exit(1)


def read_token() -> str:
    """Returns the admin token, which changes when the checker rotates the key of its local cluster."""
    if not os.environ.get("FAIRLOG_CLUSTER_FILE"):
        return os.environ["FAIRLOG_TOKEN"]
    return str(json.loads(Path(os.environ["FAIRLOG_CLUSTER_FILE"]).read_bytes())["admin_token"])


async def serve_requests() -> None:
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(MAX_LINE_BYTES)
    loop.set_exception_handler(exit_on_exception)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    retry = fairlog.RetryPolicy(attempt_timeout=float(os.environ.get("FAIRLOG_TEST_ATTEMPT_TIMEOUT", "0")) or None)
    client = fairlog.AsyncClient(os.environ["FAIRLOG_ENDPOINTS"].split(","), token=read_token, retry=retry)
    async with asyncio.TaskGroup() as calls, client:
        async for line in reader:
            calls.create_task(DriverCall(client, json.loads(line)).run_method())


if __name__ == "__main__":
    asyncio.run(serve_requests())
