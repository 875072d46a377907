"""What the scenarios on a real pool cannot show: how long things take, on simulated time, and bad arguments."""

import asyncio
import json
import selectors
import threading
import unittest
from collections.abc import AsyncIterator, Coroutine
from contextlib import aclosing
from typing import Any

import httpx

from airpact import ApiError, AsyncClient, Client, OutcomeUnknown, Unreachable
from airpact._nodes import now
from airpact.types import Area

NEWS = {"id": "f", "reservation": "r", "state": "accepted", "token": "t", "custodian": "c", "flags": []}


def from_node(status: int, headers: dict[str, str] | None = None, **body: Any) -> httpx.Response:
    return httpx.Response(status, headers={"Airpact-Answer": "1"} | (headers or {}), **body)


def simulate(main: Coroutine[Any, Any, None]) -> None:
    """Runs on a clock that jumps over every wait."""

    class Skipping(selectors.SelectSelector):
        now = 0.0

        def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
            for thread in threading.enumerate():  # A token's function takes no time.
                while thread.name == "airpact-token" and thread.is_alive():
                    thread.join(0.01)
            if ready := super().select(0):
                return ready
            assert timeout is not None, "it waits for ever"
            self.now += timeout
            return []

    class Loop(asyncio.SelectorEventLoop):
        def time(self) -> float:
            return clock.now

    clock = Skipping()
    with asyncio.Runner(loop_factory=lambda: Loop(clock)) as runner:
        runner.run(main)


class Freezing:
    """A provider whose first node to be called takes `work` over each call, and freezes `at` some moment."""

    def __init__(self, at: float, round_trip: float, work: float) -> None:
        self.at, self.round_trip, self.work = at, round_trip, work
        self.first = ""
        self.paths: list[str] = []
        urls = [f"https://{name}.invalid" for name in "abc"]
        self.client = AsyncClient(urls, "token", transport=httpx.MockTransport(self.answer))

    async def answer(self, request: httpx.Request) -> httpx.Response:
        self.first = self.first or request.url.host
        self.paths.append(request.url.path)
        is_first = request.url.host == self.first
        await asyncio.sleep(self.round_trip + (self.work if is_first and request.url.path != "/healthz" else 0))
        if is_first and now() >= self.at:
            await asyncio.sleep(3600)

        async def events() -> AsyncIterator[bytes]:
            await asyncio.sleep(3600 if is_first else 0)
            yield f"event: flight\ndata: {json.dumps(NEWS)}\n\n".encode()

        if request.url.path == "/v1/events":
            return from_node(200, headers={"Content-Type": "text/event-stream"}, content=events())
        return from_node(200, json={})


