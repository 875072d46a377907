"""The calls that an operator makes."""

import asyncio
import re
import secrets
import ssl
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import replace
from datetime import datetime
from typing import Any, Self, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import httpx

from . import _streams
from ._bulk import in_bulk, is_turned_away
from ._calls import Call, Caller
from ._errors import AirpactError, ApiError, OutcomeUnknown, Refused
from ._frames import ChangeFrame
from ._model import BaseModel
from ._nodes import direct_mounts, now
from ._pass import stand_in
from ._token import Token
from .types import (
    Area,
    Change,
    Circle,
    Conformance,
    Declaration,
    Flight,
    FlightNews,
    GroundStop,
    GroundStopList,
    GroundStopRequest,
    Mission,
    Notice,
    Obstacles,
    Outranking,
    OutrankingList,
    Pad,
    PadList,
    PadRequest,
    PassReport,
    Plan,
    Position,
    Problem,
    QueryResult,
    Report,
    ReportResult,
    Reservation,
    Shift,
    ShiftRequest,
)

# The subscription of a watch that was never closed lapses after WATCH_LIFE_S.
WATCH_LIFE_S, WATCH_RENEWAL_S = 3600, 1200

Told = TypeVar("Told", Change, Notice)


class Options(TypedDict, total=False):
    retry_for_s: float
    """How long a call goes on starting new tries. The default is 30."""
    certified: bool
    """Has a filing, a change or an activation succeed only once no one provider can undo it."""
    tls: ssl.SSLContext
    """Replaces the default, as for a private certificate authority."""
    transport: httpx.AsyncBaseTransport
    """Replaces the client's own connections."""


def _wire(model: BaseModel) -> Any:
    return model.model_dump(mode="json", exclude_none=True, by_alias=True)


class Where(TypedDict, total=False):
    """Chooses the flights that meet all that it gives."""

    state: list[str]
    flag: list[str]
    """Reasons, such as "restriction", or else "any" or "none"."""
    circle: Circle
    polygon: Sequence[Sequence[float]]
    start: datetime
    end: datetime
    """A flight must have a volume that is in the circle or the polygon at some time from start until end."""


def _listing(live: bool, where: Where) -> dict[str, str]:
    if unknown := where.keys() - Where.__optional_keys__:
        raise TypeError(f"unknown filters: {', '.join(sorted(unknown))}")

    def text(value: object) -> str:
        match value:
            case Circle():
                return text([value.center, value.radius_m])
            case datetime():
                return value.isoformat()
            case [*items]:
                return ",".join(map(text, items))
        return str(value)

    return {name: text(value) for name, value in where.items()} | ({"live": "true"} if live else {})


def _flight_path(name: str, action: str = "", kind: str = "flight") -> str:
    if name in ("", ".", ".."):  # The address would be that of another call.
        raise ValueError(f"{name!r} is not a {kind}'s id")
    return f"/v1/{kind}s/" + quote(name, safe="") + action


def _reservation_path(reservation: str, action: str) -> str:
    return "/v1/reservations/" + quote(reservation, safe="") + action


def _if_match(token: str | None) -> dict[str, str]:
    return {} if token is None else {"If-Match": f'"{token}"'}


def _may_demand(method: str, url: httpx.URL) -> bool:
    """Says whether a call takes the parameter `assurance`, and lacks it."""
    calls = "PUT /v1/(flights|reservations)/[^/]+|POST /v1/flights/[^/]+/activate|(PUT|DELETE) /v1/restrictions/.+"
    return "assurance" not in url.params and re.fullmatch(calls, f"{method} {url.path}") is not None


def _page(call: Call, page: str) -> Call:
    return replace(call, params=call.params | {"page": page})


