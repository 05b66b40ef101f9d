"""Lets gRPC stop before a fork if no client is open, and otherwise refuses to use it in the child."""

import contextlib
import gc
import math
import os
import threading
import time
import weakref
from pathlib import Path

import grpc

# gRPC stops its threads in the background, once its last channel and call are freed.
SHUTDOWN_TIMEOUT = 5.0
SHUTDOWN_POLL_INTERVAL = 0.005
_NATIVE_THREAD_PREFIXES = ("event_engine", "lifeguard", "grpc_", "default-executo", "resolver-execut")


def _is_poller_running() -> bool:
    return any(thread.name.endswith("(_poll_wrapper)") for thread in threading.enumerate())


def _has_native_threads() -> bool:
    with contextlib.suppress(OSError):  # Only Linux has the directory.
        for directory in Path("/proc/self/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has just ended.
                if (directory / "comm").read_text(errors="replace").startswith(_NATIVE_THREAD_PREFIXES):
                    return True
    return False


def _is_grpc_running() -> bool:
    return _is_poller_running() or _has_native_threads()


def _collect_garbage() -> None:
    """Free the finished calls that are in reference cycles, also after the `gc.freeze` of a server that forks."""
    was_frozen = gc.get_freeze_count() > 0
    gc.unfreeze()
    gc.collect()
    if was_frozen:
        gc.freeze()


class _ForkGuard:
    def __init__(self) -> None:
        self._open_channels: weakref.WeakSet[grpc.aio.Channel] = weakref.WeakSet()
        self._shutdown_deadline = -math.inf
        self._was_running_at_fork = False
        self._has_inherited_grpc = False

    def record_open(self, channel: grpc.aio.Channel) -> None:
        self._open_channels.add(channel)

    def record_close(self, channel: grpc.aio.Channel) -> None:
        self._open_channels.discard(channel)
        self._shutdown_deadline = time.monotonic() + SHUTDOWN_TIMEOUT

    def prepare_fork(self) -> None:
        if not self._open_channels:
            if _is_poller_running():
                _collect_garbage()
                if not _is_poller_running():
                    self._shutdown_deadline = time.monotonic() + SHUTDOWN_TIMEOUT
            while time.monotonic() < self._shutdown_deadline and _is_grpc_running():
                _collect_garbage()
                time.sleep(SHUTDOWN_POLL_INTERVAL)
        self._was_running_at_fork = _is_grpc_running()

    def record_fork(self) -> None:
        self._has_inherited_grpc |= self._was_running_at_fork

    def check_process(self) -> None:
        """Raise instead of using the parent's descriptors, which would hang this process and disturb the parent."""
        if self._has_inherited_grpc:
            raise RuntimeError(
                "gRPC cannot work in this process, because its parent had an open fairlog client or gRPC channel "
                "at the fork: close them before the fork, or use multiprocessing's start method 'spawn' or 'forkserver'"
            )


fork_guard = _ForkGuard()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=fork_guard.prepare_fork, after_in_child=fork_guard.record_fork)
