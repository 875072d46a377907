// The map. The node sends a picture of the part of the sky that is on the screen, of a size that
// does not grow with the sky. It goes on one canvas, which Leaflet moves and scales between pictures.

import { call, messageOf, poll } from "./api";
import { button, byId, currentTab, make, update } from "./dom";
import { filter, filterWarning, hiddenProviders, toggleProvider } from "./filter";
import { count, listed, plural } from "./format";
import { cellImage, type Mark, paintCells, paintGrid, paintMark, paintPicture, paintRegionNames, paintRegions } from "./paint";
import { Pen } from "./pen";
import { nameOf, pool, providerLabel, troubleOf } from "./pool";
import { addStreets } from "./streets";
import type { LngLat, PastRecord, Picture, View, Volume } from "./types";

/** How far the picture reaches beyond each edge of the screen, as a share of it, so that a drag reveals no gap. */
const overscan = 0.2;
const cellPixels = 5;
const maxCells = 60_000;

export const map = L.map("map", { zoomControl: false, attributionControl: false, doubleClickZoom: false, zoomSnap: 0.1, minZoom: 3, maxZoom: 20 }).setView([0, 0], 3);
L.control.zoom({ position: "topright" }).addTo(map);
L.control.scale({ position: "bottomright", imperial: false }).addTo(map);

const canvas = make("canvas", "");
// An SVG overlay keeps any element in place over the map.
const overlay = L.svgOverlay(canvas as unknown as SVGElement, map.getBounds()).addTo(map);

const marks = new Map<string, Mark[]>();
let latest: { view: View; picture: Picture; cells?: HTMLCanvasElement } | undefined;
let zooming = false;
let frame = 0;

/** Asks for a new picture at once. */
export let refreshSky = () => {};

function coveredBounds(): L.LatLngBounds {
  const wide = map.getBounds().pad(overscan);
  return L.latLngBounds([Math.max(wide.getSouth(), -85), wide.getWest()], [Math.min(wide.getNorth(), 85), wide.getEast()]);
}

function repaint(): void {
  cancelAnimationFrame(frame);
  frame = requestAnimationFrame(() => {
    if (zooming) return;
    const bounds = coveredBounds();
    const pen = new Pen(canvas, map, bounds);
    const members = pool.session?.providers ?? [];
    overlay.setBounds(bounds);
    paintGrid(pen, bounds);
    paintRegions(pen, members);
    if (latest?.cells) paintCells(pen, latest.cells, latest.view);
    if (latest) paintPicture(pen, latest.picture);
    paintRegionNames(pen, members);
    const onShow = currentTab() === "plan" ? ["stops", "replaced", "plan"] : ["stops", "selection"];
    for (const mark of onShow.flatMap((name) => marks.get(name) ?? [])) paintMark(pen, mark, filter());
  });
}

/** Replaces the marks of the ground stops, of the selection, or those of the plan and of the one that it replaces, which show in its tab instead. */
export function setMarks(name: "stops" | "selection" | "plan" | "replaced", ...list: Mark[]): void {
  marks.set(name, list);
  repaint();
}

/** The reservations whose handoffs are drawn in a circle. Each is drawn for some minutes before and after its flight is there. */
export function handoffsIn({ center: [lng, lat], radius_m }: NonNullable<Volume["circle"]>): string[] {
  const inside = (latest?.picture.handoffs ?? []).filter(({ point }) => map.distance([lat, lng], [point[1], point[0]]) <= radius_m);
  return [...new Set(inside.map(({ reservation }) => reservation))];
}

export function fitPoints(points: LngLat[], padding = map.getSize().divideBy(7)): void {
  if (points.length > 0) map.fitBounds(L.latLngBounds(points.map(([lng, lat]) => [lat, lng])), { padding, maxZoom: 15 });
}

export const fitVolumes = (volumes: Volume[], also: LngLat[] = []) => fitPoints([...also, ...volumes.flatMap((v) => v.polygon ?? (v.circle ? [v.circle.center] : []))]);

const recordTexts: Record<PastRecord["state"], [tone: string, text: string]> = {
  signed: ["good", "From history, signed by a majority of providers."],
  unsigned: ["warn", "From this node's history. A majority of today’s providers has not signed it."],
  remembered: ["warn", "This minute is not in history yet, so it is as this node remembers it, and nobody has signed it."],
  recent: ["warn", "This minute is not in history yet, so flights that have since been activated, handed over or ended are missing, as are hazards that have since moved or gone, and restrictions since lifted. The rest show as they are now."],
  missing: ["bad", "This node has no record of that time. The sky may not have been empty."],
  expired: ["bad", "There is no record of that time: it is older than this provider keeps. The sky may not have been empty."],
};

