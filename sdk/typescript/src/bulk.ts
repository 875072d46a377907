// Splits many drones' reports into requests, and sends again those that are turned away.

import { encode, needsBasis, worthRepeating } from "./calls.js";
import { OutcomeUnknown } from "./errors.js";
import type { ReportResult } from "./types.js";

const maxReports = 1000;
// How often a report is sent while only it is turned away. Its drone will soon have a newer one.
const reportRounds = 4;

type Send<R> = (reports: readonly R[]) => Promise<ReportResult[]>;

// A report that was shed would have changed nothing, so its drone's next one will do.
export const isTurnedAway = ({ status, error }: ReportResult) => worthRepeating(status) && error?.code !== "shed";

/** A report that cannot be prepared or encoded is refused alone, as a node would, so that one drone's NaN costs the others nothing. */
export async function inBulk<R>(reports: readonly R[], prepare: (report: R) => R | Promise<R>, send: Send<R>): Promise<ReportResult[]> {
  const prepared = await Promise.allSettled(reports.map(async (report) => prepare(JSON.parse(encode(report) ?? "") as R)));
  const results = (await inParts(prepared.flatMap((one) => (one.status === "fulfilled" ? [one.value] : [])), send)).values();
  const refusal = (reason: unknown) => ({ status: 400, error: { code: "invalid", message: String(reason) } });
  return prepared.map((one) => (one.status === "fulfilled" ? (results.next().value as ReportResult) : refusal(one.reason)));
}

async function inParts<R>(reports: readonly R[], send: Send<R>): Promise<ReportResult[]> {
  const parts = [];
  for (let first = 0; first < reports.length; first += maxReports) {
    parts.push(settle(reports.slice(first, first + maxReports), send, reportRounds));
  }
  const outcomes = await Promise.allSettled(parts);
  const failed = outcomes.find((part) => part.status === "rejected");
  if (failed && outcomes.some((part) => part.status === "fulfilled" || part.reason instanceof OutcomeUnknown)) {
    throw new OutcomeUnknown(`some of the reports may have been taken: ${String(failed.reason)}`, { cause: failed.reason });
  }
  return (await Promise.all(parts)).flat();
}

async function settle<R>(reports: readonly R[], send: Send<R>, rounds: number): Promise<ReportResult[]> {
  const results = await send(reports);
  const again = results.map((result) => result.status === needsBasis || isTurnedAway(result));
  if (rounds === 1 || !again.includes(true)) return results;
  const later = await settle(reports.filter((_, i) => again[i]), send, rounds - 1).catch(() => []); // Each keeps its last result.
  return results.map((result, i) => (again[i] && later.shift()) || result);
}
