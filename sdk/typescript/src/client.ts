// The calls that an operator makes.

import { inBulk, isTurnedAway } from "./bulk.js";
import { type Call, Caller } from "./calls.js";
import { AirpactError, ApiError, OutcomeUnknown, Refused } from "./errors.js";
import { standIn } from "./pass.js";
import { events, news, waitOut } from "./streams.js";
import type {
  Area, Change, Circle, Conformance, Declaration, Flight, FlightNews, GroundStop, GroundStopList, GroundStopRequest, Mission, Notice, Obstacles,
  Outranking, OutrankingList, Pad, PadList, PadRequest,
  PassReport, Plan, Position, QueryResult, Report, ReportResult, Reservation, Shift, ShiftRequest, State,
} from "./types.js";

// The subscription of a watch that was never closed lapses after watchLifeS.
const watchLifeS = 3600, watchRenewalMs = 1_200_000;

export interface Options {
  /** How long a call goes on starting new tries. The default is 30,000. */
  retryForMs?: number;
  /** Has a filing, a change, an activation, a raw commit or a write to a restriction succeed only once no one provider can undo it. */
  certified?: boolean;
  /** Replaces the global one, as for a private certificate authority. */
  fetch?: typeof fetch;
}

export interface Watching {
  /** Ends the watch, which then throws the signal's reason. Leaving its loop ends it too. */
  signal?: AbortSignal;
}

