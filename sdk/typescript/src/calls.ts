// Sends one call to one node after another, so that it never applies twice and no try of it lands late.

import { ApiError, OutcomeUnknown, Refused, Unreachable } from "./errors.js";
import { attemptMs, type Node, Nodes, sleep } from "./nodes.js";
import { Turns } from "./turns.js";
import type { Obstacles } from "./types.js";

export const needsBasis = 425;
// These settle earlier tries too. Any other refusal only turns one try away at the door.
const verdicts = [404, 409, 410, 412, 428];
const postsThatRead = ["/v1/query", "/v1/check", "/v1/route", "/v1/history"];
// This is well within the ten seconds for which the pool honours a basis.
const basisLifeMs = 5000;
export const firstPauseMs = 25;
export const longestPauseMs = 2000;
// A try's time starts afresh with each so many bytes of its answer, or a full page would never cross a thin link.
const stepBytes = 64 << 10;

export const worthRepeating = (status: number) => status === 429 || status >= 500;

export function encode(body: unknown): string | undefined {
  return JSON.stringify(body, (name, value: unknown) => {
    // It would be sent as null, which means "not given".
    if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`${name}: ${value} is not a finite number`);
    if (typeof value === "string" && /\p{Surrogate}/u.test(value)) throw new TypeError(`${name}: it has half of a character`);
    return value;
  });
}

export interface Call {
  method: string;
  path: string;
  body?: unknown;
  params?: Record<string, string>;
  headers?: Record<string, string>;
  /** Is sent in place of the client's credential. */
  bearer?: string;
  streams?: boolean;
  signal?: AbortSignal;
}

/** Names the calls among which a call waits its turn, so that no burst of one kind holds up another. */
function lineOf({ method, path: whole, body, headers, streams }: Call) {
  const path = whole.replace(/\?.*/, ""), hasPriority = method === "PUT" && Boolean((body as { priority?: number } | undefined)?.priority);
  if (hasPriority || path.endsWith("/declare") || (method !== "GET" && path.startsWith("/v1/restrictions/"))) return "emergencies";
  if (streams || /\/positions(\/passes)?$/.test(path)) return "reports";
  if (headers?.["If-Match"] !== undefined || method === "DELETE" || path.endsWith("/end")) return "changes";
  return "others";
}

/** Says whether a node may rightly take minutes over a call. */
const isLasting = ({ path }: Call) => path.startsWith("/v1/geozones/");

/** A node's answer. `text` is its body, unless that is a stream, which lasts until `connection` is aborted. */
export interface Answer {
  response: Response;
  text: string;
  node: Node;
  connection: AbortController;
}

/** What the tries of one call share. */
class Tries {
  readonly writes: boolean;
  readonly body: string | undefined;
  readonly headers: Headers;
  unknown = false;

  constructor(readonly call: Call) {
    this.writes = call.method !== "GET" && !postsThatRead.includes(call.path);
    this.body = encode(call.body);
    this.headers = new Headers(call.headers);
    if (this.body !== undefined) this.headers.set("Content-Type", "application/json");
    if (this.writes) this.headers.set("Airpact-Call", crypto.randomUUID());
  }

  /** Dates a try. The first is marked as a repeat too, since a load balancer may send it twice. */
  state(basis: bigint): void {
    this.headers.set("Airpact-Basis", String(basis));
    const mayLand = basis !== 0n;
    if (mayLand && !this.headers.has("Airpact-Repeats")) this.headers.set("Airpact-Repeats", String(basis));
  }

  /**
   * Says whether the latest try was turned away, unread, although its basis shows that the caller had access a moment ago.
   * A load balancer may have sent it to another node before the credential was revoked.
   */
  lostAccess({ status, headers }: Response): boolean {
    const couldLand = (this.headers.get("Airpact-Basis") ?? "0") !== "0";
    return couldLand && [401, 403].includes(status) && !headers.has("Airpact-Basis");
  }

  noteUnanswered(): void {
    this.unknown = this.writes;
  }
}

/** The calls whose outcomes are unknown, by their errors. */
const unsettled = new WeakMap<OutcomeUnknown, Tries>();

const fromNode = ({ headers }: Response) => headers.has("Airpact-Answer");

/** The newest place in the pool's log that an answer has named. */
class Basis {
  #value = 0n;
  #heard = -Infinity;