class AsyncClient:
    """Calls the nodes of one provider, from any number of tasks of one asyncio loop.

    `urls` is a list of them, or one text with commas. `token` is the credential, or a function that gives it.
    That function runs on a thread of its own, one call at a time, unless a call has hung for 6 s.
    """

    def __init__(self, urls: str | Sequence[str], token: str | Callable[[], str], **options: Unpack[Options]) -> None:
        if unknown := options.keys() - Options.__optional_keys__:
            raise TypeError(f"unknown options: {', '.join(sorted(unknown))}")
        nodes = [url.strip() for url in (urls.split(",") if isinstance(urls, str) else urls)]
        http = httpx.AsyncClient(
            verify=options.get("tls", True),
            transport=options.get("transport"),
            mounts=direct_mounts(nodes),
            timeout=None,
            limits=httpx.Limits(max_keepalive_connections=100),  # With no other limit, a probe never waits its turn.
        )
        self._caller = Caller(nodes, Token(token), options.get("retry_for_s", 30), http)
        self._demand = {"assurance": "certified"} if options.get("certified") else {}
        self._watches: set[str] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the client's connections, and removes the subscriptions of its watches."""
        await asyncio.gather(*map(self._unwatch, self._watches))
        await self._caller.close()

    async def file(self, flight: str, plan: Plan) -> Flight:
        """Files a flight under an id of your choice. Raises Refused if something is in its way."""
        return await self._flight(Call("PUT", _flight_path(flight), _wire(plan), self._demand))

    async def change(self, flight: str, token: str, plan: Plan) -> Flight:
        """Replaces the plan of the flight whose current token is `token`. A refusal leaves the old plan in force."""
        return await self._flight(Call("PUT", _flight_path(flight), _wire(plan), self._demand, _if_match(token)))

    async def activate(self, flight: str, token: str | None = None) -> Flight:
        """Says that the flight is about to take off. One that is `shifted` or flagged `undone` needs its `token`."""
        return await self._flight(Call("POST", _flight_path(flight, "/activate"), None, self._demand, _if_match(token)))

    async def declare(self, flight: str, declaration: Declaration) -> Flight:
        """Says that a flight in the air has left its plan, or is back inside it."""
        return await self._flight(Call("POST", _flight_path(flight, "/declare"), _wire(declaration)))

    async def end(self, flight: str) -> Flight:
        """Ends a flight whose drone has landed, and frees the rest of its sky."""
        return await self._flight(Call("POST", _flight_path(flight, "/end")))

    async def cancel(self, flight: str) -> Flight:
        """Cancels a flight. A drone that has reported from the air keeps a hazard until the flight is ended."""
        return await self._flight(Call("DELETE", _flight_path(flight)))

    async def flight(self, flight: str) -> Flight:
        """Reads a flight, with its details and flags."""
        return await self._flight(Call("GET", _flight_path(flight)))

    async def mission(self, flight: str, format: str | None = None) -> Mission:
        """Reads a flight's granted route, and its file as plan, waypoints, fence, geojson, kml or original."""
        call = Call("GET", _flight_path(flight, "/mission"), params={} if format is None else {"format": format})
        return Mission.model_validate(await self._json(call))

    async def flights(self, live: bool = False, **where: Unpack[Where]) -> AsyncGenerator[Flight, None]:
        """Yields your flights. After the last, it raises AirpactError if the provider cannot tell whose some are."""
        async for page in self._pages(Call("GET", "/v1/flights", params=_listing(live, where))):
            for flight in page["flights"]:
                yield Flight.model_validate(flight)
            if unnamed := page.get("unnamed"):
                raise AirpactError(f"the provider has lost the names of {len(unnamed)} flights, which may be yours")

    async def shift(self, name: str, request: ShiftRequest, dry_run: bool = False) -> Shift:
        """Moves many flights by the same time, or cancels them. Under one `name`, no flight ever moves twice."""
        params = {"dry_run": "true"} if dry_run else self._demand
        call = Call("PUT", _flight_path(name, kind="shift"), _wire(request), params)
        return Shift.model_validate(await self._json(call))

    async def pads(self) -> list[Pad]:
        """Lists every provider's registered pads."""
        return PadList.model_validate(await self._json(Call("GET", "/v1/pads"))).pads

    async def put_pad(self, uuid: str, pad: PadRequest) -> Pad:
        """Registers or replaces a pad under a UUID, with the provider's credential."""
        return Pad.model_validate(await self._json(Call("PUT", "/v1/pads/" + quote(uuid, safe=""), _wire(pad))))

    async def delete_pad(self, uuid: str) -> None:
        """Removes a pad, if there is one, with the provider's credential."""
        await self._json(Call("DELETE", "/v1/pads/" + quote(uuid, safe="")))

    async def outrankings(self) -> list[Outranking]:
        """Says how often each provider has outranked each, with the provider's credential."""
        return OutrankingList.model_validate(await self._json(Call("GET", "/v1/outrankings"))).outrankings

    async def ground_stops(self) -> list[GroundStop]:
        """Lists where and when your provider refuses activations."""
        return GroundStopList.model_validate(await self._json(Call("GET", "/v1/ground-stops"))).ground_stops

    async def put_ground_stop(self, name: str, stop: GroundStopRequest) -> GroundStop:
        """Makes or replaces a ground stop. It needs the provider's credential."""
        call = Call("PUT", _flight_path(name, kind="ground-stop"), _wire(stop))
        return GroundStop.model_validate(await self._json(call))

    async def lift_ground_stop(self, name: str) -> None:
        """Lifts a ground stop. It needs the provider's credential."""
        await self._json(Call("DELETE", _flight_path(name, kind="ground-stop")))

    async def check(self, plan: Plan, flight: str | None = None) -> Obstacles:
        """Says what would block a plan, or that change of `flight`, and reserves nothing."""
        call = Call("POST", "/v1/check", _wire(plan), {} if flight is None else {"flight": flight})
        obstacles = Obstacles.model_validate(await self._json(call))
        await self._add_later_pages(call, obstacles)
        return obstacles

    async def report(self, flight: str, position: Position) -> Conformance:
        """Reports where one drone is."""
        call = Call("POST", _flight_path(flight, "/positions"), _wire(position))
        return Conformance.model_validate(await self._json(call))

    async def report_with_pass(self, reservation: str, flight_pass: str, position: Position) -> Conformance:
        """Reports at any provider, whose nodes this client names. It signs with the pass, and sends no credential."""
        path, bearer = _reservation_path(reservation, "/positions"), stand_in(flight_pass, position)
        return Conformance.model_validate(await self._json(Call("POST", path, _wire(position), bearer=bearer)))

    async def end_with_secret(self, reservation: str, flight_pass: str, secret: str) -> Reservation:
        """Ends a flight at any provider, with its `end_secret`. It sends no credential."""
        call = Call("POST", _reservation_path(reservation, "/end"), {"secret": secret}, bearer=stand_in(flight_pass))
        return Reservation.model_validate(await self._json(call))

    async def report_all(self, reports: Sequence[Report]) -> list[ReportResult]:
        """Reports any number of drones, and returns a result for each, in their order.

        A report whose status is 425, 429 or over 499 may or may not have been taken: send that drone's next one.
        """
        return await in_bulk(reports, _wire, self._report_some)

    async def report_with_passes(self, reports: Sequence[PassReport]) -> list[ReportResult]:
        """Is report_all at any provider, whose nodes this client names.

        It signs each report with its pass, and sends no credential.
        Leave out flights that have ended, since each may cost a round trip.
        """
        passes: dict[str, str] = {}

        def sign(report: PassReport) -> Any:
            token = stand_in(report.flight_pass, report)
            if not re.fullmatch("[!-~]{0,1000}", report.reservation + token):  # It may be the bearer.
                raise ValueError("pass: the reservation or its pass is not plain text")
            passes[token] = report.flight_pass
            return _wire(report) | {"pass": token}

        return await in_bulk(reports, sign, lambda some: self._report_with_bearer(some, passes))

    async def _report_some(self, reports: list[Any], bearer: str | None = None) -> list[ReportResult]:
        path = "/v1/positions/passes" if bearer else "/v1/positions"
        answer, node = await self._caller.send(Call("POST", path, {"reports": reports}, bearer=bearer))
        results = [ReportResult.model_validate(result) for result in answer.json()["results"]]
        if any(map(is_turned_away, results)):
            node.shun()
        return results

    async def _report_with_bearer(self, reports: list[Any], passes: dict[str, str]) -> list[ReportResult]:
        """A request needs one flight that is still known as its bearer. `passes` has each pass by its token."""
        refused: list[ReportResult] = []
        for first in reports:
            try:
                bearer = f"{first['reservation']}.{stand_in(passes[first['pass']])}"
                return refused + await self._report_some(reports[len(refused) :], bearer)
            except ApiError as error:
                if error.status not in (401, 410):
                    raise
                refused.append(ReportResult(status=error.status, error=Problem(code=error.code, message=str(error))))
        return refused

    async def query(self, area: Area) -> QueryResult:
        """Returns all that overlaps an area, each with only its volumes there."""
        call = Call("POST", "/v1/query", {"area": _wire(area)})
        pages = [QueryResult.model_validate(page) async for page in self._pages(call)]
        return QueryResult(cursor=pages[0].cursor, reservations=[r for page in pages for r in page.reservations])

    def watch(self, area: Area, *, binary: bool = False) -> AsyncGenerator[QueryResult | Change, None]:
        """Yields all that is in an area, and then each change to it. Any later QueryResult replaces all before it.

        With `binary`, the changes are sent in a fifth of the bytes or less, and a removal has no volumes.
        """
        return self._watch(area, Change, binary=binary, notices=False)

    def watch_notices(self, area: Area, *, binary: bool = False) -> AsyncGenerator[QueryResult | Notice, None]:
        """Is watch, but each change has only its reservation's id, token and state."""
        return self._watch(area, Notice, binary=binary, notices=True)

    async def _watch(self, area: Area, told: type[Told], **form: bool) -> AsyncGenerator[QueryResult | Told, None]:
        path = "/v1/subscriptions/watch-" + secrets.token_hex(12)
        subscribe = Call("PUT", path, {"area": _wire(area), "lifetime_s": WATCH_LIFE_S})
        params = {"subscription": path.rpartition("/")[2]} | {name: "true" for name, is_set in form.items() if is_set}
        self._watches.add(path)
        whole = None
        try:
            while True:
                try:
                    await self._json(subscribe)
                    renewal = now() + WATCH_RENEWAL_S
                    whole = await self.query(area)
                except AirpactError as error:
                    if whole is None:  # A watch that has never worked may have a wrong address.
                        raise
                    await _streams.wait_out(error)
                    continue
                yield whole
                stream = _streams.events(self._caller, params, whole.cursor)
                try:
                    async for event in stream:
                        if isinstance(event, ChangeFrame):
                            yield told.model_validate(event.members)
                        elif event.event == "change":
                            yield told.model_validate_json(event.data)
                        elif event.event in ("resync", "unsubscribed"):
                            break
                        if now() > renewal:
                            await self._json(subscribe)
                            renewal = now() + WATCH_RENEWAL_S
                except AirpactError as error:
                    has_lapsed = isinstance(error, ApiError) and error.status == 404
                    if not has_lapsed:
                        await _streams.wait_out(error)
                finally:
                    await stream.aclose()
        finally:
            await self._unwatch(path)

    async def watch_flights(self) -> AsyncGenerator[FlightNews, None]:
        """Yields each of your flights as it is flagged, off nominal or in a rival's custody, or no longer is."""
        async with aclosing(_streams.news(self._caller, self.flight)) as stream:
            async for news in stream:
                yield news

    async def request(self, method: str, path: str, body: Any = None, token: str | None = None) -> Any:
        """Makes any other call of the API as safely, with plain JSON values. `token` goes in If-Match."""
        if not path.startswith("/"):
            raise ValueError(f"{path!r} is not a path, such as /v1/terms")
        method = method.upper()
        demand = self._demand if _may_demand(method, httpx.URL(path)) else {}
        return await self._json(Call(method, path, body, demand, _if_match(token)))

    async def repeat(self, unknown: OutcomeUnknown) -> Any:
        """Sends the call that raised `unknown` again, so that it cannot apply twice. Returns its JSON answer."""
        answer = await self._caller.repeat(unknown)
        return answer.json() if answer.content else None

    async def _unwatch(self, path: str) -> None:
        if path in self._watches:
            self._watches.remove(path)
            with suppress(AirpactError, TimeoutError):  # It then lapses.
                await asyncio.wait_for(self._json(Call("DELETE", path)), 2)

    async def _flight(self, call: Call) -> Flight:
        return Flight.model_validate(await self._json(call))

    async def _json(self, call: Call) -> Any:
        try:
            answer, _ = await self._caller.send(call)
        except Refused as refusal:
            with suppress(AirpactError):  # The verdict stands, and `next` shows that its lists are not whole.
                await self._add_later_pages(call, refusal.obstacles)
            raise
        return answer.json()

    async def _pages(self, call: Call) -> AsyncGenerator[Any, None]:
        yield (page := await self._json(call))
        while page.get("next"):
            yield (page := await self._json(_page(call, page["next"])))

    async def _add_later_pages(self, call: Call, obstacles: Obstacles) -> None:
        while obstacles.next:  # A request that carries a page never commits.
            try:
                answer, _ = await self._caller.send(_page(call, obstacles.next))
                more = Obstacles.model_validate(answer.json())
            except Refused as refusal:
                more = refusal.obstacles
            obstacles.conflicts += more.conflicts
            obstacles.missed += more.missed
            obstacles.meetings = (obstacles.meetings or []) + (more.meetings or [])
            obstacles.next = more.next
