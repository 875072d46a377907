// The buttons that change, activate, end or cancel a flight, and what is known of a press that has had no answer.

import { callForText, flightPath, isRefused, messageOf } from "./api";
import { showFlight } from "./card";
import { button, type Child, make } from "./dom";
import { takeWayOut } from "./exit";
import { clock, startOf } from "./format";
import { type Granted, writeUnlessChanged } from "./grant";
import { changeFlight } from "./plan";
import { now } from "./pool";
import type { Flight } from "./types";
import { reloaded, Unanswered } from "./unanswered";

/** Activating a flight longer than this before it starts is taken for a slip. */
const earlyMs = 15 * 60_000;

interface Action { label: string; method: string; suffix: string; doing: string; done: string; question: (flight: Flight) => string | false; body?: (flight: Flight) => string }

const activate: Action = {
  label: "Activate", method: "POST", suffix: "/activate", doing: "Activating", done: "activated",
  question: ({ id, volumes }) => startOf(volumes) - now() > earlyMs && `${id} does not start until ${clock(startOf(volumes))} UTC. Activate it now?`,
};
/** This keeps the flight's token and state, so only its answer shows that it has taken effect. */
const activateAgain: Action = { ...activate, label: "Activate again", done: "activated again" };
const cancel: Action = {
  label: "Cancel flight", method: "DELETE", suffix: "", doing: "Cancelling", done: "cancelled",
  question: ({ id }) => `Cancel ${id}, and give up its airspace?`,
};
const end: Action = {
  label: "End flight", method: "POST", suffix: "/end", doing: "Ending", done: "ended",
  question: ({ id }) => `End ${id}? Others may then be cleared into its airspace, so it must be on the ground.`,
};

/** It asks nothing first, since the offer ages as the drone flies on. */
const leave: Action = { label: "Take the way out", method: "PUT", suffix: "", doing: "Changing", done: "changed", question: () => false, body: takeWayOut };

const actionsByState: Record<string, Action[]> = { accepted: [activate, cancel], activated: [end, activateAgain] };

/** A press is kept until it is refused, or its flight is seen to have moved on from the grant and state that it had. */
interface Press { action: Action; grant: string; state: string; lost?: string; grantedMs?: number }

const presses = new Map<string, Press>();

const unanswered = new Unanswered<{ label: string; reservation: string; grant: string; state: string }>("press", (id, { reservation }) => showFlight({ id, reservation }));

function pressOf(id: string): Press | undefined {
  const sent = unanswered.get(id);
  const action = [activate, activateAgain, cancel, end, leave].find(({ label }) => label === sent?.label);
  return presses.get(id) ?? (sent && action && { ...sent, action, lost: reloaded });
}

async function press(flight: Granted, action: Action, onChange: () => void): Promise<void> {
  const { id, reservation, grant, state } = flight;
  const asked = action.question(flight);
  if (asked && !confirm(asked)) return;
  const pressed: Press = { action, grant, state };
  presses.set(id, pressed);
  onChange();
  await unanswered.during({ label: action.label, reservation, grant, state }, `${id} may or may not be ${action.done}.`, async () => {
    try {
      // The grant is that of the card on show, so nothing is done to a flight that a colleague has changed meanwhile.
      await writeUnlessChanged({ ...flight }, (token) => callForText(action.method, flightPath(id) + action.suffix, action.body?.(flight), token));
      unanswered.answered(id);
      if (action === activateAgain) pressed.grantedMs = now();
    } catch (error) {
      pressed.lost = messageOf(error);
      if (!isRefused(error)) return;
      forget(id);
      alert(`${id}: ${error.status === 412 ? "it has just been changed or activated, so nothing was done. Look at it again." : error.message}`);
    }
  }, id);
  onChange();
}

function forget(id: string): void {
  presses.delete(id);
  unanswered.answered(id);
}

/** Says what is known of a press whose effect has not been seen. */
export function unsettled(id: string): Child {
  const pressed = pressOf(id);
  if (!pressed) return false;
  const { action, lost, grantedMs } = pressed;
  const advice = action === activateAgain ? "Press again before take-off." : "This card will show it if it is, and pressing again is safe.";
  const doubt = `No verdict yet: ${id} may or may not be ${action.done}. ${advice} ${lost}`;
  const progress = grantedMs === undefined ? `${action.doing}…` : `Activated again at ${clock(grantedMs)} UTC.`;
  const note = lost === undefined ? make("p", "quiet", progress) : make("p", "warn", doubt);
  note.setAttribute("role", "status");
  return note;
}

/** Forgets a press once a reading of its flight shows that it has taken effect, or no longer can. */
export function settle({ id, grant, state }: Granted): void {
  const pressed = pressOf(id);
  if (pressed?.grant !== grant || pressed.state !== state) forget(id);
}

/** Calls onChange as a press begins, and again as it ends. */
export function actionsOf(flight: Granted, onChange: () => void): HTMLElement {
  const buttons = [
    button("change", () => changeFlight(flight.id).catch((error) => alert(messageOf(error))), "Change"),
    ...(flight.way_out ? [button("primary", () => press(flight, leave, onChange), leave.label)] : []),
    ...(actionsByState[flight.state] ?? [end]).map((action) => button("", () => press(flight, action, onChange), action.label)),
  ];
  const pressed = presses.get(flight.id);
  for (const control of buttons) control.disabled = pressed !== undefined && pressed.lost === undefined && pressed.grantedMs === undefined;
  const row = make("div", "row actions", ...buttons);
  row.dataset.grant = flight.grant; // so that update replaces it when only the grant has changed
  row.dataset.offer = flight.way_out?.volumes.at(-1)!.end.concat(JSON.stringify(flight.way_out.waypoints)) ?? "";
  return row;
}