  get(): bigint {
    return performance.now() - this.#heard < basisLifeMs ? this.#value : 0n;
  }

  learn({ headers, status }: Response, stated: bigint): boolean {
    const given = headers.get("Airpact-Basis") ?? "";
    if (!/^\d+$/.test(given)) return false;
    // After a fork, the basis that will do may be lower than the one that was refused.
    const refused = status === needsBasis && stated === this.#value;
    if (refused || BigInt(given) > this.get()) [this.#value, this.#heard] = [BigInt(given), performance.now()];
    return true;
  }
}

/** Reads an answer's body, and calls `onStep` for each stepBytes of it. */
async function readText({ body }: Response, onStep: () => void): Promise<string> {
  const reader = (body as ReadableStream<Uint8Array> | null)?.getReader(), decoder = new TextDecoder();
  let text = "", sinceStep = 0;
  for (let part; (part = (await reader?.read())?.value); sinceStep %= stepBytes) {
    text += decoder.decode(part, { stream: true });
    if ((sinceStep += part.length) >= stepBytes) onStep();
  }
  return text + decoder.decode();
}

/** Returns an ApiError only if the answer is a node's. A proxy's says nothing of what a node did. */
function errorOf({ response: { status, headers }, text }: Answer): Error {
  let body: Obstacles | null = null;
  try {
    body = JSON.parse(text) as Obstacles | null;
  } catch {
    // It is not a node's.
  }
  if (!body?.error?.code) return new Error(`something other than a node answered ${status}`);
  const requestId = headers.get("X-Request-Id");
  return status === 409 ? new Refused(body.error, requestId, body) : new ApiError(status, body.error, requestId);
}

/** The token's function has failed, as when its issuer is down. So this try was not sent. */
class NoToken extends Error {}

/** Returns the code with which Node.js says why a fetch failed. Other runtimes give none. */
const codeOf = (error: unknown) => (error as { cause?: { code?: string } } | undefined)?.cause?.code ?? "";
const isUntrusted = (error: unknown) => /CERT|UNABLE_TO_VERIFY/.test(codeOf(error));
const wasNeverSent = (error: unknown) => error instanceof NoToken || isUntrusted(error) || ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN"].includes(codeOf(error));

/** Has a signal abort a connection too, until the returned function is called. */
export function tie(signal: AbortSignal | undefined, connection: AbortController): () => void {
  const abort = () => connection.abort(signal?.reason);
  signal?.addEventListener("abort", abort);
  if (signal?.aborted) abort();
  return () => signal?.removeEventListener("abort", abort);
}

export class Caller {
  readonly nodes: Nodes;
  readonly #basis = new Basis();
  readonly #turns = { emergencies: new Turns(), reports: new Turns(), changes: new Turns(), others: new Turns() };
  #lastVerdict = -Infinity;

  constructor(
    urls: readonly string[],
    private readonly token: () => string | Promise<string>,
    private readonly retryForMs: number,
    private readonly fetch: typeof globalThis.fetch,
  ) {
    this.nodes = new Nodes(urls, fetch);
  }

  /** Returns a successful answer. */
  async send(call: Call): Promise<Answer> {
    return this.#settle(new Tries(call));
  }

  /** Sends a call again under its first name. */
  async repeat(unknown: OutcomeUnknown): Promise<Answer> {
    const tries = unsettled.get(unknown);
    if (!tries) throw new TypeError("this error is not of one call, so there is none to repeat");
    return this.#settle(tries);
  }

  async #settle(tries: Tries): Promise<Answer> {
    const { call } = tries, asked = performance.now();
    // A wait behind calls that are getting through costs a call none of its time. One behind an outage does.
    const persist = () => this.#persist(tries, Math.max(asked, this.#lastVerdict) + this.retryForMs);
    const outcome = await this.#turns[lineOf(call)].take(persist, call.signal);
    if ("response" in outcome) return outcome;
    const { cause } = outcome;
    if (cause instanceof ApiError && (verdicts.includes(cause.status) || !tries.unknown)) throw cause;
    const error = new (tries.unknown ? OutcomeUnknown : Unreachable)(`${call.method} ${call.path}: ${String(cause)} ${codeOf(cause)}`.trim(), { cause });
    if (tries.unknown) unsettled.set(error, tries);
    throw error;
  }

