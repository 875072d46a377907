// Ground stops: everyone sees its provider's, on the map and beside each flight that one holds. The provider makes and lifts them.

import { call, isRefused, messageOf, poll, Refusal } from "./api";
import { button, byId, type Child, field, make, reveal, update } from "./dom";
import { clock, iso, plural } from "./format";
import { areaInView, setMarks } from "./map";
import { amber } from "./paint";
import { now, pool } from "./pool";
import type { Volume } from "./types";
import { reloaded, Unanswered } from "./unanswered";

export interface Stop {
  id: string;
  area?: Partial<Volume>;
  start?: string;
  end: string;
  reason?: string;
}

/** One with no stop lifts. */
interface Sent { id: string; stop?: Omit<Stop, "id"> }

const form = byId<HTMLFormElement>("stop");
const inputs = byId<HTMLFieldSetElement>("stop-inputs");
const unanswered = new Unanswered<Sent>("stop", () => reveal("stop-result"));
const everyMs = 5000;
let refresh = () => {};
/** It is undefined while they are not known. */
let stops: Stop[] | undefined;
/** The last write that was answered. What is said of it follows from each list that is read after it. */
let done: Sent | undefined;

/** Until a write has an answer, the only thing to do is to send it again. */
function showUnanswered(sent: Sent, why: string): void {
  inputs.disabled = true;
  update("stop-result", make("p", "bad", `No answer yet, so it may have been done. ${why}`), button("primary", () => void send(sent, true), "Send again"));
}

async function write({ id, stop }: Sent): Promise<void> {
  if (stop && Date.parse(stop.end) <= now()) return; // It is over, whether or not it was made.
  await call(stop ? "PUT" : "DELETE", `/v1/ground-stops/${encodeURIComponent(id)}`, stop).catch((error) => {
    if (stop || !(error instanceof Refusal) || error.status !== 404) throw error;
  });
}

async function send(sent: Sent, isRepeat = false): Promise<void> {
  if (inputs.disabled && !isRepeat) return;
  inputs.disabled = true;
  done = undefined;
  update("stop-result", make("p", "quiet", "Sending…"));
  await unanswered.during(sent, `A ground stop may or may not be ${sent.stop ? "in force" : "lifted"}.`, async () => {
    try {
      await write(sent);
      done = sent;
      update("stop-result", make("p", "quiet", "Done. Reading the stops…"));
      if (sent.stop) form.reset(); // A second press would make a second stop.
    } catch (error) {
      if (isRepeat || !isRefused(error)) return showUnanswered(sent, messageOf(error));
      update("stop-result", make("p", "bad", `Nothing has changed: ${messageOf(error).replace(/^area\S*: /, "the map's view ")}`));
    }
    unanswered.answered();
    inputs.disabled = false;
  });
  refresh();
}

function resultOf({ id, stop }: Sent, listed: Stop[]): Child {
  const isListed = listed.some((other) => other.id === id);
  if (stop) return isListed && make("p", "", "Take-offs are stopped. Flights keep their times until you shift them.");
  return !isListed && make("p", listed.length > 0 ? "warn" : "", "The stop is lifted.", listed.length > 0 && ` Take-offs are still held by ${plural(listed.length, "other stop")}.`);
}

const periodOf = ({ start, end }: Stop) => `${start ? `from ${clock(Date.parse(start))} ` : ""}until ${clock(Date.parse(end))}`;

function describe(stop: Stop): string {
  const { floor_m, ceiling_m } = stop.area ?? {};
  const heights = [floor_m !== undefined && `from ${Math.round(floor_m)} m`, ceiling_m !== undefined && `up to ${Math.round(ceiling_m)} m`].filter(Boolean).join(" ");
  return `${stop.reason || stop.id}: ${stop.area ? "in an area" : "everywhere"}${heights && `, but only ${heights} above the ellipsoid`}, ${periodOf(stop)}`;
}

function row(stop: Stop): HTMLElement {
  const lift = pool.session?.provider === true && button("", () => void send({ id: stop.id }), "Lift");
  if (lift) lift.dataset.key = stop.id;
  return make("div", "row", make("span", "warn", describe(stop)), lift);
}

function showOnMap(listed: Stop[]): void {
  const volumes = listed.flatMap(({ area, start = iso(0), end }) => (area ? [{ floor_m: 0, ceiling_m: 0, ...area, start, end }] : []));
  setMarks("stops", { volumes, colour: amber });
  update("stopped", listed.length > 0 && `Ground stop${listed.length > 1 ? ` (1 of ${listed.length})` : ""}, ${describe(listed[0]!)}`);
}

async function list(): Promise<void> {
  const before = done;
  try {
    stops = (await call<{ ground_stops: Stop[] }>("GET", "/v1/ground-stops")).ground_stops;
    update("stop-list", ...stops.map(row), stops.length === 0 && make("p", "quiet", "There is no ground stop."));
    showOnMap(stops);
    if (done && done === before) update("stop-result", resultOf(done, stops));
  } catch (error) {
    stops = undefined;
    update("stop-list", make("p", "bad", `The stops cannot be read: ${messageOf(error)}`));
  }
}

/** Finds a stop that would refuse the activation of a plan. */
export async function stopOver(volumes: Volume[], priority: number): Promise<Stop | undefined> {
  if (priority > 0 || stops?.length === 0) return undefined;
  return (await call<{ stop?: Stop }>("POST", "/console/stopped", { volumes }).catch(() => undefined))?.stop;
}

export const warnOfStop = (stop?: Stop): Child =>
  stop !== undefined && make("p", "warn", `A ground stop holds this flight ${periodOf(stop)} UTC, so it cannot be activated${stop.reason ? `: ${stop.reason}` : "."}`);

export function startStops(): void {
  refresh = poll(everyMs, list);
  byId("stopping").ontoggle = () => refresh();
  form.hidden = !pool.session?.provider;
  form.onsubmit = (event) => {
    event.preventDefault();
    const end = iso(now() + 60_000 * field(form, "stop_minutes").valueAsNumber);
    const stop = { area: areaInView() as Stop["area"], end, reason: field(form, "stop_reason").value };
    void send({ id: `console-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`, stop });
  };
  const sent = unanswered.get();
  if (sent) showUnanswered(sent, reloaded);
}
