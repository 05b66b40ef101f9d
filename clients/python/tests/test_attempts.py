"""Tests against a scripted node, for sequences of answers that a cluster gives only by chance."""

import asyncio
import contextlib
import queue
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import grpc
import pytest
from google.protobuf import any_pb2

import fairlog
from fairlog._writer import PROBE_VALUE
from fairlog.v1 import cluster_pb2, cluster_pb2_grpc, log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import NOT_STORED, UNKNOWN, Failure, Reason

TIMEOUT = 20


class MockNode(log_pb2_grpc.LogServiceServicer, cluster_pb2_grpc.ClusterServiceServicer):
    """Leads every tenant, and lets the test answer each append."""

    def __init__(self, address: str, executor: ThreadPoolExecutor) -> None:
        self.address = address
        self.other_address = ""  # Of node 2, which is this server too.
        self.trailers: tuple[tuple[str, bytes], ...] = ()
        self.reads: queue.Queue[threading.Event] = queue.Queue()  # Each is set once its RPC has ended.
        self.half_closed = threading.Event()
        self.executor = executor
        self.client = fairlog.Client([address], token="t")
        self.requests: queue.Queue[log_pb2.AppendRequest] = queue.Queue()
        self.results: queue.Queue[log_pb2.AppendResult | None] = queue.Queue()  # None ends the stream.

    def GetRoutes(self, request: cluster_pb2.GetRoutesRequest, _: object) -> cluster_pb2.GetRoutesResponse:  # noqa: N802
        return cluster_pb2.GetRoutesResponse(
            nodes=[{"id": 1, "grpc_address": self.address}, {"id": 2, "grpc_address": self.other_address}],
            groups=[{"id": 1, "leader_node_id": 1, "replica_node_ids": [1]}],
            routes=[{"tenant": tenant, "tenant_id": 7, "group_id": 1} for tenant in request.tenants],
        )

    def AppendStream(  # noqa: N802
        self, batches: Iterator[log_pb2.AppendBatch], context: grpc.ServicerContext
    ) -> Iterator[log_pb2.AppendResultBatch]:
        def receive_batches() -> None:
            with contextlib.suppress(grpc.RpcError):
                for batch in batches:
                    for request in batch.appends:
                        self.requests.put(request)
                self.half_closed.set()

        context.send_initial_metadata(())
        self.executor.submit(receive_batches)
        while result := self.results.get():
            yield log_pb2.AppendResultBatch(results=[result])
        context.set_trailing_metadata(self.trailers)
        context.abort(grpc.StatusCode.INVALID_ARGUMENT, "a status without a Failure")

    def Read(self, _: object, context: grpc.ServicerContext) -> log_pb2.ReadResponse:  # noqa: N802
        ended = threading.Event()
        context.add_callback(ended.set)
        self.reads.put(ended)
        ended.wait()
        return log_pb2.ReadResponse()

    def receive_append(self) -> log_pb2.AppendRequest:
        return self.requests.get(timeout=TIMEOUT)

    def store_append(self, request: log_pb2.AppendRequest, offset: int = 0, window_bytes: int = 0) -> None:
        self.results.put(
            log_pb2.AppendResult(
                request_id=request.request_id,
                first_offset=offset,
                record_count=1,
                log_epoch=3,
                window_bytes=window_bytes,
            )
        )

    def fail_append(self, request: log_pb2.AppendRequest, failure: Failure) -> None:
        self.results.put(log_pb2.AppendResult(request_id=request.request_id, failure=failure))


@pytest.fixture
def node() -> Iterator[MockNode]:
    with ThreadPoolExecutor(32) as executor:
        server = grpc.server(executor)
        mock = MockNode(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}", executor)
        mock.other_address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        log_pb2_grpc.add_LogServiceServicer_to_server(mock, server)
        cluster_pb2_grpc.add_ClusterServiceServicer_to_server(mock, server)
        server.start()
        with mock.client:
            yield mock
        mock.results.put(None)
        server.stop(None).wait()


