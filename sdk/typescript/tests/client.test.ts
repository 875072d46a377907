// What the scenarios on a real pool cannot show: how long things take, on simulated time, and bad arguments.
import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { Client, OutcomeUnknown, Refused, Unreachable } from "airpact";

mock.timers.enable({ apis: ["setTimeout", "Date"] });
performance.now = () => Date.now();

/** Returns how many simulated milliseconds some work takes. */
async function simulate(work: Promise<unknown>, stepMs = 5): Promise<number> {
  const began = Date.now();
  let done = false;
  const end = () => (done = true);
  work.then(end, end);
  for (;;) {
    await new Promise(setImmediate);
    if (done) return work.then(() => Date.now() - began);
    mock.timers.tick(stepMs);
  }
}

const wait = (ms: number, signal?: AbortSignal | null) =>
  new Promise((resolve, reject) => {
    const abort = () => reject(new Error("aborted"));
    signal?.addEventListener("abort", abort);
    setTimeout(() => resolve(signal?.removeEventListener("abort", abort)), ms);
  });

function fromNode(...parts: ConstructorParameters<typeof Response>): Response {
  const response = new Response(...parts);
  response.headers.set("Airpact-Answer", "1");
  return response;
}

const jsonFromNode = (value: unknown, init?: ResponseInit) => fromNode(JSON.stringify(value), init);

const streamOf = (next: () => Promise<string>) =>
  fromNode(new ReadableStream({ pull: async (out) => out.enqueue(new TextEncoder().encode(await next())) }, { highWaterMark: 0 }));

/** A provider whose first node to be called takes `workMs` over each call, and freezes after `afterMs`. */
function freezing(afterMs: number, roundTripMs: number, workMs: number) {
  const at = Date.now() + afterMs, paths: string[] = [];
  let first: string | undefined;
  const send: typeof fetch = async (url, init) => {
    const { host, pathname } = new URL(url as string), isFirst = host === (first ??= host);
    paths.push(pathname);
    await wait(roundTripMs + (isFirst && pathname !== "/healthz" ? workMs : 0), init?.signal);
    if (isFirst && Date.now() >= at) await wait(3_600_000, init?.signal);
    if (pathname !== "/v1/events") return fromNode("{}");
    return streamOf(() => wait(isFirst ? 3_600_000 : 1, init?.signal).then(() => 'event: flight\ndata: {"flags":[]}\n\n'));
  };
  return { sky: new Client(["https://a.invalid", "https://b.invalid", "https://c.invalid"], "token", { fetch: send }), paths };
}

await test("fetching a basis takes none of a try's time", async () => {
  const slowly: typeof fetch = async (_, init) => {
    await wait(4000, init?.signal);
    const status = new Headers(init?.headers).get("Airpact-Basis") === "0" ? 425 : 200;
    return fromNode("{}", { status, headers: { "Airpact-Basis": "7" } });
  };
  await assert.doesNotReject(simulate(new Client("https://a.invalid", "token", { fetch: slowly, retryForMs: 0 }).end("f")));
});

await test("a write that is turned away just after its caller had access may have landed", async () => {
  const call = (...answers: Response[]) => new Client("https://a.invalid", "token", { fetch: () => Promise.resolve(answers.shift()!) }).end("f");
  const answer = (status: number, headers = {}) => jsonFromNode({ error: { code: "refused", message: "no" } }, { status, headers });
  const basis = { "Airpact-Basis": "7" };
  for (const status of [401, 403]) {
    await simulate(assert.rejects(call(answer(425, basis), answer(status)), OutcomeUnknown));
    await simulate(assert.rejects(call(answer(status)), { status }));
    await simulate(assert.rejects(call(answer(425, basis), answer(status, basis)), { status }));
  }
});

await test("a full page arrives over a thin link, but a trickle is left", async () => {
  const read = (bitsASecond: number) => {
    const link: typeof fetch = (_, init) => {
      let parts = 0;
      const pull = async (out: ReadableStreamDefaultController) => {
        await wait((8000 * 16384) / bitsASecond, init?.signal);
        out.enqueue(new TextEncoder().encode(++parts > 256 ? "{}" : " ".repeat(16384)));
        if (parts > 256) out.close();
      };
      return Promise.resolve(fromNode(new ReadableStream({ pull }, { highWaterMark: 0 })));
    };
    return new Client("https://a.invalid", "token", { fetch: link }).request("GET", "/v1/flights");
  };
  await simulate(read(4_000_000), 50);
  await simulate(read(100_000), 50);
  await simulate(assert.rejects(read(50_000), Unreachable), 50);
});

