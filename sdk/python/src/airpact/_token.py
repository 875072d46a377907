"""Gets the credential for a try, so that a function which hangs stops neither the loop nor the program's exit."""

import asyncio
import contextvars
from collections.abc import Callable
from contextlib import suppress
from threading import Thread

from ._nodes import ATTEMPT_S


class NoToken(Exception):
    """The token's function has failed or is late, as when its issuer is down. So this try was not sent."""


class Token:
    def __init__(self, token: str | Callable[[], str]) -> None:
        self._token = token
        # It is held until the function returns, even if nobody waits any more, so that renewals do not overlap.
        # But one that has run for a whole try's time may never return, and gives up its turn.
        self._asking = asyncio.Lock()

    async def get(self, within_s: float) -> str:
        if isinstance(self._token, str):
            return self._token.strip()
        try:
            async with asyncio.timeout(within_s):
                await self._asking.acquire()
                outcome = await self._ask(self._token)
        except TimeoutError:
            raise NoToken(f"no token came in {within_s:.1f} s") from None
        if isinstance(outcome, BaseException):
            raise NoToken(repr(outcome)) from outcome
        return outcome

    def _ask(self, function: Callable[[], str]) -> asyncio.Future[str | BaseException]:
        loop = asyncio.get_running_loop()
        answer: asyncio.Future[str | BaseException] = loop.create_future()

        def end_turn() -> None:
            if not turn.cancelled():
                turn.cancel()
                self._asking.release()

        turn: asyncio.TimerHandle = loop.call_later(ATTEMPT_S, end_turn)

        def finish(outcome: str | BaseException) -> None:
            end_turn()
            if not answer.done():
                answer.set_result(outcome)

        def run() -> None:
            outcome: str | BaseException
            try:
                outcome = function().strip()
            except BaseException as error:
                outcome = error
            with suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(finish, outcome)

        try:
            Thread(target=contextvars.copy_context().run, args=(run,), name="airpact-token", daemon=True).start()
        except RuntimeError:  # Python 3.12 starts none once the main script has returned, as in atexit.
            run()
        return answer