def test_call_that_ends_before_it_uses_a_new_token_is_unavailable(node: MockNode) -> None:
    token = "old"
    with fairlog.Client([node.address], token=lambda: token) as client:
        outcome = node.executor.submit(client.append, "t", [b"a"])
        request, token = node.receive_append(), "new"
        refusal = Failure(outcome=NOT_STORED, reason=Reason.UNAUTHENTICATED, retry_after={"seconds": 3600})
        node.fail_append(request, refusal)
        with pytest.raises(fairlog.NotStoredError, match="UNAVAILABLE"):
            outcome.result(TIMEOUT)


def test_stream_to_a_former_leader_is_closed(node: MockNode) -> None:
    node.executor.submit(node.client.append, "t", [b"a"])
    first = node.receive_append()
    node.fail_append(first, Failure(outcome=NOT_STORED, reason=Reason.NOT_LEADER, leader_node_id=2))
    assert node.receive_append().idempotency_key == first.idempotency_key
    is_half_closed = node.half_closed.wait(TIMEOUT)
    node.results.put(None)  # The fixture ends only one stream.
    node.results.put(None)
    assert is_half_closed


@pytest.mark.parametrize(
    ("first_failure", "last_reason", "expected_type"),
    [
        (Failure(outcome=NOT_STORED, reason=Reason.NOT_LEADER), Reason.DISK_FULL, fairlog.NotStoredError),
        (Failure(outcome=UNKNOWN, reason=Reason.LEADERSHIP_LOST), Reason.DISK_FULL, fairlog.OutcomeUnknownError),
        (Failure(outcome=UNKNOWN, reason=Reason.TIMEOUT), Reason.OFFSET_MISMATCH, fairlog.OutcomeUnknownError),
        (Failure(outcome=UNKNOWN, reason=Reason.TIMEOUT), Reason.TENANT_NOT_FOUND, fairlog.OutcomeUnknownError),
        (Failure(outcome=UNKNOWN, reason=Reason.TIMEOUT), Reason.KEY_CONFLICT, fairlog.KeyConflictError),
        (Failure(outcome=NOT_STORED, reason=Reason.NOT_LEADER), Reason.VERSION_MISMATCH, fairlog.VersionMismatchError),
        (Failure(outcome=UNKNOWN, reason=Reason.TIMEOUT), Reason.VERSION_MISMATCH, fairlog.OutcomeUnknownError),
        (None, Reason.DISK_FULL, fairlog.OutcomeUnknownError),
    ],
)
def test_outcome_of_a_refused_retry(
    node: MockNode, first_failure: Failure | None, last_reason: Reason, expected_type: type[fairlog.FairlogError]
) -> None:
    retry = fairlog.RetryPolicy(attempt_timeout=TIMEOUT if first_failure else 1)
    outcome = node.executor.submit(node.client.append, "t", [b"a"], retry=retry)
    first = node.receive_append()
    if first_failure:
        node.fail_append(first, first_failure)
    second = node.receive_append()
    refusal = Failure(outcome=NOT_STORED, reason=last_reason)
    node.fail_append(second, refusal)
    while not first_failure and not outcome.done():  # A short attempt can time out again.
        with contextlib.suppress(queue.Empty):
            node.fail_append(node.requests.get(timeout=0.01), refusal)
    error = outcome.exception(TIMEOUT)
    assert type(error) is expected_type
    assert first.idempotency_key == second.idempotency_key == error.key
    assert first.first_sent_time.ToDatetime(UTC) == second.first_sent_time.ToDatetime(UTC) == error.first_sent_time
    assert error.tenant_id == 7


@pytest.mark.parametrize("options", [{"key": "k", "streams": ["s"]}, {"key": b"\xff", "expected_versions": {"s": 0}}])
def test_node_without_streams_finds_no_key(node: MockNode, options: fairlog.AppendOptions) -> None:
    outcome = node.executor.submit(node.client.append, "t", [b"a"], **options)
    request = node.receive_append()
    assert (request.idempotency_key, request.binary_idempotency_key) == ("", b"")
    assert request.stream_idempotency_key == (b"k" if "streams" in options else b"\xff")
    message = "idempotency_key is empty"
    node.fail_append(request, Failure(outcome=NOT_STORED, reason=Reason.INVALID_ARGUMENT, message=message))
    error = outcome.exception(TIMEOUT)
    assert type(error) is fairlog.NotStoredError
    assert (error.reason, error.key) == ("FAILED_PRECONDITION", options["key"])