await test("a frozen node is left within half a second", async () => {
  for (let afterMs = 0; afterMs < 2000; afterMs += 70) {
    const { sky } = freezing(afterMs, 30, 4000), end = () => sky.end("f");
    assert.ok((await simulate(end().then(end).then(end))) < afterMs + 500); // Later calls keep away from it.
    const news = freezing(afterMs, 30, 0).sky.watchFlights();
    assert.ok((await simulate(news.next())) < afterMs + 500);
    await news.return();
  }
});

await test("a node that only stalled is called again", async () => {
  const wakes = Date.now() + 500, called: string[] = [];
  let stalled: string | undefined;
  const send: typeof fetch = async (url, init) => {
    const { host } = new URL(url as string);
    called.push(host);
    await wait(host === (stalled ??= host) ? Math.max(wakes - Date.now(), 10) : 10, init?.signal);
    return fromNode("{}");
  };
  const sky = new Client(["https://a.invalid", "https://b.invalid"], "token", { fetch: send }), call = () => sky.request("GET", "/v1/terms");
  assert.ok((await simulate(call())) < 300);
  await simulate(wait(1500));
  called.length = 0;
  await simulate(Promise.all(Array.from({ length: 100 }, call)));
  assert.ok(called.includes(stalled!));
});

await test("a busy node is not left, however slow the link", async () => {
  for (const roundTripMs of [1, 200, 1500]) {
    const { sky, paths } = freezing(3_600_000, roundTripMs, 4000);
    await simulate(Promise.all(Array.from({ length: 100 }, () => sky.end("f"))));
    const probes = paths.filter((path) => path === "/healthz").length;
    assert.equal(paths.length - probes, 100);
    assert.ok(probes < 60, "the calls share their probes");
  }
});

await test("a burst is sent once, and holds up no report", async () => {
  let sent = 0, busy = 0;
  const send: typeof fetch = async (_, init) => {
    sent++;
    await wait(5 * ++busy, init?.signal).finally(() => busy--); // Each call slows the others.
    return fromNode("{}");
  };
  const sky = new Client("https://a.invalid", "token", { fetch: send }), stop = new AbortController();
  const burst = Promise.allSettled(Array.from({ length: 2000 }, () => sky.request("PUT", "/v1/flights/f")));
  const givenUp = sky.query({ polygon: [] }, stop);
  stop.abort(new Error("enough"));
  assert.equal(await simulate(assert.rejects(givenUp, /enough/)), 0);
  assert.ok((await simulate(sky.request("POST", "/v1/flights/f/positions"))) < 1000);
  await simulate(burst);
  assert.equal(sent, 2001);
});

await test("a call that runs out of time says whether it may have landed", async () => {
  const cases = [["PUT", "ECONNRESET", OutcomeUnknown], ["PUT", "ECONNREFUSED", Unreachable], ["GET", "ECONNRESET", Unreachable]] as const;
  for (const [method, code, thrown] of cases) {
    const sky = new Client("https://a.invalid", "token", { fetch: () => Promise.reject(new TypeError("fetch failed", { cause: { code } })) });
    assert.equal(Math.round((await simulate(assert.rejects(sky.request(method, "/"), thrown))) / 1000), 30);
  }
});

await test("a watch renews its subscription, and removes it when it is aborted", async () => {
  const methods: (string | undefined)[] = [], stop = new AbortController();
  const send: typeof fetch = (_, init) => {
    methods.push(init?.method);
    const heartbeat = () => wait(5000, init?.signal).then(() => ": cursor 1\nid: 1\n\n");
    return Promise.resolve(init?.method === "GET" ? streamOf(heartbeat) : jsonFromNode({ cursor: "1", reservations: [] }));
  };
  const area = new Client("https://a.invalid", "token", { fetch: send }).watch({ polygon: [] }, stop);
  await area.next();
  setTimeout(() => stop.abort(new Error("enough")), 3_700_000);
  await simulate(assert.rejects(area.next(), /enough/), 1000);
  assert.deepEqual(methods, ["PUT", "POST", "GET", "PUT", "PUT", "PUT", "DELETE"]);
});

await test("a credential never goes in the clear", () => {
  for (const urls of ["", "node:7400", "http://node.invalid", "https://a.invalid,http://127.0.0.1.invalid"]) {
    assert.throws(() => new Client(urls, "token"), TypeError);
  }
});

