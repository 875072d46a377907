// What the card says of a caught drone's way out, and of the drones inside a restriction.

import { call } from "./api";
import { button, type Child, type Fact, facts, make } from "./dom";
import { clock, count, duration } from "./format";
import type { Mark } from "./paint";
import { nameOf, pool } from "./pool";
import type { Reservation, WayOut } from "./types";

export interface Inside { reservation: string; provider: string; state: string; status: "caught" | "leaving" | "admitted"; until?: string }

export function describeWayOut(way?: WayOut): Child {
  if (!way) return false;
  const climbM = Math.round(way.waypoints.at(-1)![2] - way.waypoints[0]![2]);
  const climb = climbM > 0 ? `climb ${climbM} m, ` : "";
  const what = way.kind === "landing" ? "land straight down" : `${climb}fly ${count(way.distance_m)} m at ${way.speed_m_s} m/s, then hover for up to ${duration(way.hover_s)}`;
  return make("div", "way-out",
    make("p", way.taken ? "good" : "warn", way.taken ? `Cleared to ${what}.` : `Way out: ${what}.`),
    facts(...way.waypoints.map(([lng, lat, m]): Fact => ["Waypoint", `${lng.toFixed(5)}, ${lat.toFixed(5)} · ${Math.round(m)} m above the ellipsoid`])));
}

/** Rings each waypoint on the map. */
export const markOfWayOut = (way?: WayOut): Mark => ({
  colour: "#3ddc84",
  volumes: (way?.waypoints ?? []).map(([lng, lat]) => ({ circle: { center: [lng, lat], radius_m: 15 }, floor_m: 0, ceiling_m: 0, start: "", end: "" })),
});

/** Returns nothing unless the user is the restriction's authority, or the provider. */
export async function readInside({ id, kind, authority }: Reservation): Promise<Inside[] | undefined> {
  const mayAsk = pool.session?.is_provider || pool.session?.authority === authority;
  if (kind !== "restriction" || !mayAsk) return undefined;
  return (await call<{ inside: Inside[] }>("GET", `/v1/restrictions/${id}/inside`)).inside;
}

export function listInside(inside: Inside[] | undefined, onChoose: (reservation: string) => void): Child {
  if (!inside) return false;
  const rowOf = ({ reservation, provider, state, status, until }: Inside) => button("", () => onChoose(reservation),
    `${nameOf(provider)} · ${state} · ${status}`, until !== undefined && ` · out by ${clock(Date.parse(until))}`);
  return make("div", "inside",
    make("h2", "", "Drones inside"),
    inside.length === 0 ? make("p", "quiet", "No drone is known to be inside.") : make("div", "list", ...inside.map(rowOf)));
}
