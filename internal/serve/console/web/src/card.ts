// The card of whatever is selected: a flight, another's reservation, or a place on the map.
// It is read again at every poll, so it never outlives what it shows.

import { actionsOf, settle, unsettled } from "./actions";
import { bySeaLevel, call, flightPath, messageOf, readReservation, Refusal } from "./api";
import { membersOf } from "./details";
import { button, byId, type Child, type Fact, facts, make, showTab, update } from "./dom";
import { learnSeaOf, markOfOffer, waysOutOf } from "./exit";
import { filter, goLive, hiddenProviders, resumeLive, showTimeOf, someHeightsOnly } from "./filter";
import { altitudes, clock, duration, iso, startOf, times } from "./format";
import { type Granted, readGranted } from "./grant";
import { fitVolumes, handoffsIn, map, pastIsRecent, refreshSky, setMarks } from "./map";
import { learnMission, missionOf } from "./mission";
import { markOf } from "./paint";
import { nameOf, pool, providerLabel } from "./pool";
import { droneOf, follow, type Position, readPosition } from "./positions";
import { badgeOf, learnOwnIds, ownId, reservationRow, stateBadge, warnings } from "./rows";
import { type Stop, stopOver, warnOfStop } from "./stops";
import { timelineOf } from "./timeline";
import { type Filter, type Flight, isClosed, type Obstacles, type Reservation, sameVolume, type Volume } from "./types";

const clickPixels = 7;
const maxChoices = 30;
const maxPages = 5;
const maxCauses = 10;
const hourMs = 3_600_000;

interface Thing {
  reservation: string;
  /** It is known only for the operator's own. */
  flight?: string;
  /** The volumes that were clicked. */
  here?: Volume[];
  /** The place that was clicked, if this was opened only for being all that was there. */
  aloneAt?: Place["circle"];
  /** Asks the map to move there once. */
  fit?: boolean;
}
/**
 * Once its card is shown, a place stays one until the user chooses from it. In the past, even a
 * choice stays a place, since what was there may have gone or changed.
 */
interface Place { circle: NonNullable<Volume["circle"]>; chosen?: string; shown?: boolean }

let selected: Thing | Place | undefined;
/** Readings are numbered as they begin, so that a slow one never replaces a later one. */
let [lastBegun, lastShown] = [0, 0];
/** Shows the last reading again, with no call to the node. */
let showAgain = () => {};

function card(title: Child, badge: Child, ...body: Child[]): void {
  const close = button("", () => select(undefined), "×");
  close.ariaLabel = "Close";
  update("selected", make("div", "card", make("div", "row", make("h3", "grow", title), badge, close), ...body));
}

function whereAndWhen(volumes: Volume[], here?: Volume[]): Fact[] {
  const stillHere = here?.every((clicked) => volumes.some((v) => sameVolume(v, clicked))) && here;
  return [stillHere && ["Where clicked", `${times(stillHere)} · ${altitudes(stillHere)}`], ["When (UTC)", times(volumes)], ["Heights", altitudes(volumes)]];
}

function lastReport(position?: Position): Fact {
  if (!position) return false;
  const { point: [lng, lat], aboveSeaM, timeMs } = position;
  return ["Last reported", `${clock(timeMs)} · lat ${lat.toFixed(5)}, lng ${lng.toFixed(5)} · ${Math.round(aboveSeaM)} m above sea level`];
}

function afterAction(): void {
  showAgain();
  void loadSelected();
  refreshSky();
}

/** Takes the map to where and when a flight meets the cause of its flag. */
async function showCause(flight: Flight, cause: Reservation): Promise<void> {
  const from = selected;
  const found = await call<Obstacles>("POST", `/v1/check?flight=${flight.id}`, { volumes: flight.volumes, priority: flight.priority }).catch(() => undefined);
  if (selected !== from) return;
  const meetings = found?.meetings?.filter((m) => m.reservation === cause.id) ?? [];
  const met = meetings.flatMap((m) => flight.volumes[m.volume] ?? []);
  // A flight in the air may keep an overlap, so its dry run has no meetings.
  fitVolumes(met.length > 0 ? met : cause.volumes);
  showTimeOf(met.length > 0 ? meetings : startOf(cause.volumes) > startOf(flight.volumes) ? cause.volumes : flight.volumes);
}

