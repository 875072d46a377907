# Generated from openapi.yaml by sdk/typescript/generate.js. DO NOT EDIT.

import datetime
from ._model import BaseModel
from typing import Any


class Circle(BaseModel):
    center: list[float]
    radius_m: float


class Volume(BaseModel):
    """A polygon or a circle. Altitudes are metres above the WGS84 ellipsoid, unless `above`
    says otherwise. Both ranges are half-open,
    and a bound that is left out is no bound.
    """
    ceiling_m: float
    end: datetime.datetime
    floor_m: float
    start: datetime.datetime
    above: str | None = None
    circle: Circle | None = None
    geoid_m: float | None = None
    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    polygon: list[list[float]] | None = None
    takeoff_elevation_m: float | None = None


class Reservation(BaseModel):
    custodian: str
    id: str
    kind: str
    """One of: reservation, restriction, hazard."""

    priority: int
    provider: str
    state: str
    token: str
    volumes: list[Volume]
    admits: list[str] | None = None
    assurance: str | None = None
    authority: str | None = None
    """The authority of the charter that published a restriction."""

    permanent: bool | None = None
    """A restriction lasts until it is lifted. Its last volumes end at 9999-01-01T00:00:00Z."""

    reason: str | None = None
    """A restriction's."""

    reservation: str | None = None
    """On a hazard, the flight that it is about."""

    undone: bool | None = None
    """In the list and stream of custody: the pool has undone the custodian's last declaration,
    so make it again. On a restriction or raw reservation that is read at its provider: the
    same of its last write.
    """
    zone: str | None = None
    """The geozone that a restriction was imported from."""


class Change(BaseModel):
    change: str
    """One of: put, removed."""

    reservation: Reservation
    subscriptions: list[str]


class Declaration(BaseModel):
    state: str
    """One of: nonconforming, contingent, activated."""

    volumes: list[Volume] | None = None


class Arrival(BaseModel):
    earliest: datetime.datetime
    latest: datetime.datetime
    name: str
    """Its place in the route, such as "waypoint 2" or "line 5". These count from 1."""

    point: list[float]
    expected: datetime.datetime | None = None


class Choice(BaseModel):
    """Which of a request's routes and heights was granted. It is left out for volumes, and for
    a detour.
    """
    layer: int
    """It counts that route's `cruise_heights_m` from 0."""

    pad: list[float]
    route: int
    """0 for the main one, 1 for the first of `alternatives`, and so on."""

    cruise_heights_m: list[float] | None = None
    registered_pad: str | None = None
    """The registered pad in which the route begins."""


class DetourChange(BaseModel):
    before: int
    """The first of the route's waypoints and commands that comes after the change or is removed
    by it, counted from 0.
    """
    removed: list[list[float]]
    """Those waypoints, as they were sent."""

    waypoints: list[list[float]]
    """The new waypoints, as [lng, lat, height]."""

    above: str | None = None
    """What a mission's new heights are measured from."""

    replaces: int | None = None
    """How many plain waypoints are left out."""


class Stop(BaseModel):
    hover_s: float
    """How long the whole stop lasts."""

    waypoint: int
    """Its position in the line, from 0."""

    lower_to_m: float | None = None
    """The lowest that the parcel or the aircraft goes meanwhile."""


class Via(BaseModel):
    before: int
    """They are flown before this one of the waypoints and commands that are read from the file,
    counted from 0.
    """
    waypoints: list[list[float]]
    """[lng, lat, height]."""

    above: str | None = None
    """What a mission's new heights are measured from. By default they are measured as the
    waypoint before them is. One of: sea_level, takeoff, ground.
    """
    replaces: int | None = None
    """How many plain waypoints are left out from there on."""


