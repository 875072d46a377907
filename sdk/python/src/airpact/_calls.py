"""Sends one call to one node after another, so that it never applies twice and no try of it lands late."""

import asyncio
import json
import math
import random
import secrets
import ssl
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Any, cast

import httpx

from ._errors import ApiError, OutcomeUnknown, Refused, Unreachable
from ._nodes import ATTEMPT_S, Node, Nodes, now
from ._token import NoToken, Token
from .types import Obstacles, Problem

NEEDS_BASIS = 425
# These settle earlier tries too. Any other refusal only turns one try away at the door.
VERDICTS = (404, 409, 410, 412, 428)
# This is well within the ten seconds for which the pool honours a basis.
BASIS_LIFE_S = 5.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.025, 2.0
# A call's last try begins as its time ends, and must still be able to get a token.
LEAST_TOKEN_WAIT_S = 0.5
# More calls of a line than this wait their turn. Thousands at once would time out, and each be sent again.
CALLS_AT_ONCE = 32
# A try's time starts afresh with each so many bytes of its answer, or a full page would never cross a thin link.
STEP_BYTES = 64 << 10


def worth_repeating(status: int) -> bool:
    return status == 429 or status >= 500


@dataclass
class Call:
    method: str
    path: str
    body: Any = None
    params: dict[str, str] = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)
    streams: bool = False
    bearer: str | None = None
    """Is sent in place of the client's credential."""

    @property
    def writes(self) -> bool:
        return self.method != "GET" and self.path not in ("/v1/query", "/v1/check", "/v1/route", "/v1/history")

    @property
    def is_lasting(self) -> bool:
        """Says whether a node may rightly take minutes over it."""
        return self.path.startswith("/v1/geozones/")

    @property
    def line(self) -> str:
        """Names the calls among which it waits its turn, so that no burst of one kind holds up another."""
        path = self.path.partition("?")[0]
        has_priority = self.method == "PUT" and isinstance(self.body, dict) and self.body.get("priority")
        if has_priority or path.endswith("/declare") or (self.writes and path.startswith("/v1/restrictions/")):
            return "emergencies"
        if self.streams or path.endswith(("/positions", "/positions/passes")):
            return "reports"
        if "If-Match" in self.headers or self.method == "DELETE" or path.endswith("/end"):
            return "changes"
        return "others"


class _Tries:
    """What the tries of one call share."""

    def __init__(self, call: Call) -> None:
        self.call = call
        self.content = None if call.body is None else json.dumps(call.body, separators=(",", ":"), allow_nan=False)
        self.headers = call.headers | ({} if call.body is None else {"Content-Type": "application/json"})
        if call.writes:
            self.headers["Airpact-Call"] = secrets.token_hex(16)
        self.unknown = False

    def state(self, basis: int) -> None:
        """Dates a try. The first is marked as a repeat too, since a load balancer may send it twice."""
        self.headers["Airpact-Basis"] = str(basis)
        if basis:  # A try that only asks for a basis cannot land.
            self.headers.setdefault("Airpact-Repeats", str(basis))


class _Unsettled(OutcomeUnknown):
    """The unknown outcome of one call, which can be repeated."""

    tries: _Tries


class _Basis:
    """The newest place in the pool's log that an answer has named."""

    def __init__(self) -> None:
        self._value, self._heard = 0, -math.inf

    def get(self) -> int:
        return self._value if now() - self._heard < BASIS_LIFE_S else 0

    def learn(self, answer: httpx.Response) -> bool:
        if not (given := answer.headers.get("Airpact-Basis", "")).isdecimal():
            return False
        # After a fork, the basis that will do may be lower than the one that was refused.
        refused = answer.status_code == NEEDS_BASIS and answer.request.headers.get("Airpact-Basis") == str(self._value)
        if refused or int(given) > self.get():
            self._value, self._heard = int(given), now()
        return True