/** Whether the present index stands in for the past time on show. */
export const pastIsRecent = () => latest?.picture.record?.state === "recent";

function describe({ record, volumes, reservations_by, restrictions, hazards, dotted, rough }: Picture, view: View): void {
  const [tone, text] = record ? recordTexts[record.state] : [];
  const left = record?.incomplete && ` Some brief plans of ${record.incomplete.map(nameOf).join(" and ")} were not recorded.`;
  const dropped = record?.dropped && ` This node's history was full, and no longer has what ${record.dropped.map(nameOf).join(" and ")} held then. The sky may have been fuller than is shown.`;
  const warning = [filterWarning(), view.hidden.length > 0 && `Hidden: ${view.hidden.map(nameOf).join(", ")}`].filter(Boolean).join(" · ") || undefined;
  const kinds = [plural(reservations_by.reduce((sum, n) => sum + n, 0), "reservation"), restrictions > 0 ? plural(restrictions, "restriction") : [], hazards > 0 ? plural(hazards, "hazard") : []].flat();
  const unknown = tone === "bad";
  update("in-view", record && make("b", `record ${left || dropped ? "warn" : tone}`, text, left, dropped), warning && make("b", "warn", warning, !unknown && " · "),
    !unknown && `${plural(volumes, "volume")} of ${listed(kinds)} in and near the view`,
    dotted > 0 && ` · ${count(dotted)} shown as dots: zoom in for outlines`,
    rough > 0 && ` · ${count(rough)} drawn with fewer corners: zoom in for all`);
  byId("map").classList.toggle("unknown", unknown);
}

async function fetchPicture(): Promise<void> {
  const bounds = coveredBounds();
  const size = map.getSize().multiplyBy(1 + 2 * overscan);
  const cell = Math.max(cellPixels, Math.sqrt((size.x * size.y) / maxCells));
  const view: View = {
    ...filter(),
    west: bounds.getWest(),
    east: bounds.getEast(),
    south: bounds.getSouth(),
    north: bounds.getNorth(),
    columns: Math.ceil(size.x / cell),
    rows: Math.ceil(size.y / cell),
    hidden: [...hiddenProviders],
  };
  try {
    const picture = await call<Picture>("POST", "/console/sky", view);
    latest = { view, picture, cells: cellImage(picture, view) };
    describe(picture, view);
    canvas.style.opacity = "1";
    repaint();
  } catch (error) {
    update("in-view", make("span", "bad", `The map is out of date. ${messageOf(error)}`));
    canvas.style.opacity = "0.4";
  }
}

export function showLegend(): void {
  const inView = latest?.picture;
  const rows = (pool.session?.providers ?? []).map(({ id }) => {
    const toggle = () => {
      toggleProvider(id);
      showLegend();
    };
    const trouble = troubleOf(id);
    const row = button("", toggle, providerLabel(id), make("span", trouble ? "bad" : "quiet", trouble ?? (inView && !hiddenProviders.has(id) && count(inView.reservations_by[inView.providers.indexOf(id)] ?? 0))));
    row.ariaPressed = String(!hiddenProviders.has(id));
    row.dataset.key = id;
    row.title = "Its reservations in and near the view. Click to show or hide them";
    return row;
  });
  update("legend-providers", ...rows);
}

export function startMap(): void {
  const showWholePool = () => fitPoints((pool.session?.providers ?? []).flatMap((p) => p.polygons?.flat() ?? []), L.point(12, 12));
  showWholePool();
  const streets = pool.session?.streets;
  if (streets) void addStreets(map, streets);
  byId("whole-pool").onclick = showWholePool;
  map.on("mousemove", ({ latlng }) => update("pointer", `lng ${latlng.wrap().lng.toFixed(5)}, lat ${latlng.lat.toFixed(5)}`));
  byId("legend").hidden = byId("in-view").hidden = false;
  const roomy = matchMedia("(min-width: 861px) and (min-height: 501px)");
  const foldLegend = () => (byId<HTMLDetailsElement>("legend").open = roomy.matches);
  roomy.onchange = foldLegend;
  foldLegend();
  refreshSky = poll(1000, fetchPicture);
  map.on("zoomanim", () => (zooming = true));
  map.on("moveend", () => {
    zooming = false;
    repaint();
    refreshSky();
  });
}

/** The map's view, as the API takes an area. */
export function areaInView(): { polygon: number[][] } {
  const view = map.getBounds();
  return { polygon: [view.getSouthWest(), view.getSouthEast(), view.getNorthEast(), view.getNorthWest()].map((at) => [at.wrap().lng, at.lat]) };
}
