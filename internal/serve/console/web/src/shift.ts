// The weather hold: it shows what a shift would do to the flights in view, and then shifts just those.
// A provider holds all its operators' flights, whose ids may be alike. So its shift names the area that was checked.

import { call, isRefused, messageOf } from "./api";
import { button, byId, type Child, field, make, update } from "./dom";
import { plural } from "./format";
import { areaInView } from "./map";
import { pool } from "./pool";

interface Shift {
  assurance?: string;
  done: { id: string; operator?: string; moved_s: number; cancelled?: boolean; outranks?: string[] }[];
  kept: { id: string; operator?: string; error: { code: string; message: string }; behind?: string }[];
  unnamed?: string[];
}

const form = byId<HTMLFormElement>("shift");
const inputs = byId<HTMLFieldSetElement>("shift-inputs");
const show = (...children: Child[]) => update("shift-result", ...children);
const mostLines = 20;
const nameOf = (f: { id: string; operator?: string }) => (f.operator ? `${f.id} of ${f.operator}` : f.id);
const choices = { keep: {}, delay: { delay_up_to_s: 3600 }, cancel: { cancel_blocked: true } };

function lines(texts: string[]): Child[] {
  const more = texts.length - mostLines;
  return [...texts.slice(0, mostLines).map((text) => make("div", "warn", text)), more > 0 && make("div", "warn", `And ${more} more.`)];
}

function keptLines({ kept, unnamed = [] }: Shift): string[] {
  const lost = unnamed.length > 0 ? [`The provider has lost the names of ${plural(unnamed.length, "flight")} here, which may be yours.`] : [];
  return [...lost, ...kept.map((f) => `${nameOf(f)}: ${f.behind ? `it is behind ${f.behind}` : f.error.message}`)];
}

/** Until a shift has an answer, the only thing to do is to send it again under the same name. */
async function send(name: string, request: { by_s: number }, isRepeat: boolean, onChange: () => void): Promise<void> {
  inputs.disabled = true;
  show(make("p", "quiet", "Shifting…"));
  try {
    const shift = await call<Shift>("PUT", `/v1/shifts/${name}`, request);
    const others = shift.done.filter((f) => f.cancelled || f.moved_s !== request.by_s);
    show(make("p", "", `${plural(shift.done.length - others.length, "flight")} moved as asked, and ${shift.kept.length} kept their plans.`),
      shift.assurance === "majority" && make("p", "warn", "That is not certified, so a dishonest provider could undo it."),
      ...lines([
        ...keptLines(shift),
        ...others.map((f) => `${nameOf(f)}: ${f.cancelled ? "cancelled" : `moved by ${Math.round(f.moved_s)} s`}`),
        ...shift.done.filter((f) => f.outranks?.length).map((f) => `${nameOf(f)}: it now outranks ${plural(f.outranks!.length, "flight")}`),
      ]));
    inputs.disabled = false;
  } catch (error) {
    inputs.disabled = isRepeat || !isRefused(error);
    show(make("p", "bad", inputs.disabled ? `No answer yet, so some flights may have moved. ${messageOf(error)}` : `Nothing has moved: ${messageOf(error)}`),
      inputs.disabled && button("primary", () => void send(name, request, true, onChange), "Send again"));
  }
  onChange();
}

async function preview(onChange: () => void): Promise<void> {
  const isProvider = pool.session?.provider;
  const inView = { area: areaInView(), ...(isProvider && { operator: "*" }) };
  const by_s = Math.round(60 * field(form, "minutes").valueAsNumber);
  inputs.disabled = true;
  show(make("p", "quiet", "Checking…"));
  try {
    const shift = await call<Shift>("PUT", "/v1/shifts/check?dry_run=true", { ...inView, by_s });
    const flights = [...shift.done, ...shift.kept].map(({ id }) => id);
    const request = { ...(isProvider ? inView : { flights }), by_s, ...choices[field(form, "blocked").value as keyof typeof choices] };
    const name = `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
    show(make("p", "", `Of your ${isProvider ? "operators' " : ""}${plural(flights.length, "flight")} in view, ${shift.done.length} can move by exactly that much.`), ...lines(keptLines(shift)),
      flights.length > 0 && button("primary", () => void send(name, request, false, onChange), `Shift ${plural(flights.length, "flight")}`));
  } catch (error) {
    show(make("p", "bad", `It cannot be checked: ${messageOf(error)}`));
  }
  inputs.disabled = false;
}

export function startShift(onChange: () => void): void {
  byId("shifting").hidden = false;
  if (pool.session?.provider) byId("shift-title").textContent = "Shift all your operators' flights in view";
  form.oninput = () => show();
  form.onsubmit = (event) => {
    event.preventDefault();
    void preview(onChange);
  };
}
