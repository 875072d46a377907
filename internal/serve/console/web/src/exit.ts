// The way out that a caught drone is offered, and the one that it has taken.

import { type Child, make } from "./dom";
import { clock, placeOf } from "./format";
import type { Mark } from "./paint";
import { seaLevelAt } from "./positions";
import type { Flight, LngLat, Way, WayOut } from "./types";

/** Until pool version 7 an offer has no directions, and the flight does not show it once it is taken. So the page keeps it. */
const sent = new Map<string, WayOut>();

/** Returns the body of the change that takes a flight's offer. */
export function takeWayOut({ id, priority, way_out }: Flight): string {
  const { volumes, directions } = way_out!;
  if (directions === undefined) sent.set(id, way_out!);
  return JSON.stringify({ volumes, directions, priority });
}

const breakWords = {
  fence: "It leaves the route, so first lift any fence that came with the flight's mission.",
  margins: "The closure has no room for the route's margins.",
  descent: "That may need a faster descent than the route's, if the ground is far beneath.",
  closure: "Another closure has come over it since.",
};

/** The height of the sea above the ellipsoid, where each flight's way out begins. */
const seas = new Map<string, number>();

export async function learnSeaOf({ id, way_out, leaving }: Flight): Promise<void> {
  const from = (leaving ?? way_out)?.waypoints[0];
  if (from) await seaLevelAt(from as LngLat).then((seaM) => seas.set(id, seaM), () => seas.delete(id));
}

export const markOfOffer = ({ way_out }: Flight): Mark => ({ volumes: way_out?.volumes ?? [], colour: "#4ade9b" });

function describe({ kind, waypoints, distance_m, speed_m_s, hover_s, margin_m, vertical_margin_m, until, breaks = [] }: Way, seaM?: number): string {
  const shown = ([lng, lat, heightM]: number[]) => `${placeOf([lng!, lat!, heightM! - (seaM ?? 0)])} above ${seaM === undefined ? "the ellipsoid" : "sea level"}`;
  const [from, to] = [waypoints[0]!, waypoints.at(-1)!].map(shown);
  const path = kind === "exit" ? `fly ${distance_m} m at ${speed_m_s} m/s from ${from}, to ${to}, and hover for up to ${hover_s} s.` : `come straight down from ${from}.`;
  const room = `It has ${margin_m} m to each side and ${vertical_margin_m} m above and below, and ends at ${clock(Date.parse(until))} UTC.`;
  return [path, room, ...breaks.map((broken) => breakWords[broken])].join(" ");
}

export function waysOutOf({ id, state, flags, volumes, way_out, way_out_unknown, leaving }: Flight): Child[] {
  const kept = sent.get(id);
  const taken = leaving ?? (kept?.volumes.at(-1)!.end === volumes.at(-1)?.end ? kept : undefined);
  const mayBeCaught = state !== "accepted" && flags.some(({ reason }) => reason === "restriction" || reason === "hazard");
  return [
    mayBeCaught && !taken && !way_out && !way_out_unknown && make("p", "quiet", "No way out is on offer. One needs a report from inside the closed sky, made in the last 15 s."),
    taken !== undefined && make("p", "warn way-out", `The drone must take its way out now: ${describe(taken, seas.get(id))}`),
    way_out !== undefined && make("p", "way-out", `There is a way out, drawn in green: ${describe(way_out, seas.get(id))}`),
    way_out_unknown === true && make("p", "warn", "This node cannot tell whether there is a way out. Report the drone's position again, or open another node's console."),
  ];
}
