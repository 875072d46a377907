"""The plain client, which runs the async one on a thread of its own."""

import asyncio
import functools
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Generator, Sequence
from threading import Thread, current_thread
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack

from ._client import AsyncClient, Options
from ._nodes import end_all

P = ParamSpec("P")
T = TypeVar("T")


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._wait(lambda: method(self._inner, *args, **kwargs))

    functools.update_wrapper(call, method)
    return call


def _iterating(
    method: Callable[Concatenate[AsyncClient, P], AsyncGenerator[T, None]],
) -> Callable[Concatenate["Client", P], Generator[T, None, None]]:
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Generator[T, None, None]:
        items = method(self._inner, *args, **kwargs)
        while (item := self._wait(lambda: anext(items, None))) is not None:
            try:
                yield item
            except GeneratorExit:  # The garbage collector may raise it, at any time and on any thread.
                if self._can_wait():
                    self._wait(items.aclose)
                raise

    functools.update_wrapper(call, method)
    return call


class Client:
    """Calls the nodes of one provider, from any number of threads. Its arguments are those of AsyncClient."""

    def __init__(self, urls: str | Sequence[str], token: str | Callable[[], str], **options: Unpack[Options]) -> None:
        self._inner = AsyncClient(urls, token, **options)
        self._loop, self._closing = asyncio.new_event_loop(), asyncio.Event()
        self._thread = Thread(target=self._serve, name="airpact", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the client's connections, and cancels the calls that other threads are waiting for."""
        if self._can_wait():
            self._loop.call_soon_threadsafe(self._closing.set)
            self._thread.join()

    def _serve(self) -> None:
        async def until_closed() -> None:
            async with self._inner:
                await self._closing.wait()
                await end_all(list(asyncio.all_tasks() - {asyncio.current_task()}))

        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(until_closed())

    def _can_wait(self) -> bool:
        return self._thread.is_alive() and current_thread() is not self._thread and not sys.is_finalizing()

    def _wait(self, start: Callable[[], Awaitable[T]]) -> T:
        async def run() -> T:
            return await start()

        if not self._can_wait():
            raise RuntimeError("the client is closed, or was made before this process forked")
        outcome = asyncio.run_coroutine_threadsafe(run(), self._loop)
        try:
            return outcome.result()
        finally:
            outcome.cancel()  # After a KeyboardInterrupt, the call is not tried again.

    file = _blocking(AsyncClient.file)
    change = _blocking(AsyncClient.change)
    activate = _blocking(AsyncClient.activate)
    declare = _blocking(AsyncClient.declare)
    end = _blocking(AsyncClient.end)
    cancel = _blocking(AsyncClient.cancel)
    flight = _blocking(AsyncClient.flight)
    mission = _blocking(AsyncClient.mission)
    shift = _blocking(AsyncClient.shift)
    pads = _blocking(AsyncClient.pads)
    put_pad = _blocking(AsyncClient.put_pad)
    delete_pad = _blocking(AsyncClient.delete_pad)
    outrankings = _blocking(AsyncClient.outrankings)
    ground_stops = _blocking(AsyncClient.ground_stops)
    put_ground_stop = _blocking(AsyncClient.put_ground_stop)
    lift_ground_stop = _blocking(AsyncClient.lift_ground_stop)
    check = _blocking(AsyncClient.check)
    report = _blocking(AsyncClient.report)
    report_with_pass = _blocking(AsyncClient.report_with_pass)
    end_with_secret = _blocking(AsyncClient.end_with_secret)
    report_all = _blocking(AsyncClient.report_all)
    report_with_passes = _blocking(AsyncClient.report_with_passes)
    query = _blocking(AsyncClient.query)
    request = _blocking(AsyncClient.request)
    repeat = _blocking(AsyncClient.repeat)
    flights = _iterating(AsyncClient.flights)
    watch = _iterating(AsyncClient.watch)
    watch_notices = _iterating(AsyncClient.watch_notices)
    watch_flights = _iterating(AsyncClient.watch_flights)