class _Arriving(httpx.AsyncByteStream):
    """An answer's body, which calls `on_step` for each STEP_BYTES that are read."""

    def __init__(self, body: httpx.AsyncByteStream, on_step: Callable[[], None]) -> None:
        self._body, self._on_step = body, on_step

    async def __aiter__(self) -> AsyncIterator[bytes]:
        since_step = 0
        async for part in self._body:
            steps, since_step = divmod(since_step + len(part), STEP_BYTES)
            if steps:
                self._on_step()
            yield part

    async def aclose(self) -> None:
        await self._body.aclose()


class _NotANode(Exception):
    """Something else has answered, such as a proxy. That says nothing of what a node did."""

    def __init__(self, answer: httpx.Response) -> None:
        super().__init__(f"something other than a node answered {answer.status_code}")
        self.status = answer.status_code


def _from_node(answer: httpx.Response) -> bool:
    return "Airpact-Answer" in answer.headers


def _error_of(answer: httpx.Response) -> ApiError | _NotANode:
    if not _from_node(answer):
        return _NotANode(answer)
    request_id = answer.headers.get("X-Request-Id")
    try:
        body = answer.json()
        problem = Problem.model_validate(body["error"])
        if answer.status_code == 409:
            return Refused(problem, request_id, Obstacles.model_validate(body))
    except (ValueError, KeyError, TypeError):
        return _NotANode(answer)
    return ApiError(answer.status_code, problem, request_id)


def _may_have_landed(error: Exception) -> bool:
    """A load balancer may have sent a try to two nodes, so even a 503 or a 429 speaks only for the last."""
    if isinstance(error, ApiError):
        return worth_repeating(error.status)
    return not isinstance(error, httpx.ConnectError | httpx.LocalProtocolError | NoToken)


def _lost_access(answer: httpx.Response) -> bool:
    """Says whether a write was turned away, unread, although its basis shows that the caller had access a moment ago.

    A load balancer may have sent it to another node before the credential was revoked.
    """
    could_land = answer.request.headers.get("Airpact-Basis", "0") != "0"
    return could_land and answer.status_code in (401, 403) and "Airpact-Basis" not in answer.headers


def _is_hopeless(error: BaseException | None) -> bool:
    """Says whether a try failed in a way that waiting will not mend: before it was sent, or by a gateway's refusal."""
    if isinstance(error, _NotANode):
        return error.status >= 300 and not worth_repeating(error.status)
    if isinstance(error, ssl.SSLCertVerificationError | httpx.LocalProtocolError):
        return True
    return error is not None and _is_hopeless(error.__cause__ or error.__context__)


