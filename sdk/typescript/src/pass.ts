// Signs with a flight's pass, so that no rival is shown it. docs/reference/flights.md gives the format.

import type { Position } from "./types.js";

// The first byte of a pass, and of what is shown in its place.
const bearerPassFormat = 2, signingPassFormat = 3, signedFormat = 4, signedSurfaceFormat = 5;
const passBytes = 49, passIdEnd = 17;
/** The altitude of a drone that does not know it. */
const unknownHeightM = -1000;
// WebCrypto takes an Ed25519 seed only inside PKCS #8. This is what comes before it (RFC 8410).
const beforeSeed = [0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20];

const bytesOf = (text: string) => new TextEncoder().encode(text);
const decode = (text: string) => Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));
const encode = (bytes: number[]) => btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

/** Rounds a half away from zero, which Math.round does not. */
const round = (n: number) => Math.sign(n) * Math.round(Math.abs(n));
const isAboveEllipsoid = ({ above }: Position) => !above || above === "ellipsoid";

/** Date.parse keeps only milliseconds. */
function microsecondsOf(time: string): number {
  const fraction = /[.,](\d+)/.exec(time), whole = Date.parse(time.replace(fraction?.[0] ?? "", ""));
  return 1000 * whole + Number((fraction?.[1] ?? "").padEnd(6, "0").slice(0, 6));
}

const middle = (range: number[]) => range.reduce((sum, m) => sum + m, 0) / 2;

function aboveSea(at: Position): number | undefined {
  if (at.above === "sea_level") return at.altitude_m;
  if (at.above === "takeoff" && typeof at.takeoff_elevation_m === "number") return at.altitude_m + at.takeoff_elevation_m;
  if (at.above === "ground" && at.ground_elevation_m) return at.altitude_m + middle(at.ground_elevation_m);
  return undefined;
}

/** Converts the height as far as a sender can. It lacks the built-in sea level and the provider's tiles. */
function signedHeight(at: Position): string {
  const text = (base: string, metres: number) => base + String(10 * round(metres / 10));
  if (isAboveEllipsoid(at)) return text("", at.altitude_m);
  if (at.altitude_m === unknownHeightM) return "-";
  if (at.above === "ground" && at.ground_m) return text("e", at.altitude_m + middle(at.ground_m));
  const metres = aboveSea(at);
  if (metres === undefined) return "-";
  return typeof at.geoid_m === "number" ? text("e", metres + at.geoid_m) : text("s", metres);
}

function signedText(id: string, at: Position, gridM: number): string {
  const steps = at.point.map((degrees) => (gridM / 10) * round(degrees * (100_000 / gridM)));
  const height = signedHeight(at);
  return ["airpact report 1", id, microsecondsOf(at.time), at.status ?? "airborne", at.source ?? 0, Math.ceil(at.accuracy_m ?? 0), gridM, ...steps, height].join(" ");
}

/**
 * Returns the bearer token that stands in for a pass in a call, whose report is `at` if it has one.
 * Only the flight's home says whether its pool takes signatures. A pass that is not marked so must be shown.
 */
export async function standIn(pass: string, at?: Position): Promise<string> {
  const raw = decode(pass);
  if (raw.length !== passBytes || raw[0] !== signingPassFormat) return pass;
  const seed = await crypto.subtle.digest("SHA-256", Uint8Array.from([...bytesOf("airpact pass key 1\n"), bearerPassFormat, ...raw.slice(1)]));
  const key = await crypto.subtle.importKey("pkcs8", Uint8Array.from([...beforeSeed, ...new Uint8Array(seed)]), "Ed25519", true, ["sign"]);
  const { x: publicKey = "" } = await crypto.subtle.exportKey("jwk", key);
  const token = [!at || isAboveEllipsoid(at) ? signedFormat : signedSurfaceFormat, ...decode(publicKey)];
  const id = [...raw.slice(1, passIdEnd)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  for (const text of at ? [100, 10].map((gridM) => signedText(id, at, gridM)) : [`airpact holder 1 ${id}`]) {
    token.push(...new Uint8Array(await crypto.subtle.sign("Ed25519", key, bytesOf(text))));
  }
  if (at && !isAboveEllipsoid(at)) token.push(...bytesOf(signedHeight(at)));
  return encode(token);
}
