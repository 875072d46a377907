// What has happened to one of the operator's flights, as its card shows it.

import { call, flightPath, messageOf } from "./api";
import { type Fact, facts, make } from "./dom";
import { clock } from "./format";
import { nameOf } from "./pool";
import { flagText } from "./rows";
import type { Step } from "./types";

const eventTexts: Record<string, string> = {
  changed: "Given a new plan",
  nonconforming: "Left its plan",
  contingent: "Became contingent",
  recovered: "Back within its plan",
  unrecorded: "Some steps here were not recorded",
};

function factOf({ at, event, custodian = "", flag }: Step): Fact {
  const text = flag ? flagText(flag.reason) : event === "handoff" ? `Handed to ${nameOf(custodian)}` : eventTexts[event] ?? event[0]!.toUpperCase() + event.slice(1);
  return [at ? clock(Date.parse(at)) : "?", make("span", flag || !at ? "warn" : "", text)];
}

export async function timelineOf(id: string): Promise<HTMLElement> {
  const body = await call<{ steps: Step[]; next?: string }>("GET", `${flightPath(id)}/timeline`).then(
    ({ steps, next }) => [facts(...steps.map(factOf)), next !== undefined && make("p", "warn", "There are later steps, which “airpact timeline” lists.")],
    (error) => [make("p", "bad", `It is not known. ${messageOf(error)}`)],
  );
  return make("div", "timeline", make("h2", "", "Timeline (UTC)"), ...body);
}
