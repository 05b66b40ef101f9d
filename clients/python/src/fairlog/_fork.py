"""Detects a process in which grpc.aio cannot work, because it was forked while the poller of grpc.aio ran."""

import gc
import os
import threading

_has_inherited_poller = False
_is_poller_running_at_fork = False


def _is_poller_running() -> bool:
    return any(thread.name.endswith("(_poll_wrapper)") for thread in threading.enumerate())


def _prepare_fork() -> None:
    global _is_poller_running_at_fork
    if _is_poller_running():
        gc.collect()  # The poller ends with its last call, and the finished ones can be in reference cycles.
    _is_poller_running_at_fork = _is_poller_running()


def _record_fork() -> None:
    global _has_inherited_poller
    _has_inherited_poller |= _is_poller_running_at_fork


def check_fork() -> None:
    """Raise instead of using the parent's descriptors, which would hang this process and disturb the parent."""
    if _has_inherited_poller:
        raise RuntimeError(
            "gRPC cannot work in this process, because its parent had an open fairlog client or grpc.aio channel at "
            "the fork: close them before the fork, or use the start method 'spawn' or 'forkserver' of multiprocessing"
        )


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork, after_in_child=_record_fork)