def test_status_without_a_failure_is_unknown(node: MockNode) -> None:
    outcome = node.executor.submit(node.client.append, "t", [b"a"])
    node.receive_append()
    node.results.put(None)
    assert type(outcome.exception(TIMEOUT)) is fairlog.OutcomeUnknownError


def test_retry_hint_beyond_the_timeout_is_returned(node: MockNode) -> None:
    outcome = node.executor.submit(node.client.append, "t", [b"a"])
    failure = Failure(outcome=NOT_STORED, reason=Reason.THROTTLED, retry_after={"seconds": 3600})
    node.fail_append(node.receive_append(), failure)
    error = outcome.exception(TIMEOUT)
    assert isinstance(error, fairlog.ThrottledError)
    assert error.retry_after == 3600


def test_old_uuid_key_supplies_the_first_sent_time(node: MockNode) -> None:
    node.executor.submit(node.client.append, "t", [b"a"], key="017f22e2-79b0-7cc3-98c4-dc0c0c07398f")
    assert node.receive_append().first_sent_time.ToDatetime(UTC) == datetime(2022, 2, 22, 19, 22, 22, tzinfo=UTC)


def test_window_holds_back_only_its_tenant_and_close_reports_true_outcomes(node: MockNode) -> None:
    writer = node.client.create_writer("t")
    first = writer.submit([b"a"])
    node.store_append(node.receive_append(), window_bytes=2600)
    first.result(TIMEOUT)
    outcomes = [writer.submit([bytes(1000)]) for _ in range(4)]  # Each costs 1,272.
    assert [node.receive_append().tenant for _ in range(2)] == ["t", "t"]
    node.client.create_writer("other").submit([b"a"])
    assert node.receive_append().tenant == "other"
    node.client.close()
    expected_types = [fairlog.OutcomeUnknownError] * 2 + [fairlog.NotStoredError] * 2
    assert [type(outcome.exception(TIMEOUT)) for outcome in outcomes] == expected_types


def test_append_that_waits_for_a_reduced_window_is_throttled(node: MockNode) -> None:
    first = node.executor.submit(node.client.append, "t", [b"a"])
    node.store_append(node.receive_append(), window_bytes=1)
    first.result(TIMEOUT)
    node.executor.submit(node.client.append, "t", [b"unanswered"], retry=fairlog.RetryPolicy(attempt_timeout=TIMEOUT))
    node.receive_append()
    with pytest.raises(fairlog.ThrottledError):
        node.client.append("t", [b"a"], retry=fairlog.RetryPolicy(timeout=0.05))


@pytest.mark.parametrize("options", [{}, {"expected_versions": {"s": 1}}])
@pytest.mark.parametrize(
    ("given", "end_offset", "expected_positions"),
    [
        ("7:2:5", 4, [(2, 11)]),
        ("7:2:5", 5, [(2, 11), (3, 11)]),
        ("7:4:20", 10, [(PROBE_VALUE, 20), (3, PROBE_VALUE), (3, 20)]),
        ("7:4:20", 11, [(PROBE_VALUE, 20), (3, PROBE_VALUE), (4, 20)]),
    ],
)
def test_writer_checks_the_callers_position_and_its_own(
    node: MockNode, options: fairlog.AppendOptions, given: str, end_offset: int, expected_positions: list[object]
) -> None:
    writer = node.client.create_writer("t", retry=fairlog.RetryPolicy(attempt_timeout=TIMEOUT, max_attempts=1))
    writer.submit([b"a"])
    node.store_append(node.receive_append(), offset=10)
    writer.flush()
    outcome = writer.submit([b"a"], **(options | {"after_position": fairlog.Position.parse(given)}))
    is_discarded = end_offset in (4, 10)
    for expected in expected_positions:
        request = node.receive_append()
        assert (request.after_log_epoch, request.after_offset) == expected
        refusal = Failure(outcome=NOT_STORED, reason=Reason.POSITION_DISCARDED, end_offset=end_offset, log_epoch=5)
        if expected is expected_positions[-1] and not is_discarded:
            node.store_append(request, offset=30)
        else:
            node.fail_append(request, refusal)
    assert isinstance(outcome.exception(TIMEOUT), fairlog.PositionDiscardedError) == is_discarded


