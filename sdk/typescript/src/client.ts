// The calls that an operator makes.

import { type Call, Caller, needsBasis, worthRepeating } from "./calls.js";
import { AirpactError, ApiError, Refused } from "./errors.js";
import { events, news } from "./streams.js";
import type {
  Area, Change, Circle, Conformance, Declaration, ExitRequest, Flight, FlightNews, Inside, InsideList, ListedFlight, Mission, Obstacles, Outranking,
  OutrankingList, Pad, PadList, PadRequest, PassReport, Plan, Position, QueryResult, Report, ReportResult, Shift, ShiftRequest, State,
} from "./types.js";

const maxReports = 1000;
// How often a report is sent while only it is turned away. Its drone will soon have a newer one.
const reportRounds = 4;
// The subscription of a watch that was never closed lapses after watchLifeS.
const watchLifeS = 3600, watchRenewalMs = 1_200_000;

export interface Options {
  /** How long a call goes on starting new tries. The default is 30,000. */
  retryForMs?: number;
  /** Has a filing, a change or an activation succeed only once no one provider can undo it. */
  certified?: boolean;
  /** Replaces the global one, as for a private certificate authority. */
  fetch?: typeof fetch;
}

export interface Watching {
  /** Ends the watch, which then throws the signal's reason. Leaving its loop ends it too. */
  signal?: AbortSignal;
}

/** Chooses the flights that meet all that it gives. */
export interface Where {
  live?: boolean;
  state?: State[];
  flag?: ("outranked" | "restriction" | "hazard" | "undone" | "any" | "none")[];
  /** A flight must have a volume that is in the circle or the polygon at some time from start until end. */
  circle?: Circle;
  polygon?: number[][];
  start?: string;
  end?: string;
}

function flightPath(id: string, action = "", kind = "flight"): string {
  if (["", ".", ".."].includes(id)) throw new TypeError(`"${id}" is not a ${kind}'s id`); // The address would be that of another call.
  return `/v1/${kind}s/${encodeURIComponent(id)}${action}`;
}

const ifMatch = (token?: string) => (token === undefined ? undefined : { "If-Match": `"${token}"` });
const pageOf = (call: Call, page: string): Call => ({ ...call, params: { ...call.params, page } });

/** Calls the nodes of one provider. */
export class Client {
  readonly #caller: Caller;
  readonly #demand: Record<string, string>;

  /**
   * @param urls a list of the nodes, or one text with commas
   * @param token the credential, or a function that gives it for each try
   */
  constructor(urls: string | readonly string[], token: string | (() => string | Promise<string>), options: Options = {}) {
    const { retryForMs = 30_000, certified, fetch: send = fetch } = options;
    const list = typeof urls === "string" ? urls.split(",") : urls;
    this.#caller = new Caller(list, typeof token === "string" ? () => token : token, retryForMs, (url, init) => send(url, init));
    this.#demand = certified ? { assurance: "certified" } : {};
  }

  /** Files a flight under an id of your choice. Throws Refused if something is in its way. */
  async file(id: string, plan: Plan): Promise<Flight> {
    return this.#json({ method: "PUT", path: flightPath(id), body: plan, params: this.#demand });
  }

  /** Replaces the plan of the flight whose current token is `token`. A refusal leaves the old plan in force. */
  async change(id: string, token: string, plan: Plan): Promise<Flight> {
    return this.#json({ method: "PUT", path: flightPath(id), body: plan, params: this.#demand, headers: ifMatch(token) });
  }

  /** Says that the flight is about to take off. One that is flagged `undone` needs its `token`. */
  async activate(id: string, token?: string): Promise<Flight> {
    return this.#json({ method: "POST", path: flightPath(id, "/activate"), params: this.#demand, headers: ifMatch(token) });
  }

  /** Says that a flight in the air has left its plan, or is back inside it. */
  async declare(id: string, declaration: Declaration): Promise<Flight> {
    return this.#json({ method: "POST", path: flightPath(id, "/declare"), body: declaration });
  }

  /** Replaces the plan of a caught drone by its way out. The answer's `way_out` says what to fly. */
  async exit(id: string, wish: ExitRequest = {}): Promise<Flight> {
    return this.#json({ method: "POST", path: flightPath(id, "/exit"), params: this.#demand, body: wish });
  }

  /** Ends a flight whose drone has landed, and frees the rest of its sky. */
  async end(id: string): Promise<Flight> {
    return this.#json({ method: "POST", path: flightPath(id, "/end") });
  }

  /** Cancels a flight. A drone that has reported from the air keeps a hazard until the flight is ended. */
  async cancel(id: string): Promise<Flight> {
    return this.#json({ method: "DELETE", path: flightPath(id) });
  }

