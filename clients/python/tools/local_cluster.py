"""A temporary cluster of `fairlog dev`, for the tests and the benchmark. The `fairlog` command must be on PATH."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc

EXIT_OUTCOME_UNKNOWN = 3
MAX_CREATE_ATTEMPTS = 5


class LocalCluster:
    def __init__(self, cluster_file: Path) -> None:
        description = json.loads(cluster_file.read_text())
        self._cluster_file = cluster_file
        self.key_file = str(cluster_file.with_name("cluster.key"))
        self._process_ids: dict[int, int] = {node["id"]: node["pid"] for node in description["nodes"]}
        self.endpoints: list[str] = [node["grpc_address"] for node in description["nodes"]]
        self.admin_token: str = description["admin_token"]
        self.credentials: grpc.ChannelCredentials | None = None
        if tls_directory := description.get("tls_directory"):
            self.credentials = grpc.ssl_channel_credentials(Path(tls_directory, "ca.crt").read_bytes())

    def run_command(self, *arguments: str) -> Any:
        """Run a command of the CLI, and return the last value of its JSON output."""
        command = ["fairlog", "--cluster-file", str(self._cluster_file), "--json", *arguments]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        return json.loads(output.splitlines()[-1]) if output else None

    def create_tenant(self, tenant: str, attempt: int = 1) -> None:
        """Create `tenant`. An attempt whose outcome an election has left unknown is repeated."""
        try:
            self.run_command("tenant", "create", tenant)
        except subprocess.CalledProcessError as error:
            if error.returncode == EXIT_OUTCOME_UNKNOWN and attempt < MAX_CREATE_ATTEMPTS:
                self.create_tenant(tenant, attempt + 1)
            elif attempt > 1:
                self.run_command("tenant", "get", tenant)  # Fails unless an earlier attempt has created it.
            else:
                raise

    def find_leader(self, tenant: str) -> int:
        """Return the ID of the node that leads the group of `tenant`."""
        group_id = self.run_command("tenant", "get", tenant)["groupId"]
        while True:
            groups = self.run_command("status")["groups"]
            if node_id := next(group["leaderNodeId"] for group in groups if group["id"] == group_id):
                return int(node_id)

    @contextlib.contextmanager
    def freeze_node(self, node_id: int) -> Iterator[None]:
        os.kill(self._process_ids[node_id], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self._process_ids[node_id], signal.SIGCONT)


@contextlib.contextmanager
def start_cluster(*arguments: str) -> Iterator[LocalCluster]:
    """Run `fairlog dev` with further `arguments` on free loopback ports."""
    with tempfile.TemporaryDirectory() as directory:
        cluster_file = Path(directory, "cluster.json")
        command = ["fairlog", "dev", "--data-dir", directory, "--base-port", "0", *arguments]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not cluster_file.exists():
                    if process.poll() is not None:
                        raise RuntimeError(f"{command} has exited with {process.returncode}")
                    time.sleep(0.05)
                yield LocalCluster(cluster_file)
            finally:
                process.terminate()