class Route(BaseModel):
    """Waypoints or a file. Whatever the route needs and lacks is named in a 400, and never
    guessed.
    """
    above: str | None = None
    aircraft: str | None = None
    """By default the file's, or else any. A timetable is a line that is flown with no halt at a
    corner. One of: copter, aeroplane, vtol, timetable.
    """
    altitude_m: float | None = None
    """For waypoints that have none."""

    autopilot: str | None = None
    """By default the file's, or else either. A line that names one is reserved as the mission
    that it is given back as. One of: ardupilot, px4.
    """
    climb_m_s: float | None = None
    cruise_heights_m: list[list[float]] | None = None
    """Choices of height for waypoints that have none, the most wanted first. A choice is one
    height, and optionally another for after each stop.
    """
    depart: datetime.datetime | None = None
    descent_m_s: float | None = None
    """Without it, any rate between the climb's and 1.5 is reserved."""

    duration_s: float | None = None
    """The longest that a flight lasts which loops, hovers or circles with no end."""

    file: str | None = None
    """The text of a .plan, .waypoints, KML, GPX, GeoJSON, DJI WPML or Litchi CSV file."""

    file_base64: str | None = None
    """Any such file as it was saved, or a KMZ."""

    finish: str | None = None
    """What follows a mission that ends in the air. One of: hover, return, land, first_waypoint,
    reverse.
    """
    geoid_m: float | None = None
    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    home: list[float] | None = None
    home_altitude_m: float | None = None
    """The height of the take-off above the ellipsoid."""

    hover_speed_m_s: float | None = None
    """A VTOL's speed along the legs that it flies as a copter."""

    landing_elevation_m: list[float] | None = None
    """The lowest and highest ground at a mission's landings, above sea level."""

    lands: bool | None = None
    """Adds to a line a descent to the ground beneath its last point. A line that ends high
    above the take-off or the ground must say.
    """
    line: str | None = None
    """Which of a file's lines to fly: its name, or its number from 1."""

    loiter_radius_m: float | None = None
    margin_m: float | None = None
    pad_margin_m: float | None = None
    """Replaces margin_m while the aircraft rises from a pad, or comes down on one."""

    return_altitude_m: float | None = None
    """The height above home of a return to launch."""

    slice_s: float | None = None
    """About how many seconds of flight one volume covers. By default volumes are short near
    pads and in climbs.
    """
    speed_m_s: float | None = None
    """Over the ground, until the file commands another."""

    speed_tolerance: float | None = None
    """The share by which any speed may be higher or lower."""

    stops: list[Stop] | None = None
    """The waypoints of a line at which the aircraft hovers."""

    takeoff_elevation_m: float | None = None
    takes_off: bool | None = None
    """Adds to a line a climb from the ground beneath its first point. A line that starts high
    above the take-off or the ground must say.
    """
    time_margin_s: float | None = None
    vertical_margin_m: float | None = None
    via: list[Via] | None = None
    """Waypoints that are put into a file's path, in order. A detour of a file has them."""

    waypoints: list[list[float]] | None = None
    """[lng, lat] or [lng, lat, altitude]."""


class Detour(BaseModel):
    """A way round. In a flight it is what was granted, so the aircraft must fly it in place of
    the route that was sent.
    """
    changes: list[DetourChange]
    """Every place at which it differs from the route that was sent."""

    delay_s: float
    """How much later than the route's `depart` it is clear."""

    extra_m: float
    """How much longer it is over the ground."""

    route: Route


class Flag(BaseModel):
    reason: str
    """One of: outranked, restriction, hazard, undone."""

    reservation: str


class Leaving(BaseModel):
    """The way out that a flight has taken. It has no `volumes` or `directions`."""

    distance_m: float
    hover_s: float
    """How long an exit hovers at its last waypoint. A landing comes straight down there."""

    kind: str
    """One of: exit, landing."""

    margin_m: float
    speed_m_s: float
    """The route's, or 0 if the flight has given none."""

    until: datetime.datetime
    vertical_margin_m: float
    waypoints: list[list[float]]
    """[lng, lat, altitude above the ellipsoid]. The first is where the drone last reported, and
    it must fly back there.
    """
    breaks: list[str] | None = None
    """What of the granted flight it does not keep."""

    directions: str | None = None
    """Opaque. An offer has it from pool version 7."""

    taken: bool | None = None
    volumes: list[Volume] | None = None


class Leg(BaseModel):
    end: datetime.datetime
    region: str
    start: datetime.datetime