class Caller:
    def __init__(self, urls: Sequence[str], token: Token, retry_for_s: float, http: httpx.AsyncClient) -> None:
        self.nodes = Nodes(urls, http)
        self._token, self._retry_for_s, self._http = token, retry_for_s, http
        self._basis = _Basis()
        self._last_verdict = -math.inf
        self._turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(CALLS_AT_ONCE))

    async def send(self, call: Call) -> tuple[httpx.Response, Node]:
        """Returns a successful answer, and the node that gave it."""
        return await self._settle(_Tries(call))

    async def repeat(self, unknown: OutcomeUnknown) -> httpx.Response:
        """Sends a call again under its first name."""
        if not isinstance(unknown, _Unsettled):
            raise ValueError("this error is not of one call, so there is none to repeat")
        return (await self._settle(unknown.tries))[0]

    async def _settle(self, tries: _Tries) -> tuple[httpx.Response, Node]:
        call, asked = tries.call, now()
        async with self._turns[call.line]:
            # A wait behind calls that are getting through costs a call none of its time. One behind an outage does.
            outcome = await self._persist(tries, max(asked, self._last_verdict) + self._retry_for_s)
        if not isinstance(outcome, Exception):
            return outcome
        if _may_have_landed(outcome):
            tries.unknown = call.writes
        if isinstance(outcome, ApiError) and (outcome.status in VERDICTS or not tries.unknown):
            raise outcome
        reason = f"{call.method} {call.path}: {outcome!r}"
        if not tries.unknown:
            raise Unreachable(reason) from outcome
        unsettled = _Unsettled(reason)
        unsettled.tries = tries
        raise unsettled from outcome

    async def _persist(self, tries: _Tries, until: float) -> tuple[httpx.Response, Node] | Exception:
        pause, may_mend = FIRST_PAUSE_S, False
        spared_s = 0.0
        error: Exception
        while True:
            for node in self.nodes.in_order(tries.call.streams):
                began = now()
                try:
                    await self._authorize(tries, until + spared_s)
                    answer = await self._attempt(tries, node)
                except (httpx.RequestError, OSError, NoToken) as broken:  # A TimeoutError is an OSError.
                    error = broken
                else:
                    if _from_node(answer) and not worth_repeating(answer.status_code):
                        self._last_verdict = now()
                        tries.unknown = tries.unknown or _lost_access(answer)
                        return (answer, node) if answer.is_success else _error_of(answer)
                    error = _error_of(answer)
                    if (asked := answer.headers.get("Retry-After", "")).isdecimal():
                        pause = max(pause, int(asked))
                if _may_have_landed(error):
                    tries.unknown = tries.call.writes
                node.shun()
                may_mend = may_mend or not _is_hopeless(error)
                # An import that is cut late, at a node that lives, must still have time for a repeat.
                if tries.call.is_lasting and self._retry_for_s > 0 and now() - node.heard < ATTEMPT_S / 2:
                    spared_s = max(spared_s, now() - began - ATTEMPT_S)
                if now() >= until + spared_s:
                    return error
            if not may_mend:  # Waiting will help at no node.
                return error
            # The random part keeps refused clients from returning in step.
            await asyncio.sleep(min(pause * random.uniform(1, 1.25), until + spared_s - now()))
            pause = min(2 * pause, LONGEST_PAUSE_S)

    async def _attempt(self, tries: _Tries, node: Node) -> httpx.Response:
        """Asks one node, and again for as long as it needs a newer basis. That starts its time afresh, once."""
        node.calls += 1
        try:
            async with self.nodes.patience(node, ATTEMPT_S, tries.call.is_lasting) as renew:
                if answer := await self._ask(tries, node, renew):
                    return answer
            async with self.nodes.patience(node, ATTEMPT_S, tries.call.is_lasting) as renew:
                while True:
                    if answer := await self._ask(tries, node, renew):
                        return answer
        finally:
            node.calls -= 1

    async def _ask(self, tries: _Tries, node: Node, renew: Callable[[], None]) -> httpx.Response | None:
        """Returns None if the node has given a newer basis to ask with."""
        call = tries.call
        if call.writes:
            tries.state(self._basis.get())
        url = httpx.URL(node.url + call.path).copy_merge_params(call.params)
        request = self._http.build_request(call.method, url, headers=tries.headers, content=tries.content)
        answer = await self._http.send(request, stream=True)
        if not _from_node(answer):
            await answer.aclose()
            return answer
        if not (call.streams and answer.is_success):
            answer.stream = _Arriving(cast(httpx.AsyncByteStream, answer.stream), renew)
            async with aclosing(answer):
                await answer.aread()
        node.note(answer)
        return None if self._basis.learn(answer) and answer.status_code == NEEDS_BASIS else answer

    async def _authorize(self, tries: _Tries, until: float) -> None:
        """Waits for the token for a try's time at most, and not past the end of a call that has one."""
        if tries.call.bearer is not None:
            tries.headers["Authorization"] = f"Bearer {tries.call.bearer}"
            return
        left_s = max(until - now(), LEAST_TOKEN_WAIT_S) if self._retry_for_s > 0 else ATTEMPT_S
        tries.headers["Authorization"] = f"Bearer {await self._token.get(min(left_s, ATTEMPT_S))}".strip()

    async def close(self) -> None:
        await self.nodes.close()
        await self._http.aclose()
