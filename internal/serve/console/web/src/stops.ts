// Ground stops: everyone sees its provider's, and the provider makes and lifts them.

import { call, isRefused, messageOf, poll } from "./api";
import { button, byId, field, make, update } from "./dom";
import { clock, iso } from "./format";
import { areaInView } from "./map";
import { now, pool } from "./pool";

interface Stop {
  id: string;
  area?: unknown;
  start?: string;
  end: string;
  reason?: string;
}

const panel = byId<HTMLDetailsElement>("stopping");
const form = byId<HTMLFormElement>("stop");
const inputs = byId<HTMLFieldSetElement>("stop-inputs");
const everyMs = 5000;
let refresh = () => {};

/** Until a write has an answer, the only thing to do is to send it again. */
async function send(method: "PUT" | "DELETE", id: string, body: unknown, isRepeat = false): Promise<void> {
  inputs.disabled = true;
  update("stop-result", make("p", "quiet", "Sending…"));
  try {
    await call(method, `/v1/ground-stops/${encodeURIComponent(id)}`, body);
    update("stop-result", make("p", "", method === "PUT" ? "Take-offs are stopped. Flights keep their times until you shift them." : "The stop is lifted."));
    inputs.disabled = false;
  } catch (error) {
    inputs.disabled = isRepeat || !isRefused(error);
    update("stop-result", make("p", "bad", inputs.disabled ? `No answer yet, so it may have been done. ${messageOf(error)}` : `Nothing has changed: ${messageOf(error)}`),
      inputs.disabled && button("primary", () => void send(method, id, body, true), "Send again"));
  }
  refresh();
}

function row({ id, area, start, end, reason }: Stop): HTMLElement {
  const period = `${start ? `from ${clock(Date.parse(start))} ` : ""}until ${clock(Date.parse(end))}`;
  return make("div", "row", make("span", "warn", `${reason || id}: ${area ? "in an area" : "everywhere"}, ${period}`),
    pool.session?.provider && button("", () => void send("DELETE", id, undefined), "Lift"));
}

async function list(): Promise<void> {
  if (!panel.open) return;
  try {
    const stops = (await call<{ ground_stops: Stop[] }>("GET", "/v1/ground-stops")).ground_stops;
    update("stop-list", ...stops.map(row), stops.length === 0 && make("p", "quiet", "There is no ground stop."));
  } catch (error) {
    update("stop-list", make("p", "bad", `The stops cannot be read: ${messageOf(error)}`));
  }
}

export function startStops(): void {
  refresh = poll(everyMs, list);
  panel.ontoggle = () => refresh();
  form.hidden = !pool.session?.provider;
  form.onsubmit = (event) => {
    event.preventDefault();
    const end = iso(now() + 60_000 * field(form, "stop_minutes").valueAsNumber);
    void send("PUT", `console-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`, { area: areaInView(), end, reason: field(form, "stop_reason").value });
  };
}
