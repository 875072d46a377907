// Calls to the node that served the page, and the credential that goes with them.

import { memberOf } from "./details";
import type { Flight, Reservation } from "./types";
import { callOf } from "./unanswered";

const storageKey = "airpact-credential";
const answerWithinMs = 6000;
const basisHeader = "Airpact-Basis";
const needsBasis = 425;
/** No credential or login's token is longer. */
export const maxCredentialLength = 8 << 10;

/** An answer other than success. Status 0 means that none came. */
export class Refusal extends Error {
  constructor(readonly status: number, message: string, readonly field = "") {
    super(message);
  }
}

/** Whether an error shows that its call changed nothing. After any other, the outcome is unknown. */
export const isRefused = (error: unknown): error is Refusal => error instanceof Refusal && Math.floor(error.status / 100) === 4 && error.status !== 429;

export const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));

export const signedIn = () => sessionStorage.getItem(storageKey) !== null;

/** What no header can carry becomes a credential that the node refuses, so that the fault is seen to be the credential's. */
const keep = (token: string) => sessionStorage.setItem(storageKey, token.trim().slice(0, maxCredentialLength + 1).replace(/[^!-~]/g, "?"));

/** Keeps a credential for this tab. The page starts afresh, so nothing of the last user's stays on it. */
export function signIn(token: string): void {
  keep(token);
  location.reload();
}

/** Forgets the credential, and the draft with it. */
export function signOut(): void {
  sessionStorage.clear();
  location.reload();
}

/** Takes a credential from the link's fragment, which no server sees, and clears it from the address bar. */
export function takeLinkCredential(): boolean {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  keep(token);
  history.replaceState(null, "", location.pathname);
  return true;
}

/** Whether a node gave an answer. A gateway's says nothing of what a node did, whatever its status. */
const fromNode = (response: Response) => response.headers.has("Airpact-Answer");

/** These settle earlier tries too. Any other refusal only turns one try away at the door. */
const verdicts = [404, 409, 410, 412, 428];

/**
 * Sends a write with a basis, which shows how old it is. So a try that a proxy holds up cannot land after a later verdict.
 * The first try states 0, and only fetches one.
 */
async function fetchWithBasis(path: string, options: RequestInit): Promise<Response> {
  const named = callOf(JSON.stringify([options.method, path, new Headers(options.headers).get("If-Match"), options.body]));
  for (let basis = "0"; ; ) {
    const name = named.nameFor(basis === "0" ? undefined : basis);
    const response = await fetch(path, { ...options, headers: { ...options.headers, ...name, [basisHeader]: basis } });
    if (!fromNode(response)) return response;
    // The credential was good a moment ago, when a load balancer may have sent this try to another node.
    if (basis !== "0" && [401, 403].includes(response.status) && !response.headers.has(basisHeader)) {
      throw new Refusal(0, "Your credential has just stopped working.");
    }
    if (response.ok || verdicts.includes(response.status)) named.settle();
    if (response.status !== needsBasis) return response;
    await response.text();
    basis = response.headers.get(basisHeader) ?? "0";
  }
}

/** The body is JSON text. With a token, the call is refused unless that is still the flight's. */
export async function callForText(method: string, path: string, body?: string, token?: string): Promise<string> {
  let response: Response;
  let text: string;
  const writes = method !== "GET" && [flightPath(""), "/v1/shifts/", "/v1/ground-stops/"].some((start) => path.startsWith(start));
  try {
    response = await (writes ? fetchWithBasis : fetch)(path, {
      method,
      headers: {
        ...(signedIn() && { Authorization: `Bearer ${sessionStorage.getItem(storageKey)}` }),
        ...(token && { "If-Match": `"${token}"` }),
      },
      body,
      cache: "no-store",
      signal: AbortSignal.timeout(answerWithinMs),
    });
    text = await response.text();
  } catch (error) {
    throw error instanceof Refusal ? error : new Refusal(0, "This node does not answer.");
  }
  if (!fromNode(response)) throw new Refusal(0, "This node does not answer.");
  if (response.ok) return text;
  // The API's words for an outage tell a program how to try again.
  if (response.status >= 502) throw new Refusal(response.status, "This node cannot get an answer from the pool just now.");
  const problem = response.headers.get("Content-Type") === "application/json" ? JSON.parse(text).error : undefined;
  throw new Refusal(response.status, problem?.message ?? response.statusText, problem?.field);
}

export const call = async <T>(method: string, path: string, body?: unknown): Promise<T> => JSON.parse(await callForText(method, path, JSON.stringify(body)));

/** Asks for an answer's heights above sea level, which is how the page shows them all. */
export const bySeaLevel = "above=sea_level";

export const flightPath = (id: string) => `/v1/flights/${encodeURIComponent(id)}`;

export async function readFlight(id: string, query = bySeaLevel): Promise<Flight> {
  const text = await callForText("GET", `${flightPath(id)}?${query}`);
  return { ...JSON.parse(text), detailsText: memberOf(text, "details") };
}

export const readReservation = (id: string) => call<Reservation>("GET", `/v1/reservations/${id}?${bySeaLevel}`);

/**
 * Runs a task now and then every so often while the page is visible. The function
 * returned asks for a run at once. Runs never overlap, and requests made during one become one more.
 */
export function poll(everyMs: number, task: () => Promise<void>): () => void {
  let running = false;
  let wanted = false;
  let timer = 0;
  const run = async () => {
    wanted = true;
    if (running) return;
    clearTimeout(timer);
    running = true;
    while (wanted) {
      wanted = false;
      if (!document.hidden) await task().catch(reportError);
    }
    running = false;
    timer = setTimeout(run, everyMs);
  };
  document.addEventListener("visibilitychange", run);
  void run();
  return run;
}