await test("an id stays an id, and a number a number", async () => {
  const { sky, paths } = freezing(3_600_000, 1, 0);
  await simulate(assert.rejects(sky.cancel(".."), TypeError));
  await simulate(assert.rejects(sky.query({ polygon: [], floor_m: NaN }), TypeError));
  await simulate(sky.cancel("../x?y"));
  assert.deepEqual(paths, ["/v1/flights/..%2Fx%3Fy"]);
});

const threeNodes = ["https://a.invalid", "https://b.invalid", "https://c.invalid"];
const ok = () => Promise.resolve(fromNode("{}"));

await test("a renewal that fails or hangs is one failed try", async () => {
  for (const trouble of [() => Promise.reject(new Error("the issuer answered 503")), () => wait(3_600_000).then(String)]) {
    const backAt = Date.now() + 3000;
    const sky = new Client(threeNodes, () => (Date.now() < backAt ? trouble() : "t"), { fetch: ok });
    assert.ok((await simulate(sky.end("f"), 50)) < 7000);
    await simulate(assert.rejects(new Client(threeNodes, trouble, { fetch: ok }).end("f"), Unreachable), 50);
  }
});

await test("reports of which a part was taken have an unknown outcome", async () => {
  const send: typeof fetch = (_, init) => {
    const { reports } = JSON.parse(init?.body as string) as { reports: unknown[] };
    return Promise.resolve(jsonFromNode({ results: reports.map(() => ({ status: 200 })) }, { status: reports.length === 1 ? 429 : 200 }));
  };
  const report = { flight: "f", point: [0, 0], altitude_m: 9, time: "2027-03-01T17:00:00Z" };
  for (const length of [1001, 1]) { // After a 429, too, a load balancer may have tried another node first.
    await simulate(assert.rejects(new Client(threeNodes, "t", { fetch: send }).reportAll(Array.from({ length }, () => report)), OutcomeUnknown), 50);
  }
});

await test("a report that cannot be sent costs the others nothing", async () => {
  const send: typeof fetch = (_, init) => {
    const { reports } = JSON.parse(init?.body as string) as { reports: { altitude_m: number }[] };
    return Promise.resolve(jsonFromNode({ results: reports.map(({ altitude_m }) => ({ status: altitude_m })) }));
  };
  const sky = new Client(threeNodes, "t", { fetch: send });
  const first = { flight: "f", reservation: "r", pass: "AAAA", point: [0, 0], altitude_m: 200, time: "2027-03-01T17:00:00Z" };
  const second = { ...first, altitude_m: 410 }, bad = { ...first, track_deg: NaN };
  const own = sky.reportAll([first, bad, second, { ...first, flight: "\ud800" }]), withPasses = sky.reportPositionsWithPasses([bad, { ...first, pass: "torn\0" }, first, second]);
  await simulate(Promise.all([own, withPasses]));
  assert.deepEqual((await own).map(({ status }) => status), [200, 400, 410, 400]);
  assert.match((await own)[1]?.error?.message ?? "", /track_deg/);
  assert.deepEqual((await withPasses).map(({ status }) => status), [400, 400, 200, 410]);
});

await test("a call that waited its turn has time for other nodes, unless it waited behind an outage", async () => {
  const diesAt = Date.now() + 3000;
  const send: typeof fetch = async (url) => {
    await wait(200);
    if (new URL(url as string).host === "a.invalid" && Date.now() > diesAt) throw new TypeError("fetch failed");
    return ok();
  };
  const sky = new Client(threeNodes, "t", { fetch: send, retryForMs: 2000 });
  await simulate(Promise.all(Array.from({ length: 2500 }, () => sky.cancel("f"))));
  const down = new Client(threeNodes, "t", { fetch: () => Promise.resolve(fromNode("", { status: 429 })), retryForMs: 2000 });
  assert.ok((await simulate(Promise.allSettled(Array.from({ length: 400 }, () => down.cancel("f"))))) < 3000);
});

await test("a dead node's proxy is no sign of life", async () => {
  const send: typeof fetch = async (url, init) =>
    new URL(url as string).host === "a.invalid" ? new Response("", { status: 502 }) : wait(900, init?.signal).then(ok);
  assert.ok((await simulate(new Client(threeNodes, "t", { fetch: send }).end("f"))) < 1000);
});

