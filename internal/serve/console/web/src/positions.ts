// Where the operator's own drones, and those in the provider's custody, last said that they were.

import { call, flightPath, poll } from "./api";
import { make, update } from "./dom";
import { filter, live } from "./filter";
import { duration } from "./format";
import { map } from "./map";
import { now } from "./pool";
import type { LngLat, News } from "./types";

/** Each drone costs a request at every poll. */
const maxFollowed = 25;
const staleS = 10;

/** The path is that of the flight or reservation in the API. */
interface Drone { path: string; label: string; state: string }

export interface Position { point: LngLat; aboveSeaM: number; timeMs: number }

type List = "troubles" | "live" | "custody" | "listed" | "selected";

const layer = L.layerGroup().addTo(map);
const lists = new Map<List, Drone[]>();
/** The last that was read of each drone that is followed, by its path. It stays through an outage, and shows its age. */
let positions = new Map<string, Position | undefined>();
/** The height of the sea above the ellipsoid, for each place of about a kilometre. */
const seaLevels = new Map<string, number>();
let hasUnreadPages = false;

export const droneOf = ({ id, state }: News): Drone => ({ path: flightPath(id), label: id, state });

export const follow = (list: List, drones: Drone[]) => lists.set(list, drones);

/** Takes the first page of live flights. A drone on a later one is not known, so the map must say that there are more. */
export function followLive(drones: Drone[], hasMore: boolean): void {
  follow("live", drones);
  hasUnreadPages = hasMore;
}

const once = (drones: Drone[]) => [...new Map(drones.map((drone) => [drone.path, drone])).values()];

/** Those of some lists that may be in the air, and those off nominal first. */
function airborne(...names: List[]): Drone[] {
  const inState = (...states: string[]) => names.flatMap((name) => lists.get(name) ?? []).filter(({ state }) => states.includes(state));
  return once([...inState("contingent", "nonconforming"), ...inState("activated")]);
}

/** A search or a turn of the page can add drones to the map, and takes none off it. */
const followed = () => once([airborne("troubles", "live", "custody"), airborne("listed"), airborne("selected")].flatMap((drones) => drones.slice(0, maxFollowed)));

export async function seaLevelAt([lng, lat]: LngLat): Promise<number> {
  const place = `${lng.toFixed(2)} ${lat.toFixed(2)}`;
  if (!seaLevels.has(place)) seaLevels.set(place, await call<number>("POST", "/console/sea", { lng, lat }));
  return seaLevels.get(place)!;
}

/** Gives the last that was read if the node has none: a drone need not report, and a node forgets reports when it restarts. */
export async function readPosition(path: string): Promise<Position | undefined> {
  try {
    const { point, altitude_m, time } = await call<{ point: LngLat; altitude_m: number; time: string }>("GET", `${path}/positions`);
    return { point, aboveSeaM: altitude_m - (await seaLevelAt(point)), timeMs: Date.parse(time) };
  } catch {
    return positions.get(path);
  }
}

function markerOf(name: string, { point: [lng, lat], timeMs }: Position): L.Marker {
  const ageS = (now() - timeMs) / 1000;
  const label = ageS > staleS ? make("span", "warn", `${name}, ${duration(ageS)} ago`) : make("span", "", name);
  return L.marker([lat, lng], { icon: L.divIcon({ className: "drone", iconSize: [11, 11], html: label }), interactive: false, keyboard: false });
}

export function showDrones(): void {
  const { floor_m, ceiling_m } = filter();
  const onShow = ({ aboveSeaM }: Position) => live() && floor_m <= aboveSeaM && aboveSeaM <= ceiling_m;
  const [drones, all] = [followed(), airborne(...lists.keys())];
  layer.clearLayers();
  for (const { path, label } of drones) {
    const position = positions.get(path);
    if (position && onShow(position)) markerOf(label, position).addTo(layer);
  }
  const omissions = [
    drones.length < all.length && `Only ${drones.length} of the ${all.length} listed flights in the air have dots.`,
    hasUnreadPages && "Your flights past the first page may have no dots.",
  ].filter(Boolean);
  update("unfollowed", live() && omissions.length > 0 && `${omissions.join(" ")} Open a flight to see its own.`);
}

export function startPositions(): void {
  poll(2000, async () => {
    positions = new Map(await Promise.all(followed().map(async ({ path }) => [path, await readPosition(path)] as const)));
    showDrones();
  });
}
