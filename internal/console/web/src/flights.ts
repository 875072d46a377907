// The Flights tab: the operator's own flights, and whatever is selected there or on the map.

import { call, callForText, flightPath, messageOf, poll, Refusal } from "./api";
import { button, type Child, currentTab, type Fact, facts, make, showTab, update } from "./dom";
import { filter, showTimeOf } from "./filter";
import { altitudes, clock, duration, iso, times } from "./format";
import { fitVolumes, map, refreshSky, setMarks } from "./map";
import { nameOf, providerLabel } from "./pool";
import type { Flight, News, Reservation, Session, Volume } from "./types";

const pageSize = 50;
const clickPixels = 7;
const maxChoices = 30;

/** A flight id is known only for the operator's own. */
let selected: { reservation: string; flight: string } | undefined;
/** The page tokens that lead to the page on show. */
const pages: string[] = [];
let refresh = () => {};

function stateBadge(state: string): HTMLElement {
  const tone = { activated: "good", nonconforming: "warn", contingent: "bad", restriction: "bad", hazard: "warn" }[state];
  return make("span", `badge ${tone ?? "quiet"}`, state);
}

function listRow(onClick: () => void, title: Child, badge: string, ...lines: Child[]): HTMLButtonElement {
  return button("", onClick, make("div", "row", make("span", "grow", title), stateBadge(badge)), ...lines);
}

const summary = (volumes: Volume[], when = times(volumes)) => make("div", "quiet", `${when} · ${altitudes(volumes)}`);

const badgeOf = (r: Reservation) => (r.kind === "reservation" ? r.state : r.kind);

export function reservationRow(r: Reservation, onClick: () => void, when?: string): HTMLElement {
  const row = listRow(onClick, providerLabel(r.provider), badgeOf(r), summary(r.volumes, when));
  row.title = r.id;
  return row;
}

function warnings(flight: News): HTMLElement[] {
  const reasons = new Set(flight.flags.map((flag) => (flag.reason === "undone" ? "The pool has undone the last answer about this flight. Only what is shown here holds" : `Flagged: ${flag.reason.replaceAll("_", " ")}`)));
  if (flight.handoff_overdue) reasons.add(`The handoff to ${nameOf(flight.handoff_overdue)} is overdue`);
  return [...reasons].map((text) => make("div", "warn", text));
}

function card(title: Child, badge: Child, ...body: Child[]): void {
  const close = button("", () => select(undefined), "×");
  close.ariaLabel = "Close";
  update("selected", make("div", "card", make("div", "row", make("h3", "grow", title), badge, close), ...body));
}

function showOwn(flight: Flight): void {
  const act = (label: string, method: string, suffix: string, question?: string) => {
    const control = button("", async () => {
      if (question && !confirm(question)) return;
      // The token is that of the card on show, so nothing is done to a flight that a colleague has changed meanwhile.
      await callForText(method, flightPath(flight.id) + suffix, undefined, flight.token).catch((error) => {
        const stale = error instanceof Refusal && error.status === 412;
        alert(`${flight.id}: ${stale ? "it has just been changed or activated, so nothing was done. Look at it again." : messageOf(error)}`);
      });
      refresh();
      refreshSky();
    }, label);
    control.dataset.token = flight.token; // so that update replaces it when only the token has changed
    return control;
  };
  const closed = flight.state === "ended" || flight.state === "cancelled";
  const details = Object.entries(flight.details ?? {}).map(([key, value]): Fact => [key, typeof value === "string" ? value : JSON.stringify(value)]);
  card(flight.id, stateBadge(flight.state),
    ...warnings(flight),
    facts(
      ["When (UTC)", times(flight.volumes)],
      flight.delay_s > 0 && ["Delayed by", duration(flight.delay_s)],
      ["Altitude", altitudes(flight.volumes)],
      ["Priority", String(flight.priority)],
      ["Assurance", flight.assurance === "certified" ? "certified" : make("span", "warn", "majority only")],
      ["Custodian", providerLabel(flight.custodian)],
      ...flight.legs.slice(1).map((leg): Fact => ["Handoff", `${clock(Date.parse(leg.start))} to ${nameOf(leg.region)}`]),
      ["Reservation", flight.reservation],
    ),
    details.length > 0 && make("h2", "", "Private details"),
    details.length > 0 && facts(...details),
    !closed && make("div", "row", ...(flight.state === "accepted"
      ? [act("Activate", "POST", "/activate"), act("Cancel flight", "DELETE", "", `Cancel ${flight.id}, and give up its airspace?`)]
      : [act("End flight", "POST", "/end", `End ${flight.id}? Others may then be cleared into its airspace, so it must be on the ground.`)])),
  );
}