await test("a proxy's 404 cancels no flight", async () => {
  const streams = ['event: flight\ndata: {"id":"f","state":"contingent","flags":[]}\n\n', ": cursor 2\n\n".repeat(3)];
  const codes = ["NotFound", "not_found"];
  const send: typeof fetch = (url) => {
    const { pathname } = new URL(url as string);
    if (pathname === "/v1/flights/f") return Promise.resolve(jsonFromNode({ error: { code: codes.shift(), message: "no" } }, { status: 404 }));
    if (pathname !== "/v1/events") return ok();
    const status = streams.length > 0 ? 200 : 400;
    return Promise.resolve(fromNode(streams.shift(), { status }));
  };
  const watch = async () => {
    for await (const { state } of new Client(threeNodes, "t", { fetch: send }).watchFlights()) if (state === "cancelled") return;
  };
  await simulate(watch());
  assert.deepEqual(codes, []);
});

await test("an import lasts as long as its node lives", async () => {
  const importUntil = (freezesAt: number) => {
    const send: typeof fetch = async (url, init) => {
      await wait(new URL(url as string).pathname === "/healthz" ? 0 : 100_000, init?.signal);
      return wait(Date.now() >= freezesAt ? 3_600_000 : 0, init?.signal).then(ok);
    };
    return new Client("https://a.invalid", "t", { fetch: send }).request("PUT", "/v1/geozones/s");
  };
  await simulate(importUntil(Infinity), 50);
  assert.ok((await simulate(assert.rejects(importUntil(Date.now() + 50_000), OutcomeUnknown), 50)) < 57_000);
});

await test("a certified client demands that of every call that can", async () => {
  const sky = new Client(threeNodes, "t", { certified: true, fetch: (url) => Promise.resolve(jsonFromNode(new URL(url as string).search)) });
  for (const [method, path, want] of [
    ["PUT", "/v1/restrictions/r", "?assurance=certified"],
    ["DELETE", "/v1/restrictions/r/admits/f", "?assurance=certified"],
    ["PUT", "/v1/reservations/r?page=2", "?page=2&assurance=certified"],
    ["POST", "/v1/flights/f/activate", "?assurance=certified"],
    ["PUT", "/v1/flights/f?assurance=majority", "?assurance=majority"],
    ["DELETE", "/v1/flights/f", ""],
  ] as const) {
    assert.equal(await sky.request(method, path), want);
  }
});

await test("one expired certificate ends no tries at other nodes", async () => {
  const hosts: string[] = [], backAt = Date.now() + 5000;
  const send: typeof fetch = (url) => {
    hosts.push(new URL(url as string).host);
    if (hosts.at(-1) === hosts[2]) throw new TypeError("fetch failed", { cause: { code: "CERT_HAS_EXPIRED" } }); // It is the last to be tried.
    return Date.now() > backAt ? ok() : Promise.resolve(fromNode("", { status: 429 }));
  };
  assert.ok((await simulate(new Client(threeNodes, "t", { fetch: send }).end("f"))) > 5000);
});

await test("an import is tried again once its node cannot be reached", async () => {
  const began = Date.now();
  const send: typeof fetch = async (_, init) => {
    if (Date.now() === began) await wait(60_000, init?.signal);
    if (Date.now() < began + 10_000) throw new TypeError("fetch failed");
    return ok();
  };
  assert.ok((await simulate(new Client("https://a.invalid", "t", { fetch: send }).request("PUT", "/v1/geozones/s"), 50)) < 30_000);
});

await test("an import that is cut late is repeated", async () => {
  const began = Date.now();
  const send: typeof fetch = async (_, init) => {
    if (Date.now() === began) await wait(60_000, init?.signal);
    if (Math.abs(Date.now() - began - 41_000) < 1000) throw new TypeError("fetch failed");
    return ok();
  };
  const tookMs = await simulate(new Client("https://a.invalid", "t", { fetch: send }).request("PUT", "/v1/geozones/s"), 50);
  assert.equal(Math.round(tookMs / 1000), 46);
});

await test("a refusal is thrown although a later page fails", async () => {
  const first = { error: { code: "conflict", message: "no" }, conflicts: [], missed: [], next: "2" };
  const send: typeof fetch = (url) => {
    if (new URL(url as string).searchParams.has("page")) throw new TypeError("fetch failed");
    return Promise.resolve(fromNode(JSON.stringify(first), { status: 409 }));
  };
  const call = new Client(threeNodes, "t", { fetch: send }).request("PUT", "/v1/flights/f");
  await assert.rejects(simulate(call, 50), (error) => error instanceof Refused && error.obstacles.next === "2");
});