class WayOut(BaseModel):
    """How a drone leaves a restriction or a hazard that has come over it, or lands. A read of
    the flight offers it,
    and a change of the flight to its `volumes`, with its `directions`, takes it.
    """
    distance_m: float
    hover_s: float
    """How long an exit hovers at its last waypoint. A landing comes straight down there."""

    kind: str
    """One of: exit, landing."""

    speed_m_s: float
    """The route's, or 0 if the flight has given none."""

    volumes: list[Volume]
    waypoints: list[list[float]]
    """[lng, lat, altitude above the ellipsoid]. The first is where the drone last reported, and
    it must fly back there.
    """
    breaks: list[str] | None = None
    """What of the granted flight it does not keep."""

    directions: str | None = None
    """Opaque. An offer has it from pool version 7."""

    margin_m: float | None = None
    taken: bool | None = None
    until: datetime.datetime | None = None
    vertical_margin_m: float | None = None


class Flight(BaseModel):
    alternative: int
    """The plan that was granted: 0 for the main one, 1 for the next, and so on."""

    assurance: str
    custodian: str
    delay_s: float
    """How much later than asked the volumes are."""

    flags: list[Flag]
    id: str
    legs: list[Leg]
    outranks: list[str]
    priority: int
    reservation: str
    state: str
    token: str
    volumes: list[Volume]
    arrivals: list[Arrival] | None = None
    choice: Choice | None = None
    details: dict[str, Any] | None = None
    details_missing: bool | None = None
    """The provider has lost the flight's details. Send them again in a change."""

    detour: Detour | None = None
    end_secret: str | None = None
    """Ends the flight at any provider. Reveal it only for that."""

    handoff_overdue: str | None = None
    """The provider that should have taken custody and has not."""

    leaving: Leaving | None = None
    flight_pass: str | None = None
    """Signs reports at any provider. Whoever is shown it can move or land the drone."""

    shifted: bool | None = None
    """A shift has moved it, and it has yet to take off. Its activation must name its token."""

    unrecorded: bool | None = None
    """It closed between a backup and the loss of the provider's book. Its plan and details are
    as of that backup, and unless its timeline shows how it closed, its state is a guess.
    """
    way_out: WayOut | None = None
    way_out_unknown: bool | None = None
    """This node cannot tell whether there is a way out, so ask another."""


class Mission(BaseModel):
    """The route that a flight has been granted, with its choice of heights, its detour and its
    departure. Filing `route` gives a plan inside
    the granted one. For `plan` and `waypoints` it has that file, and the margins that are
    left. `fence` holds all of the flight's volumes.
    """
    arrivals: list[Arrival]
    assurance: str
    depart: datetime.datetime
    fence: Volume
    flags: list[Flag]
    id: str
    route: Route
    state: str
    token: str
    file: str | None = None
    file_base64: str | None = None
    """In place of `file`, for one that is not UTF-8."""

    file_name: str | None = None


class NoticedReservation(BaseModel):
    id: str
    state: str
    token: str


class Notice(BaseModel):
    """A Change, in a stream that has asked for notices."""

    change: str
    """One of: put, removed."""

    reservation: NoticedReservation
    subscriptions: list[str]


class Problem(BaseModel):
    code: str
    message: str
    field: str | None = None
    passes_left: int | None = None
    """With `passes_pending`: it falls while this node replaces passes."""

    place_held: bool | None = None
    """With a position report's 401 or 410: the report keeps others out of the drone's place all
    the same.
    """


class Meeting(BaseModel):
    end: datetime.datetime
    reservation: str
    start: datetime.datetime
    volume: int


class Obstacles(BaseModel):
    conflicts: list[Reservation]
    missed: list[Reservation]
    alternative: int | None = None
    """The plan that a dry run would be granted."""

    choice: Choice | None = None
    clear_higher_m: float | None = None
    """How much higher the main route could cruise to be clear with no delay, if that was found.
    Plain volumes get none.
    """
    clear_lower_m: float | None = None
    """The same, lower. The ground is not looked at."""

    closed_pads: list[str] | None = None
    """Up to 64 pads that the plan enters, or else whose ways it would block."""

    closed_regions: list[str] | None = None
    """Regions whose terms or pads refuse the plan."""

    detour: Detour | None = None
    earliest_delay_s: float | None = None
    """The least delay that would clear the plan, if one was found."""

    error: Problem | None = None
    flags: list[Flag] | None = None
    meetings: list[Meeting] | None = None
    """Which volume of the plan meets which of this page's conflicts, and when."""

    next: str | None = None
    reservation: str | None = None
    """The id that the plan has or would have, by which a restriction can admit it. A dry run
    has it with `flight`.
    """


