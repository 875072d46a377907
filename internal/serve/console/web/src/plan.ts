// The tab in which a flight is filed or changed. The plan is checked as it is edited, and again every
// few seconds. What is filed is exactly what was checked, and nothing can be edited until it has a verdict.

import { callForText, flightPath, messageOf, parseExactly, poll, readFlight, Refusal } from "./api";
import { showFlight } from "./card";
import { button, byId, currentTab, field, make, showTab, update } from "./dom";
import { arrange, boxes, departureOf, forget, form, type Original, readPlan } from "./draft";
import { resumeLive } from "./filter";
import { iso } from "./format";
import { setMarks } from "./map";
import { pool } from "./pool";
import { hasRoute, type Path, path, setPath, startRoute } from "./route";
import type { Flight } from "./types";
import { hasLeft, type Judged, judge, showJudged, showProblem, soon, verdict } from "./verdict";

const settleMs = 250;
const storageKey = "airpact-draft";

interface Filing { id: string; request: object; token?: string }

/** All that a reload must keep. */
interface Saved { values: [string, string][]; path?: Path; original?: Original; filing?: Filing }

let original: Original | undefined;
/** A request that was sent and has had no verdict. */
let filing: Filing | undefined;
/** The verdict on show, and whether it said that the departure had passed. */
let shown: { judged: Judged; late: boolean } | undefined;
let notice: string | undefined;
/** Counts edits, so that the answer to an older plan is dropped. */
let edition = 0;
let departureChosen = false;
let checkNow = () => {};
let settling = 0;

function save(): void {
  const values = boxes().map((input): [string, string] => [input.name, input.value]);
  sessionStorage.removeItem(storageKey);
  try {
    if (hasRoute() || original) sessionStorage.setItem(storageKey, JSON.stringify({ values, path: path(), original, filing } satisfies Saved));
  } catch {
    // A browser has no room for the largest files, and such a draft does not outlast a reload.
  }
}

async function check(): Promise<void> {
  if (filing || currentTab() !== "plan" || !(hasRoute() || original)) return;
  const mine = edition;
  try {
    const judged = await judge(await readPlan(original), original);
    if (mine !== edition) return;
    shown = { judged, late: hasLeft(judged.plan, original) };
    showJudged(judged, original, file, notice);
  } catch (error) {
    if (mine !== edition) return;
    shown = undefined;
    showProblem(error);
  }
}

function edited(why?: string): void {
  edition++;
  shown = undefined;
  notice = why;
  arrange(original);
  update("tab-plan", original ? "Change" : "New flight");
  update("plan-changing", original && make("div", "row", make("h3", "grow", `Changing ${original.flight.id}`), button("", reset, "Leave it as it is")));
  setMarks("plan");
  save();
  if (hasRoute() || original) verdict("quiet", "Checking…");
  else update("verdict");
  clearTimeout(settling);
  settling = setTimeout(checkNow, settleMs);
}

function file(): void {
  if (!shown || filing) return;
  const { plan } = shown.judged;
  if (hasLeft(plan, original) !== shown.late) return edited();
  const [id, note] = [field(form, "flight").value.trim(), field(form, "note").value];
  if (!/^[\w.~-]+$/.test(id)) return edited("A flight's id is made of letters, digits and - . _ ~");
  const details = { ...original?.flight.details };
  if (note || typeof details.note === "string") details.note = note || undefined;
  // The volumes begin a margin earlier, and the API keeps no departure of its own.
  if (plan.request.route || Date.parse(String(details.departure))) details.departure = iso(plan.departMs);
  void send({ id, request: { ...plan.request, details }, token: original?.flight.token });
}

function setFiling(sent: Filing | undefined): void {
  edition++;
  filing = sent;
  byId<HTMLFieldSetElement>("plan-inputs").disabled = sent !== undefined;
  document.body.classList.toggle("filing", sent !== undefined);
  save();
}