function showOther(r: Reservation): void {
  card(providerLabel(r.provider), stateBadge(badgeOf(r)),
    facts(
      ["When (UTC)", times(r.volumes)],
      ["Altitude", altitudes(r.volumes)],
      r.kind === "reservation" && ["Custodian", providerLabel(r.custodian ?? r.provider)],
      ["Reservation", r.id],
    ),
    r.kind === "reservation" && make("p", "quiet", "Another operator's flight shows only where and when."),
  );
}

async function loadSelected(): Promise<void> {
  const wanted = selected;
  if (!wanted) return;
  try {
    wanted.flight ||= (await call<{ id: string }>("GET", `/console/flight/${wanted.reservation}`)).id;
    const found = await call<Flight | Reservation>("GET", wanted.flight ? flightPath(wanted.flight) : `/v1/reservations/${wanted.reservation}`);
    if (selected !== wanted) return;
    if ("kind" in found) showOther(found);
    else showOwn(found);
    setMarks("selection", { volumes: ["ended", "cancelled"].includes(found.state) ? [] : found.volumes, colour: "#fff" });
  } catch (error) {
    if (selected !== wanted) return;
    card(error instanceof Refusal && error.status === 404 ? "It has left the sky" : messageOf(error), false);
    setMarks("selection");
  }
}

function select(reservation: string | undefined, flight = ""): void {
  selected = reservation ? { reservation, flight } : undefined;
  update("selected");
  setMarks("selection");
  void loadSelected();
}

export function showFlight(flight: Flight): void {
  showTab("flights");
  select(flight.reservation, flight.id);
  showTimeOf(flight.volumes);
  fitVolumes(flight.volumes);
  document.getElementById("flights")?.scrollTo(0, 0);
  refresh();
}

/** Lists the flights that need attention, whichever page they are on. */
export function showTroubles({ count, first }: Session["troubles"]): void {
  const open = (news: News) => call<Flight>("GET", flightPath(news.id)).then(showFlight, () => select(news.reservation, news.id));
  update("tab-flights", "Flights ", count > 0 && make("span", "badge warn", String(count)));
  update("troubles",
    count > 0 && make("h2", "warn", count > first.length ? `Needs attention (${first.length} of ${count})` : "Needs attention"),
    ...first.map((news) => listRow(() => open(news), news.id, news.state, ...warnings(news))),
  );
}

async function loadList(): Promise<void> {
  const query = new URLSearchParams({ live: "true", limit: String(pageSize), page: pages.at(-1) ?? "" });
  const turn = (label: string, change: () => void) => button("", () => (change(), refresh()), label);
  try {
    const { flights, next } = await call<{ flights: Flight[]; next?: string }>("GET", `/v1/flights?${query}`);
    const rows = flights.map((f) => listRow(() => showFlight(f), f.id, f.state, summary(f.volumes), ...warnings(f)));
    update("flight-list", ...rows, rows.length === 0 && make("p", "quiet", "None here. Click anything on the map to see what it is, or file a new flight."));
    const forward = next !== undefined && turn("Next", () => pages.at(-1) === next || pages.push(next));
    if (forward) forward.dataset.page = next;
    update("flight-pages", pages.length > 0 && turn("Previous", () => pages.pop()), forward);
  } catch (error) {
    update("flight-list", make("p", "bad", messageOf(error)));
  }
}

/** Selects what the map shows at a point, or offers a choice if there are several. */
export async function selectAt(at: L.LatLng): Promise<void> {
  const { from_ms, until_ms, floor_m, ceiling_m } = filter();
  const radius_m = Math.min(100_000, at.distanceTo(map.layerPointToLatLng(map.latLngToLayerPoint(at).add([clickPixels, 0]))));
  const area = { circle: { center: [at.wrap().lng, at.lat], radius_m }, floor_m, ceiling_m, start: iso(from_ms), end: iso(until_ms) };
  try {
    const { reservations: found } = await call<{ reservations: Reservation[] }>("POST", "/v1/query", { area });
    select(found.length === 1 ? found[0]?.id : undefined);
    if (found.length > 0) showTab("flights");
    if (found.length < 2) return;
    card("Several are here", false,
      make("div", "list", ...found.slice(0, maxChoices).map((r) => reservationRow(r, () => select(r.id)))),
      found.length > maxChoices && make("p", "quiet", "There are more. Zoom in, or narrow the time or altitude."),
    );
  } catch (error) {
    showTab("flights");
    select(undefined);
    card(messageOf(error), false);
  }
}

export function startFlights(): () => void {
  refresh = poll(2000, async () => {
    if (currentTab() === "flights") await Promise.all([loadList(), loadSelected()]);
  });
  return refresh;
}
