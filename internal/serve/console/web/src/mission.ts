// The buttons that save the route which a flight has been granted.

import { call, flightPath, isRefused, messageOf } from "./api";
import { button, type Child, make } from "./dom";
import { clock } from "./format";
import { type Flight, isClosed } from "./types";

interface Mission {
  token: string;
  depart: string;
  route: { file?: string; file_base64?: string; via?: unknown[]; margin_m?: number; vertical_margin_m?: number; time_margin_s?: number };
  file_name?: string;
  file?: string;
  file_base64?: string;
}

interface Known { token: string; state: string; mission?: Mission; note?: string }

const labels = { plan: ".plan", waypoints: ".waypoints", fence: "Fence", geojson: "GeoJSON", kml: "KML", original: "As sent" };

/** The formats that show a route, and that no autopilot takes. */
const drawings = ["geojson", "kml"];

/** What is known of the version that was last on show. The card is read again at every poll, but a route changes only with the token, and its note with the state. */
let known: Known | undefined;

export async function learnMission({ id, token, state }: Flight, onLearnt: () => void): Promise<void> {
  if (known?.token === token && known.state === state) return;
  const asked: Known = (known = { token, state });
  try {
    const mission = await call<Mission>("GET", `${flightPath(id)}/mission`);
    if (mission.token === token) asked.mission = mission;
    onLearnt();
  } catch (error) {
    if (!isRefused(error) && known === asked) known = undefined; // The next poll asks again.
  }
}

/** Saves a file, and returns what to say of it. */
async function save(flight: Flight, format: string, granted: Mission): Promise<string> {
  const { file, file_base64, file_name, route } = await call<Mission>("GET", `${flightPath(flight.id)}/mission?format=${format}`);
  const link = make("a", "");
  link.href = URL.createObjectURL(new Blob([file ?? Uint8Array.from(atob(file_base64!), (c) => c.charCodeAt(0))], { type: "application/octet-stream" }));
  link.download = file_name!;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
  const left = ` An autopilot that flies it has ${route.margin_m} m to each side, ${route.vertical_margin_m} m above and below, and ${route.time_margin_s} s to spare.`;
  return `Saved ${file_name}.${isClosed(flight) || route.margin_m === granted.route.margin_m ? "" : left}`;
}

/** Calls onChange once a press has something to say. */
export function missionOf(flight: Flight, onChange: () => void): Child {
  const shown = known;
  const mission = shown?.mission;
  if (!mission || shown.token !== flight.token) return false;
  const { file, file_base64, via } = mission.route;
  const press = async (format: string) => {
    shown.note = await save(flight, format, mission).catch((error) => `Not saved: ${messageOf(error).replace(/^format: /, "")}`);
    onChange();
  };
  const isOffered = (format: string) => (isClosed(flight) ? drawings.includes(format) : format !== "original" || ((file ?? file_base64) && !via));
  const formats = Object.entries(labels).filter(([format]) => isOffered(format));
  const note = make("p", "quiet", shown.note);
  note.setAttribute("role", "status");
  return make("div", "mission",
    make("h2", "", isClosed(flight) ? "The route that it had" : `Mission, departing at ${clock(Date.parse(mission.depart))} UTC`),
    isClosed(flight) && make("p", "warn", `This flight is ${flight.state}, so its route is not cleared.`),
    !isClosed(flight) && via !== undefined && make("p", "warn", "This is a detour. The drone must fly a mission that is saved here, and not the file that was sent."),
    make("div", "row", ...formats.map(([format, label]) => button(format, () => press(format), label))),
    note,
  );
}
