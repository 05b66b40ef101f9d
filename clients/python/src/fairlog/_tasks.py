"""Coroutines and tasks that behave alike in every host program."""

import asyncio
import functools
import inspect
import sys
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn, ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def start_task(coroutine: Coroutine[Any, Any, Result], tasks: set[asyncio.Task[Any]]) -> asyncio.Task[Result]:
    """Start a task that is in `tasks` until it ends. It ignores the loop's task factory, which may start it eagerly."""
    task = asyncio.Task(coroutine, loop=asyncio.get_running_loop())
    tasks.add(task)
    task.add_done_callback(tasks.discard)
    return task


def handle_cancellation(task: asyncio.Task[Any], callback: Callable[[], object]) -> None:
    """Call `callback` if `task` ends as canceled, even before its first step. A program can cancel any task."""
    task.add_done_callback(lambda _: task.cancelled() and callback())


async def await_result(result: object) -> None:
    """Await the result of a callback that can be a coroutine function."""
    if inspect.isawaitable(result):
        await result


def refuse_awaitable(result: object, callback_name: str) -> None:
    """Check the result of a blocking client's callback, whose work would be skipped if it is awaitable."""
    if inspect.iscoroutine(result):
        result.close()
    if inspect.isawaitable(result):
        raise TypeError(f"{callback_name} has returned an awaitable: use AsyncClient")


async def raise_error(error: Exception) -> NoReturn:
    raise error


def capture_arguments(
    function: Callable[Parameters, Coroutine[Any, Any, Result]],
) -> Callable[Parameters, Coroutine[Any, Any, Result]]:
    """Make a coroutine function of one that copies its arguments and returns a coroutine.

    `async def` would read them only when its task starts, after the caller may have changed them.
    """

    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(function)
    else:
        vars(function)["_is_coroutine"] = vars(asyncio.coroutines)["_is_coroutine"]

    @functools.wraps(function)
    def create_coroutine(*arguments: Parameters.args, **options: Parameters.kwargs) -> Coroutine[Any, Any, Result]:
        try:
            return function(*arguments, **options)
        except Exception as error:
            return raise_error(error)

    return create_coroutine
