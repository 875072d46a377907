// Starts the page. The pool's health needs no credential; everything else waits for one.

import { call, maxCredentialLength, poll, Refusal, signedIn, signIn, signOut, takeLinkCredential } from "./api";
import { followFilter, selectAt } from "./card";
import { byId, currentTab, field, showTab, update } from "./dom";
import { showFilter, startFilter } from "./filter";
import { showTroubles, startFlights } from "./flights";
import { clock } from "./format";
import { loadHealth } from "./health";
import { map, refreshSky, showLegend, startMap } from "./map";
import { dropOthersDraft, hasDraft, startPlan, suggestDeparture } from "./plan";
import { nameOf, now, pool, providerLabel } from "./pool";
import { showDrones, startPositions } from "./positions";
import { loadRates, noteChanges } from "./rates";
import { addWaypoint } from "./route";
import { startShift } from "./shift";
import { startStops } from "./stops";
import type { Session } from "./types";
import { hasUnanswered, recallWrites } from "./unanswered";

let refreshFlights = () => {};
let refreshPlan = () => {};

function enableTabs(enabled: boolean): void {
  for (const id of ["tab-flights", "tab-plan"]) byId<HTMLButtonElement>(id).disabled = !enabled;
}

function askForCredential(problem = ""): void {
  const form = byId<HTMLFormElement>("sign-in");
  if (!form.hidden) return; // A refused credential is tried at each poll, and its error must not replace a later one.
  update("sign-in-problem", problem);
  form.hidden = false;
  byId("sign-out").hidden = true;
  form.onsubmit = (event) => {
    event.preventDefault();
    const token = field(form, "token").value.trim();
    if (token.length > maxCredentialLength) update("sign-in-problem", "That is too long to be a credential. Paste the credential alone.");
    else if (token === "") update("sign-in-problem", "That is only spaces. Paste a credential.");
    else signIn(token);
  };
  showTab("pool");
  field(form, "token").focus();
}

/** Takes all that the last credential could read off the page. */
function startAfresh(): void {
  document.body.hidden = true;
  location.reload();
}

function startWork(): void {
  byId("sign-in").hidden = byId("waiting").hidden = true;
  byId("sign-out").hidden = false;
  enableTabs(true);
  dropOthersDraft();
  recallWrites(pool.session!.operator);
  startMap();
  startFilter((byUser) => {
    refreshSky();
    showDrones();
    if (byUser && followFilter()) refreshFlights();
  });
  showTab("flights");
  if (pool.session?.read_only) byId("tab-plan").hidden = true;
  else refreshPlan = startPlan();
  refreshFlights = startFlights();
  if (!pool.session?.read_only) startShift(refreshFlights);
  startStops();
  startPositions();
  const point = (at: L.LatLng) => (currentTab() === "plan" ? addWaypoint(at) : selectAt(at));
  map.on("click", ({ latlng }) => point(latlng));
  map.on("keypress", ({ originalEvent: { key, target } }) => key === "Enter" && target === map.getContainer() && point(map.getCenter()));
}

async function loadSession(): Promise<void> {
  const first = !pool.session;
  try {
    pool.session = await call<Session>("GET", "/console/session");
  } catch (error) {
    const refused = error instanceof Refusal && [401, 403].includes(error.status);
    byId("waiting").hidden = refused || !first;
    if (refused && first) askForCredential(`Sign in again: ${error.message}.`);
    else if (refused) startAfresh();
    else if (!first) showTroubles(undefined);
    return; // Any other failure shows in the pool's health.
  }
  if (first) startWork();
  showTroubles(pool.session.troubles);
  noteChanges(pool.session.changes);
  update("who", pool.health && providerLabel(pool.health.status.provider), ` · ${pool.session.operator.replace(/^@/, "")}`, pool.session.read_only && " · read-only");
}

function tick(): void {
  update("sign-in-title", "Sign in", pool.health && ` to ${nameOf(pool.health.status.provider)}`);
  update("clock", `${clock(now())} UTC`);
  showFilter();
  suggestDeparture();
}

takeLinkCredential();
window.onhashchange = () => takeLinkCredential() && location.reload();
window.onpageshow = ({ persisted }) => persisted && startAfresh(); // Back can bring a page whose user has signed out since.
byId("sign-out").hidden = !signedIn();
byId("sign-out").onclick = () => {
  const loss = hasDraft() ? "drop the flight that you were planning" : hasUnanswered() && "forget what has had no answer";
  if (!loss || confirm(`Sign out, and ${loss}?`)) signOut();
};
byId("pool-summary").onclick = () => showTab("pool");
for (const tab of ["flights", "plan", "pool"] as const) {
  byId(`tab-${tab}`).onclick = () => {
    showTab(tab);
    refreshFlights();
    refreshPlan();
    refreshSky();
  };
}
showTab("pool");
enableTabs(false);

await loadHealth();
tick();
setInterval(tick, 500);
poll(1000, async () => {
  await loadHealth();
  showLegend();
});
poll(2000, loadRates);
if (signedIn()) poll(2000, loadSession);
else askForCredential();
