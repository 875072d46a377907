// What has happened to one of the operator's flights, as its card shows it.

import { call, flightPath, messageOf } from "./api";
import { type Fact, facts, make } from "./dom";
import type { Cut } from "./draft";
import { clock, duration, startOf } from "./format";
import { nameOf } from "./pool";
import { flagText } from "./rows";
import { type Flight, sameOutline, sameVolume, type Step, type Volume } from "./types";

/** A plan that is cut starts at the pool's time, and its step is dated within this of that. */
const cutWithinMs = 5000;

const eventTexts: Record<string, string> = {
  nonconforming: "Left its plan",
  contingent: "Became contingent",
  recovered: "Back within its plan",
  unrecorded: "Some steps here were not recorded",
};

const timeOf = ({ at }: Step) => (at ? clock(Date.parse(at)) : "?");

function factOf(step: Step): Fact {
  const { at, event, custodian = "", flag } = step;
  const text = flag ? flagText(flag.reason) : event === "handoff" ? `Handed to ${nameOf(custodian)}` : eventTexts[event] ?? event[0]!.toUpperCase() + event.slice(1);
  return [timeOf(step), make("span", flag || !at ? "warn" : "", text)];
}

/** Whether a plan is an earlier one with less time in some volumes, and no other change. */
function isShortened(volumes: Volume[], from: Volume[]): boolean {
  const within = (v: Volume, old: Volume) => Date.parse(old.start) <= Date.parse(v.start) && Date.parse(v.end) <= Date.parse(old.end);
  const kept = (v: Volume, old: Volume) => within(v, old) && sameVolume({ ...v, start: old.start, end: old.end }, old);
  return volumes.length === from.length && volumes.every((v, i) => kept(v, from[i]!)) && volumes.some((v, i) => !sameVolume(v, from[i]!));
}

function changeText(volumes: Volume[], from: Volume[]): string {
  const byMs = startOf(volumes) - startOf(from);
  const moved = (at: string) => new Date(Date.parse(at) + byMs).toISOString();
  const isMoved = volumes.length === from.length && from.every((old, i) => sameVolume({ ...old, start: moved(old.start), end: moved(old.end) }, volumes[i]!));
  if (!isMoved) return "Given a new plan";
  return byMs === 0 ? "Changed, with the same airspace and times" : `Moved ${duration(Math.abs(byMs) / 1000)} ${byMs > 0 ? "later" : "earlier"}`;
}

/** A drone may give back every few seconds, so a run of such steps is one line. Only such a step of change can lack its plan. */
function factsOf(steps: Step[]): Fact[] {
  const lines: Fact[] = [];
  let plan: Volume[] = [];
  let [activated, run] = [false, 0];
  for (const step of steps) {
    const givesBack = step.event === "changed" && (!step.volumes || (activated && isShortened(step.volumes, plan)));
    run = givesBack ? run + 1 : 0;
    if (run > 1) lines.pop();
    if (givesBack) lines.push([timeOf(step), `Gave back time that it no longer needs${run > 1 ? `, the last of ${run} times` : ""}`]);
    else lines.push(step.event === "changed" ? [timeOf(step), changeText(step.volumes!, plan)] : factOf(step));
    plan = step.volumes ?? plan;
    activated ||= step.event === "activated";
  }
  return lines;
}

const readSteps = (id: string) => call<{ steps: Step[]; next?: string }>("GET", `${flightPath(id)}/timeline`);

const sameOutlines = (a: Volume[], b: Volume[]) => a.length === b.length && a.every((v, i) => sameOutline(v, b[i]!));

/**
 * A plan that conflicts only in the past is granted with that part cut off, and nothing marks it but that it
 * starts as it was granted. It is still short once it has been moved, and where steps are unknown it may be.
 */
export async function mayBeCut({ id, volumes }: Flight): Promise<Cut> {
  const { steps, next } = await readSteps(id);
  const cut = steps.filter(({ at, at_latest = at, volumes: granted }) => {
    if (!at || !at_latest) return true;
    if (!granted || !sameOutlines(granted, volumes)) return false;
    return Date.parse(at) - cutWithinMs < startOf(granted) && startOf(granted) < Date.parse(at_latest) + cutWithinMs;
  });
  const starts = cut.flatMap((step) => (step.volumes ? [startOf(step.volumes)] : []));
  if (starts.length > 0 && Math.max(...starts) < startOf(volumes)) return "delayed";
  return next !== undefined || cut.length > 0;
}

/** Whether a flight's plan is an earlier one that was moved up or down whole, which adds no climb. */
export async function wasRaised({ id, volumes }: Flight): Promise<boolean> {
  const { steps } = await readSteps(id);
  return steps.some(({ volumes: granted = [] }) => sameOutlines(granted, volumes) && granted.every((v, i) => v.floor_m !== volumes[i]!.floor_m));
}

export async function timelineOf(id: string): Promise<HTMLElement> {
  const body = await readSteps(id).then(
    ({ steps, next }) => [facts(...factsOf(steps)), next !== undefined && make("p", "warn", "There are later steps, which “airpact timeline” lists.")],
    (error) => [make("p", "bad", `It is not known. ${messageOf(error)}`)],
  );
  return make("div", "timeline", make("h2", "", "Timeline (UTC)"), ...body);
}
