// What the pool says of a plan, and the ways round whatever blocks it.

import { bySeaLevel, call, messageOf, readReservation, Refusal } from "./api";
import { detourWanted, offerDetour, warnOfDetour } from "./detour";
import { button, byId, type Child, field, make, update } from "./dom";
import { askFor, form, margins, Needs, numberIn, type Original, type Plan, titleOf, underWay } from "./draft";
import { showTimeOf } from "./filter";
import { altitudes, clock, duration, plural, startOf, times } from "./format";
import { fitVolumes, setMarks } from "./map";
import { markOf, red } from "./paint";
import { nameOf, now } from "./pool";
import { hasRoute } from "./route";
import { learnOwnIds, reservationRow } from "./rows";
import { type Stop, stopOver, warnOfStop } from "./stops";
import type { Obstacles, Whereabouts } from "./types";
import { inPageWords } from "./wording";

const maxListed = 50;
/** A node seeks a detour for a drone in the air until 5 s after its departure. The page's clock may trail the node's by a second. */
const detourLifeMs = 4000;

export interface Judged {
  plan: Plan;
  found: Obstacles;
  /** The flights that the plan outranks and meets. Only a plan that is clear has this. */
  displaced?: Obstacles;
  /** Why a new route for a flight that is under way may not hold its drone. */
  astray?: string;
  /** A ground stop that would refuse its activation. */
  stop?: Stop;
}

const astrayTexts: Record<Whereabouts, string | undefined> = {
  inside: undefined,
  outside: "The place and height from which the drone last reported are outside what this route holds now.",
  unseen: "This node has had no report from the drone, so it cannot tell whether this route holds it.",
};

export function verdict(tone: string, title: string, ...body: Child[]): void {
  update("verdict", make("div", "card", make("h3", tone, title), ...body));
  // A shorter verdict would move the box that is being typed in, so meanwhile it may only grow.
  const { style, scrollHeight, clientHeight } = byId("verdict");
  if (!form.querySelector("input:focus") || scrollHeight > clientHeight) style.height = "";
}

/** This keeps the last verdict's height, or a form that is scrolled to its end would jump at each key. */
export function showChecking(): void {
  const { height } = byId("verdict").getBoundingClientRect();
  verdict("quiet", "Checking…");
  if (height > 0) byId("verdict").style.height = `${height}px`;
}

export const soon = () => Math.ceil(now() / 60_000 + 4) * 60_000;

const isClear = (found: Obstacles) => found.conflicts.length === 0 && !found.closed_regions?.length && found.earliest_delay_s === 0;

const isRestricted = (found: Obstacles) => found.conflicts.some((r) => r.authority);

export const hasLeft = (plan: Plan, original?: Original) => plan.departMs < now() && !(original && underWay(original));

/** Names what a user is warned of before filing: a departure that has passed, a drone that may be outside, and each flight that would be displaced. */
export const warningsOf = ({ plan, displaced, astray }: Judged, original?: Original) =>
  [...(hasLeft(plan, original) ? ["late"] : []), ...(astray ? [astray] : []), ...(displaced?.conflicts ?? []).map((r) => r.id)];

/** A rival may file after the last check, so a filing names whom it may displace. That is anyone if they are too many to list. */
export const mayOutrankOf = ({ displaced }: Judged, original?: Original) =>
  displaced && !displaced.next ? [...displaced.conflicts.map((r) => r.id), ...(original?.flight.outranks ?? [])] : undefined;

const noneIf = (status: number) => (error: unknown): never[] => {
  if (error instanceof Refusal && error.status === status) return [];
  throw error;
};

/**
 * A dry run at priority 0 lists all that a plan meets, but for overlaps that an activated flight may keep. It may keep
 * none at the other's own priority, so there is one more run for each priority above the flight's that the plan passes.
 */