  async #persist(tries: Tries, until: number): Promise<Answer | { cause: unknown }> {
    let sparedMs = 0;
    const { signal, streams = false } = tries.call;
    let cause: unknown, mayMend = false;
    for (let pause = firstPauseMs; ; pause = Math.min(2 * pause, longestPauseMs)) {
      for (const node of this.nodes.inOrder(streams)) {
        const began = performance.now();
        try {
          await this.#authorize(tries);
          const answer = await this.#attempt(tries, node), { ok, status, headers } = answer.response;
          const isNodes = fromNode(answer.response);
          // A load balancer may have sent this try to two nodes, so even a 503 or a 429 speaks only for the last.
          if (!isNodes || worthRepeating(status) || tries.lostAccess(answer.response)) tries.noteUnanswered();
          if (isNodes && !worthRepeating(status)) {
            this.#lastVerdict = performance.now();
            return ok ? answer : { cause: errorOf(answer) };
          }
          cause = errorOf(answer);
          mayMend ||= ok || worthRepeating(status); // Waiting does not mend a gateway's refusal.
          pause = Math.max(pause, 1000 * Number(headers.get("Retry-After")) || 0);
        } catch (error) {
          signal?.throwIfAborted();
          cause = error;
          if (!wasNeverSent(error)) tries.noteUnanswered();
          mayMend ||= !isUntrusted(error);
        }
        node.shun();
        // An import that is cut late, at a node that lives, must still have time for a repeat.
        const lives = performance.now() - node.heard < attemptMs / 2;
        if (isLasting(tries.call) && this.retryForMs > 0 && lives) sparedMs = Math.max(sparedMs, performance.now() - began - attemptMs);
        if (performance.now() >= until + sparedMs) return { cause };
      }
      if (!mayMend) return { cause }; // Waiting will help at no node.
      // The random part keeps refused clients from returning in step.
      await sleep(Math.min(pause * (1 + Math.random() / 4), until + sparedMs - performance.now()), signal);
    }
  }

  async #authorize({ call, headers }: Tries): Promise<void> {
    const over = new AbortController(), untie = tie(call.signal, over);
    const tooLate = async () => {
      await sleep(attemptMs, over.signal);
      throw new Error(`no token came in ${attemptMs} ms`);
    };
    try {
      headers.set("Authorization", `Bearer ${(await Promise.race([call.bearer ?? this.token(), tooLate()])).trim()}`);
    } catch (error) {
      throw new NoToken("there is no token that can be sent", { cause: error });
    } finally {
      over.abort();
      untie();
    }
  }

  async #attempt(tries: Tries, node: Node): Promise<Answer> {
    const connection = new AbortController(), untie = tie(tries.call.signal, connection);
    node.calls++;
    try {
      // A slow node may take seconds to say that it needs a basis, so the time then starts afresh, once.
      const timed = <T>(work: (renew: () => void) => Promise<T>) => this.nodes.within(attemptMs, connection, node, work, isLasting(tries.call));
      return (await timed((renew) => this.#askOnce(tries, node, connection, renew))) ?? (await timed((renew) => this.#ask(tries, node, connection, renew)));
    } finally {
      node.calls--;
      untie();
    }
  }

  /** Asks one node, and again for as long as it needs a newer basis. */
  async #ask(tries: Tries, node: Node, connection: AbortController, renew: () => void): Promise<Answer> {
    for (;;) {
      const answer = await this.#askOnce(tries, node, connection, renew);
      if (answer) return answer;
    }
  }

  /** Gives nothing if the node has given a newer basis to ask with. */
  async #askOnce(tries: Tries, node: Node, connection: AbortController, renew: () => void): Promise<Answer | undefined> {
    const { call, writes, headers, body } = tries;
    const url = new URL(node.url + call.path), basis = this.#basis.get();
    for (const [name, value] of Object.entries(call.params ?? {})) url.searchParams.set(name, value);
    if (writes) tries.state(basis);
    const response = await this.fetch(url, { method: call.method, headers, body, signal: connection.signal, redirect: "manual" });
    if (!fromNode(response)) {
      await response.body?.cancel();
      return { response, text: "", node, connection }; // Its body could pass for a verdict.
    }
    const onStep = () => {
      node.heard = performance.now();
      renew();
    };
    const text = call.streams && response.ok ? "" : await readText(response, onStep);
    node.note(response);
    return this.#basis.learn(response, basis) && response.status === needsBasis ? undefined : { response, text, node, connection };
  }
}