class PassReport(BaseModel):
    """A position of any provider's flight."""

    altitude_m: float
    flight_pass: str
    point: list[float]
    reservation: str
    time: datetime.datetime
    above: str | None = None
    accuracy_m: float | None = None
    """How far the drone may be from `point`. Over 15 m, the drone keeps all the sky within that."""

    geoid_m: float | None = None
    give_back: bool | None = None
    """In a report to the flight's home, frees the volumes that are behind the drone."""

    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    source: int | None = None
    """A number that the sender picks for one device. Only a later report with the same source
    frees a place. Rivals see it. The default is 0.
    """
    speed_m_s: float | None = None
    """Speed over the ground."""

    status: str | None = None
    """Say `ground` only if the autopilot does, and `parked` if the drone is also disarmed. The
    default is `airborne`. One of: airborne, ground, parked.
    """
    takeoff_elevation_m: float | None = None
    time_margin_s: float | None = None
    """With give_back, the volumes ahead allow the drone to be only this early or late from here
    on.
    """
    track_deg: float | None = None
    """Clockwise from true north."""


class Alternative(BaseModel):
    route: Route | None = None
    volumes: list[Volume] | None = None


class Outline(BaseModel):
    circle: Circle | None = None
    polygon: list[list[float]] | None = None


class DetourRequest(BaseModel):
    """Asks for a way round for the main route, should no plan be clear within `delay_up_to_s`."""

    extra_m: float
    """How much longer than the route the detour may be, over the ground."""

    avoid: list[Outline] | None = None
    """Areas that no volume of the detour may touch, at any height. Each has a polygon or a
    circle.
    """
    heights_m: list[float] | None = None
    """The lowest and the highest at which it may cruise, measured as the route's own heights.
    By default it flies at the greatest height of the part that it replaces.
    """
    take: bool | None = None
    """Lets a filing be granted the detour. Otherwise its refusal only offers it. It needs pool
    version 6.
    """


class Plan(BaseModel):
    alternatives: list[Alternative] | None = None
    """More plans, the most wanted first. Of all the plans, the one that clears with the least
    delay is
    granted, and the earlier on a tie. Each further cruising height of a route counts as one.
    """
    delay_up_to_s: float | None = None
    """Grant the earliest clear departure within this many seconds."""

    details: dict[str, Any] | None = None
    """Up to 64 KiB, nested up to 32 deep. It never leaves the provider. A change that leaves it
    out keeps the flight's, and `{}` erases them.
    """
    detour: DetourRequest | None = None
    directions: str | None = None
    """Those of the way out whose volumes these are."""

    may_outrank: list[str] | None = None
    """If given, the only reservations that the filing may be cleared over. It cannot go with a
    delay or alternatives. A dry run ignores it.
    """
    page: str | None = None
    """The same as the parameter."""

    priority: int | None = None
    route: Route | None = None
    volumes: list[Volume] | None = None


class Position(BaseModel):
    """Where a drone was, and when."""

    altitude_m: float
    point: list[float]
    time: datetime.datetime
    above: str | None = None
    accuracy_m: float | None = None
    """How far the drone may be from `point`. Over 15 m, the drone keeps all the sky within that."""

    geoid_m: float | None = None
    give_back: bool | None = None
    """In a report to the flight's home, frees the volumes that are behind the drone."""

    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    source: int | None = None
    """A number that the sender picks for one device. Only a later report with the same source
    frees a place. Rivals see it. The default is 0.
    """
    speed_m_s: float | None = None
    """Speed over the ground."""

    status: str | None = None
    """Say `ground` only if the autopilot does, and `parked` if the drone is also disarmed. The
    default is `airborne`. One of: airborne, ground, parked.
    """
    takeoff_elevation_m: float | None = None
    time_margin_s: float | None = None
    """With give_back, the volumes ahead allow the drone to be only this early or late from here
    on.
    """
    track_deg: float | None = None
    """Clockwise from true north."""


class QueryResult(BaseModel):
    cursor: str
    """Send it as `Last-Event-ID` to follow on from this answer."""

    reservations: list[Reservation]
    next: str | None = None