function showOwn(flight: Granted, causes: Reservation[], timeline: HTMLElement, here?: Volume[], position?: Position, stop?: Stop): void {
  const details = membersOf(flight.detailsText).map(([key, value]): Fact => [JSON.parse(key), value.startsWith('"') ? JSON.parse(value) : value]);
  settle(flight);
  follow("selected", [droneOf(flight)]);
  const causeList = make("div", "list causes", ...causes.map((cause) => reservationRow(cause, () => showCause(flight, cause))));
  causeList.dataset.token = flight.token;
  card(flight.id, stateBadge(flight.state),
    ...warnings(flight),
    warnOfStop(stop),
    causeList,
    ...waysOutOf(flight),
    !isClosed(flight) && !pool.session?.read_only && actionsOf(flight, afterAction),
    unsettled(flight.id),
    flight.state === "activated" && !pool.session?.read_only && make("p", "quiet", "If this flight has been postponed, activate it again before take-off, which checks its new plan."),
    facts(
      ...whereAndWhen(flight.volumes, here),
      lastReport(position),
      flight.delay_s > 0 && ["Delayed by", duration(flight.delay_s)],
      ["Priority", String(flight.priority)],
      ["Assurance", flight.assurance === "certified" ? "certified" : make("span", "warn", "majority only")],
      ["Custodian", providerLabel(flight.custodian)],
      ...flight.legs.slice(1).map((leg): Fact => ["Handoff", `${clock(Date.parse(leg.start))} to ${nameOf(leg.region)}`]),
      ["Reservation", flight.reservation],
    ),
    missionOf(flight, () => showAgain()),
    flight.details_missing === true && make("p", "warn", "Its private details are missing: they were lost, or not saved with this plan."),
    details.length > 0 && make("h2", "", "Private details"),
    details.length > 0 && facts(...details),
    timeline,
  );
  setMarks("selection", ...causes.map(markOf), { volumes: isClosed(flight) ? [] : flight.volumes, colour: "#fff" }, markOfOffer(flight));
}

function showOther(r: Reservation, here?: Volume[], pastMs?: number): void {
  const own = ownId(r);
  card(own ?? r.authority ?? providerLabel(r.provider), stateBadge(badgeOf(r)),
    pastMs !== undefined && make("p", "warn", pastIsRecent() ? `${clock(pastMs)} UTC is not in history yet. This is its plan now, which may have changed since.` : `As it was at ${clock(pastMs)} UTC`),
    r.reason !== undefined && make("p", "", r.reason),
    facts(...whereAndWhen(r.volumes, here), r.kind === "reservation" && ["Custodian", providerLabel(r.custodian ?? r.provider)], r.zone !== undefined && ["Geozone", r.zone], r.admits && ["Admits", r.admits.join(", ")], ["Reservation", r.id]),
    own ? button("", () => select({ reservation: r.id, flight: own }), "Show it as it is now")
      : r.kind === "reservation" && make("p", "quiet", "Another operator's flight shows only what the whole pool knows, and never its name or details."),
    r.reservation !== undefined && pastMs === undefined && button("", () => select({ reservation: r.reservation!, fit: true }), "Show its flight"),
  );
  setMarks("selection", { volumes: r.volumes, colour: "#fff" });
}

/** Each loader returns a function that shows what it read, which is called only if the selection is still the same. */
async function loadThing(thing: Thing): Promise<() => void> {
  const { reservation, here } = thing;
  const fit = ({ volumes, state }: Flight | Reservation, drone?: Position) => {
    if (!thing.fit) return;
    thing.fit = false;
    fitVolumes(volumes, drone && [drone.point]);
    // Only a live map shows a drone and its hazard. For any other flight, a time that the user set stays.
    if (state === "nonconforming" || state === "contingent") goLive();
    else resumeLive();
  };
  if (!thing.flight) {
    const other = await readReservation(reservation);
    await learnOwnIds([other]);
    thing.flight = ownId(other);
    if (!thing.flight) {
      const ward = thing.fit && pool.session?.custody ? await readPosition(`/v1/reservations/${reservation}`) : undefined;
      return () => (showOther(other, here), fit(other, ward));
    }
  }
  const id = thing.flight;
  const [flight, timeline] = await Promise.all([readGranted(id), timelineOf(id)]);
  const flags = flight.flags.filter((flag) => flag.reason !== "undone").slice(0, maxCauses);
  const causes = (await Promise.all(flags.map((flag) => readReservation(flag.reservation).catch(() => [])))).flat();
  void learnMission(flight, () => showAgain()); // It can be slow, and a flag must not wait for it.
  await Promise.all([learnOwnIds(causes), learnSeaOf(flight)]);
  const stop = flight.state === "accepted" ? await stopOver(flight.volumes, flight.priority) : undefined;
  const position = flight.state === "accepted" || isClosed(flight) ? undefined : await readPosition(flightPath(id));
  return () => (showOwn(flight, causes, timeline, here, position, stop), fit(flight, position));
}

function placeTitle(count: number, { past, from_ms }: Filter): string {
  if (count === 0) return past ? `Nothing is on record here at ${clock(from_ms)}` : "Nothing is here at the time shown";
  if (count === 1) return "One is here";
  return past ? `Several were here at ${clock(from_ms)}` : "Several are here";
}

/** Restrictions come first, then hazards, and each kind by when it reaches the place. */
function byUrgency(a: Reservation, b: Reservation): number {
  const rank = (r: Reservation) => ["restriction", "hazard", "reservation"].indexOf(r.kind);
  return rank(a) - rank(b) || startOf(a.volumes) - startOf(b.volumes);
}

