// The weather hold: it shows what a shift would do to the flights in view. The press brings the
// dry run's preview, with which the node does no more than was shown, whatever has happened since.

import { call, isRefused, messageOf } from "./api";
import { button, byId, type Child, field, make, reveal, update } from "./dom";
import { clock, duration, plural } from "./format";
import { areaInView } from "./map";
import { pool } from "./pool";
import { reloaded, Unanswered } from "./unanswered";

interface Named { id: string; operator?: string }
interface Done extends Named { start: string; moved_s: number; cancelled?: boolean; outranks?: string[] }
interface Kept extends Named { error: { code: string; message: string }; behind?: string; may_move?: boolean }
interface Shift { assurance?: string; preview?: string; done: Done[]; kept: Kept[]; unnamed?: string[] }
interface Sent { name: string; request: { by_s: number; preview: string } }

const form = byId<HTMLFormElement>("shift");
const inputs = byId<HTMLFieldSetElement>("shift-inputs");
const unanswered = new Unanswered<Sent>("shift", () => reveal("shift-result"));
const choices = { keep: {}, delay: { delay_up_to_s: 3600 }, cancel: { cancel_blocked: true } };
let onChange = () => {};

const show = (...children: Child[]) => update("shift-result", ...children);
const nameOf = (f: Named) => (f.operator ? `${f.id} of ${f.operator}` : f.id);
const howFar = (seconds: number) => `${duration(Math.abs(seconds))} ${seconds < 0 ? "earlier" : "later"}`;

const inFormWords = (message: string) =>
  message.replace(/^by_s: must be a number.*/, "“Later by” must be at least a second, either way").replace(/^(by_s|flights|preview): /, "").replace(/^area\S*: /, "the map's view ");

/** A heading, and a line for each flight beneath it. */
function group<T extends Named>(tone: string, heading: string, flights: T[], about: (flight: T) => string): Child {
  return flights.length > 0 && make("div", "", make("p", tone, heading), make("div", "lines", ...flights.map((f) => make("div", "", `${nameOf(f)}: ${about(f)}`))));
}

function whyKept({ behind, error }: Kept): string {
  if (error.code === "changed") return "it has been shifted, changed or activated since your check";
  return behind ? `it is behind ${behind}` : inFormWords(error.message);
}

const startsAt = ({ start }: Done) => `its plan opens at ${clock(Date.parse(start))}`;

function warnings({ done, unnamed = [] }: Shift): Child[] {
  return [
    group("warn", "At their new times, these outrank others:", done.filter((f) => f.outranks?.length), (f) => plural(f.outranks!.length, "flight")),
    unnamed.length > 0 && make("p", "warn", `The provider has lost the names of ${plural(unnamed.length, "flight")} here, which may be yours.`),
  ];
}

function showDone(shift: Shift, byS: number): void {
  const others = shift.done.filter((f) => f.cancelled || f.moved_s !== byS);
  show(make("p", shift.kept.length > 0 ? "warn" : "", `${plural(shift.done.length - others.length, "flight")} moved as asked, and ${shift.kept.length} did not move.`),
    shift.assurance === "majority" && make("p", "warn", "That is not certified, so a dishonest provider could undo it."),
    group("warn", "These did not move:", shift.kept, whyKept),
    group("warn", "These were blocked:", others, (f) => (f.cancelled ? "cancelled" : `moved ${howFar(f.moved_s)}`)),
    ...warnings(shift));
}

/** Until a shift has an answer, the only thing to do is to send it again under the same name. */
function showUnanswered(sent: Sent, why: string): void {
  inputs.disabled = true;
  show(make("p", "bad", `No answer yet, so some flights may have moved. ${why}`), button("primary", () => void send(sent, true), "Send again"));
}

async function send(sent: Sent, isRepeat: boolean): Promise<void> {
  const { name, request } = sent;
  inputs.disabled = true;
  show(make("p", "quiet", "Shifting…"));
  await unanswered.during(sent, `A shift of flights to ${howFar(request.by_s)} may be half done.`, async () => {
    try {
      showDone(await call<Shift>("PUT", `/v1/shifts/${name}`, request), request.by_s);
    } catch (error) {
      if (isRepeat || !isRefused(error)) return showUnanswered(sent, messageOf(error));
      show(make("p", "bad", `Nothing has moved: ${inFormWords(messageOf(error))}`));
    }
    unanswered.answered();
    inputs.disabled = false;
  });
  onChange();
}

function showPreview(shift: Shift, sent: Sent): void {
  const [moving, cancelled] = [shift.done.filter((f) => !f.cancelled), shift.done.filter((f) => f.cancelled)];
  const [later, staying] = [shift.kept.filter((f) => f.may_move), shift.kept.filter((f) => !f.may_move)];
  const label = [`Shift ${plural(moving.length, "flight")}`, cancelled.length > 0 && `cancel ${cancelled.length}`, later.length > 0 && `try ${later.length} more`];
  const all = plural(shift.done.length + shift.kept.length, "flight");
  moving.sort((a, b) => Date.parse(a.start) - Date.parse(b.start));
  show(make("p", "", `Of your ${pool.session?.provider ? "operators' " : ""}${all} in view, on any day, ${moving.length} can move by exactly that much.`),
    group("", `These will move ${howFar(sent.request.by_s)}:`, moving, startsAt),
    group("bad", "These are blocked, and will be cancelled for good:", cancelled, startsAt),
    group("warn", "These are blocked, and will each take the first clear slot up to an hour later still, if there is one:", later, whyKept),
    group("warn", "These will not move:", staying, whyKept),
    ...warnings(shift),
    shift.done.length + later.length > 0 && button(cancelled.length > 0 ? "primary danger" : "primary", () => void send(sent, false), label.filter(Boolean).join(" and ")));
}

async function preview(): Promise<void> {
  const request = {
    area: areaInView(), ...(pool.session?.provider && { operator: "*" }),
    by_s: Math.round(60 * field(form, "minutes").valueAsNumber), ...choices[field(form, "blocked").value as keyof typeof choices],
  };
  inputs.disabled = true;
  show(make("p", "quiet", "Checking…"));
  try {
    const shift = await call<Shift>("PUT", "/v1/shifts/check?dry_run=true", request);
    if (shift.preview === undefined) throw new Error("a node of an earlier release answered. Check again.");
    showPreview(shift, { name: `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`, request: { ...request, preview: shift.preview } });
  } catch (error) {
    show(make("p", "bad", `It cannot be checked: ${inFormWords(messageOf(error))}`));
  }
  inputs.disabled = false;
}

export function startShift(onShifted: () => void): void {
  onChange = onShifted;
  byId("shifting").hidden = false;
  if (pool.session?.provider) byId("shift-title").textContent = "Shift all your operators' flights in view";
  form.oninput = () => show();
  form.onsubmit = (event) => {
    event.preventDefault();
    void preview();
  };
  const sent = unanswered.get();
  if (sent) showUnanswered(sent, reloaded);
}