export interface WatchingAnArea extends Watching {
  /** Has the changes sent in a fifth of the bytes or less. A removal then has no volumes. */
  binary?: boolean;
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

function listing({ circle, ...where }: Where): Record<string, string> {
  const given = Object.entries({ ...where, circle: circle && [circle.center, circle.radius_m] });
  return Object.fromEntries(given.filter(([, value]) => value !== undefined).map(([name, value]) => [name, String(value)]));
}

function flightPath(id: string, action = "", kind = "flight"): string {
  if (["", ".", ".."].includes(id)) throw new TypeError(`"${id}" is not a ${kind}'s id`); // The address would be that of another call.
  return `/v1/${kind}s/${encodeURIComponent(id)}${action}`;
}

const reservationPath = (reservation: string, action: string) => `/v1/reservations/${encodeURIComponent(reservation)}${action}`;

/** Says whether a call takes the parameter `assurance`, and lacks it. */
function mayDemand({ method, path }: Call): boolean {
  const [route, query] = path.split("?");
  const calls = /^(PUT \/v1\/(flights|reservations)\/[^/]+|POST \/v1\/flights\/[^/]+\/activate|(PUT|DELETE) \/v1\/restrictions\/.+)$/;
  return !new URLSearchParams(query).has("assurance") && calls.test(`${method} ${route}`);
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

  /** Says that the flight is about to take off. One that is `shifted` or flagged `undone` needs its `token`. */
  async activate(id: string, token?: string): Promise<Flight> {
    return this.#json({ method: "POST", path: flightPath(id, "/activate"), params: this.#demand, headers: ifMatch(token) });
  }

  /** Says that a flight in the air has left its plan, or is back inside it. */
  async declare(id: string, declaration: Declaration): Promise<Flight> {
    return this.#json({ method: "POST", path: flightPath(id, "/declare"), body: declaration });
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

  /** Reads the route that a flight has been granted, and with a format, its file. */
  async mission(id: string, format?: "plan" | "waypoints" | "fence" | "geojson" | "kml" | "original"): Promise<Mission> {
    return this.#json({ method: "GET", path: flightPath(id, "/mission"), params: format && { format } });
  }

  /** Yields your flights. After the last, it throws AirpactError if the provider cannot tell whose some are. */
  async *flights(where: Where = {}): AsyncGenerator<Flight, void> {
    const call = { method: "GET", path: "/v1/flights", params: listing(where) };
    for await (const { flights, unnamed } of this.#pages<{ flights: Flight[]; unnamed?: string[]; next?: string }>(call)) {
      yield* flights;
      if (unnamed?.length) throw new AirpactError(`the provider has lost the names of ${unnamed.length} flights, which may be yours`);
    }
  }

  /** Moves many flights by the same time, or cancels them. Under one `name`, no flight ever moves twice. */
  async shift(name: string, request: ShiftRequest, { dryRun = false } = {}): Promise<Shift> {
    return this.#json({ method: "PUT", path: flightPath(name, "", "shift"), body: request, params: dryRun ? { dry_run: "true" } : this.#demand });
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

  /** Lists where and when your provider refuses activations. */
  async groundStops(): Promise<GroundStop[]> {
    return (await this.#json<GroundStopList>({ method: "GET", path: "/v1/ground-stops" })).ground_stops;
  }

  /** Makes or replaces a ground stop. It needs the provider's credential. */
  async putGroundStop(name: string, stop: GroundStopRequest): Promise<GroundStop> {
    return this.#json({ method: "PUT", path: flightPath(name, "", "ground-stop"), body: stop });
  }

  /** Lifts a ground stop. It needs the provider's credential. */
  async liftGroundStop(name: string): Promise<void> {
    await this.#json({ method: "DELETE", path: flightPath(name, "", "ground-stop") });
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

  /** Reports at any provider, whose nodes this client names. It signs with the flight's pass, and sends no credential. */
  async reportWithPass(reservation: string, pass: string, position: Position): Promise<Conformance> {
    const body = structuredClone(position); // The caller may change its own while this is being signed.
    return this.#json({ method: "POST", path: reservationPath(reservation, "/positions"), body, bearer: await standIn(pass, body) });
  }

  /** Ends a flight at any provider, with its `end_secret`. It sends no credential. */
  async endWithSecret(reservation: string, pass: string, secret: string): Promise<Reservation> {
    return this.#json({ method: "POST", path: reservationPath(reservation, "/end"), body: { secret }, bearer: await standIn(pass) });
  }

  /**
   * Reports any number of drones, and returns a result for each, in their order.
   * A report whose status is 425, 429 or over 499 may or may not have been taken: send that drone's next one.
   */
  async reportAll(reports: readonly Report[]): Promise<ReportResult[]> {
    return inBulk(reports, (report) => report, (some) => this.#reportSome({ method: "POST", path: "/v1/positions" }, some));
  }

  /**
   * Is reportAll at any provider, whose nodes this client names. It signs each report with its pass, and sends no credential.
   * Leave out flights that have ended, since each may cost a round trip.
   */
  async reportPositionsWithPasses(reports: readonly PassReport[]): Promise<ReportResult[]> {
    const passes = new Map<string, string>();
    const sign = async (report: PassReport) => {
      const token = await standIn(report.pass, report);
      if (!/^[!-~]{0,1000}$/.test(report.reservation + token)) throw new TypeError("pass: the reservation or its pass is not plain text"); // It may be the bearer.
      passes.set(token, report.pass);
      return { ...report, pass: token };
    };
    return inBulk(reports, sign, (some) => this.#reportWithBearer(some, passes));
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
  watch(area: Area, watching: WatchingAnArea = {}): AsyncGenerator<QueryResult | Change, void> {
    return this.#watch(area, {}, watching);
  }

  /** Is watch, but each change has only its reservation's id, token and state. */
  watchNotices(area: Area, watching: WatchingAnArea = {}): AsyncGenerator<QueryResult | Notice, void> {
    return this.#watch(area, { notices: "true" }, watching);
  }

  async *#watch<T>(area: Area, form: Record<string, string>, { signal, binary }: WatchingAnArea): AsyncGenerator<QueryResult | T, void> {
    if (binary) form.binary = "true";
    const subscription = `watch-${crypto.randomUUID()}`, path = `/v1/subscriptions/${subscription}`;
    const subscribe = async () => {
      await this.#json({ method: "PUT", path, body: { area, lifetime_s: watchLifeS }, signal });
      return performance.now() + watchRenewalMs;
    };
    try {
      for (let hasBegun = false; ; ) {
        let isStreaming = false;
        try {
          let renewal = await subscribe();
          const whole = await this.query(area, { signal });
          hasBegun = isStreaming = true;
          yield whole;
          for await (const { event, data, change } of events(this.#caller, { ...form, subscription }, signal, whole.cursor)) {
            if (event === "change") yield (change ?? JSON.parse(data)) as T;
            if (event === "resync" || event === "unsubscribed") break;
            if (performance.now() > renewal) renewal = await subscribe();
          }
        } catch (error) {
          if (!hasBegun) throw error; // A watch that has never worked may have a wrong address.
          const hasLapsed = isStreaming && error instanceof ApiError && error.status === 404;
          if (!hasLapsed) await waitOut(error, signal);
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

  /** Makes any other call of the API as safely. `token` goes in If-Match. */
  async request(method: string, path: string, body?: unknown, token?: string): Promise<unknown> {
    if (!path.startsWith("/")) throw new TypeError(`"${path}" is not a path, such as /v1/terms`);
    const call = { method: method.toUpperCase(), path, body, headers: ifMatch(token) };
    return this.#json({ ...call, params: mayDemand(call) ? this.#demand : {} });
  }

  /** Sends the call that threw `unknown` again, so that it cannot apply twice. Gives its JSON answer. */
  async repeat(unknown: OutcomeUnknown): Promise<unknown> {
    const { text } = await this.#caller.repeat(unknown);
    return text ? JSON.parse(text) : undefined;
  }

  async #json<T>(call: Call): Promise<T> {
    try {
      return JSON.parse((await this.#caller.send(call)).text) as T;
    } catch (error) {
      // If a later page fails the verdict stands, and `next` shows that its lists are not whole.
      if (error instanceof Refused) await this.#addLaterPages(call, error.obstacles).catch(() => undefined);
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

  async #reportSome(call: Call, reports: readonly unknown[]): Promise<ReportResult[]> {
    const { text, node } = await this.#caller.send({ ...call, body: { reports } });
    const { results } = JSON.parse(text) as { results: ReportResult[] };
    if (results.length !== reports.length) throw new AirpactError("the answer does not have a result for each report");
    if (results.some(isTurnedAway)) node.shun();
    return results;
  }

  // A request needs one flight that is still known as its bearer. `passes` has each pass by its report's token.
  async #reportWithBearer(reports: readonly PassReport[], passes: Map<string, string>): Promise<ReportResult[]> {
    const refused: ReportResult[] = [];
    for (const { reservation, pass } of reports) {
      try {
        const call = { method: "POST", path: "/v1/positions/passes", bearer: `${reservation}.${await standIn(passes.get(pass) ?? pass)}` };
        return refused.concat(await this.#reportSome(call, reports.slice(refused.length)));
      } catch (error) {
        if (!(error instanceof ApiError) || ![401, 410].includes(error.status)) throw error;
        refused.push({ status: error.status, error: { code: error.code, message: error.message } });
      }
    }
    return refused;
  }
}
