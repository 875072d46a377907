// Every write that has had no answer. Each is stored before it is sent, so a reload forgets neither that it may
// have taken effect, nor the name under which sending it again is safe.

import { button, make, update } from "./dom";

const storageKey = "airpact-unanswered";
/** The calls of so many writes keep their names. */
const maxCalls = 100;

export const reloaded = "The page was reloaded before the answer came.";

interface Write { kind: string; doubt: string; sent?: unknown }

/** The headers that name a call. */
type CallName = Record<string, string>;

interface Saved { operator: string; writes: [string, Write][]; calls: [string, CallName][] }

let operator = "";
let writes = new Map<string, Write>();
let calls = new Map<string, CallName>();
/** The writes whose answer may yet come. */
const awaited = new Set<string>();
const openers = new Map<string, (id: string, sent: never) => void>();

function store(kept: Saved["writes"]): boolean {
  try {
    sessionStorage.setItem(storageKey, JSON.stringify({ operator, writes: kept, calls: [...calls].slice(-maxCalls) } satisfies Saved));
    return true;
  } catch {
    return false;
  }
}

/** A browser has no room for the largest files. The doubt about one outlasts a reload even so. */
function save(): void {
  sessionStorage.removeItem(storageKey);
  if (writes.size + calls.size > 0 && !store([...writes])) store([...writes].map(([key, { kind, doubt }]) => [key, { kind, doubt }]));
}

/** The page starts afresh, so that every form which waited for the write is free again. */
function giveUp(key: string, { doubt }: Write): void {
  if (!confirm(`${doubt} Stop asking? Doing it anew may then do it twice.`)) return;
  writes.delete(key);
  save();
  location.reload();
}

function show(): void {
  const lost = [...writes].filter(([key]) => !awaited.has(key));
  update("unanswered", ...lost.map(([key, write]) => make("div", `row ${write.kind}`,
    make("span", "grow warn", write.doubt),
    write.sent !== undefined && button("", () => openers.get(write.kind)?.(key.slice(write.kind.length + 1), write.sent as never), "Show"),
    button("", () => giveUp(key, write), "Forget"))));
}

/** Writes outlast their user's credential, but only for the same operator. */
export function recallWrites(signedIn: string): void {
  const saved: Saved | null = JSON.parse(sessionStorage.getItem(storageKey) ?? "null");
  operator = signedIn;
  if (saved?.operator === operator) [writes, calls] = [new Map(saved.writes), new Map(saved.calls)];
  save();
  show();
}

export const hasUnanswered = () => writes.size > 0;

/** The unanswered writes of one kind, by id. The page's list of them calls open, which shows where one is sent again. */
export class Unanswered<T> {
  constructor(private readonly kind: string, open: (id: string, sent: T) => void) {
    openers.set(kind, open);
  }

  get(id = ""): T | undefined {
    return writes.get(`${this.kind} ${id}`)?.sent as T | undefined;
  }

  /** Keeps a write for as long as send is under way, and after that unless it has called answered. */
  async during(sent: T, doubt: string, send: () => Promise<void>, id = ""): Promise<void> {
    const key = `${this.kind} ${id}`;
    writes.set(key, { kind: this.kind, doubt, sent });
    awaited.add(key);
    save();
    show();
    try {
      await send();
    } finally {
      awaited.delete(key);
      show();
    }
  }

  answered(id = ""): void {
    if (!writes.delete(`${this.kind} ${id}`)) return;
    save();
    show();
  }
}

/** A request may be megabytes long, so it is known by a hash. The node refuses a name that comes with another request. */
function keyOf(request: string): string {
  let hash = 0;
  for (let i = 0; i < request.length; i++) hash = (Math.imul(hash, 1_000_003) + request.charCodeAt(i)) | 0;
  return `${request.slice(0, 200)} ${request.length} ${hash}`;
}

/** The name of a request's call, which stays the same until it has had a verdict. Sending it again then repeats that call. */
export function callOf(request: string): { nameFor: (basis?: string) => CallName; settle: () => void } {
  const key = keyOf(request);
  const name = calls.get(key) ?? { "Airpact-Call": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  return {
    nameFor: (basis) => {
      if (basis) name["Airpact-Repeats"] ??= basis; // A load balancer may send even the first try twice.
      calls.set(key, name);
      save();
      return name;
    },
    settle: () => void (calls.delete(key) && save()),
  };
}
