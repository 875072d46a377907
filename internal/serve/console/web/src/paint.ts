// What the map looks like.

import { outlineOf, type Pen } from "./pen";
import { colourOf, troubleOf } from "./pool";
import type { Filter, Member, Picture, Reservation, View, Volume } from "./types";

export const red = "#ff7479";
export const amber = "#ffc247";
/** What a cell has in place of a provider. */
const [restrictionCell, hazardCell] = [254, 255];

/** Meridians and parallels, which show the map's movement where there is nothing else. */
export function paintGrid(pen: Pen, bounds: L.LatLngBounds): void {
  const step = 10 ** Math.round(Math.log10(Math.max(bounds.getEast() - bounds.getWest(), bounds.getNorth() - bounds.getSouth()) / 20));
  const { ink } = pen;
  ink.fillStyle = "#ffffff0a";
  for (let i = Math.ceil(bounds.getWest() / step); i * step < bounds.getEast(); i++) ink.fillRect(Math.round(pen.x(i * step)), 0, 1, pen.y(bounds.getSouth()));
  for (let i = Math.ceil(bounds.getSouth() / step); i * step < bounds.getNorth(); i++) ink.fillRect(0, Math.round(pen.y(i * step)), pen.x(bounds.getEast()), 1);
}

const byPolygon = (members: Member[]) => members.flatMap(({ id, name, polygons = [] }) => polygons.map((region) => ({ id, name, region })));

export function paintRegions(pen: Pen, members: Member[]): void {
  for (const { id, region } of byPolygon(members)) {
    pen.outline({ points: region.flat() });
    pen.ink.setLineDash(troubleOf(id) ? [10, 7] : []); // A restriction is red too, but solid.
    if (troubleOf(id)) pen.paint(red, 0.07, 0.9, 2);
    else pen.paint(colourOf(id), 0.045, 0.28);
  }
  pen.ink.setLineDash([]);
}

export function paintRegionNames(pen: Pen, members: Member[]): void {
  const { ink } = pen;
  ink.font = "600 12px system-ui, sans-serif";
  ink.textAlign = "center";
  ink.lineWidth = 4;
  ink.lineJoin = "round";
  ink.strokeStyle = "#0b111a";
  for (const { id, name, region } of byPolygon(members)) {
    const { lng, lat } = L.PolyUtil.polygonCenter(region.map(([x, y]) => L.latLng(y, x)), L.CRS.EPSG3857);
    const trouble = troubleOf(id);
    const label = (trouble ? `${name}: ${trouble}` : name).toUpperCase();
    ink.fillStyle = trouble ? red : colourOf(id);
    ink.strokeText(label, ...pen.at(lng, lat));
    ink.fillText(label, ...pen.at(lng, lat));
  }
}

/** Turns a picture's cells into an image with a pixel for each. */
export function cellImage(picture: Picture, view: View): HTMLCanvasElement | undefined {
  if (!picture.cells) return undefined;
  const cells = atob(picture.cells);
  const numberOf = (colour: string) => parseInt(colour.slice(1), 16);
  const colours = picture.providers.map((id) => numberOf(colourOf(id)));
  [colours[restrictionCell], colours[hazardCell]] = [numberOf(red), numberOf(amber)];
  const image = new ImageData(view.columns, view.rows);
  for (let i = 0; i < cells.length; i += 2) {
    const volumes = cells.charCodeAt(i);
    if (volumes === 0) continue;
    const shown = cells.charCodeAt(i + 1);
    const colour = colours[shown] ?? 0xffffff;
    image.data.set([colour >> 16, (colour >> 8) & 255, colour & 255, shown >= restrictionCell ? 255 : 70 + 15 * Math.log2(volumes)], 2 * i);
  }
  const canvas = Object.assign(document.createElement("canvas"), { width: view.columns, height: view.rows });
  canvas.getContext("2d")!.putImageData(image, 0, 0);
  return canvas;
}

/** Draws a row at a time, since rows are even in latitude and the map is not. */
export function paintCells(pen: Pen, image: HTMLCanvasElement, view: View): void {
  const left = pen.x(view.west);
  const top = (row: number) => Math.round(pen.y(view.north - ((view.north - view.south) * row) / view.rows));
  pen.ink.imageSmoothingEnabled = false;
  for (let row = 0; row < view.rows; row++) {
    pen.ink.drawImage(image, 0, row, view.columns, 1, left, top(row), pen.x(view.east) - left, top(row + 1) - top(row));
  }
}

export function paintPicture(pen: Pen, picture: Picture): void {
  const colours = picture.providers.map(colourOf);
  for (const track of picture.tracks) {
    pen.line(track.points);
    pen.paint(colours[track.provider]!, 0, 0.45);
  }
  for (const shape of picture.shapes) {
    const dot = pen.outline(shape);
    if (shape.kind !== "reservation") pen.paint(shape.kind === "hazard" ? amber : red, 0.28, 1, dot ? 4 : 1.5);
    else if (dot) pen.paint(colours[shape.provider]!, shape.flying ? 1 : 0.5, 0);
    else pen.paint(colours[shape.provider]!, shape.flying ? 0.35 : 0.12, shape.flying ? 1 : 0.6);
  }
  for (const { points: [lng = 0, lat = 0] } of picture.shapes.filter((shape) => shape.kind === "hazard")) {
    pen.ink.beginPath();
    pen.ink.arc(...pen.at(lng, lat), 13, 0, 2 * Math.PI); // A ring, to catch the eye at any zoom.
    pen.paint(amber, 0, 0.8, 1.5);
  }
  for (const { point, to, done } of picture.handoffs) {
    const [x, y] = pen.at(...point);
    pen.ink.beginPath();
    for (const [dx, dy] of [[0, -6], [6, 0], [0, 6], [-6, 0]] as const) pen.ink.lineTo(x + dx, y + dy);
    pen.ink.closePath();
    pen.paint(colours[to]!, done ? 1 : 0, 1, 1.5);
  }
}

/** Volumes that stand out from the picture, at all their times: a selection, a plan or its conflicts. */
export interface Mark {
  volumes: Volume[];
  colour: string;
}

/** Something that is in a flight's way keeps the colour that it has on the map. */
export function markOf({ kind, provider, volumes }: Reservation): Mark {
  return { volumes, colour: { restriction: red, hazard: amber, reservation: colourOf(provider) }[kind] };
}

export function paintMark(pen: Pen, { volumes, colour }: Mark, shown: Filter): void {
  for (const volume of volumes) {
    const current = Date.parse(volume.start) < shown.until_ms && shown.from_ms < Date.parse(volume.end);
    pen.outline(outlineOf(volume));
    pen.paint(colour, current ? 0.3 : 0.08, current ? 1 : 0.75, current ? 2.5 : 1);
  }
}
