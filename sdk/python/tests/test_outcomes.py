"""What a call says has happened, when a part of it fails."""

import asyncio
import contextvars
import datetime
import json
import os
import ssl
import threading
import unittest
from collections.abc import Callable
from contextlib import aclosing
from typing import Any
from unittest import mock

import httpx
from test_client import NEWS, from_node, simulate

from airpact import AsyncClient, OutcomeUnknown, Refused, Unreachable
from airpact._nodes import now
from airpact.types import Flight, PassReport, Report

URLS = [f"https://{name}.invalid" for name in "abc"]


def client(answer: Callable[[httpx.Request], Any], token: Callable[[], str] = str, **options: Any) -> AsyncClient:
    return AsyncClient(URLS, token, transport=httpx.MockTransport(answer), **options)


def ok(_: httpx.Request) -> httpx.Response:
    return from_node(200, json={})


class Outcomes(unittest.TestCase):
    def test_a_stream_of_flights_outlasts_an_outage(self) -> None:
        def answer(_: httpx.Request) -> httpx.Response:
            if 0 < now() < 300:
                raise httpx.ConnectError("")
            text = f"event: flight\ndata: {json.dumps(NEWS | {'provider': 'c'})}\n\n"
            return from_node(200, {"Content-Type": "text/event-stream"}, text=text)

        async def call() -> None:
            async with aclosing(client(answer).watch_flights()) as news:
                await anext(news)
                await anext(news)
            self.assertGreaterEqual(now(), 300)

        simulate(call())

    def test_only_a_nodes_verdict_settles_a_write_and_its_repeat_is_the_same_call(self) -> None:
        problem = {"error": {"code": "no", "message": "no"}}

        async def call(unsettling: httpx.Response) -> None:
            last, names = unsettling, set[tuple[str, str]]()

            def answer(request: httpx.Request) -> httpx.Response:
                if request.headers["Airpact-Basis"] == "0":
                    return from_node(425, {"Airpact-Basis": str(7 + len(names))})
                names.add((request.headers["Airpact-Call"], request.headers["Airpact-Repeats"]))
                return httpx.Response(last.status_code, headers=last.headers, content=last.content)

            sky = client(answer)
            with self.assertRaises(OutcomeUnknown) as raised:
                await sky.request("DELETE", "/v1/restrictions/r")
            last = from_node(200, json={})
            self.assertEqual(await sky.repeat(raised.exception), {})
            self.assertEqual([first for _, first in names], ["7"])

        for status in (200, 404, 503):
            simulate(call(httpx.Response(status, json=problem)))
        for status in (429, 503):
            simulate(call(from_node(status, json=problem)))

    def test_a_failed_renewal_is_one_failed_try(self) -> None:
        running: contextvars.ContextVar[asyncio.AbstractEventLoop] = contextvars.ContextVar("running")

        def down_between(start: float, end: float) -> Callable[[], str]:
            def token() -> str:
                if start <= running.get().time() < end:
                    raise RuntimeError("the issuer answered 503")
                return "t"

            return token

        async def lose(_: httpx.Request) -> httpx.Response:
            await asyncio.sleep(0.1)
            raise httpx.ReadError("")

        async def call(sky: AsyncClient) -> None:
            running.set(asyncio.get_running_loop())
            await sky.request("PUT", "/v1/terms")

        simulate(call(client(ok, down_between(0, 3))))
        with self.assertRaisesRegex(Unreachable, "answered 503"):
            simulate(call(client(ok, down_between(0, 3600))))
        with self.assertRaises(OutcomeUnknown):
            simulate(call(client(lose, down_between(0.05, 3600))))

    def test_a_hung_renewal_holds_no_call_past_its_deadline(self) -> None:
        answers, renewals = threading.Event(), list[bool]()

        def token() -> str:
            threading.current_thread().name = "hung"  # The simulated clock does not wait for it.
            renewals.append(answers.wait(20))
            return "t"

        async def call() -> None:
            sky = client(ok, token, retry_for_s=2)
            for deadline in (2, 4):
                with self.assertRaisesRegex(Unreachable, "no token came"):
                    await sky.request("PUT", "/v1/terms")
                self.assertEqual(now(), deadline)
            answers.set()
            for thread in threading.enumerate():
                if thread.name == "hung":
                    thread.join()
            await sky.request("PUT", "/v1/terms")
            self.assertEqual(renewals, [True, True])

        simulate(call())

    def test_a_renewal_that_hangs_for_good_is_one_failed_try(self) -> None:
        answers, hung = threading.Event(), list[threading.Thread]()
        self.addCleanup(answers.set)

        def token() -> str:
            if not hung:
                hung.append(threading.current_thread())
                hung[0].name = "hung"  # The simulated clock does not wait for it.
                answers.wait()
            return "t"

        async def call() -> None:
            asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
            sky = client(ok, token)
            await sky.request("PUT", "/v1/terms")
            self.assertEqual(now(), 6)
            answers.set()
            hung[0].join()
            await sky.request("PUT", "/v1/terms")

        errors = list[object]()
        simulate(call())
        self.assertEqual(errors, [])

    def test_a_token_comes_while_the_program_exits(self) -> None:
        async def call() -> None:
            await client(ok, lambda: "t").request("PUT", "/v1/terms")

        # As in Python 3.12.1, once the main script has returned.
        with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError("can't create new thread")):
            simulate(call())

    def test_reports_of_which_a_part_was_taken_have_an_unknown_outcome(self) -> None:
        def answer(request: httpx.Request) -> httpx.Response:
            count = len(json.loads(request.content)["reports"])
            return from_node(429 if count == 1 else 200, json={"results": [{"status": 200}] * count})

        async def call(count: int) -> None:
            report = Report(flight="f", point=[0, 0], altitude_m=9, time=datetime.datetime.now(datetime.UTC))
            await client(answer).report_all([report] * count)

        with self.assertRaises(OutcomeUnknown):
            simulate(call(1001))
        with self.assertRaises(OutcomeUnknown):  # A load balancer may have tried another node first.
            simulate(call(1))

    def test_a_report_that_cannot_be_sent_costs_the_others_nothing(self) -> None:
        def answer(request: httpx.Request) -> httpx.Response:
            reports = json.loads(request.content)["reports"]
            return from_node(200, json={"results": [{"status": int(one["altitude_m"])} for one in reports]})

        async def call() -> None:
            at: dict[str, Any] = {"point": [0, 0], "time": datetime.datetime.now(datetime.UTC)}
            own = [Report(flight="f", altitude_m=m, **at) for m in (200, 200, 410)]
            own[1].track_deg = float("nan")
            results = await client(answer).report_all(own)
            self.assertEqual([result.status for result in results], [200, 400, 410])
            own[1].track_deg, own[1].flight = None, "\ud800"
            results = await client(answer).report_all(own)
            self.assertEqual([result.status for result in results], [200, 400, 410])
            signing = "Aw" + "A" * 64
            texts = ("A", "é", "AAAA ", "A" * 4000, signing, "AAAA")
            passes = [PassReport(reservation="r", flight_pass=p, altitude_m=200, **at) for p in texts]
            passes[4].point = [None, None]  # type: ignore[list-item]
            results = await client(answer).report_with_passes(passes)
            self.assertEqual([result.status for result in results], [400, 400, 400, 400, 400, 200])

        simulate(call())

    def test_a_refusal_is_raised_although_a_later_page_fails(self) -> None:
        def answer(request: httpx.Request) -> httpx.Response:
            if "page" in request.url.params:
                raise httpx.ReadError("")
            problem = {"code": "conflict", "message": "no"}
            return from_node(409, json={"error": problem, "conflicts": [], "missed": [], "next": "2"})

        async def call() -> None:
            await client(answer).request("PUT", "/v1/flights/f")

        with self.assertRaises(Refused) as raised:
            simulate(call())
        self.assertEqual(raised.exception.obstacles.next, "2")

    def test_a_call_that_waited_its_turn_has_time_for_other_nodes(self) -> None:
        async def answer(request: httpx.Request) -> httpx.Response:
            await asyncio.sleep(0.2)
            if request.url.host == "a.invalid" and now() > 3:
                raise httpx.ReadError("")
            return ok(request)

        async def calls() -> None:
            sky = client(answer, retry_for_s=2)
            await asyncio.gather(*(sky.request("PUT", "/v1/terms") for _ in range(700)))

        simulate(calls())

    def test_calls_that_wait_behind_an_outage_fail_together(self) -> None:
        async def calls() -> None:
            sky = client(lambda _: from_node(429))
            await asyncio.gather(*(sky.request("PUT", "/v1/terms") for _ in range(100)), return_exceptions=True)
            self.assertLess(now(), 31)

        simulate(calls())

    def test_a_dead_nodes_proxy_is_no_sign_of_life(self) -> None:
        async def answer(request: httpx.Request) -> httpx.Response:
            if request.url.host == "a.invalid":
                return httpx.Response(502)
            await asyncio.sleep(0.9)
            return ok(request)

        async def call() -> None:
            await client(answer).request("PUT", "/v1/terms")

        simulate(call())

    def test_a_gateways_refusal_sends_a_call_to_the_next_node_until_all_have_refused(self) -> None:
        async def call(refusals: int) -> None:
            hosts: list[str] = []

            def answer(request: httpx.Request) -> httpx.Response:
                hosts.append(request.url.host)
                return ok(request) if len(hosts) > refusals else httpx.Response(404)

            try:
                await client(answer).request("PUT", "/v1/terms")
            finally:
                self.assertEqual(sorted(hosts), ["a.invalid", "b.invalid", "c.invalid"])

        simulate(call(2))
        with self.assertRaises(OutcomeUnknown):
            simulate(call(3))

    def test_a_proxys_not_found_cancels_no_flight(self) -> None:
        flagged = {"id": "f", "reservation": "r", "provider": "p", "state": "accepted", "token": "t", "flags": []}
        flagged |= {"custodian": "p", "handoff_overdue": "2027-01-01T00:00:00Z"}
        streams = [f"event: flight\ndata: {json.dumps(flagged)}\n\n", "id: 2\n\n" * 3]
        codes = ["NotFound", "not_found"]

        def answer(request: httpx.Request) -> httpx.Response:
            if request.url.path == "/v1/flights/f":
                return from_node(404, json={"error": {"code": codes.pop(0), "message": "no"}})
            if request.url.path == "/v1/events":
                return from_node(200, text=streams.pop(0), headers={"Content-Type": "text/event-stream"})
            return ok(request)

        async def watch() -> None:
            async with aclosing(client(answer).watch_flights()) as news:
                self.assertEqual([(await anext(news)).state for _ in range(2)], ["accepted", "cancelled"])
            self.assertEqual(codes, [])

        simulate(watch())

    def test_an_import_lasts_as_long_as_its_node_lives(self) -> None:
        async def call(freezes_at: float) -> None:
            async def answer(request: httpx.Request) -> httpx.Response:
                await asyncio.sleep(0 if request.url.path == "/healthz" else 100)
                await asyncio.sleep(3600 if now() >= freezes_at else 0)
                return ok(request)

            try:
                await AsyncClient(URLS[0], "t", transport=httpx.MockTransport(answer)).request("PUT", "/v1/geozones/s")
            finally:
                self.assertLess(now(), freezes_at + 7)

        simulate(call(200))
        with self.assertRaises(OutcomeUnknown):
            simulate(call(50))

    def test_a_certified_client_demands_that_of_every_call_that_can(self) -> None:
        async def calls() -> None:
            sky = client(lambda request: from_node(200, json=request.url.query.decode()), certified=True)
            for call, want in {
                "PUT /v1/restrictions/r": "assurance=certified",
                "DELETE /v1/restrictions/r/admits/f": "assurance=certified",
                "PUT /v1/reservations/r?page=2": "page=2&assurance=certified",
                "POST /v1/flights/f/activate": "assurance=certified",
                "PUT /v1/flights/f?assurance=majority": "assurance=majority",
                "DELETE /v1/flights/f": "",
            }.items():
                method, path = call.split()
                self.assertEqual(await sky.request(method, path), want)

        simulate(calls())

    def test_a_node_on_loopback_is_not_called_through_a_proxy(self) -> None:
        async def serve(name: str) -> tuple[asyncio.Server, str]:
            async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
                await reader.readuntil(b"\r\n\r\n")
                writer.write(f'HTTP/1.0 200 OK\r\nAirpact-Answer: 1\r\n\r\n"{name}"'.encode())
                writer.close()

            server = await asyncio.start_server(answer, "127.0.0.1")
            return server, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

        async def call(variable: str) -> None:
            (node, node_url), (proxy, proxy_url) = await serve("node"), await serve("proxy")
            with mock.patch.dict(os.environ, {variable: proxy_url}, clear=True):
                async with node, proxy, AsyncClient(node_url, "t") as sky:
                    self.assertEqual(await sky.request("GET", "/v1/terms"), "node")

        for variable in ("HTTP_PROXY", "ALL_PROXY"):
            asyncio.run(call(variable))

    def test_a_flight_has_its_pass(self) -> None:
        self.assertEqual(Flight.model_construct(None, **{"pass": "p"}).flight_pass, "p")

    def test_one_expired_certificate_ends_no_tries_at_other_nodes(self) -> None:
        hosts: list[str] = []

        def answer(request: httpx.Request) -> httpx.Response:
            hosts.append(request.url.host)
            if request.url.host in hosts[2:3]:  # It is the last to be tried.
                raise httpx.ConnectError("") from ssl.SSLCertVerificationError()
            return ok(request) if now() > 5 else from_node(429)

        async def call() -> None:
            await client(answer).request("PUT", "/v1/terms")

        simulate(call())

    def test_an_import_that_is_cut_late_is_repeated(self) -> None:
        async def call(first_takes_s: float) -> None:
            tries: list[float] = []

            async def answer(request: httpx.Request) -> httpx.Response:
                if request.method == "PUT":
                    tries.append(now())
                    await asyncio.sleep(first_takes_s if len(tries) == 1 else 60)
                if 40 < now() < 42:
                    raise httpx.ConnectError("")
                return ok(request)

            await AsyncClient(URLS[0], "t", transport=httpx.MockTransport(answer)).request("PUT", "/v1/geozones/s")
            self.assertEqual([round(began) for began in tries], [0, 46])
            self.assertEqual(round(now()), 106)

        simulate(call(60))
        simulate(call(3600))  # Its connection has died silently.

    def test_an_import_that_is_cut_every_time_is_given_up(self) -> None:
        tries: list[float] = []

        async def answer(request: httpx.Request) -> httpx.Response:
            if request.method == "PUT":
                tries.append(now())
                await asyncio.sleep(3600)
            if 40 < now() - tries[-1] < 42:
                raise httpx.ConnectError("")
            return ok(request)

        async def call() -> None:
            with self.assertRaises(OutcomeUnknown):
                await AsyncClient(URLS[0], "t", transport=httpx.MockTransport(answer)).request("PUT", "/v1/geozones/s")
            self.assertEqual((len(tries), round(now())), (2, 92))

        simulate(call())

    def test_an_import_is_tried_again_once_its_node_cannot_be_reached(self) -> None:
        async def answer(request: httpx.Request) -> httpx.Response:
            await asyncio.sleep(3600 if now() == 0 else 0)
            if now() < 10:
                raise httpx.ConnectError("")
            return ok(request)

        async def call() -> None:
            await AsyncClient(URLS[0], "t", transport=httpx.MockTransport(answer)).request("PUT", "/v1/geozones/s")
            self.assertLess(now(), 30)

        simulate(call())