async function findDisplaced(priority: number, check: (priority: number) => Promise<Obstacles>, original?: Original): Promise<Obstacles> {
  const flight = original?.flight;
  const flags = flight && flight.state !== "accepted" && flight.priority < priority ? flight.flags.filter((flag) => flag.reason === "outranked") : [];
  const above = await Promise.all(flags.map((flag) => readReservation(flag.reservation).catch(noneIf(404))));
  const lower = [...new Set([0, ...above.flat().map((r) => r.priority)])].filter((p) => p < priority);
  // A lower priority has lower limits, and a dry run names those only if nothing is in the way.
  const runs = (await Promise.all(lower.map((p) => check(p).catch(noneIf(403))))).flat();
  const flights = new Map(runs.flatMap((run) => run.conflicts).filter((r) => r.kind === "reservation").map((r) => [r.id, r]));
  return { conflicts: [...flights.values()], meetings: runs.flatMap((run) => run.meetings ?? []).filter((m) => flights.has(m.reservation)), next: runs.find((run) => run.next)?.next };
}

async function findAstray({ request: { route } }: Plan, original?: Original): Promise<string | undefined> {
  if (!route || !original || !underWay(original)) return undefined;
  return astrayTexts[await call<Whereabouts>("POST", `/console/drone/${encodeURIComponent(original.flight.id)}`, { route })];
}

export async function judge(plan: Plan, original?: Original): Promise<Judged> {
  let flight = original?.flight.id;
  const detourAt = (priority: number) => (plan.request.route && priority === plan.request.priority ? detourWanted() : undefined);
  const check = (priority: number) =>
    call<Obstacles>("POST", `/v1/check?${bySeaLevel}${flight ? `&flight=${encodeURIComponent(flight)}` : ""}`, { ...plan.request, priority, detour: detourAt(priority) });
  let found = await check(plan.request.priority);
  // A restriction may admit the flight by its id.
  if (!original && isRestricted(found)) {
    flight = field(form, "flight").value.trim();
    found = await check(plan.request.priority);
  }
  const displaced = isClear(found) && plan.request.priority > 0 ? await findDisplaced(plan.request.priority, check, original) : undefined;
  await learnOwnIds((displaced ?? found).conflicts.slice(0, maxListed));
  const stop = original && underWay(original) ? undefined : await stopOver(plan.shown, plan.request.priority);
  return { plan, found, displaced, stop, astray: await findAstray(plan, original) };
}

/** The pool will not check a plan whose time is long past or far ahead. A route's departure is then at fault, or else the delay. */
function showMistimed(message: string): boolean {
  const days = /must start within (\d+) days/.exec(message)?.[1];
  const name = hasRoute() ? "depart" : "delay";
  if ((!days && !message.includes("is wholly in the past")) || field(form, name).closest("label")!.hidden) return false;
  askFor(name);
  const limit = days !== undefined && make("p", "", message.replace(/^.*a plan must/, "A plan must"), " days.");
  verdict("warn", days ? "This is too far ahead" : "The departure has passed", limit, hasRoute() && offer("primary", `Depart at ${clock(soon())}`, name, soon()));
  return true;
}

/** Marks the boxes that a refusal names, and words it with their labels. */
export function showProblem(error: unknown, notice?: string): void {
  if (error instanceof Needs) {
    error.names.forEach(askFor);
    const asked = make("div", "row needs", ...error.names.map((name) => button("", () => field(form, name)?.focus(), titleOf(name) ?? name)));
    return verdict("warn", error.message, error.advice !== undefined && make("p", "", error.advice), asked, ...(error.names.some((name) => margins.includes(name)) ? offerDefaultMargins() : []));
  }
  if (notice === undefined && showMistimed(messageOf(error))) return;
  const named = error instanceof Refusal ? error.field : "";
  const name = named.replace("route.", "").replace("detour.heights_m", "detour_lowest_m").replace("detour.", "detour_").replace(/^(takes_off|lands)$/, "ends");
  const why = inPageWords(named ? messageOf(error).replace(`${named}: `, "") : messageOf(error));
  askFor(name);
  const subject = { file: "The file", waypoints: "The route" }[name] ?? titleOf(name);
  verdict("bad", "This cannot be checked", notice !== undefined && make("p", "warn", notice), make("p", "", subject !== undefined && make("b", "", `${subject} `), why));
}

