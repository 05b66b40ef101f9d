"""Tests of a tail's search for tenants, against a scripted node."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

import fairlog
from fairlog.v1 import cluster_pb2, cluster_pb2_grpc, consumer_pb2, log_pb2, log_pb2_grpc
from fairlog.v1.failure_pb2 import NOT_STORED, Failure, Reason


class MockNode(log_pb2_grpc.LogServiceServicer, cluster_pb2_grpc.ClusterServiceServicer):
    """Lists one tenant, with one record and no consumer. Its first tail gets `failure`, and each later one a record."""

    def __init__(self, address: str, failure: Failure) -> None:
        self.address = address
        self.failures = [failure]

    def GetRoutes(self, _request: object, _context: object) -> cluster_pb2.GetRoutesResponse:  # noqa: N802
        return cluster_pb2.GetRoutesResponse(
            nodes=[{"id": 1, "grpc_address": self.address}],
            groups=[{"id": 1, "leader_node_id": 1, "replica_node_ids": [1]}],
            routes=[{"tenant": "a", "tenant_id": 7, "group_id": 1}],
        )

    def GetConsumerLag(self, _request: object, _context: object) -> consumer_pb2.GetConsumerLagResponse:  # noqa: N802
        consumer = consumer_pb2.Consumer(tenant="a", tenant_id=7, log_epoch=1, end_offset=1)
        return consumer_pb2.GetConsumerLagResponse(consumers=[consumer], next_marker=8)

    def Tail(self, request: log_pb2.TailRequest, _: object) -> Iterator[log_pb2.TailResponse]:  # noqa: N802
        response, offset = log_pb2.TailResponse(tenant="a", tenant_id=7, log_epoch=1), request.positions[0].offset
        if self.failures:
            response.failure.CopyFrom(self.failures.pop())
        else:
            response.records.add(offset=offset)
            response.next_offset = offset + 1
        yield response


@contextlib.contextmanager
def connect_to_mock(failure: Failure) -> Iterator[fairlog.Client]:
    with ThreadPoolExecutor(4) as executor:
        server = grpc.server(executor)
        mock = MockNode(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}", failure)
        log_pb2_grpc.add_LogServiceServicer_to_server(mock, server)
        cluster_pb2_grpc.add_ClusterServiceServicer_to_server(mock, server)
        server.start()
        try:
            with fairlog.Client([mock.address], token="t") as client:
                yield client
        finally:
            server.stop(None).wait()


def create_trim_failure(start_offset: int) -> Failure:
    return Failure(outcome=NOT_STORED, reason=Reason.OFFSET_TRIMMED, log_epoch=1, start_offset=start_offset)


def test_tail_skips_only_trimmed_records_that_precede_it() -> None:
    with connect_to_mock(create_trim_failure(1)) as client:
        assert next(client.tail(consumer="projector", tenant_prefix="")).records[0].offset == 1
    with connect_to_mock(create_trim_failure(2)) as client, pytest.raises(fairlog.OffsetTrimmedError):
        next(client.tail(consumer="projector", tenant_prefix=""))


def test_tail_follows_a_tenant_whose_deletion_is_lost() -> None:
    errors: list[fairlog.FairlogError] = []
    failure = Failure(outcome=NOT_STORED, reason=Reason.TENANT_NOT_FOUND)
    with ThreadPoolExecutor(1) as executor, connect_to_mock(failure) as client:
        batch = executor.submit(
            next, client.tail(consumer="projector", tenant_prefix="", on_error=errors.append)
        ).result(20)
    assert ([error.reason for error in errors], batch.tenant) == (["TENANT_NOT_FOUND"], "a")