  /** Reads a flight, with its details and flags. */
  async flight(id: string): Promise<Flight> {
    return this.#json({ method: "GET", path: flightPath(id) });
  }

  /** Yields your flights. After the last, it throws AirpactError if the provider cannot tell whose some are. */
  flights(where: Where = {}): AsyncGenerator<Flight, void> {
    return this.#list(where);
  }

  /** Yields the same without their volumes. */
  flightsBriefly(where: Where = {}): AsyncGenerator<ListedFlight, void> {
    return this.#list(where, false);
  }

  /** Moves many flights by the same time, or cancels them. Under one `name`, no flight ever moves twice. */
  async shift(name: string, request: ShiftRequest): Promise<Shift> {
    return this.#json({ method: "PUT", path: flightPath(name, "", "shift"), body: request, params: this.#demand });
  }

  /** Reads the route that a flight has been granted, and with a format, its file. */
  async mission(id: string, format?: "plan" | "waypoints" | "fence" | "geojson" | "kml" | "original"): Promise<Mission> {
    return this.#json({ method: "GET", path: flightPath(id, "/mission"), params: format && { format } });
  }

  async *#list<T>({ circle, ...rest }: Where, volumes?: false): AsyncGenerator<T, void> {
    const given = Object.entries<{ toString(): string } | undefined>({ ...rest, circle: circle && [...circle.center, circle.radius_m], volumes });
    const params = Object.fromEntries(given.flatMap(([name, value]) => (value === undefined ? [] : [[name, value.toString()] as const])));
    const call = { method: "GET", path: "/v1/flights", params };
    for await (const { flights, unnamed } of this.#pages<{ flights: T[]; unnamed?: string[]; next?: string }>(call)) {
      yield* flights;
      if (unnamed?.length) throw new AirpactError(`the provider has lost the names of ${unnamed.length} flights, which may be yours`);
    }
  }

  /** Says what would block a plan, or that change of `flight`, and reserves nothing. */
  async check(plan: Plan, flight?: string): Promise<Obstacles> {
    const call = { method: "POST", path: "/v1/check", body: plan, params: flight === undefined ? undefined : { flight } };
    const obstacles = await this.#json<Obstacles>(call);
    await this.#addLaterPages(call, obstacles);
    return obstacles;
  }

  /** Reports where one drone is. */
  async report(id: string, position: Position): Promise<Conformance> {
    return this.#json({ method: "POST", path: flightPath(id, "/positions"), body: position });
  }

  /**
   * Reports any number of drones, and returns a result for each, in their order.
   * A report whose status is 425, 429 or over 499 may or may not have been taken: send that drone's next one.
   */
  async reportAll(reports: readonly Report[]): Promise<ReportResult[]> {
    return this.#reportInBulk({ method: "POST", path: "/v1/positions" }, reports);
  }

  /**
   * Is `reportAll` at any provider, whose nodes this client must name. Its own credential is not sent.
   * The first good pass is the bearer, and each that is tried costs a round trip. If none is good, it throws a 401.
   */
  async reportWithPasses(reports: readonly PassReport[]): Promise<ReportResult[]> {
    for (const [i, { pass }] of reports.entries()) {
      const call = { method: "POST", path: "/v1/positions/passes", body: { reports: [] }, bearer: pass };
      try {
        await this.#caller.send(call);
      } catch (error) {
        if (error instanceof ApiError && error.status === 401 && i + 1 < reports.length) continue;
        throw error;
      }
      return this.#reportInBulk(call, reports);
    }
    return [];
  }

  /** Returns all that overlaps an area, each with only its volumes there. */
  async query(area: Area, { signal }: Watching = {}): Promise<QueryResult> {
    let whole: QueryResult = { cursor: "", reservations: [] };
    for await (const page of this.#pages<QueryResult>({ method: "POST", path: "/v1/query", body: { area }, signal })) {
      whole = { cursor: page.cursor, reservations: whole.reservations.concat(page.reservations) };
    }
    return whole;
  }

  /** Yields all that is in an area, and then each change to it. Any later QueryResult replaces all before it. */
  async *watch(area: Area, { signal }: Watching = {}): AsyncGenerator<QueryResult | Change, void> {
    const subscription = `watch-${crypto.randomUUID()}`, path = `/v1/subscriptions/${subscription}`;
    const subscribe = async () => {
      await this.#json({ method: "PUT", path, body: { area, lifetime_s: watchLifeS }, signal });
      return performance.now() + watchRenewalMs;
    };
    try {
      for (;;) {
        let renewal = await subscribe();
        const whole = await this.query(area, { signal });
        yield whole;
        try {
          for await (const { event, data } of events(this.#caller, { subscription }, signal, whole.cursor)) {
            if (event === "change") yield JSON.parse(data) as Change;
            if (event === "resync" || event === "unsubscribed") break;
            if (performance.now() > renewal) renewal = await subscribe();
          }
        } catch (error) {
          if (!(error instanceof ApiError && error.status === 404)) throw error; // That says that the subscription has gone.
        }
      }
    } finally {
      await this.#json({ method: "DELETE", path, signal: AbortSignal.timeout(2000) }).catch(() => undefined);
    }
  }

  /** Yields each of your flights as it is flagged, off nominal or in a rival's custody, or no longer is. */
  watchFlights({ signal }: Watching = {}): AsyncGenerator<FlightNews, void> {
    return news(this.#caller, (id) => this.#json({ method: "GET", path: flightPath(id), signal }), signal);
  }

  /** Lists every provider's registered pads. */
  async pads(): Promise<Pad[]> {
    return (await this.#json<PadList>({ method: "GET", path: "/v1/pads" })).pads;
  }

  /** Registers or replaces a pad under a UUID, with the provider's credential. */
  async putPad(id: string, pad: PadRequest): Promise<Pad> {
    return this.#json({ method: "PUT", path: `/v1/pads/${encodeURIComponent(id)}`, body: pad });
  }

  /** Removes a pad, if there is one, with the provider's credential. */
  async deletePad(id: string): Promise<void> {
    await this.#json({ method: "DELETE", path: `/v1/pads/${encodeURIComponent(id)}` });
  }

  /** Says how often each provider has outranked each, with the provider's credential. */
  async outrankings(): Promise<Outranking[]> {
    return (await this.#json<OutrankingList>({ method: "GET", path: "/v1/outrankings" })).outrankings;
  }

  /** Lists the drones that may be in a restriction now, with its authority's credential or the provider's. */
  async inside(restriction: string): Promise<Inside[]> {
    return (await this.#json<InsideList>({ method: "GET", path: `/v1/restrictions/${encodeURIComponent(restriction)}/inside` })).inside;
  }

  /** Makes any other call of the API as safely. `token` goes in If-Match. */
  async request(method: string, path: string, body?: unknown, token?: string): Promise<unknown> {
    if (!path.startsWith("/")) throw new TypeError(`"${path}" is not a path, such as /v1/terms`);
    return this.#json({ method: method.toUpperCase(), path, body, headers: ifMatch(token) });
  }

  async #json<T>(call: Call): Promise<T> {
    try {
      return JSON.parse((await this.#caller.send(call)).text) as T;
    } catch (error) {
      if (error instanceof Refused) await this.#addLaterPages(call, error.obstacles);
      throw error;
    }
  }

  async *#pages<T extends { next?: string }>(call: Call): AsyncGenerator<T, void> {
    let page = await this.#json<T>(call);
    yield page;
    while (page.next) yield (page = await this.#json<T>(pageOf(call, page.next)));
  }

  async #addLaterPages(call: Call, obstacles: Obstacles): Promise<void> {
    while (obstacles.next) { // A request that carries a page never commits.
      let more: Obstacles;
      try {
        more = JSON.parse((await this.#caller.send(pageOf(call, obstacles.next))).text) as Obstacles;
      } catch (error) {
        if (!(error instanceof Refused)) throw error;
        more = error.obstacles;
      }
      obstacles.conflicts = obstacles.conflicts.concat(more.conflicts);
      obstacles.missed = obstacles.missed.concat(more.missed);
      obstacles.meetings = (obstacles.meetings ?? []).concat(more.meetings ?? []);
      obstacles.next = more.next;
    }
  }

  async #reportInBulk(bare: Call, reports: readonly (Report | PassReport)[]): Promise<ReportResult[]> {
    const parts = [];
    for (let first = 0; first < reports.length; first += maxReports) {
      parts.push(this.#reportSome(bare, reports.slice(first, first + maxReports), reportRounds));
    }
    return (await Promise.all(parts)).flat();
  }

  async #reportSome(bare: Call, reports: readonly (Report | PassReport)[], rounds: number): Promise<ReportResult[]> {
    const { text, node } = await this.#caller.send({ ...bare, body: { reports } });
    const { results } = JSON.parse(text) as { results: ReportResult[] };
    if (results.length !== reports.length) throw new AirpactError("the answer does not have a result for each report");
    const failed = ({ status, error }: ReportResult) => worthRepeating(status) && error?.code !== "shed"; // For that, the next will do.
    if (results.some(failed)) node.shun();
    const again = results.map((result) => result.status === needsBasis || failed(result));
    if (rounds === 1 || !again.includes(true)) return results;
    const later = await this.#reportSome(bare, reports.filter((_, i) => again[i]), rounds - 1).catch(() => []); // Each keeps its last result.
    return results.map((result, i) => (again[i] && later.shift()) || result);
  }
}
