// What a flight's volumes show of its way up and down. A flight stores no route, so only the tab that filed it has more than its shape to go by.

import { type Flight, type Gaps, sameOutline, type Volume } from "./types";

/** Sea level differs by less than this along a level plan. */
const levelM = 3;

export type Ends = Pick<Gaps, "starts_aloft" | "ends_aloft">;

const spread = (heights: number[]) => Math.max(...heights) - Math.min(...heights);

export const isLevel = (volumes: Volume[]) => spread(volumes.map((v) => v.floor_m)) < levelM && spread(volumes.map((v) => v.ceiling_m)) < levelM;

/** A climb is a column of circles that rises from the first volume. A hover is made of circles too, but is no taller than level flight. */
function startsWithClimb(volumes: Volume[]): boolean {
  const foot = volumes[0];
  if (!foot?.circle) return false;
  let topM = foot.ceiling_m;
  for (const v of volumes) {
    if (String(v.circle?.center) !== String(foot.circle.center)) break;
    if (v.floor_m <= topM) topM = Math.max(topM, v.ceiling_m);
  }
  return topM - foot.floor_m > Math.min(...volumes.map((v) => v.ceiling_m - v.floor_m)) + levelM;
}

/** A delay keeps the places and heights of a plan's ends, and a colleague's new plan keeps them only if it starts and ends alike. */
function endsKey({ reservation, volumes }: Flight): string {
  const ends = [volumes[0], volumes.at(-1)].map((v) => [v?.circle ?? v?.polygon, v?.floor_m, v?.ceiling_m]);
  return `airpact-ends ${reservation} ${JSON.stringify(ends)}`;
}

/** A short route has the shape of an area, and a drop to a hover that of a descent. So the tab keeps what the route itself said. */
export const rememberEnds = (flight: Flight, ends: Ends) => sessionStorage.setItem(endsKey(flight), JSON.stringify(ends));

export const filedEnds = (flight: Flight): Ends | null => JSON.parse(sessionStorage.getItem(endsKey(flight)) ?? "null");

/** The ends that are known to be in the air. A plan with one outline may be an area, whose heights are its operator's own. */
export function endsOf(flight: Flight, volumes: Volume[]): Ends {
  const filed = filedEnds(flight);
  const isRoute = volumes.some((v) => !sameOutline(v, volumes[0]!));
  return {
    starts_aloft: filed?.starts_aloft || (isRoute && !startsWithClimb(volumes)),
    ends_aloft: filed?.ends_aloft || (isRoute && !startsWithClimb([...volumes].reverse())),
  };
}