function showUnsettled(sent: Filing, why: string): void {
  const advice = make("p", "", `${sent.id} may or may not be ${sent.token ? "changed" : "filed"}. Sending the same request again is safe, and settles it. Until then it cannot be edited.`);
  verdict("warn", "No verdict yet", button("primary", () => send(sent), "Send again"), advice, make("p", "quiet", why));
}

async function send(sent: Filing): Promise<void> {
  setFiling(sent);
  verdict("quiet", "Filing…");
  try {
    const flight: Flight = JSON.parse(await callForText("PUT", flightPath(sent.id), sent.request, sent.token));
    setFiling(undefined);
    reset();
    resumeLive();
    showFlight(flight);
  } catch (error) {
    const status = error instanceof Refusal ? error.status : 0;
    if (status === 0 || status === 429 || status >= 500) return showUnsettled(sent, messageOf(error));
    setFiling(undefined);
    const why = { 428: "you have another flight with this id", 412: "it has been changed or activated meanwhile. Open it again from its card" }[status];
    edited(`Not filed: ${why ?? messageOf(error)}.`);
  }
}

/** Keeps the departure a few minutes ahead, until there is a route or the dispatcher sets it. */
export function suggestDeparture(): void {
  const input = field(form, "depart");
  if (!departureChosen && !hasRoute() && document.activeElement !== input) input.valueAsNumber = soon();
}

/** Margins are the operator's habit. Nothing else, and least of all a priority, carries over to another flight. */
const isMargin = (name: string) => /margin|tolerance/.test(name);

function reset(): void {
  original = undefined;
  departureChosen = false;
  forget((name) => !isMargin(name));
  field(form, "flight").value = `flight-${crypto.getRandomValues(new Uint32Array(1))[0]!.toString(16)}`;
  setPath();
}

/** Opens a flight to be delayed, moved up or down, or given a new route. */
export async function changeFlight(id: string): Promise<void> {
  if (filing) return showTab("plan");
  if (hasRoute() && !confirm("Drop the route that you were planning?")) return;
  const [flight, bySea] = await Promise.all([readFlight(id, ""), readFlight(id)]);
  if (flight.token !== bySea.token) throw new Error(`${id} has just been changed. Look at it again.`);
  reset();
  original = { flight, shown: bySea.volumes };
  field(form, "flight").value = id;
  field(form, "priority").value = String(flight.priority);
  field(form, "note").value = typeof flight.details?.note === "string" ? flight.details.note : "";
  field(form, "depart").valueAsNumber = 1000 * Math.floor(departureOf(flight) / 1000);
  departureChosen = true;
  showTab("plan");
  byId("tab-plan").focus();
  edited();
}

function restore(saved: Saved): void {
  original = saved.original;
  departureChosen = true;
  for (const input of boxes()) input.value = new Map(saved.values).get(input.name) ?? "";
  setPath(saved.path);
  showTab("plan");
  if (!saved.filing) return;
  setFiling(saved.filing);
  showUnsettled(saved.filing, "The page was reloaded before the answer came.");
}

export function startPlan(): () => void {
  const saved = sessionStorage.getItem(storageKey);
  field(form, "priority").max = String(pool.session?.max_priority ?? 0);
  form.onsubmit = (event) => event.preventDefault();
  form.oninput = ({ target }) => {
    const input = target as HTMLInputElement;
    departureChosen ||= input.name === "depart";
    if (input.name === "above") forget((name) => name.endsWith("_elevation_m"));
    const judgedById = input.name === "flight" && shown?.judged.found.reservation !== undefined;
    if ("label" in input.dataset && !judgedById) save();
    else if (input.name) edited();
  };
  startRoute((opened) => {
    // A speed or a home left from the last route would quietly override a new file's own.
    if (opened) forget((name) => "route" in field(form, name).dataset && !isMargin(name));
    suggestDeparture();
    edited();
  });
  reset();
  if (saved) restore(parseExactly(saved));
  checkNow = poll(3000, check);
  return checkNow;
}
