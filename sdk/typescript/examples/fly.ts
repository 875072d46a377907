// Flies a parcel across a border, and diverts to a spare pad if its flight is flagged.
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Plan } from "airpact";

type Place = [lng: number, lat: number];
let at: Place = [-97.174, 38.655], pad: Place = [-97.178, 38.655];
const sparePad: Place = [-97.178, 38.656], id = `parcel-${crypto.randomUUID()}`;
const now = () => new Date().toISOString();
const plan = (): Plan => ({
  route: { waypoints: [at, pad], altitude_m: 450, above: "ellipsoid", ground_m: [370, 390], speed_m_s: 20, depart: now() },
});

const sky = new Client(process.env.AIRPACT_URL ?? "", process.env.AIRPACT_TOKEN ?? "");
await sky.file(id, plan());
await sky.activate(id);
for (let secondsLeft = 18; secondsLeft > 0; secondsLeft--) {
  const { flags: [flag], token } = await sky.flight(id);
  if (flag && pad !== sparePad) {
    pad = sparePad;
    await sky.change(id, token, plan());
    console.log("diverted:", flag.reason);
  }
  await sleep(1000);
  at = [at[0] + (pad[0] - at[0]) / secondsLeft, at[1] + (pad[1] - at[1]) / secondsLeft]; // Your autopilot knows this.
  const answer = await sky.report(id, { point: at, altitude_m: 450, time: now() });
  console.log(answer.state, "in the custody of", answer.custodian);
}
console.log((await sky.end(id)).state);
