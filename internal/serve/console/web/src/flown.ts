// Where one of the operator's flights has flown, on its card and on the map.

import { call, flightPath, messageOf } from "./api";
import { type Child, facts, make } from "./dom";
import { count, duration, plural } from "./format";
import { type Mark, amber } from "./paint";
import type { Flight, LngLat } from "./types";

/** A track is read whole, from all the provider's nodes, so it is read less often than the rest of the card. */
const readEveryMs = 5000;

interface Track {
  points: { time: string; point: LngLat; conforming: boolean }[];
  gaps: { from: string; until: string }[];
  unheard?: string[];
  conformance: { reports: number; outside: number; excursions: number; outside_s: number };
}

/** What is known of the flight that was last on show. The next reading is never due while one is under way. */
let known: { id: string; dueMs: number; track?: Track; failure?: string } | undefined;

const knownOf = ({ id }: Flight) => (known?.id === id ? known : undefined);

export async function learnTrack(flight: Flight, onLearnt: () => void): Promise<void> {
  const asked = (known = knownOf(flight) ?? { id: flight.id, dueMs: 0 });
  if (flight.state === "accepted" || performance.now() < asked.dueMs) return;
  asked.dueMs = Infinity;
  const read = await call<Track>("GET", `${flightPath(flight.id)}/flown`).then(
    (track) => ({ track, failure: undefined }),
    (error) => ({ track: undefined, failure: messageOf(error) }),
  );
  Object.assign(asked, read, { dueMs: performance.now() + readEveryMs });
  onLearnt();
}

function describe({ conformance: { reports, outside, excursions, outside_s }, gaps, unheard }: Track): Child[] {
  const silentS = gaps.reduce((sum, gap) => sum + Date.parse(gap.until) - Date.parse(gap.from), 0) / 1000;
  return [
    reports === 0 ? make("p", "quiet", "No report is on record.") : facts(
      ["Reports", count(reports)],
      ["Outside its plan", outside === 0 ? "none" : make("span", "warn", `${plural(outside, "report")} in ${plural(excursions, "excursion")}, for ${duration(outside_s)}`)],
      gaps.length > 0 && ["With no report", make("span", "warn", `${duration(silentS)}, in ${plural(gaps.length, "gap")}`)],
    ),
    unheard && make("p", "warn", `Reports may be missing, since ${unheard.join(" and ")} could not be read.`),
  ];
}

export function describeTrack(flight: Flight): Child {
  const { track, failure } = knownOf(flight) ?? {};
  if (!track && !failure) return false;
  return make("div", "flown", make("h2", "", "Flown track"), ...(track ? describe(track) : [make("p", "bad", `It is not known. ${failure}`)]));
}

/** The line is amber on its way to a report that is outside the plan, and is broken at each gap. */
export function marksOfTrack(flight: Flight): Mark[] {
  const { points = [], gaps = [] } = knownOf(flight)?.track ?? {};
  const resumed = new Set(gaps.map((gap) => gap.until));
  const inside: number[][] = [], outside: number[][] = [];
  points.forEach(({ time, point, conforming }, i) => {
    const lines = conforming ? inside : outside;
    const before = resumed.has(time) ? undefined : points[i - 1];
    if (before?.conforming !== conforming) lines.push(before ? [...before.point] : []);
    lines.at(-1)!.push(...point);
  });
  return [{ volumes: [], lines: inside, colour: "#fff" }, { volumes: [], lines: outside, colour: amber }];
}