await test("a gateway's refusal sends a call to the next node, and ends it once all have refused", async () => {
  for (const refusals of [2, 3]) {
    const hosts: string[] = [];
    const send: typeof fetch = (url) => {
      hosts.push(new URL(url as string).host);
      return Promise.resolve(hosts.length > refusals ? fromNode("{}") : new Response("", { status: 404 }));
    };
    const call = simulate(new Client(threeNodes, "t", { fetch: send }).request("DELETE", "/v1/restrictions/r"));
    await (refusals < 3 ? call : assert.rejects(call, OutcomeUnknown));
    assert.deepEqual([hosts.length, new Set(hosts).size], [3, 3]);
  }
});

await test("only a node's verdict settles a write, and its repeat is the same call", async () => {
  const problem = JSON.stringify({ error: { code: "no", message: "no" } });
  const gateways = [200, 404, 503].map((status) => () => new Response(problem, { status }));
  for (let last of [...gateways, ...[429, 503].map((status) => () => fromNode(problem, { status }))]) {
    const names = new Set<string>();
    const send: typeof fetch = (_, init) => {
      const headers = new Headers(init?.headers);
      if (headers.get("Airpact-Basis") === "0") return Promise.resolve(fromNode("", { status: 425, headers: { "Airpact-Basis": String(7 + names.size) } }));
      names.add(`${headers.get("Airpact-Repeats")} ${headers.get("Airpact-Call")}`);
      return Promise.resolve(last());
    };
    const sky = new Client(["https://a.invalid"], "t", { fetch: send });
    const failure = sky.request("DELETE", "/v1/restrictions/r").catch((error: unknown) => error);
    await simulate(failure, 100);
    const unknown = await failure;
    assert(unknown instanceof OutcomeUnknown);
    last = () => fromNode("{}");
    await simulate(sky.repeat(unknown));
    assert.deepEqual([...names].map((name) => name.split(" ")[0]), ["7"]);
  }
});

await test("no burst holds up an emergency, or another kind of call", async () => {
  const kinds = [["PUT", "/v1/flights/f", { priority: 0 }], ["PUT", "/v1/flights/f", {}, "token"], ["POST", "/v1/flights/f/positions", {}], ["PUT", "/v1/flights/f", { priority: 1 }]] as const;
  for (const ofBurst of kinds) {
    const sky = new Client("https://a.invalid", "t", { fetch: () => wait(100).then(ok) });
    const call = ([method, path, body, token]: (typeof kinds)[number]) => sky.request(method, path, body, token);
    const burst = Promise.all(Array.from({ length: 500 }, () => call(ofBurst)));
    assert.ok((await simulate(Promise.all(kinds.filter((kind) => kind !== ofBurst).map(call)))) < 150);
    await simulate(burst);
  }
});

await test("a seat that asks to be spared is not preferred", async () => {
  let atSeat = 0;
  const send: typeof fetch = (url) => {
    if (new URL(url as string).host !== "a.invalid") return ok();
    atSeat++;
    return Promise.resolve(fromNode("{}", { headers: { "Airpact-Seat": "1", "Airpact-Spare": "15" } }));
  };
  const sky = new Client(threeNodes, "t", { fetch: send });
  for (let i = 0; i < 50; i++) await simulate(sky.request("GET", "/v1/terms"));
  assert.ok(atSeat <= 1);
});

await test("a watch that has begun outlasts an outage, and ends once it is refused", async () => {
  const news = 'event: flight\ndata: {"id":"f","state":"accepted","flags":[]}\n\nevent: resync\ndata: {}\n\n';
  for (const begin of [(sky: Client) => sky.watchFlights(), (sky: Client) => sky.watch({ polygon: [] })]) {
    let downUntil = 0, isRevoked = false;
    const send: typeof fetch = (url) => {
      if (Date.now() < downUntil) return Promise.reject(new TypeError("fetch failed"));
      if (isRevoked) return Promise.resolve(jsonFromNode({ error: { code: "unauthorized", message: "no" } }, { status: 401 }));
      return Promise.resolve(new URL(url as string).pathname === "/v1/events" ? fromNode(news) : jsonFromNode({ reservations: [], cursor: "1" }));
    };
    const watch: AsyncGenerator<unknown, void> = begin(new Client(threeNodes, "t", { fetch: send }));
    await simulate(watch.next());
    downUntil = Date.now() + 300_000;
    assert.ok((await simulate(watch.next(), 500)) >= 300_000);
    isRevoked = true;
    await simulate(assert.rejects(watch.next(), { status: 401 }));
  }
});