class Report(BaseModel):
    """A position of one of the caller's flights."""

    altitude_m: float
    flight: str
    point: list[float]
    time: datetime.datetime
    above: str | None = None
    accuracy_m: float | None = None
    """How far the drone may be from `point`. Over 15 m, the drone keeps all the sky within that."""

    geoid_m: float | None = None
    give_back: bool | None = None
    """In a report to the flight's home, frees the volumes that are behind the drone."""

    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    source: int | None = None
    """A number that the sender picks for one device. Only a later report with the same source
    frees a place. Rivals see it. The default is 0.
    """
    speed_m_s: float | None = None
    """Speed over the ground."""

    status: str | None = None
    """Say `ground` only if the autopilot does, and `parked` if the drone is also disarmed. The
    default is `airborne`. One of: airborne, ground, parked.
    """
    takeoff_elevation_m: float | None = None
    time_margin_s: float | None = None
    """With give_back, the volumes ahead allow the drone to be only this early or late from here
    on.
    """
    track_deg: float | None = None
    """Clockwise from true north."""


class Deviation(BaseModel):
    """How a position that is not conforming misses the volume that its drone could get into
    soonest. An amount that is left out was right.
    """
    volume: int
    """It counts from 0, in the plan as it was when the report came."""

    wrong: list[str]
    """One or more of `place`, `height` and `time`."""

    above_m: float | None = None
    below_m: float | None = None
    early_s: float | None = None
    late_s: float | None = None
    outside_m: float | None = None


class Conformance(BaseModel):
    conforming: bool
    custodian: str
    state: str
    deviation: Deviation | None = None
    doubt: str | None = None
    """Why the report has left the drone's earlier place blocked."""

    token: str | None = None
    """The flight's, after a report with give_back, which may change it."""


class ReportResult(BaseModel):
    status: int
    """What the report would have got alone. With 200 there is `conformance`, and otherwise
    `error`.
    """
    conformance: Conformance | None = None
    error: Problem | None = None


class Outranking(BaseModel):
    by: str
    """The provider whose plans did it."""

    flights: int
    """The reservations that they outranked."""

    latest: str
    """The reservation that did it last."""

    latest_time: datetime.datetime
    of: str
    """The provider that was outranked."""

    pads: int
    """The pads that they entered or hemmed in."""

    plans: int
    """Filings and changes that outranked something new."""


class OutrankingList(BaseModel):
    outrankings: list[Outranking]


class Pad(BaseModel):
    """Others' plans of priority 0 stay out of it. Its heights are above the ellipsoid."""

    ceiling_m: float
    circle: Circle
    floor_m: float
    id: str
    provider: str
    assurance: str | None = None
    group: int | None = None
    """Unless it is 0, it keeps out those of the provider's own operators whose `pad_groups`
    lack it.
    """
    guests: list[str] | None = None
    """The other providers that may use it."""


class PadList(BaseModel):
    pads: list[Pad]
    undone: list[str] | None = None
    """This provider's pads whose last registration or removal the pool has undone. Write each
    again.
    """


class PadRequest(BaseModel):
    """A cylinder of up to 50 m in radius and 60 m in height, in the provider's region. Every
    provider sees it.
    """
    ceiling_m: float
    circle: Circle
    floor_m: float
    above: str | None = None
    geoid_m: float | None = None
    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    group: int | None = None
    """Unless it is 0, it keeps out those of the provider's own operators whose `pad_groups`
    lack it.
    """
    guests: list[str] | None = None
    """The other providers that may use it."""

    takeoff_elevation_m: float | None = None


class Area(BaseModel):
    """A polygon or a circle. Altitudes are metres above the WGS84 ellipsoid, unless `above`
    says otherwise. Both ranges are half-open,
    and a bound that is left out is no bound.
    """
    above: str | None = None
    ceiling_m: float | None = None
    circle: Circle | None = None
    end: datetime.datetime | None = None
    floor_m: float | None = None
    geoid_m: float | None = None
    ground_elevation_m: list[float] | None = None
    ground_m: list[float] | None = None
    polygon: list[list[float]] | None = None
    start: datetime.datetime | None = None
    takeoff_elevation_m: float | None = None


