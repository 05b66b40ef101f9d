"""Joins concurrent puts into calls of PutConsumers. It makes one attempt, and reports only successes."""

import asyncio
import contextlib
import functools

from fairlog._call import Call
from fairlog._consumers import convert_consumer
from fairlog._dispatcher import Dispatcher, send_unary
from fairlog._errors import FairlogError
from fairlog._node import Node
from fairlog._types import Consumer, Position, RetryPolicy
from fairlog.v1.consumer_pb2 import PutConsumersRequest, PutConsumersResponse

BATCH_DELAY = 0.005
MAX_BATCH_PUTS = 1000

_ONE_ATTEMPT = RetryPolicy(timeout=3.0, max_attempts=1)


class PutBatcher:
    def __init__(self, dispatcher: Dispatcher) -> None:
        self._dispatcher = dispatcher
        self._request: PutConsumersRequest | None = None  # The batch that puts can still join.
        self._results: list[asyncio.Future[Consumer | None]] = []

    def try_put(self, current: Consumer, position: Position, key: str) -> asyncio.Future[Consumer | None]:
        """The result is None unless the put has succeeded. It can then still take effect, so a repeat needs `key`."""
        if self._request is None or len(self._results) == MAX_BATCH_PUTS:
            self._request, self._results = PutConsumersRequest(), []
            sender = self._dispatcher.start_caller(self._send_batch(self._request, self._results))
            sender.add_done_callback(functools.partial(self._end_batch, self._request, self._results))
        self._request.puts.add(
            tenant=current.tenant,
            name=current.name,
            tenant_id=position.tenant_id,
            log_epoch=position.log_epoch,
            offset=position.offset,
            expected_generation=current.generation,
            idempotency_key=key,
        )
        self._results.append(asyncio.get_running_loop().create_future())
        return self._results[-1]

    async def _send_batch(self, request: PutConsumersRequest, results: list[asyncio.Future[Consumer | None]]) -> None:
        async def send_request(call: Call, node: Node) -> PutConsumersResponse:
            return await send_unary(call, node, "PutConsumers", request, PutConsumersResponse, has_effect=True)

        await asyncio.sleep(BATCH_DELAY)
        if self._request is request:
            self._request = None
        response = PutConsumersResponse()
        if len(results) > 1:  # A single put goes to its leader.
            with contextlib.suppress(FairlogError):
                response = await self._dispatcher.run_call(Call(None, 0, _ONE_ATTEMPT), send_request)
        for index, result in enumerate(results):
            if not result.done() and index < len(response.results) and response.results[index].HasField("consumer"):
                result.set_result(convert_consumer(response.results[index].consumer))

    def _end_batch(
        self, request: PutConsumersRequest, results: list[asyncio.Future[Consumer | None]], _: object
    ) -> None:
        """Report the puts that have not succeeded, even if the batch's task was canceled."""
        if self._request is request:
            self._request = None
        for result in results:
            if not result.done():
                result.set_result(None)
