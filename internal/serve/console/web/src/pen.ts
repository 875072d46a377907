// Drawing longitudes and latitudes on a canvas that covers part of the map.

import type { Outline, Volume } from "./types";

const radians = Math.PI / 180;
const equatorM = 40_075_017;
/** An outline smaller than this would be too small to see, and is drawn as a dot. */
const dotPixels = 5;
/** An edge is the shortest line on the globe, which the map shows as a curve once it is this long. */
const straightDegrees = 0.05;

export const outlineOf = (v: Volume): Outline => ({ points: v.circle?.center ?? v.polygon?.flat() ?? [], radius_m: v.circle?.radius_m });

function toSpace(lng: number, lat: number): [number, number, number] {
  const cos = Math.cos(lat * radians);
  return [cos * Math.cos(lng * radians), cos * Math.sin(lng * radians), Math.sin(lat * radians)];
}

export class Pen {
  readonly ink: CanvasRenderingContext2D;
  private readonly worldPixels: number;
  private readonly origin: L.Point;
  private readonly middleLng: number;

  constructor(canvas: HTMLCanvasElement, map: L.Map, bounds: L.LatLngBounds) {
    this.worldPixels = 256 * 2 ** map.getZoom();
    this.origin = map.project(bounds.getNorthWest());
    this.middleLng = bounds.getCenter().lng;
    const size = map.project(bounds.getSouthEast()).subtract(this.origin);
    canvas.width = size.x * devicePixelRatio;
    canvas.height = size.y * devicePixelRatio;
    this.ink = canvas.getContext("2d")!;
    this.ink.scale(devicePixelRatio, devicePixelRatio);
  }

  x(lng: number): number {
    return (lng / 360 + 0.5) * this.worldPixels - this.origin.x;
  }

  y(lat: number): number {
    return (0.5 - Math.asinh(Math.tan(lat * radians)) / (2 * Math.PI)) * this.worldPixels - this.origin.y;
  }

  /** The copy of a position that is nearest a longitude, so that the antimeridian is no seam. */
  at(lng: number, lat: number, near = this.middleLng): [number, number] {
    return [this.x(lng + 360 * Math.round((near - lng) / 360)), this.y(lat)];
  }

  /** Starts a path through points. */
  line(points: number[]): void {
    const near = points[0]! + 360 * Math.round((this.middleLng - points[0]!) / 360);
    this.ink.beginPath();
    for (let i = 0; i < points.length; i += 2) {
      if (i > 0) this.bow(points[i - 2]!, points[i - 1]!, points[i]!, points[i + 1]!, near);
      this.ink.lineTo(...this.at(points[i]!, points[i + 1]!, near));
    }
  }

  private bow(lng0: number, lat0: number, lng1: number, lat1: number, near: number): void {
    const steps = Math.min(64, Math.ceil(Math.hypot(lng1 - lng0, lat1 - lat0) / straightDegrees));
    for (let step = 1; step < steps; step++) {
      const to = toSpace(lng1, lat1);
      const [x, y, z] = toSpace(lng0, lat0).map((from, k) => from + ((to[k]! - from) * step) / steps) as typeof to;
      this.ink.lineTo(...this.at(Math.atan2(y, x) / radians, Math.atan2(z, Math.hypot(x, y)) / radians, near));
    }
  }

  /** Starts a path round an outline, and says whether a dot stands for it. */
  outline({ points, radius_m = 0 }: Outline): boolean {
    const [lng = 0, lat = 0] = points;
    const pixelsPerDegree = this.worldPixels / 360;
    const stretch = 1 / Math.cos(lat * radians);
    const radius = (radius_m / equatorM) * this.worldPixels * stretch;
    let reach = 2 * radius;
    for (let i = 2; i < points.length; i += 2) {
      reach = Math.max(reach, Math.hypot(points[i]! - lng, (points[i + 1]! - lat) * stretch) * pixelsPerDegree);
    }
    if (radius_m === 0 && reach >= dotPixels) {
      this.line([...points, lng, lat]);
      this.ink.closePath();
    } else {
      this.ink.beginPath();
      this.ink.arc(...this.at(lng, lat), Math.max(radius, dotPixels / 2), 0, 2 * Math.PI);
    }
    return reach < dotPixels;
  }

  /** Fills and strokes the path. */
  paint(colour: string, fillAlpha: number, strokeAlpha: number, width = 1): void {
    const { ink } = this;
    ink.fillStyle = ink.strokeStyle = colour;
    ink.lineWidth = width;
    if ((ink.globalAlpha = fillAlpha) > 0) ink.fill();
    if ((ink.globalAlpha = strokeAlpha) > 0) ink.stroke();
    ink.globalAlpha = 1;
  }
}
