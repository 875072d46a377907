// Where a new flight's route comes from: points drawn on the map, or a file.

import { byId, showTab, update } from "./dom";
import { plural } from "./format";
import { map } from "./map";

const maxFileBytes = 4 << 20;

const markers: L.Marker[] = [];
const line = L.polyline([], { color: "#fff", weight: 1, dashArray: "4 4", interactive: false }).addTo(map);
let file: { name: string; text: string } | undefined;
let onChange: (opened: boolean) => void = () => {};

/** The part of a request's route that gives its path, if there is one yet. */
export function path(): { file: string } | { waypoints: number[][] } | undefined {
  if (file) return { file: file.text };
  const points = markers.map((marker) => marker.getLatLng().wrap());
  return points.length < 2 ? undefined : { waypoints: points.map(({ lng, lat }) => [lng, lat]) };
}

function changed(opened = false): void {
  line.setLatLngs(markers.map((marker) => marker.getLatLng()));
  const drawn = `${plural(markers.length, "waypoint")}. Click to add one, or drag one to move it.`;
  update("plan-source", file?.name ?? (markers.length > 0 ? drawn : "Click the map to draw a route, or drop a .plan, .waypoints, KML or GeoJSON file on the page."));
  byId<HTMLButtonElement>("plan-undo").disabled = markers.length === 0;
  byId<HTMLButtonElement>("plan-clear").disabled = markers.length === 0 && !file;
  onChange(opened);
}

export function addWaypoint(at: L.LatLng): void {
  if (file) return;
  const icon = L.divIcon({ className: "waypoint", iconSize: [13, 13] });
  markers.push(L.marker(at, { icon, draggable: true }).addTo(map).on("dragend", () => changed()));
  changed();
}

export function clearRoute(): void {
  for (const marker of markers.splice(0)) marker.remove();
  file = undefined;
  changed();
}

async function open(chosen: File | undefined): Promise<void> {
  if (!chosen) return;
  showTab("plan");
  clearRoute();
  if (chosen.size === 0 || chosen.size > maxFileBytes) return update("plan-source", `${chosen.name} must hold a plan of at most 4 MiB.`);
  file = { name: chosen.name, text: await chosen.text() };
  changed(true);
}

/** Calls listener whenever the route changes, and says if that is because a file was opened. */
export function startRoute(listener: typeof onChange): void {
  onChange = listener;
  const picker = byId<HTMLInputElement>("plan-file");
  picker.onchange = () => open(picker.files?.[0]).finally(() => (picker.value = ""));
  byId("plan-open").onclick = () => picker.click();
  byId("plan-clear").onclick = clearRoute;
  byId("plan-undo").onclick = () => {
    markers.pop()?.remove();
    changed();
  };
  const hover = (over: boolean) => (event: DragEvent) => {
    event.preventDefault();
    document.body.classList.toggle("dropping", over);
  };
  document.ondragover = hover(true);
  document.ondragleave = hover(false);
  document.ondrop = (event) => {
    hover(false)(event);
    void open(event.dataTransfer?.files[0]);
  };
  changed();
}
