// Rates and waits, from the change in the node's Prometheus counters.

import { callForText } from "./api";
import { make, update } from "./dom";
import { pool } from "./pool";

/** How many readings, two seconds apart, a rate spans, and how many the chart keeps. */
const windowReadings = 6;
const chartReadings = 60;

const routes: Record<string, string> = {
  Filings: "PUT /v1/flights/{id}",
  Checks: "POST /v1/check",
  Queries: "POST /v1/query",
  Positions: "POST /v1/flights/{id}/positions",
};

interface Reading {
  atMs: number;
  /** Each series, by its name and labels as Prometheus writes them. */
  series: Map<string, number>;
}

const readings: Reading[] = [];
const changes: { atMs: number; total: number; perS: number }[] = [];

async function read(): Promise<Reading> {
  const lines = (await callForText("GET", "/metrics")).matchAll(/^(airpact_http_.*) (\S+)$/gm);
  return { atMs: Date.now(), series: new Map([...lines].map(([, name = "", value]) => [name, Number(value)])) };
}

/** How much each series that starts with prefix has grown in the window. */
function growth(prefix: string): [string, number][] {
  const series = [...(readings.at(-1)?.series ?? [])].filter(([name]) => name.startsWith(prefix));
  return series.map(([name, value]) => [name.slice(prefix.length), Math.max(0, value - (readings[0]?.series.get(name) ?? 0))]);
}

function routeRow(title: string, route: string, seconds: number): HTMLElement {
  const buckets = growth(`airpact_http_wait_seconds_bucket{route="${route}",le="`);
  const total = buckets.at(-1)?.[1] ?? 0;
  const wait = (share: number) => {
    const bound = parseFloat(buckets.find(([, n]) => n >= share * total)?.[0] ?? "");
    return total === 0 ? "–" : Number.isNaN(bound) ? "over 5 s" : `≤ ${bound * 1000} ms`;
  };
  const failed = growth(`airpact_http_answers_total{route="${route}",status="`).reduce((sum, [status, n]) => sum + (/^(429|5)/.test(status) ? n : 0), 0);
  return make("tr", "", ...[title, (total / seconds).toFixed(1), wait(0.5), wait(0.99)].map((text) => make("td", "", text)), make("td", failed > 0 ? "bad" : "", String(failed)));
}

function chart(): HTMLElement {
  const highest = Math.max(1, ...changes.map((c) => c.perS));
  return make("div", "bars", ...changes.map(({ perS }) => {
    const bar = make("i", "");
    bar.style.height = `${Math.round((100 * perS) / highest)}%`;
    return bar;
  }));
}

/** Notes how many changes the whole pool's index has had. */
export function noteChanges(total: number): void {
  const [last, atMs] = [changes.at(-1), Date.now()];
  changes.push({ atMs, total, perS: last ? (1000 * Math.max(0, total - last.total)) / (atMs - last.atMs) : 0 });
  changes.splice(0, changes.length - chartReadings);
}

export async function loadRates(): Promise<void> {
  const reading = await read().catch(() => undefined);
  if (!reading) return;
  readings.push(reading);
  readings.splice(0, readings.length - windowReadings);
  const seconds = Math.max(1, (reading.atMs - readings[0]!.atMs) / 1000);
  const volumes = pool.session?.providers.reduce((sum, p) => sum + p.volumes, 0);
  update("pool-rates",
    volumes !== undefined && make("div", "", make("h2", "", "The whole pool"), chart(),
      make("p", "quiet", `${(changes.at(-1)?.perS ?? 0).toFixed(1)} changes a second · ${volumes.toLocaleString("en")} live volumes`)),
    make("h2", "", `Requests here, in the last ${Math.round(seconds)} s`),
    make("table", "",
      make("tr", "", ...["", "A second", "Median", "99%", "Failed"].map((title) => make("th", "", title))),
      ...Object.entries(routes).map(([title, route]) => routeRow(title, route, seconds)),
    ),
  );
}
