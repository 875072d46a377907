"""Lets the scenarios in internal/rig/e2e/clients_test.go call this package, with a line of JSON each way."""

import asyncio
import inspect
import json
import os
import sys
from typing import Any

from pydantic_core import to_json

from airpact import ApiError, AsyncClient, Client, OutcomeUnknown, Refused
from airpact.types import (
    Area,
    Circle,
    Declaration,
    GroundStopRequest,
    PadRequest,
    PassReport,
    Plan,
    Report,
    ShiftRequest,
)


async def take(items: Any) -> Any:
    return await anext(items, None) if inspect.isasyncgen(items) else next(items, None)


async def serve(sky: Client | AsyncClient) -> None:
    stream: Any = None

    async def run(order: dict[str, Any]) -> Any:
        nonlocal stream
        name, body = order.get("id", ""), order.get("body", {})
        match order["do"]:
            case "file":
                return sky.file(name, Plan(**body))
            case "change":
                return sky.change(name, order["token"], Plan(**body))
            case "declare":
                return sky.declare(name, Declaration(**body))
            case "check":
                return sky.check(Plan(**body))
            case "query":
                return sky.query(Area(**body))
            case "reportAll":
                return sky.report_all([Report(**report) for report in body])
            case "reportWithPasses":
                return sky.report_with_passes([PassReport.model_validate(report) for report in body])
            case "mission":
                return sky.mission(name, "plan")
            case "shift" | "checkShift":
                return sky.shift(name, ShiftRequest(**body), dry_run=order["do"] == "checkShift")
            case "putPad":
                return sky.put_pad(name, PadRequest(**body))
            case "deletePad":
                return sky.delete_pad(name)
            case "pads":
                return sky.pads()
            case "outrankings":
                return sky.outrankings()
            case "putGroundStop":
                return sky.put_ground_stop(name, GroundStopRequest(**body))
            case "liftGroundStop":
                return sky.lift_ground_stop(name)
            case "groundStops":
                return sky.ground_stops()
            case "flights" | "acceptedIn":
                flights = sky.flights(state=["accepted"], circle=Circle(**body)) if body else sky.flights()
                found = []
                while flight := await take(flights):
                    found.append(flight)
                return found
            case "watch":
                stream = sky.watch(Area(**body), binary=order.get("binary", False))
            case "watchNotices":
                stream = sky.watch_notices(Area(**body), binary=order.get("binary", False))
            case "watchFlights":
                stream = sky.watch_flights()
            case "next":
                pass
            case method:
                return getattr(sky, method)(name)
        return await take(stream)

    while line := await asyncio.to_thread(sys.stdin.readline):
        try:
            value = await run(json.loads(line))
            outcome = {"value": await value if inspect.isawaitable(value) else value}
        except Refused as refusal:
            outcome = {"status": refusal.status, "value": refusal.obstacles}
        except ApiError as error:
            outcome = {"status": error.status}
        except OutcomeUnknown:
            outcome = {"unknown": True}
        print(to_json(outcome, exclude_none=True, by_alias=True).decode(), flush=True)


form = AsyncClient if "async" in sys.argv else Client
asyncio.run(serve(form(os.environ["AIRPACT_URL"], os.environ["AIRPACT_TOKEN"], retry_for_s=60)))
