// Where the operator's own drones, and those in the provider's custody, last said that they were.

import { call, poll } from "./api";
import { make } from "./dom";
import { live } from "./filter";
import { duration } from "./format";
import { map } from "./map";
import { now } from "./pool";
import type { LngLat } from "./types";

/** Each drone costs a request at every poll. */
const maxFollowed = 25;
const staleS = 10;

/** The path is that of the flight or reservation in the API. */
interface Drone { path: string; label: string; state: string }

type List = "troubles" | "live" | "custody" | "listed";

const layer = L.layerGroup().addTo(map);
const lists = new Map<List, Drone[]>();

export const follow = (list: List, drones: Drone[]) => lists.set(list, drones);

const once = (drones: Drone[]) => [...new Map(drones.map((drone) => [drone.path, drone])).values()];

/** Those of some lists that may be in the air, and those off nominal first. */
function mostUrgent(...names: List[]): Drone[] {
  const inState = (...states: string[]) => names.flatMap((name) => lists.get(name) ?? []).filter(({ state }) => states.includes(state));
  return once([...inState("contingent", "nonconforming"), ...inState("activated")]).slice(0, maxFollowed);
}

/** A search or a turn of the page can add drones to the map, and takes none off it. */
const followed = () => once([...mostUrgent("troubles", "live", "custody"), ...mostUrgent("listed")]);

async function markerOf({ path, label: name }: Drone): Promise<L.Marker> {
  const { point: [lng, lat], time } = await call<{ point: LngLat; time: string }>("GET", `${path}/positions`);
  const ageS = (now() - Date.parse(time)) / 1000;
  const label = ageS > staleS ? make("span", "warn", `${name}, ${duration(ageS)} ago`) : make("span", "", name);
  return L.marker([lat, lng], { icon: L.divIcon({ className: "drone", iconSize: [11, 11], html: label }), interactive: false, keyboard: false });
}

export function startPositions(): void {
  poll(2000, async () => {
    const markers = await Promise.all(followed().map((drone) => markerOf(drone).catch(() => []))); // A drone need not report.
    layer.clearLayers();
    if (live()) for (const marker of markers.flat()) marker.addTo(layer);
  });
}