class GroundStop(BaseModel):
    end: datetime.datetime
    id: str
    area: Area | None = None
    reason: str | None = None
    start: datetime.datetime | None = None


class GroundStopList(BaseModel):
    ground_stops: list[GroundStop]


class GroundStopRequest(BaseModel):
    """It holds each flight with no priority that has a volume in `area`, or anywhere, from
    `start` until `end`.
    """
    end: datetime.datetime
    area: Area | None = None
    reason: str | None = None
    start: datetime.datetime | None = None


class ShiftedFlight(BaseModel):
    """A flight that was moved or cancelled."""

    delay_s: float
    """How much later its plan is than its own request asked."""

    id: str
    moved_s: float
    """How far this shift has moved it."""

    replaced: str
    """The token that it had."""

    reservation: str
    start: datetime.datetime
    token: str
    cancelled: bool | None = None
    operator: str | None = None
    outranks: list[str] | None = None


class KeptFlight(BaseModel):
    """A flight that the shift left as it was."""

    error: Problem
    id: str
    behind: str | None = None
    """The id of what blocks it, if that is a flight of the same operator."""

    blocked_by: str | None = None
    may_move: bool | None = None
    """In a dry run: the shift would look for a slot within `delay_up_to_s` for it."""

    operator: str | None = None


class Shift(BaseModel):
    done: list[ShiftedFlight]
    id: str
    kept: list[KeptFlight]
    assurance: str | None = None
    dry_run: bool | None = None
    preview: str | None = None
    """Given by a dry run, for the request."""

    repeated: bool | None = None
    """An earlier request with this id did all of this, and nothing has moved since."""

    unnamed: list[str] | None = None
    """The reservations of flights in the area and period whose names the book has lost. They
    may be yours, and were left alone.
    """


class ShiftRequest(BaseModel):
    """The set is the live flights that meet all that is given of `flights`, `area`, `start` and
    `end`. Give at least one, and either `by_s` or `cancel`.
    """
    area: Area | None = None
    by_s: float | None = None
    """A negative number brings the flights forward."""

    cancel: bool | None = None
    cancel_blocked: bool | None = None
    """A flight that is blocked is cancelled."""

    delay_up_to_s: float | None = None
    """A flight that is blocked takes the first clear slot up to this much later still."""

    end: datetime.datetime | None = None
    flights: list[str] | None = None
    operator: str | None = None
    """For the provider's credential: whose flights, or * for all."""

    preview: str | None = None
    """That of a dry run of the same request. The shift then touches only the versions that it
    showed, and cancels or delays further only those that it showed as blocked.
    """
    start: datetime.datetime | None = None


class WebhookFailure(BaseModel):
    reason: str
    time: datetime.datetime


class Webhook(BaseModel):
    backlog: int
    """How many flights are known to wait for the receiver."""

    id: str
    url: str
    expires: datetime.datetime | None = None
    """When it lapses unless it is put again. Only one that a login has put does so."""

    last_delivered: datetime.datetime | None = None
    last_failure: WebhookFailure | None = None
    secret: str | None = None
    """It verifies the messages. Only a PUT gives it."""

    stopped: str | None = None
    """Why nothing is being sent."""


class WebhookList(BaseModel):
    webhooks: list[Webhook]


class FlightNews(BaseModel):
    custodian: str
    flags: list[Flag]
    id: str
    reservation: str
    state: str
    token: str
    handoff_overdue: str | None = None
    more_flags: int | None = None
    """How many flags a webhook's message has left out. A read of the flight lists them all."""

    provider: str | None = None
    """The flight's own."""

    shifted: bool | None = None
    """A shift has moved it, and it has yet to take off. Its activation must name its token."""


class WebhookData(BaseModel):
    flights: list[FlightNews]
    gap: bool
    """Flights may have passed through states or flags that will not be sent."""

    sequence: int
    """Ignore a message unless this is above that of the last that you took."""

    webhook: str


class WebhookMessage(BaseModel):
    data: WebhookData
    timestamp: datetime.datetime
    """When the flights were read."""

    type: str
    """One of: flights.changed."""


class WebhookRequest(BaseModel):
    url: str
    """It is https, unless on loopback, and at a host that the provider allows."""