function offerDefaultMargins(): Child[] {
  const fill = () => {
    for (const name of margins) field(form, name).value ||= field(form, name).placeholder;
    field(form, "margin_m").dispatchEvent(new Event("input", { bubbles: true }));
  };
  return [make("p", "quiet", "A flight does not store the margins with which it was filed, so a new route needs them again."), button("other", fill, "Use the default margins")];
}

/** Margins carry over from the last flight, and their boxes may be folded away. */
function marginsOf({ request: { route } }: Plan): Child {
  const [side, vertical, time, share] = margins.map((name) => Number(route?.[name] ?? field(form, name).placeholder));
  const percent = Number((100 * share!).toPrecision(6));
  return route && make("p", "quiet", `Margins: ${side} m to each side, ${vertical} m above and below, ${time} s, and ${percent}% of speed`);
}

function setBox(name: string, value: number): void {
  field(form, name).valueAsNumber = value;
  field(form, name).dispatchEvent(new Event("input", { bubbles: true }));
}

/** A button that puts a value in a box. */
function offer(className: string, text: string, name: string, value: number): HTMLElement {
  const control = button(className, () => setBox(name, value), text);
  control.dataset.value = String(value);
  return control;
}

function offerDeparture(plan: Plan, atMs: number, className = "primary"): HTMLElement {
  const text = `${plan.request.route ? "Depart" : "Start its plan"} at ${clock(atMs)}, ${duration((atMs - plan.departMs) / 1000)} later`;
  return plan.request.route ? offer(className, text, "depart", atMs) : offer(className, text, "delay", numberIn("delay") + Math.ceil((atMs - plan.departMs) / 1000));
}

function offerHeight(byM: number): Child {
  if (byM === 0) return false;
  const way = `${Math.abs(byM)} m ${byM > 0 ? "higher" : "lower, if the ground allows"}`;
  return offer(byM > 0 ? "other higher" : "other lower", `Fly ${way}`, "altitude_m", numberIn("altitude_m") + byM);
}

function waysRound(plan: Plan, { detour }: Obstacles, original?: Original): Child[] {
  if (!plan.request.route) return [original && make("p", "", "To go round, draw or open its route again. The page can then find a way round.")];
  const hasLapsed = !detour && detourWanted() && original && underWay(original) && plan.departMs < now() - detourLifeMs;
  if (!hasLapsed) return [offerDetour(detour)];
  const why = make("p", "", "No way round is sought from a departure that is over 5 s ago. Start the route where the drone is now.");
  return [why, button("other", () => setBox("depart", Math.ceil(now() / 1000) * 1000), "Depart now")];
}

/** Lists what a plan meets, and marks it on the map. */
function meetingList(plan: Plan, { conflicts, meetings = [] }: Obstacles): Child[] {
  const volumesOf = (some: typeof meetings) => [...new Set(some.map((m) => m.volume))].flatMap((i) => plan.shown[i] ?? []);
  const listed = conflicts.slice(0, maxListed);
  setMarks("plan", ...listed.map(markOf), { volumes: plan.shown, colour: "#fff" }, { volumes: volumesOf(meetings), colour: red });
  const rows = listed.map((r) => {
    const own = meetings.filter((m) => m.reservation === r.id);
    const spans = own.length > 0 ? own : r.volumes;
    return reservationRow(r, () => (showTimeOf(spans), fitVolumes(volumesOf(own))), `meets ${times(spans)}`);
  });
  return [make("div", "list", ...rows), conflicts.length > rows.length && make("p", "quiet", `The first ${rows.length} are listed.`)];
}

