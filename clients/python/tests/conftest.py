import logging
import os
from collections.abc import Iterator

import pytest
from local_cluster import LocalCluster, start_cluster

import fairlog


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    with start_cluster("--tls", "--groups", "2") as local_cluster:
        yield local_cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[fairlog.Client]:
    with fairlog.Client(cluster.endpoints, token=cluster.admin_token, credentials=cluster.credentials) as client:
        yield client


@pytest.fixture
def tenant(cluster: LocalCluster) -> str:
    name = f"tenant-{os.urandom(4).hex()}"
    cluster.create_tenant(name)
    return name


@pytest.fixture(autouse=True)
def forbid_logged_errors(caplog: pytest.LogCaptureFixture) -> Iterator[None]:
    """Fail a test in which an exception has escaped from a task or a callback."""
    yield
    assert [record.getMessage() for record in caplog.get_records("call") if record.levelno >= logging.ERROR] == []