class Timing(unittest.TestCase):
    def test_a_full_page_arrives_over_a_thin_link_but_a_trickle_is_left(self) -> None:
        async def read(bits_a_second: int) -> None:
            async def page() -> AsyncIterator[bytes]:
                for _ in range(256):
                    await asyncio.sleep(8 * 16384 / bits_a_second)
                    yield b" " * 16384
                yield b"{}"

            link = httpx.MockTransport(lambda _: from_node(200, content=page()))
            await AsyncClient("https://a.invalid", "t", transport=link).request("GET", "/v1/flights")

        simulate(read(4_000_000))
        simulate(read(100_000))
        with self.assertRaises(Unreachable):
            simulate(read(50_000))

    def test_fetching_a_basis_takes_none_of_a_trys_time(self) -> None:
        async def slowly(request: httpx.Request) -> httpx.Response:
            await asyncio.sleep(4)
            status = 425 if request.headers["Airpact-Basis"] == "0" else 200
            return from_node(status, headers={"Airpact-Basis": "7"}, json={})

        async def call() -> None:
            transport = httpx.MockTransport(slowly)
            async with AsyncClient("https://a.invalid", "token", transport=transport, retry_for_s=0) as sky:
                self.assertEqual(await sky.request("POST", "/v1/flights/f/end"), {})

        simulate(call())

    def test_a_write_that_is_turned_away_just_after_its_caller_had_access_may_have_landed(self) -> None:
        async def call(*answers: httpx.Response) -> None:
            left = list(answers)
            link = httpx.MockTransport(lambda _: left.pop(0))
            await AsyncClient("https://a.invalid", "token", transport=link).request("POST", "/v1/flights/f/end")

        basis, problem = {"Airpact-Basis": "7"}, {"error": {"code": "refused", "message": "no"}}
        for status in 401, 403:
            with self.assertRaises(OutcomeUnknown):
                simulate(call(from_node(425, basis), from_node(status, json=problem)))
            with self.assertRaises(ApiError):
                simulate(call(from_node(status, json=problem)))
            with self.assertRaises(ApiError):
                simulate(call(from_node(425, basis), from_node(status, basis, json=problem)))

    def test_a_frozen_node_is_left_within_half_a_second(self) -> None:
        async def calls(at: float) -> None:
            async with Freezing(at, 0.03, 4).client as sky:
                for _ in range(3):  # Later calls keep away from it.
                    await sky.request("POST", "/v1/flights/f/end")
                self.assertLess(now() - at, 0.5)

        async def stream(at: float) -> None:
            async with Freezing(at, 0.03, 0).client as sky, aclosing(sky.watch_flights()) as news:
                await anext(news)
                self.assertLess(now() - at, 0.5)

        for step in range(30):
            simulate(calls(0.07 * step))
            simulate(stream(0.07 * step))

    def test_a_node_that_only_stalled_is_called_again(self) -> None:
        stalled, called = "", []

        async def answer(request: httpx.Request) -> httpx.Response:
            nonlocal stalled
            stalled = stalled or request.url.host
            called.append(request.url.host)
            await asyncio.sleep(max(0.5 - now(), 0.01) if request.url.host == stalled else 0.01)
            return from_node(200, json={})

        async def calls() -> None:
            urls = ["https://a.invalid", "https://b.invalid"]
            async with AsyncClient(urls, "token", transport=httpx.MockTransport(answer)) as sky:
                await sky.request("GET", "/v1/terms")
                self.assertLess(now(), 0.3)
                await asyncio.sleep(1.5)
                called.clear()
                await asyncio.gather(*(sky.request("GET", "/v1/terms") for _ in range(100)))
                self.assertIn(stalled, called)

        simulate(calls())

    def test_a_busy_node_is_not_left_however_slow_the_link(self) -> None:
        async def calls(round_trip: float) -> None:
            nodes = Freezing(3600, round_trip, 4)
            async with nodes.client as sky:
                await asyncio.gather(*(sky.request("PUT", "/v1/terms") for _ in range(100)))
            self.assertEqual(nodes.paths.count("/v1/terms"), 100)
            self.assertLess(nodes.paths.count("/healthz"), 60, "the calls share their probes")

        for round_trip in (0.001, 0.2, 1.5):
            simulate(calls(round_trip))

    def test_a_burst_is_sent_once_and_holds_up_no_report(self) -> None:
        sent = busy = 0

        async def answer(_: httpx.Request) -> httpx.Response:
            nonlocal sent, busy
            sent, busy = sent + 1, busy + 1
            try:
                await asyncio.sleep(0.005 * busy)  # Each call slows the others.
            finally:
                busy -= 1
            return from_node(200, json={})

        async def calls() -> None:
            sky = AsyncClient("https://a.invalid", "t", transport=httpx.MockTransport(answer))
            burst = asyncio.gather(*(sky.request("PUT", "/v1/flights/f") for _ in range(2000)))
            await asyncio.sleep(0.1)
            await sky.request("POST", "/v1/flights/f/positions")
            self.assertLess(now(), 1)
            await burst

        simulate(calls())
        self.assertEqual(sent, 2001)

    def test_no_burst_holds_up_an_emergency_or_another_kind_of_call(self) -> None:
        kinds: list[tuple[str, str, object, str | None]] = [
            ("PUT", "/v1/flights/f", {"priority": 0}, None),
            ("PUT", "/v1/flights/f", {}, "token"),
            ("POST", "/v1/flights/f/positions", {}, None),
            ("PUT", "/v1/flights/f", {"priority": 1}, None),
        ]

        async def answer(_: httpx.Request) -> httpx.Response:
            await asyncio.sleep(0.1)
            return from_node(200, json={})

        async def calls(of_burst: int) -> None:
            sky = AsyncClient("https://a.invalid", "t", transport=httpx.MockTransport(answer))
            burst = asyncio.gather(*(sky.request(*kinds[of_burst]) for _ in range(200)))
            await asyncio.sleep(0.01)
            await asyncio.gather(*(sky.request(*kind) for i, kind in enumerate(kinds) if i != of_burst))
            self.assertLess(now(), 0.15)
            await burst

        for of_burst in range(len(kinds)):
            simulate(calls(of_burst))

    def test_a_seat_that_asks_to_be_spared_is_not_preferred(self) -> None:
        hosts: list[str] = []

        def answer(request: httpx.Request) -> httpx.Response:
            hosts.append(request.url.host)
            told = {"Airpact-Seat": "1", "Airpact-Spare": "15"} if request.url.host == "a.invalid" else {}
            return from_node(200, told, json={})

        async def calls() -> None:
            sky = AsyncClient(["https://a.invalid", "https://b.invalid"], "t", transport=httpx.MockTransport(answer))
            for _ in range(50):
                await sky.request("GET", "/v1/terms")

        simulate(calls())
        self.assertLessEqual(hosts.count("a.invalid"), 1)

    def test_a_call_that_runs_out_of_time_says_whether_it_may_have_landed(self) -> None:
        async def call(method: str, failure: Exception, raised: type[Exception]) -> None:
            def fail(_: httpx.Request) -> httpx.Response:
                raise failure

            with self.assertRaises(raised):
                await AsyncClient("https://a.invalid", "t", transport=httpx.MockTransport(fail)).request(method, "/")
            self.assertAlmostEqual(now(), 30, delta=0.1)

        simulate(call("PUT", httpx.ReadError(""), OutcomeUnknown))
        simulate(call("PUT", httpx.ConnectError(""), Unreachable))
        simulate(call("GET", httpx.ReadError(""), Unreachable))

    def test_a_watch_renews_its_subscription_and_then_removes_it(self) -> None:
        methods = []

        async def heartbeats() -> AsyncIterator[bytes]:
            while now() < 3700:
                await asyncio.sleep(5)
                yield b"id: 1\n\n"
            yield b"event: resync\ndata: {}\n\n"

        def answer(request: httpx.Request) -> httpx.Response:
            methods.append(request.method)
            if request.method == "GET":
                return from_node(200, headers={"Content-Type": "text/event-stream"}, content=heartbeats())
            return from_node(200, json={"cursor": "1", "reservations": []})

        async def watch() -> None:
            sky = AsyncClient("https://a.invalid", "t", transport=httpx.MockTransport(answer))
            async with aclosing(sky.watch(Area())) as area:
                await anext(area)
                await anext(area)
            async with sky:
                await anext(area := sky.watch(Area()))

        simulate(watch())
        self.assertEqual(
            methods, ["PUT", "POST", "GET", *["PUT"] * 3, "PUT", "POST", "DELETE", "PUT", "POST", "DELETE"]
        )


class Arguments(unittest.TestCase):
    def test_a_credential_never_goes_in_the_clear(self) -> None:
        for urls in ("", "node:7400", "http://node.invalid", "https://a.invalid,http://127.0.0.1.invalid"):
            self.assertRaises(ValueError, Client, urls, "token")

    def test_an_id_stays_an_id(self) -> None:
        paths = []

        def answer(request: httpx.Request) -> httpx.Response:
            paths.append(request.url.raw_path)
            return httpx.Response(400)

        with Client("https://a.invalid", "token", transport=httpx.MockTransport(answer)) as sky:
            self.assertRaises(ValueError, sky.cancel, "..")
            self.assertRaises(OutcomeUnknown, sky.cancel, "../x?y")
        self.assertEqual(paths, [b"/v1/flights/..%2Fx%3Fy"])
        self.assertRaises(RuntimeError, sky.cancel, "f")
