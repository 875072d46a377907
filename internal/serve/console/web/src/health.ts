// The pool's health: the badge in the header, the alert over the map, and the Pool tab.

import { call } from "./api";
import { byId, facts, make, update } from "./dom";
import { count, listed } from "./format";
import { nameOf, pool, providerLabel, stateOf, troubleOf } from "./pool";
import type { Health, LogStatus, Upgrade } from "./types";

const tones = { agrees: "good", lagging: "warn", "not heard": "warn", silent: "bad", disagrees: "bad" };

function announce(tone: string, summary: string, alert: string): void {
  byId("pool-summary").className = `badge ${tone}`;
  update("pool-summary", summary);
  byId("alert").hidden = alert === "";
  update("alert", alert);
}

/** Says which of the provider's own nodes this one does not hear. Seats can agree without them, but credentials and flights' names need a majority. */
function ownNodesLost({ peers }: LogStatus): string | undefined {
  const lost = peers.filter((peer) => !peer.heard).map((peer) => peer.node);
  if (lost.length === 0) return undefined;
  return `${lost.length} of your provider's ${peers.length} nodes ${lost.length === 1 ? "is" : "are"} down, or cut off from this one: ${listed(lost)}.`;
}

function announceHealth({ status, pool: { agreed, assurance, providers } }: Health): void {
  const agreeing = providers.filter((p) => p.state === "agrees").length;
  const alarms = status.index.alarms.length + status.book.alarms.length;
  const alerts = providers.filter((p) => troubleOf(p.id)).map((p) => `${nameOf(p.id)} ${p.state === "silent" ? "is silent" : "signed a different index"}.`);
  const unheard = providers.filter((p) => stateOf(p.id) === "not heard").map((p) => nameOf(p.id));
  if (unheard.length > 0) alerts.push(`This node does not hear ${listed(unheard)}.`);
  const ownLost = ownNodesLost(status.book);
  const ownWait = status.book.waiting?.replace(/a majority of seats.*/, "a majority of your provider's nodes");
  // The node's own reason names only those that still have seats.
  const waiting = (unheard.length > 0 ? status.index.waiting?.replace(/; it does not hear.*/, "") : status.index.waiting) ?? ownWait ?? "its start";
  if (!status.ready) alerts.push(`This node cannot clear flights, and its map may be out of date. It is waiting for ${waiting}.`);
  else if (assurance === "majority") alerts.push("The pool is still clearing flights, but with only a majority: too few providers are voting to certify them.");
  else if (alerts.length > 0 && agreeing > 0) alerts.push("The pool is still clearing flights.");
  const summary = !status.ready || agreeing === 0 ? "Agreement not known" : agreed ? `All ${providers.length} providers agree` : `${agreeing} of ${providers.length} providers agree`;
  const cautions = [ownLost && "nodes down", alarms > 0 && "alarms"].filter(Boolean);
  const tone = alerts.length > 0 ? "bad" : agreed && cautions.length === 0 ? "good" : "warn";
  announce(tone, [summary, ...cautions].join(" · "), (ownLost && !status.ready ? [ownLost, ...alerts] : alerts).join(" "));
}

function showProviders({ pool: { providers, checkpoint, assurance, spread, unspread }, status }: Health): void {
  const rows = providers.map((p) =>
    make("tr", troubleOf(p.id) ? "down" : "",
      make("td", "", providerLabel(p.id), make("small", "", p.seat, p.zone !== undefined && ` · ${p.zone}`, p.leads && make("b", "good", " · leads"))),
      make("td", "", p.behind === null ? "–" : count(p.behind)),
      make("td", "", make("span", `badge ${tones[stateOf(p.id) ?? p.state]}`, stateOf(p.id))),
    ),
  );
  const alarms = [...status.index.alarms, ...status.book.alarms];
  const ownLost = ownNodesLost(status.book);
  update("pool-providers",
    ownLost !== undefined && make("p", "warn", ownLost),
    ...alarms.map((alarm) => make("div", "card", make("h3", "bad", `Alarm: ${alarm.kind} ${nameOf(alarm.party ?? "")}`), alarm.message)),
    make("h2", "", "Providers"),
    make("table", "", make("tr", "", ...["Provider and seat", "Entries behind", "Checkpoint"].map((title) => make("th", "", title))), ...rows),
    make("p", "quiet", checkpoint ? `Last checkpoint: entry ${count(checkpoint.index)}, hash ${checkpoint.hash.slice(0, 8)}, ${Math.round(checkpoint.age_s)} s ago.` : "There is no checkpoint yet."),
    assurance === "certified" && make("p", "quiet", "New clearances are certified."),
    assurance === "majority" && make("p", "warn", `New clearances have only a majority. ${count(status.index.commit - status.index.certified)} entries wait to be certified.`),
    ...providers.filter((p) => p.remedy).map((p) => make("p", "warn", "Your seat waits for a silent node. Start that node, or have your administrator run ", make("code", "", p.remedy))),
    spread && make("p", "quiet", "The seats are spread: the pool outlasts the loss of any one zone."),
    unspread !== undefined && make("p", "warn", `The seats are not spread: ${unspread}.`),
    !status.index.voter && make("p", "quiet", "This node is a mirror, so it cannot see how far behind most seats are."),
  );
}

/** Lists the pool's nodes by the program that they run. */
function releases({ pool_version, waiting, nodes }: Upgrade): HTMLElement {
  const byProgram = new Map<string, string[]>();
  for (const { node, release, runs_up_to } of nodes) {
    const program = release ? `${release}, up to version ${runs_up_to}` : "Not heard of";
    byProgram.set(program, [...(byProgram.get(program) ?? []), node]);
  }
  return make("div", "",
    make("h2", "", "Releases"),
    make("p", waiting ? "warn" : "quiet", `The pool is in version ${pool_version}. ${waiting ?? ""}`),
    ...[...byProgram].map(([program, names]) => make("p", "", make("b", "", program), make("br", ""), names.join(", "))),
  );
}

function showNode({ status: { node, version, index, book, upgrade } }: Health): void {
  const describe = (log: LogStatus) => `${log.leader === node ? "leader" : log.voter ? "seat" : "mirror"}, term ${log.term}, at entry ${count(log.applied)}`;
  const unheard = book.peers.filter((peer) => !peer.heard).map((peer) => peer.node);
  update("pool-node", make("h2", "", "This node"), facts(
    ["Name", node],
    ["Version", version],
    ["Index", describe(index)],
    ["Book", describe(book)],
    unheard.length > 0 && ["Not heard", make("span", "bad", unheard.join(", "))],
  ), upgrade && releases(upgrade));
}

export async function loadHealth(): Promise<void> {
  const health = await call<Health>("GET", "/console/health").catch(() => undefined);
  byId("pool").style.opacity = health ? "1" : "0.4";
  if (!health) {
    const node = pool.health?.status.node ?? "This node";
    return announce("bad", "No answer", `${node} does not answer, so this page is out of date. Open the console at another of your provider's nodes.`);
  }
  pool.health = health;
  // The delay of one answer is no reason to move the clock.
  if (Math.abs(health.now_ms - Date.now() - pool.clockAheadMs) > 1500) pool.clockAheadMs = health.now_ms - Date.now();
  announceHealth(health);
  showProviders(health);
  showNode(health);
}
