// Lets the scenarios in internal/rig/e2e/clients_test.go call this package, with a line of JSON each way.
import { createInterface } from "node:readline";
import { ApiError, Client, OutcomeUnknown, Refused } from "airpact";

const sky = new Client(process.env.AIRPACT_URL ?? "", process.env.AIRPACT_TOKEN ?? "", { retryForMs: 60_000 });
let stream: AsyncGenerator<unknown, void>;
const next = async () => (await stream.next()).value;

function run(line: string): Promise<unknown> {
  const { do: name, id, token, body, binary } = JSON.parse(line) as { do: string; id: string; token: string; body: never; binary?: boolean };
  const actions = {
    file: () => sky.file(id, body),
    change: () => sky.change(id, token, body),
    activate: () => sky.activate(id),
    declare: () => sky.declare(id, body),
    end: () => sky.end(id),
    cancel: () => sky.cancel(id),
    flight: () => sky.flight(id),
    mission: () => sky.mission(id, "plan"),
    check: () => sky.check(body),
    query: () => sky.query(body),
    reportAll: () => sky.reportAll(body),
    reportWithPasses: () => sky.reportPositionsWithPasses(body),
    shift: () => sky.shift(id, body),
    checkShift: () => sky.shift(id, body, { dryRun: true }),
    putPad: () => sky.putPad(id, body),
    deletePad: () => sky.deletePad(id),
    pads: () => sky.pads(),
    outrankings: () => sky.outrankings(),
    putGroundStop: () => sky.putGroundStop(id, body),
    liftGroundStop: () => sky.liftGroundStop(id),
    groundStops: () => sky.groundStops(),
    async acceptedIn() {
      const found = [];
      for await (const flight of sky.flights({ state: ["accepted"], circle: body })) found.push(flight);
      return found;
    },
    async flights() {
      const found = [];
      for await (const flight of sky.flights()) found.push(flight);
      return found;
    },
    watch: () => ((stream = sky.watch(body, { binary })), next()),
    watchNotices: () => ((stream = sky.watchNotices(body, { binary })), next()),
    watchFlights: () => ((stream = sky.watchFlights()), next()),
    next,
  };
  return actions[name as keyof typeof actions]();
}

function outcomeOf(error: unknown) {
  if (error instanceof Refused) return { status: error.status, value: error.obstacles };
  if (error instanceof ApiError) return { status: error.status };
  if (error instanceof OutcomeUnknown) return { unknown: true };
  throw error;
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await run(line).then((value) => ({ value }), outcomeOf)));
}
