// The bar under the map: which times and altitudes it shows.

import { byId, field, update } from "./dom";
import { clock, duration, endOf, startOf } from "./format";
import { now } from "./pool";
import type { Filter, Volume } from "./types";

const form = byId<HTMLFormElement>("filter");
const [lowestM, highestM] = [-9000, 90_000];
/** Ended flights leave the index, so a time further back than this cannot be shown whole. */
const pastMs = 5000;

function numberOr(name: string, otherwise: number): number {
  const value = field(form, name).valueAsNumber; // A date and time is read as UTC.
  return Number.isNaN(value) ? otherwise : value;
}

export function filter(): Filter {
  const from_ms = numberOr("from", now()) + 1000 * numberOr("ahead", 0);
  return {
    from_ms,
    until_ms: from_ms + 1000 * Number(field(form, "span").value),
    floor_m: numberOr("floor", lowestM),
    ceiling_m: numberOr("ceiling", highestM),
  };
}

export const live = () => numberOr("ahead", 0) === 0 && field(form, "from").value === "";

/** Says so if the map leaves out some of what is in the air now. */
export function filterWarning(): string | undefined {
  const { from_ms, floor_m, ceiling_m } = filter();
  const limits = [
    !live() && `Not live: ${clock(from_ms)} UTC`,
    from_ms < now() - pastMs && "The past is not kept, so flights that have ended are missing",
    (floor_m !== lowestM || ceiling_m !== highestM) && "Some heights only",
  ];
  return limits.filter(Boolean).join(" · ") || undefined;
}

export function showFilter(): void {
  const ahead = numberOr("ahead", 0);
  byId("live").ariaPressed = String(live());
  update("shown-time", `${clock(filter().from_ms)} UTC`, ahead > 0 && `, ${duration(ahead)} on`);
}

function jump(fromMs: number): void {
  field(form, "from").valueAsNumber = fromMs;
  field(form, "ahead").value = "0";
  form.dispatchEvent(new Event("input"));
}

/** Moves the map's time to a span, unless it is within it already. */
export function showTimeOf(spans: Pick<Volume, "start" | "end">[]): void {
  const [start, shown] = [startOf(spans), filter().from_ms];
  if (start <= shown && shown < endOf(spans)) return;
  jump(start <= now() ? NaN : Math.ceil(start / 1000) * 1000);
}

export function startFilter(onChange: () => void): void {
  form.onsubmit = (event) => event.preventDefault();
  form.oninput = () => {
    showFilter();
    onChange();
  };
  byId("live").onclick = () => jump(NaN);
}