async function loadPlace(place: Place): Promise<() => void> {
  const { circle, chosen } = place;
  const shown = filter();
  const { past, from_ms, until_ms, floor_m, ceiling_m } = shown;
  let page: string | undefined;
  const query = async (endMs: number) => {
    const area = { circle, floor_m, ceiling_m, above: "sea_level", start: iso(from_ms), end: iso(endMs) };
    const [path, body] = past ? ["/console/held", { ...shown, circle, hidden: [...hiddenProviders] }] : ["/v1/query", { area }];
    const read = (page?: string) => call<{ reservations: Reservation[]; next?: string }>("POST", `${path}?${bySeaLevel}`, { ...body, page });
    const pages: Reservation[][] = [];
    page = undefined;
    do {
      const { reservations, next } = await read(page);
      pages.push(reservations);
      page = next;
    } while (page && pages.length < maxPages);
    return pages.flat().filter((r) => r.kind !== "reservation" || !hiddenProviders.has(r.provider)).sort(byUrgency);
  };
  const here = await query(until_ms);
  const handedOver = past ? [] : handoffsIn(circle).filter((id) => !here.some((r) => r.id === id)).slice(0, maxChoices);
  here.push(...(await Promise.all(handedOver.map((id) => readReservation(id).catch(() => [])))).flat());
  const later = here.length === 0 && !past;
  const found = later ? await query(until_ms + hourMs) : here; // A thin line is where a flight will be later.
  const listed = found.slice(0, maxChoices);
  await learnOwnIds(listed);
  const thingOf = (r: Reservation): Thing => ({ reservation: r.id, flight: ownId(r), here: handedOver.includes(r.id) ? undefined : r.volumes });
  const only = here.length === 1 ? here[0] : here.find((r) => r.id === chosen);
  return () => {
    const first = !place.shown;
    place.shown = true;
    if (past && only) return showOther(only, undefined, from_ms);
    if (first && only) { // The click was on one thing.
      selected = { ...thingOf(only), aloneAt: circle };
      return void loadSelected();
    }
    setMarks("selection", { volumes: [{ circle, floor_m, ceiling_m, start: iso(from_ms), end: iso(until_ms) }], colour: "#fff" });
    card(placeTitle(here.length, shown), false,
      someHeightsOnly() && make("p", "warn", "Only the heights on show were searched."),
      hiddenProviders.size > 0 && make("p", "warn", `The reservations of ${[...hiddenProviders].map(nameOf).join(", ")} are hidden.`),
      page !== undefined && make("p", "warn", "Too much is here to read it all, so a restriction or an earlier flight may be missing."),
      later && make("p", "quiet", found.length > 0 ? "Within the hour after it:" : "Nothing comes within the hour after it."),
      make("div", "list", ...listed.map((r) => reservationRow(r, () => select(past ? { circle, chosen: r.id } : thingOf(r))))),
      found.length > maxChoices && make("p", "quiet", `These are the first ${maxChoices}. Zoom in, or narrow the time or height.`),
    );
  };
}

export async function loadSelected(): Promise<void> {
  const wanted = selected;
  if (!wanted) return;
  const mine = ++lastBegun;
  const id = "circle" in wanted ? undefined : wanted.flight;
  const show = await ("circle" in wanted ? loadPlace(wanted) : loadThing(wanted)).catch((error) => () => {
    const doubt = id !== undefined && unsettled(id);
    if (error instanceof Refusal && error.status === 404) card("It has left the sky", false, doubt);
    else card(id ?? "Not known just now", false, make("p", "bad", messageOf(error)), doubt);
    setMarks("selection");
  });
  if (selected !== wanted || mine < lastShown) return;
  lastShown = mine;
  showAgain = show;
  show();
}

/** Asks afresh what is at a place that was clicked, since the map now shows other things. It says whether the card must be read again. */
export function followFilter(): boolean {
  if (!selected) return false;
  if ("circle" in selected) selected = { ...selected }; // A reading that is on its way is for the last filter.
  else if (selected.aloneAt) selected = { circle: selected.aloneAt };
  else return false;
  follow("selected", []);
  return true;
}

export function select(wanted: Thing | Place | undefined): void {
  selected = wanted;
  showAgain = () => {};
  follow("selected", []);
  update("selected");
  setMarks("selection");
  if (!wanted) return;
  showTab("flights");
  byId("flights").scrollTo(0, 0);
  if (document.activeElement !== map.getContainer()) byId("selected").focus(); // The keyboard goes on from the card.
  void loadSelected();
}

export const showFlight = ({ reservation, id }: Pick<Flight, "reservation" | "id">) => select({ reservation, flight: id, fit: true });

/** Selects what the map shows at a point, or offers a choice if there are several. */
export function selectAt(at: L.LatLng): void {
  const radius_m = Math.min(100_000, at.distanceTo(map.layerPointToLatLng(map.latLngToLayerPoint(at).add([clickPixels, 0]))));
  select({ circle: { center: [at.wrap().lng, at.lat], radius_m } });
}
