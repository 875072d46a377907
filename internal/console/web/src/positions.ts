// Where the operator's own drones last said that they were.

import { call, flightPath, poll } from "./api";
import { make } from "./dom";
import { duration } from "./format";
import { map } from "./map";
import { now } from "./pool";
import type { Flight, LngLat } from "./types";

/** Each drone costs a request at every poll. */
const maxFollowed = 25;
const staleS = 10;

const layer = L.layerGroup().addTo(map);
let followed: string[] = [];

/** Follows those of some flights that may be in the air, and those off nominal first. */
export function follow(flights: Flight[]): void {
  const inState = (...states: string[]) => flights.filter((f) => states.includes(f.state)).map((f) => f.id);
  followed = [...inState("contingent", "nonconforming"), ...inState("activated")].slice(0, maxFollowed);
}

async function markerOf(id: string): Promise<L.Marker> {
  const { point: [lng, lat], time } = await call<{ point: LngLat; time: string }>("GET", `${flightPath(id)}/positions`);
  const ageS = (now() - Date.parse(time)) / 1000;
  const label = ageS > staleS ? make("span", "warn", `${id}, ${duration(ageS)} ago`) : make("span", "", id);
  return L.marker([lat, lng], { icon: L.divIcon({ className: "drone", iconSize: [11, 11], html: label }), interactive: false, keyboard: false });
}

export function startPositions(): void {
  poll(2000, async () => {
    const markers = await Promise.all(followed.map((id) => markerOf(id).catch(() => []))); // A drone need not report.
    layer.clearLayers();
    for (const marker of markers.flat()) marker.addTo(layer);
  });
}