/** A verdict that is overdue, since its next check is slow to come, no longer says that the plan is clear. */
export function showJudged({ plan, found, displaced, astray, stop }: Judged, original: Original | undefined, file: () => void, notice?: string, overdue = false): void {
  const howMany = (o: Obstacles, noun: string) => `${o.next ? "over " : ""}${plural(o.conflicts.length, noun)}`;
  const flying = original !== undefined && underWay(original);
  // Once a plan is under way, what was cut off is in the past, unless the plan was put off.
  const short = original !== undefined && (flying ? original.cut === "delayed" : original.cut !== false) && !plan.request.route;
  const mayOverlap = isClear(found) && original !== undefined && original.flight.state !== "accepted" && original.flight.flags.length > 0;
  const said = make("div", "",
    notice !== undefined && make("p", "warn", notice),
    warnOfDetour(),
    warnOfStop(stop),
    short && make("p", "warn", "This plan may have been granted with its first part cut off, as one is whose departure has passed. A delay does not bring that part back, so the take-off point may not be held. Draw or open the route again to hold all of it."),
    isClear(found) && plan.lacks !== undefined && make("p", "warn", `This plan holds ${plan.lacks}. A drone that leaves it to take off or land is off its plan, and may meet another.`),
    isClear(found) && plan.endsUnknown === true && plan.lacks === undefined && make("p", "", "A flight stores only its volumes, so this page cannot tell whether they reach the ground."),
    astray !== undefined && make("p", "warn", astray),
    mayOverlap && make("p", "warn", "An activated flight may keep an overlap that it has, so its flags may stay."),
  );
  const rest = [make("p", "quiet", `${times(plan.shown)} UTC · ${altitudes(plan.shown)}`), marginsOf(plan), ...meetingList(plan, displaced ?? found)];
  const displaces = displaced !== undefined && displaced.conflicts.length > 0 && howMany(displaced, "flight");
  const verb = original ? "Change" : "File";

  if (hasLeft(plan, original)) {
    const anyway = isClear(found) && button("other", file, `${verb} it all the same${displaces ? `, and displace ${displaces}` : ""}`);
    // Of volumes it is known only that the drone departs before the first of them closes.
    if (!plan.request.route && plan.shown.every((v) => Date.parse(v.end) > now())) {
      const doubt = make("p", "", "A route's plan opens a time margin before its departure, so check whether that is still to come.");
      return verdict("warn", "Its plan has begun", said, doubt, anyway, offerDeparture(plan, soon(), "other"), ...rest);
    }
    return verdict("warn", "The departure has passed", said, offerDeparture(plan, soon()), anyway, ...rest);
  }
  if (displaces) {
    const effect = make("p", "", "They will be flagged, and cannot take off until they are moved.");
    return verdict("warn", `Displaces ${displaces}`, said, button("primary danger", file, `${verb} at priority ${plan.request.priority}, and displace them`), effect, ...rest);
  }
  if (isClear(found) && astray) return verdict("warn", "Its drone may be outside this route", said, button("other", file, "Change it all the same"), ...rest);
  if (isClear(found) && short) {
    const action = plan.departMs === startOf(original.flight.volumes) ? "Change" : "Delay";
    return verdict("warn", "Its start may be gone", said, button("other", file, `${action} only what the map shows`), ...rest);
  }
  if (isClear(found)) {
    const doubts = [overdue && "Checking again…", notice && "Look again", stop && "Clear, but held on the ground", mayOverlap && "Allowed", plan.lacks && "Clear aloft only", plan.endsUnknown && "Clear for these volumes"];
    const title = doubts.find(Boolean) || "Clear";
    const wayRound = (found.flags?.length ?? 0) > 0 && plan.request.route !== undefined && offerDetour(undefined);
    return verdict(title === "Clear" ? "good" : "warn", title, said, button("primary", file, `${verb} this flight`), wayRound, ...rest);
  }
  const delay = flying ? undefined : found.earliest_delay_s;
  verdict("bad", found.conflicts.length > 0 ? `Blocked: ${howMany(found, "conflict")}` : "Blocked",
    said,
    ...(found.closed_regions ?? []).map((region) => make("p", "", `${found.closed_pads ? "A pad, or more, in the" : "The"} region of ${nameOf(region)} is closed to this flight.`)),
    isRestricted(found) && found.reservation !== undefined && make("p", "admit", "The authority can admit this flight. Keep its id, and give them its reservation: ", make("code", "", found.reservation)),
    delay ? offerDeparture(plan, plan.departMs + 1000 * Math.ceil(delay)) : make("p", "", "No clear departure was found."),
    ...waysRound(plan, found, original),
    offerHeight(found.clear_higher_m ?? 0),
    offerHeight(-(found.clear_lower_m ?? 0)),
    ...rest,
  );
}