def test_writer_sets_first_sent_time_at_the_first_send(node: MockNode) -> None:
    writer = node.client.create_writer("t")
    for _ in range(2):
        writer.submit([b"a"], key="k")  # An equal key waits for its predecessor's result.
    first, result_time = node.receive_append(), datetime.now(UTC)
    node.store_append(first)
    assert node.receive_append().first_sent_time.ToDatetime(UTC) >= result_time


def test_time_in_a_writers_queue_does_not_count_toward_an_attempt(node: MockNode) -> None:
    async def submit_appends() -> None:
        async with fairlog.AsyncClient([node.address], token="t") as client:
            writer = client.create_writer("t", retry=fairlog.RetryPolicy(attempt_timeout=TIMEOUT, max_attempts=1))
            await writer.submit([b"a"])
            node.store_append(await asyncio.to_thread(node.receive_append), window_bytes=1)
            await writer.flush()
            for _ in range(2):
                await writer.submit([b"a"])
            request, link = await asyncio.to_thread(node.receive_append), writer._pending[1].send
            assert link
            link.submit_time -= 2 * TIMEOUT
            node.store_append(request, offset=1, window_bytes=1)
            node.store_append(await asyncio.to_thread(node.receive_append), offset=2)
            await writer.close()

    asyncio.run(submit_appends())


def test_refusal_of_a_stream_does_not_cover_an_answer_that_grpc_may_have_dropped(node: MockNode) -> None:
    detail = any_pb2.Any()
    detail.Pack(Failure(outcome=NOT_STORED, reason=Reason.UNAUTHENTICATED))
    node.trailers = (("grpc-status-details-bin", b"\x1a%c%b" % (detail.ByteSize(), detail.SerializeToString())),)
    outcome = node.executor.submit(node.client.append, "t", [b"a"])
    node.receive_append()
    node.results.put(None)
    assert type(outcome.exception(TIMEOUT)) is fairlog.OutcomeUnknownError


def test_canceled_call_ends_its_rpc_without_canceling_the_task_that_frees_it(node: MockNode) -> None:
    async def cancel_read() -> None:
        async with fairlog.AsyncClient([node.address], token="t") as client:
            read = asyncio.create_task(client.read("t"))
            ended = await asyncio.to_thread(node.reads.get, timeout=TIMEOUT)
            rpc_tasks = [task for task in asyncio.all_tasks() if "UnaryUnaryCall._invoke" in repr(task.get_coro())]
            read.cancel()
            assert await asyncio.to_thread(ended.wait, TIMEOUT)
            assert not all(task.cancelling() for task in rpc_tasks)

    asyncio.run(cancel_read())


def test_canceled_submit_fails_the_writer(node: MockNode) -> None:
    async def submit_appends() -> None:
        async with fairlog.AsyncClient([node.address], token="t") as client:
            writer = client.create_writer("t", max_pending_appends=1)
            await writer.submit([b"a"])
            canceled, later = (asyncio.create_task(writer.submit([b"a"])) for _ in range(2))
            request = await asyncio.to_thread(node.receive_append)
            canceled.cancel()
            node.store_append(request)
            for awaitable in (later, writer.close()):
                with pytest.raises(fairlog.NotStoredError, match="PREDECESSOR_MISSING"):
                    await awaitable

    asyncio.run(submit_appends())


def test_writer_resends_its_chain_behind_the_acknowledged_position(node: MockNode) -> None:
    writer = node.client.create_writer("t")
    for key in "abc":
        writer.submit([b"a"], key=key)
    first, second, third = (node.receive_append() for _ in range(3))
    assert (third.after_key, third.after_request_id) == ("b", second.request_id)
    node.store_append(first, offset=10)
    node.fail_append(second, Failure(outcome=UNKNOWN, reason=Reason.LEADERSHIP_LOST))
    second, third = (node.receive_append() for _ in range(2))
    assert (second.idempotency_key, second.after_key, second.after_log_epoch, second.after_offset) == ("b", "", 3, 11)
    assert (third.idempotency_key, third.after_key, third.after_request_id) == ("c", "b", second.request_id)
