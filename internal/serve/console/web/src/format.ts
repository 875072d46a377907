// Numbers and times for people. Every time on the page is UTC.

import { now } from "./pool";
import type { Volume } from "./types";

export const iso = (ms: number) => new Date(ms).toISOString();

/** The time of day, with the date unless it is today's. */
export function clock(ms: number): string {
  const [date, time = ""] = iso(ms).split("T");
  return (iso(now()).startsWith(`${date}T`) ? "" : `${date} `) + time.slice(0, 8);
}

export const count = (n: number) => n.toLocaleString("en");

export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export const listed = (items: string[]) => new Intl.ListFormat("en-GB").format(items);

export function duration(seconds: number): string {
  const whole = Math.ceil(seconds);
  const parts = [[Math.floor(whole / 3600), "h"], [Math.floor(whole / 60) % 60, "min"], [whole % 60, "s"]];
  return parts.filter(([n]) => n).flat().join(" ") || "0 s";
}

type Timed = { start: string; end: string };

export const startOf = (spans: Timed[]) => spans.reduce((first, span) => Math.min(first, Date.parse(span.start)), Infinity);

export const endOf = (spans: Timed[]) => spans.reduce((last, span) => Math.max(last, Date.parse(span.end)), 0);

/** The end that a permanent restriction shows. */
const noEnd = Date.UTC(9999, 0);

export function times(spans: Timed[]): string {
  const [start, end] = [startOf(spans), endOf(spans)];
  return end < noEnd ? `${clock(start)} to ${clock(end)}` : `${start > now() ? `from ${clock(start)} ` : ""}until it is lifted`;
}

/** A volume that is thinner than the doubt about sea level is not given above it. */
export function altitudes(volumes: Volume[]): string {
  const [thin, others] = [volumes.filter((v) => v.above === "ellipsoid"), volumes.filter((v) => v.above !== "ellipsoid")];
  return [others.length > 0 && altitudesAbove("sea level", others), thin.length > 0 && altitudesAbove("the ellipsoid", thin)].filter(Boolean).join(", and ");
}

function altitudesAbove(surface: string, volumes: Volume[]): string {
  const [floor, ceiling] = [Math.round(Math.min(...volumes.map((v) => v.floor_m))), Math.round(Math.max(...volumes.map((v) => v.ceiling_m)))];
  const hasFloor = floor > -900, hasCeiling = ceiling < 29_000; // Only a restriction reaches further.
  if (hasFloor && hasCeiling) return `${floor} to ${ceiling} m above ${surface}`;
  return hasFloor ? `from ${floor} m above ${surface}` : hasCeiling ? `up to ${ceiling} m above ${surface}` : "every height";
}

/** A waypoint as the API gives it, with its latitude first. */
export const placeOf = ([lng, lat, height]: number[]) => `${lat?.toFixed(7)}, ${lng?.toFixed(7)}${height === undefined ? "" : `, at ${Number(height.toFixed(1))} m`}`;
