// The tab in which a flight is filed or changed. The plan is checked as it is edited, and again every
// few seconds. What is filed is exactly what was checked, and nothing can be edited until it has a verdict.

import { isRefused, messageOf, poll, readFlight, Refusal } from "./api";
import { showFlight } from "./card";
import { withMember } from "./details";
import { dropDetour, takenDetour } from "./detour";
import { button, byId, currentTab, field, make, showTab, update } from "./dom";
import { arrange, boxes, forget, form, isOfPlace, margins, numberIn, type Original, readPlan, titleOf, underWay, unfold } from "./draft";
import { type Filing, type Outcome, sendAgain, sendFirst } from "./filing";
import { resumeLive } from "./filter";
import { listed, startOf, times } from "./format";
import { readGranted } from "./grant";
import { fitPoints, fitVolumes, setMarks } from "./map";
import { pool } from "./pool";
import { isLevel, rememberEnds } from "./profile";
import { type Gone, hasRoute, type Path, path, setPath, startRoute } from "./route";
import { mayBeCut, wasRaised } from "./timeline";
import { type Flight, isClosed } from "./types";
import { reloaded, Unanswered } from "./unanswered";
import { type Judged, judge, mayOutrankOf, showChecking, showJudged, showProblem, soon, verdict, warningsOf } from "./verdict";

const settleMs = 250;
/** How long a check may take before the last one's verdict is no longer vouched for. */
const overdueMs = 1000;
const storageKey = "airpact-draft";

/** All that a reload must keep. */
interface Saved { operator?: string; values: [string, string][]; path?: Path; original?: Original; departureChosen?: boolean; hadDetour?: boolean }

let original: Original | undefined;
/** A request that was sent and has had no verdict. */
let filing: Filing | undefined;
const unanswered = new Unanswered<Filing>("filing", () => showTab("plan"));
/** The last verdict on the form as it stands, and what its button does. */
let shown: { judged: Judged; press: () => void } | undefined;
let notice: string | undefined;
/** Counts edits, so that the answer to an older plan is dropped. */
let edition = 0;
let departureChosen = false;
let checkNow = () => {};
let settling = 0;
/** Counts the flights that were asked to be changed, so that only the last one opens. */
let openings = 0;

function save(): void {
  const values = boxes().map((input): [string, string] => [input.name, input.value]);
  sessionStorage.removeItem(storageKey);
  try {
    const saved: Saved = { operator: pool.session?.operator, values, path: path(), original, departureChosen, hadDetour: takenDetour() !== undefined };
    if (original || hasWork()) sessionStorage.setItem(storageKey, JSON.stringify(saved));
  } catch {
    // A browser has no room for the largest files, and such a draft does not outlast a reload.
  }
}

/** A draft outlasts its user's credential, but only for the same operator. */
export function dropOthersDraft(): void {
  const saved: Saved | null = JSON.parse(sessionStorage.getItem(storageKey) ?? "null");
  if (saved?.operator !== pool.session?.operator) sessionStorage.removeItem(storageKey);
}

/** A dry run judges the sky alone, and calls a change clear that the flight can no longer take. Flags come and go under one token. */
async function requireUnchanged(opened: Original): Promise<void> {
  const { id, token, grant } = opened.flight;
  const flight = await readGranted(id, "");
  if (isClosed(flight)) throw new Error(`${id} is ${flight.state}, so it can no longer be changed.`);
  if (flight.grant !== grant) throw new Error(`${id} has been changed or activated meanwhile. Open it again from its card.`);
  if (flight.token !== token) opened.shown = (await readFlight(id)).volumes; // A new note must not take again what was given back.
  Object.assign(opened.flight, { token: flight.token, volumes: flight.volumes, flags: flight.flags });
}

async function requireFreeId(): Promise<void> {
  const id = field(form, "flight").value.trim();
  if (!/^[\w.~-]+$/.test(id) || /^\.\.?$/.test(id)) throw new Refusal(400, "must be made of letters, digits and - . _ ~", "flight");
  const other = await readFlight(id).catch((error) => {
    if (!isRefused(error)) throw error;
  });
  if (other) throw new Refusal(400, `is taken: you have another flight with this id${isClosed(other) ? `, which is ${other.state}. An id is used only once` : ""}`, "flight");
}

