// Chooses among a provider's nodes, and leaves a frozen one in about a quarter of a second.
//
// A node may rightly take 5 s to answer, so no timeout can be that short. But a node that is only busy still answers
// /healthz at once. So a node that has been quiet is asked that, and is left if it stays silent while another answers.

export const attemptMs = 6000;
// A node is probed once it has been quiet for quietMs. The others are probed othersAfterMs later,
// and it is frozen after frozenAfterMs, or thrice the time that another took. A call asks again after askEveryMs.
const quietMs = 150, othersAfterMs = 40, frozenAfterMs = 110, askEveryMs = 250;
// A frozen node is avoided no longer once it answers its probe.
const shunFailedMs = 1000, shunFrozenMs = 10_000;
// The seat is a trip nearer to the other providers, so its first seatCalls count as none while it is under seatLoad.
// A seat that asks to be spared counts as having a call more than it has.
const seatCalls = 64, seatLoad = 70;

/** Resolves to true after so long, or to false once the signal is aborted. */
export function sleep(ms: number, signal?: AbortSignal): Promise<boolean> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve(!signal?.aborted);
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
    if (signal?.aborted) wake();
  });
}

export class Node {
  readonly url: string;
  calls = 0;
  preferred = false;
  spared = false;
  heard = -Infinity;
  shunnedUntil = -Infinity;
  frozenUntil = -Infinity;
  examination: Promise<boolean> | undefined;
  openProbe: Promise<number | undefined> | undefined;

  constructor(url: string) {
    const parsed = URL.canParse(url) ? new URL(url) : undefined;
    if (parsed?.protocol !== "http:" && parsed?.protocol !== "https:") {
      throw new TypeError(`"${url}" is not a node's URL, such as https://node.example:7400`);
    }
    if (parsed.protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(parsed.hostname)) {
      throw new TypeError(`${url} would send credentials in the clear: use https beyond loopback`);
    }
    this.url = parsed.href.replace(/\/$/, "");
  }

  note({ headers }: Response): void {
    this.spared = headers.has("Airpact-Spare");
    this.preferred = headers.has("Airpact-Seat") && !this.spared && Number(headers.get("Airpact-Load")) < seatLoad;
    this.heard = performance.now();
  }

  shun(): void {
    this.preferred = false;
    this.shunnedUntil = performance.now() + shunFailedMs;
  }
}

export class Nodes {
  readonly #all: Node[];
  readonly #fetch: typeof fetch;

  constructor(urls: readonly string[], send: typeof fetch) {
    if (urls.length === 0) throw new TypeError("give the URL of at least one node");
    this.#all = urls.map((url) => new Node(url));
    this.#fetch = send;
  }

  /** Returns the nodes, the best first. Streams keep away from the seat, which every clearance needs. */
  inOrder(forStream: boolean): Node[] {
    const now = performance.now(), seat = forStream ? seatCalls : -seatCalls;
    return this.#all
      .map((node) => ({ node, free: Math.max(node.shunnedUntil, node.frozenUntil, now), strain: node.calls + (node.preferred ? seat : 0) + Number(node.spared) + Math.random() }))
      .sort((a, b) => a.free - b.free || a.strain - b.strain)
      .map(({ node }) => node);
  }

  /**
   * Awaits work on a connection. It aborts the connection after so long, or once `watched` is frozen.
   * Lasting work has that long from the last sign of life of `watched`. The work is given what starts that time afresh.
   */
  async within<T>(ms: number, connection: AbortController, watched: Node | undefined, work: (renew: () => void) => Promise<T>, lasting = false): Promise<T> {
    const done = new AbortController();
    const setLimit = () => setTimeout(() => connection.abort(new Error(`no answer came in ${ms} ms`)), ms);
    let limit = setLimit();
    const renew = () => {
      clearTimeout(limit);
      if (!done.signal.aborted) limit = setLimit();
    };
    const prolong = async (node: Node) => {
      // After a failed probe the work's connection may be dead, even if the node comes back.
      // So later ones only show whether another try is worth making.
      let unbroken = true;
      while (await sleep(ms / 8, done.signal)) {
        if (!(await this.#probe(node, done.signal))) unbroken = false;
        if (unbroken) renew();
      }
    };
    if (watched && lasting) void prolong(watched);
    if (watched && this.#all.length > 1) void this.#leaveIfFrozen(watched, connection, done.signal);
    try {
      return await work(renew);
    } finally {
      clearTimeout(limit);
      done.abort();
    }
  }

  async #leaveIfFrozen(node: Node, connection: AbortController, done: AbortSignal): Promise<void> {
    for (let pause = quietMs; await sleep(pause, done); ) {
      pause = node.heard + quietMs - performance.now();
      if (pause > 0) continue;
      node.examination ??= this.#isFrozen(node).finally(() => (node.examination = undefined)); // All calls share one.
      if ((await node.examination) && !done.aborted) connection.abort(new Error("the node gives no sign of life, and another does"));
      pause = askEveryMs;
    }
  }

  async #isFrozen(node: Node): Promise<boolean> {
    const decided = new AbortController(), { signal } = decided;
    let frozen = false;
    const outlive = async (other: Node) => {
      if (!(await sleep(othersAfterMs, signal))) return;
      const took = await this.#openProbe(other);
      if (took === undefined) return;
      // An overloaded node is slow to accept a probe's connection, so its answers to other calls count as life.
      for (let pause = Math.max(frozenAfterMs - othersAfterMs - took, 2 * took); pause > 0; ) {
        if (!(await sleep(pause, signal))) return;
        pause = node.heard + quietMs + frozenAfterMs - performance.now();
      }
      frozen = true;
      node.frozenUntil = performance.now() + shunFrozenMs;
      decided.abort();
    };
    // A refusal counts as life, since a node that is stopping still finishes its work.
    void this.#openProbe(node).then(() => decided.abort());
    for (const other of this.#all) if (other !== node) void outlive(other);
    await sleep(attemptMs, signal);
    decided.abort();
    return frozen;
  }

  /**
   * Gives the time that a node takes over a sign of life, or undefined if it gives none.
   * Cutting a probe off would close its connection, so all who ask share one, and it runs to its end.
   */
  #openProbe(node: Node): Promise<number | undefined> {
    const timed = async () => {
      const asked = performance.now(), connection = new AbortController();
      const limit = setTimeout(() => connection.abort(), attemptMs);
      const alive = await this.#probe(node, connection.signal);
      clearTimeout(limit);
      node.openProbe = undefined;
      return alive ? performance.now() - asked : undefined;
    };
    return (node.openProbe ??= timed());
  }

  async #probe(node: Node, signal: AbortSignal): Promise<boolean> {
    try {
      const response = await this.#fetch(`${node.url}/healthz`, { signal, redirect: "manual" });
      await response.text();
      if (!response.ok) return false; // A dead node's proxy answers sooner than any live node.
    } catch {
      return false;
    }
    node.heard = performance.now();
    node.frozenUntil = -Infinity;
    return true;
  }
}
