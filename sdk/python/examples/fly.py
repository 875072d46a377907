"""Flies a parcel across a border, and diverts to a spare pad if its flight is flagged."""

import os
import time
from datetime import UTC, datetime

from airpact import Client
from airpact.types import Plan, Position, Route

at, pad, spare_pad = [-97.174, 38.655], [-97.178, 38.655], [-97.178, 38.656]
name = f"parcel-{time.time_ns()}"


def plan() -> Plan:
    now = datetime.now(UTC)
    route = Route(waypoints=[at, pad], altitude_m=450, above="ellipsoid", ground_m=[370, 390], speed_m_s=20, depart=now)
    return Plan(route=route)


with Client(os.environ["AIRPACT_URL"], os.environ["AIRPACT_TOKEN"]) as sky:
    sky.file(name, plan())
    sky.activate(name)
    for seconds_left in range(18, 0, -1):
        flight = sky.flight(name)
        if flight.flags and pad != spare_pad:
            pad = spare_pad
            sky.change(name, flight.token, plan())
            print("diverted:", flight.flags[0].reason)
        time.sleep(1)
        at = [a + (b - a) / seconds_left for a, b in zip(at, pad, strict=True)]  # Your autopilot knows this.
        answer = sky.report(name, Position(point=at, altitude_m=450, time=datetime.now(UTC)))
        print(answer.state, "in the custody of", answer.custodian)
    print(sky.end(name).state)