async function check(): Promise<void> {
  if (filing || currentTab() !== "plan" || !(hasRoute() || original)) return;
  const mine = edition;
  const overdue = setTimeout(() => mine === edition && shown && showJudged(shown.judged, original, shown.press, notice, true), overdueMs);
  try {
    if (original) await requireUnchanged(original);
    const plan = await readPlan(original);
    if (!original) await requireFreeId();
    const judged = await judge(plan, original);
    if (mine !== edition) return;
    // A button that is held down outlasts its verdict, so it consents only to the warnings that stood beside it.
    const warnings = warningsOf(judged, original);
    if (takenDetour()) save();
    shown = { judged, press: () => mine === edition && file(judged, warnings) };
    showJudged(judged, original, shown.press, notice);
  } catch (error) {
    if (mine !== edition) return;
    shown = undefined;
    showProblem(error, notice);
  } finally {
    clearTimeout(overdue);
  }
}

function edited(why?: string): void {
  edition++;
  shown = undefined;
  notice = why;
  dropDetour();
  arrange(original);
  update("tab-plan", original ? "Change" : "New flight");
  update("plan-changing", original && make("div", "row", make("h3", "grow", `Changing ${original.flight.id}`), button("", reset, "Leave it as it is")),
    original && underWay(original) && make("p", "quiet", "It is under way, so it cannot be delayed or moved whole. It can take a new route, note or priority."),
    original && hasRoute() && make("p", "quiet", `Its plan holds ${times(original.shown)} UTC. A route's plan opens a time margin before its departure, which is not stored.`));
  setMarks("plan");
  setMarks("replaced", { volumes: original?.shown ?? [], colour: "#93a3b8" });
  save();
  if (hasRoute() || original) showChecking();
  else update("verdict");
  clearTimeout(settling);
  settling = setTimeout(checkNow, settleMs);
}

/** A flight's note as its box holds it, with one kind of line break. */
const noteOf = (flight?: Flight) => (typeof flight?.details?.note === "string" ? flight.details.note.replace(/\r\n?/g, "\n") : "");

function file(judged: Judged, warnings: string[]): void {
  const { plan } = judged;
  const [id, note] = [field(form, "flight").value.trim(), field(form, "note").value];
  const flight = original?.flight;
  const detailsText = note === noteOf(flight) ? flight?.detailsText : withMember(flight?.detailsText, "note", note ? JSON.stringify(note) : undefined);
  const sent = { id, request: plan.request, detailsText, departMs: plan.departMs, startMs: startOf(plan.shown), ends: plan.ends, changes: flight && { id, token: flight.token, grant: flight.grant }, warnings };
  void send({ ...sent, mayOutrank: mayOutrankOf(judged, original) }, sendFirst);
}

function setFiling(sent: Filing | undefined): void {
  edition++;
  filing = sent;
  byId<HTMLFieldSetElement>("plan-inputs").disabled = sent !== undefined;
  document.body.classList.toggle("filing", sent !== undefined);
  save();
}

const doubtOf = ({ id, changes }: Filing) => `${id} may or may not be ${changes ? "changed" : "filed"}.`;

function showUnsettled(sent: Filing, why: string): void {
  const advice = make("p", "", `${doubtOf(sent)} Sending the same request again is safe, and settles it. Until then it cannot be edited.`);
  verdict("warn", "No verdict yet", button("primary", () => send(sent, sendAgain), "Send again"), advice, make("p", "quiet", why));
}

async function send(sent: Filing, attempt: typeof sendAgain): Promise<void> {
  setFiling(sent);
  verdict("quiet", "Filing…");
  await unanswered.during(sent, doubtOf(sent), () => attempt(sent, original).then((outcome) => settle(sent, outcome), (error) => showUnsettled(sent, messageOf(error))));
}

function settle(sent: Filing, outcome: Outcome): void {
  unanswered.answered();
  setFiling(undefined);
  if (typeof outcome === "string") return edited(outcome);
  reset();
  if (sent.ends) rememberEnds(outcome, sent.ends);
  resumeLive();
  showFlight(outcome);
}

/** Keeps the departure a few minutes ahead, until there is a route or the dispatcher sets it. */
export function suggestDeparture(): void {
  const input = field(form, "depart");
  if (!departureChosen && !hasRoute() && document.activeElement !== input) input.valueAsNumber = soon();
}

/** Margins are the operator's habit. Nothing else, and least of all a priority, carries over to another flight. */
const isMargin = (name: string) => margins.includes(name);

/** The boxes that were filled in for this route alone. The page fills in "ends" itself. */
const typedForRoute = () => boxes().filter(({ name, value, dataset }) => "route" in dataset && !isMargin(name) && name !== "ends" && value !== "").map(({ name }) => name);

