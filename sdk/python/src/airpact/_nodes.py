"""Chooses among a provider's nodes, and leaves a frozen one in about a quarter of a second.

A node may rightly take 5 s to answer, so no timeout can be that short. But a node that is only busy still answers
/healthz at once. So a node that has been quiet is asked that, and is left if it stays silent while another answers.
"""

import asyncio
import math
import random
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from ipaddress import ip_address

import httpx

ATTEMPT_S = 6.0
# A node is probed once it has been quiet for QUIET_S. The others are probed OTHERS_AFTER_S later,
# and it is frozen after FROZEN_AFTER_S, or thrice the time that another took. A call asks again after ASK_EVERY_S.
QUIET_S, OTHERS_AFTER_S, FROZEN_AFTER_S, ASK_EVERY_S = 0.15, 0.04, 0.11, 0.25
# A frozen node is avoided no longer once it answers its probe.
SHUN_FAILED_S, SHUN_FROZEN_S = 1.0, 10.0
# The seat is a trip nearer to the other providers, so its first SEAT_CALLS count as none while it is under SEAT_LOAD.
# A seat that asks to be spared counts as having a call more than it has.
SEAT_CALLS, SEAT_LOAD = 64, 70


def now() -> float:
    return asyncio.get_running_loop().time()


def _is_loopback(host: str) -> bool:
    with suppress(ValueError):
        return ip_address(host).is_loopback
    return host == "localhost"


def direct_mounts(urls: Sequence[str]) -> dict[str, None]:
    """Keeps the nodes on loopback from any proxy that the environment names, which would see their credential."""
    return {f"all://{url.netloc.decode()}": None for url in map(httpx.URL, urls) if _is_loopback(url.host)}


class Node:
    def __init__(self, url: str) -> None:
        parsed = httpx.URL(url)
        if parsed.scheme not in ("http", "https") or not parsed.host:
            raise ValueError(f"{url!r} is not a node's URL, such as https://node.example:7400")
        if parsed.scheme == "http" and not _is_loopback(parsed.host):
            raise ValueError(f"{url} would send credentials in the clear: use https beyond loopback")
        self.url = url.rstrip("/")
        self.calls = 0
        self.preferred = self.spared = False
        self.heard = self.shunned_until = self.frozen_until = -math.inf
        self.examination: asyncio.Task[bool] | None = None
        self.open_probe: asyncio.Task[float | None] | None = None

    def note(self, answer: httpx.Response) -> None:
        load = answer.headers.get("Airpact-Load", "")
        self.spared = "Airpact-Spare" in answer.headers
        busy = self.spared or (load.isdecimal() and int(load) >= SEAT_LOAD)
        self.preferred = "Airpact-Seat" in answer.headers and not busy
        self.heard = now()

    def shun(self) -> None:
        self.preferred = False
        self.shunned_until = now() + SHUN_FAILED_S


class Nodes:
    def __init__(self, urls: Sequence[str], http: httpx.AsyncClient) -> None:
        self.all = [Node(url) for url in urls]
        if not self.all:
            raise ValueError("give the URL of at least one node")
        self._http = http

    def in_order(self, for_stream: bool) -> list[Node]:
        """Returns the nodes, the best first. Streams keep away from the seat, which every clearance needs."""
        seat = SEAT_CALLS if for_stream else -SEAT_CALLS
        present = now()

        def rank(n: Node) -> tuple[float, int, float]:
            free = max(n.shunned_until, n.frozen_until, present)
            return free, n.calls + seat * n.preferred + n.spared, random.random()

        return sorted(self.all, key=rank)

    @asynccontextmanager
    async def patience(self, node: Node, seconds: float, lasting: bool = False) -> AsyncIterator[Callable[[], None]]:
        """Raises TimeoutError after so long, or once the node is frozen. It gives what starts that time afresh.

        Lasting work has that long from the node's last sign of life.
        """

        def renew() -> None:
            node.heard = now()
            if not limit.expired():
                limit.reschedule(now() + seconds)

        async def watch() -> None:
            await asyncio.sleep(QUIET_S)
            await self._until_frozen(node)
            if not limit.expired():
                limit.reschedule(now())

        async def prolong() -> None:
            # After a failed probe the work's connection may be dead, even if the node comes back.
            # So later ones only show whether another try is worth making.
            unbroken = True
            while True:
                await asyncio.sleep(seconds / 8)
                unbroken = await self._probe(node) and unbroken
                if unbroken:
                    renew()

        async with asyncio.timeout(seconds) as limit:
            tasks = [asyncio.create_task(watch())] if len(self.all) > 1 else []
            if lasting:
                tasks.append(asyncio.create_task(prolong()))
            try:
                yield renew
            finally:
                for task in tasks:
                    task.cancel()

    async def _until_frozen(self, node: Node) -> None:
        while True:
            if (due := node.heard + QUIET_S - now()) > 0:
                await asyncio.sleep(due)
                continue
            if node.examination is None or node.examination.done():  # All calls share one.
                node.examination = asyncio.create_task(self._is_frozen(node))
            if await asyncio.shield(node.examination):
                return
            await asyncio.sleep(ASK_EVERY_S)

    async def _is_frozen(self, node: Node) -> bool:
        async def outlive(other: Node) -> None:
            await asyncio.sleep(OTHERS_AFTER_S)
            took = await asyncio.shield(self._open_probe(other))
            pause = ATTEMPT_S if took is None else max(FROZEN_AFTER_S - OTHERS_AFTER_S - took, 2 * took)
            # An overloaded node is slow to accept a probe's connection, so its answers to other calls count as life.
            while pause > 0:
                await asyncio.sleep(max(pause, 0.001))
                pause = node.heard + QUIET_S + FROZEN_AFTER_S - now()

        # A refusal counts as life, since a node that is stopping still finishes its work.
        own = self._open_probe(node)
        others = [asyncio.create_task(outlive(other)) for other in self.all if other is not node]
        try:
            await asyncio.wait([own, *others], return_when=asyncio.FIRST_COMPLETED)
        finally:
            await end_all(others)
        if own.done():
            return False
        node.frozen_until = now() + SHUN_FROZEN_S
        return True

    def _open_probe(self, node: Node) -> asyncio.Task[float | None]:
        """Gives the time that a node takes over a sign of life, or None if it gives none.

        Cutting a probe off would close its connection, so all who ask share one, and it runs to its end.
        """

        async def timed() -> float | None:
            asked = now()
            with suppress(TimeoutError):
                async with asyncio.timeout(ATTEMPT_S):
                    if await self._probe(node):
                        return now() - asked
            return None

        if node.open_probe is None or node.open_probe.done():
            node.open_probe = asyncio.create_task(timed())
        return node.open_probe

    async def _probe(self, node: Node) -> bool:
        try:
            # A dead node's proxy answers sooner than any live node.
            (await self._http.get(node.url + "/healthz")).raise_for_status()
        except httpx.HTTPError:
            return False
        node.heard, node.frozen_until = now(), -math.inf
        return True

    async def close(self) -> None:
        await end_all([node.examination for node in self.all if node.examination])
        await end_all([node.open_probe for node in self.all if node.open_probe])


async def end_all(tasks: Sequence[asyncio.Task[object]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
