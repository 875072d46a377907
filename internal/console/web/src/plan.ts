// The New flight tab: a route is checked as it is edited, and what is filed is exactly what was checked.

import { call, flightPath, messageOf, Refusal } from "./api";
import { button, byId, type Child, field, fill, make } from "./dom";
import { showTimeOf } from "./filter";
import { reservationRow, showFlight } from "./flights";
import { altitudes, clock, duration, iso, plural, times } from "./format";
import { fitVolumes, setMarks } from "./map";
import { amber, red } from "./paint";
import { nameOf, now, pool } from "./pool";
import { clearRoute, path, startRoute } from "./route";
import type { Flight, Obstacles, Volume } from "./types";

const form = byId<HTMLFormElement>("plan");
const settleMs = 250;
const maxConflictsListed = 50;

interface Plan {
  volumes: Volume[];
  priority: number;
}

/** Counts edits, so that the answer to an older plan is dropped. */
let edition = 0;
let fitWanted = false;
let departureChosen = false;

const verdict = (tone: string, title: string, ...body: Child[]) => fill("verdict", make("div", "card", make("h3", tone, title), ...body));

function routeOptions(): Record<string, unknown> {
  const depart = field(form, "depart").valueAsNumber;
  const options: Record<string, unknown> = Number.isNaN(depart) ? {} : { depart: iso(depart) };
  for (const input of form.querySelectorAll<HTMLInputElement>("[data-route]")) {
    if (input.validity.badInput) throw new Refusal(400, "This is not a number.", `route.${input.name}`);
    if (input.value.trim() === "") continue;
    options[input.name] = input.type === "number" ? input.valueAsNumber : input.value.split(",").map((part) => Number(part.trim() || NaN));
  }
  return options;
}

/** Marks the inputs that a refusal names, and words it with their labels. */
function showProblem(error: unknown): void {
  const message = messageOf(error);
  const blame = (name: string, why: string) => {
    const input = field(form, name) as HTMLInputElement | null;
    if (input) input.ariaInvalid = "true";
    input?.closest("details")?.setAttribute("open", "");
    return make("p", "", input ? make("b", "", `${input.labels?.[0]?.textContent?.trim()}: `) : false, why);
  };
  const needs = [...message.matchAll(/set (\w+) \((.*?)\)(?=; set |$)/g)];
  if (needs.length > 0) return verdict("warn", "More is needed", ...needs.map(([, name = "", why = ""]) => blame(name, `${why}.`)));
  const named = error instanceof Refusal ? error.field : "";
  verdict("bad", "This cannot be checked", blame(named.replace("route.", ""), message.replace(`${named}: `, "")), button("", () => edited(), "Check again"));
}

async function check(mine: number, notice?: string): Promise<void> {
  const source = path();
  if (mine !== edition || !source) return;
  try {
    const { volumes } = await call<{ volumes: Volume[] }>("POST", "/v1/route", { route: { ...source, ...routeOptions() } });
    const plan = { volumes, priority: Number(field(form, "priority").value) };
    const found = await call<Obstacles>("POST", "/v1/check", plan);
    if (mine !== edition) return;
    if (fitWanted) fitVolumes(volumes);
    fitWanted = false;
    showObstacles(plan, found, notice);
  } catch (error) {
    if (mine === edition) showProblem(error);
  }
}