/** An elevation, a speed or a home left from the last route would quietly be taken for the next one's. One that is undone is being drawn again, but maybe elsewhere. */
function emptyAfter(gone: Gone): void {
  const names = typedForRoute().filter((name) => gone === "dropped" || isOfPlace(name));
  forget((name) => names.includes(name) || (gone === "dropped" && name === "ends"));
  update("plan-emptied", names.length > 0 && `Emptied with the last route: ${listed(names.map((name) => titleOf(name) ?? name))}.`);
}

/** The margins of new flights are kept apart from the draft, so that neither a reload nor a change of another flight loses them. */
const habitKey = (name: string) => `airpact-habit ${pool.session?.operator} ${name}`;

function reset(): void {
  original = undefined;
  departureChosen = false;
  forget(() => true);
  update("plan-emptied");
  for (const name of margins) field(form, name).value = sessionStorage.getItem(habitKey(name)) ?? "";
  field(form, "flight").value = `flight-${crypto.getRandomValues(new Uint32Array(1))[0]!.toString(16)}`;
  setPath();
}

/** Whether the form holds anything that its user would have to draw or type again. */
function hasWork(): boolean {
  const flight = original?.flight;
  return [
    hasRoute() || typedForRoute().length > 0,
    numberIn("delay") !== 0 || numberIn("raise") !== 0,
    numberIn("priority") !== (flight?.priority ?? 0),
    field(form, "note").value !== noteOf(flight),
  ].includes(true);
}

/** Until the node has answered, a draft from before a reload is in storage alone. */
export const hasDraft = () => (pool.session ? hasWork() : sessionStorage.getItem(storageKey) !== null);

/** Opens a flight to be delayed, moved up or down, or given a new route. */
export async function changeFlight(id: string): Promise<void> {
  if (filing) return showTab("plan");
  const mine = ++openings;
  const [flight, bySea] = await Promise.all([readGranted(id, ""), readGranted(id)]);
  const cut = await mayBeCut(flight).catch(() => true);
  const raised = isLevel(bySea.volumes) && (await wasRaised(flight).catch(() => true));
  if (mine !== openings || filing) return;
  if (flight.grant !== bySea.grant) throw new Error(`${id} has just been changed. Look at it again.`);
  if (hasWork() && !confirm(original ? `Drop your changes to ${original.flight.id}?` : "Drop the flight that you were planning?")) return;
  reset();
  original = { flight, shown: bySea.volumes, cut, raised };
  field(form, "flight").value = id;
  field(form, "priority").value = String(flight.priority);
  field(form, "note").value = noteOf(flight);
  // A plan does not say when its drone departs, and a guess would leave one that is on time outside the new route.
  field(form, "depart").value = "";
  forget((name) => isMargin(name) || name === "ends"); // Those in the form are another flight's.
  departureChosen = true;
  showTab("plan");
  byId("tab-plan").focus();
  edited();
}

function restore(text: string): void {
  const saved: Saved = JSON.parse(text);
  original = saved.original;
  departureChosen = saved.departureChosen ?? true;
  for (const input of boxes()) input.value = new Map(saved.values).get(input.name) ?? "";
  setPath(saved.path);
  if (hasRoute()) fitPoints(path().waypoints); // A file's route is fitted once it is drawn.
  else fitVolumes(original?.shown ?? []);
  showTab("plan");
  const sent = unanswered.get();
  if (sent) {
    setFiling(sent);
    showUnsettled(sent, reloaded);
  } else if (saved.hadDetour) {
    update("plan-emptied", "The reload dropped the detour that you had chosen. This is your own route again.");
  }
}

export function startPlan(): () => void {
  const saved = sessionStorage.getItem(storageKey);
  field(form, "priority").max = String(pool.session?.max_priority ?? 0);
  form.onsubmit = (event) => event.preventDefault();
  byId("plan-more").ontoggle = unfold;
  form.oninput = ({ target }) => {
    const input = target as HTMLInputElement;
    departureChosen ||= input.name === "depart";
    if (!original && isMargin(input.name)) sessionStorage.setItem(habitKey(input.name), input.value);
    update("plan-emptied");
    if (input.name === "note") save();
    else if (input.name) edited();
  };
  startRoute((gone) => {
    if (gone) emptyAfter(gone);
    suggestDeparture();
    edited();
  });
  reset();
  if (saved) restore(saved);
  checkNow = poll(3000, check);
  return checkNow;
}