function showObstacles(plan: Plan, found: Obstacles, notice?: string): void {
  const { conflicts, meetings = [], closed_regions: closed = [], earliest_delay_s: delay } = found;
  const met = [...new Set(meetings.map((m) => m.volume))].flatMap((i) => plan.volumes[i] ?? []);
  const rivals = conflicts.slice(0, maxConflictsListed);
  setMarks("plan", { volumes: rivals.flatMap((r) => r.volumes), colour: amber }, { volumes: plan.volumes, colour: "#fff" }, { volumes: met, colour: red });
  const about = [notice !== undefined && make("p", "warn", notice), make("p", "quiet", `${times(plan.volumes)} UTC · ${altitudes(plan.volumes)}`)];
  if (conflicts.length === 0 && closed.length === 0 && delay === 0) return verdict("good", "Clear", ...about, button("primary", () => file(plan), "File this flight"));

  const departure = field(form, "depart").valueAsNumber + 1000 * Math.ceil(delay ?? 0);
  const rows = rivals.map((r) => {
    const own = meetings.filter((m) => m.reservation === r.id);
    const spans = own.length > 0 ? own : r.volumes;
    return reservationRow(r, () => showTimeOf(spans), `meets ${times(spans)}`);
  });
  verdict("bad", conflicts.length > 0 ? `${found.next ? "Over " : ""}${plural(conflicts.length, "conflict")}` : "Blocked",
    ...about,
    ...closed.map((region) => make("p", "", `The region of ${nameOf(region)} is closed to this flight.`)),
    delay === undefined
      ? make("p", "", "No clear departure was found. Try another altitude, route or day.")
      : make("p", "", "Earliest clear departure: ", make("b", "good", `${clock(departure)} UTC`), `, ${duration(delay)} later.`),
    delay !== undefined && button("primary", () => departAt(departure), `Depart at ${clock(departure)}`),
    make("div", "list", ...rows),
    conflicts.length > rows.length && make("p", "quiet", `The first ${rows.length} are listed.`),
  );
}

function departAt(ms: number): void {
  field(form, "depart").valueAsNumber = ms;
  edited();
}

function file(plan: Plan): void {
  const [id, note] = [field(form, "flight").value.trim(), field(form, "note").value];
  if (id === "") return field(form, "flight").focus();
  void send(id, { ...plan, details: note ? { note } : undefined });
}

async function send(id: string, request: object): Promise<void> {
  const mine = ++edition;
  verdict("quiet", "Filing…");
  try {
    const flight = await call<Flight>("PUT", flightPath(id), request);
    reset();
    clearRoute();
    showFlight(flight);
  } catch (error) {
    const status = error instanceof Refusal ? error.status : 0;
    if (status === 0 || status === 429 || status >= 500) {
      const advice = make("p", "", `${id} may or may not be filed. Sending the same request again is safe, and settles it.`);
      verdict("warn", "No verdict yet", make("p", "quiet", messageOf(error)), advice, button("primary", () => send(id, request), "Send again"));
    } else {
      void check(mine, `Not filed: ${status === 428 ? "you have another flight with this id" : messageOf(error)}.`);
    }
  }
}

function edited(): void {
  const mine = ++edition;
  for (const input of form.querySelectorAll("input")) input.ariaInvalid = null;
  setMarks("plan");
  if (!path()) return fill("verdict");
  verdict("quiet", "Checking…");
  setTimeout(() => check(mine), settleMs);
}

/** Keeps the departure a few minutes ahead, until there is a route or the dispatcher sets it. */
export function suggestDeparture(): void {
  const input = field(form, "depart");
  if (!departureChosen && !path() && document.activeElement !== input) input.valueAsNumber = Math.ceil(now() / 60_000 + 4) * 60_000;
}

/** A speed or a home left from the last route would quietly override a new file's own. Margins stay. */
function forgetLastRoute(): void {
  for (const input of form.querySelectorAll<HTMLInputElement>("[data-route]")) {
    if (!/margin|tolerance/.test(input.name)) input.value = "";
  }
}

function reset(): void {
  departureChosen = false;
  field(form, "flight").value = `flight-${crypto.randomUUID().slice(0, 8)}`;
  field(form, "note").value = "";
}

export function startPlan(): void {
  reset();
  field(form, "priority").max = String(pool.session?.max_priority ?? 0);
  form.onsubmit = (event) => event.preventDefault();
  form.oninput = ({ target }) => {
    departureChosen ||= target === field(form, "depart");
    if (target instanceof HTMLInputElement && target.type !== "file" && !("label" in target.dataset)) edited();
  };
  startRoute((opened) => {
    fitWanted = opened;
    if (opened) forgetLastRoute();
    suggestDeparture();
    edited();
  });
}
