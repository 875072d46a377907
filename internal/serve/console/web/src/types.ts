// What the node sends. The first half is the public API's; the rest is the console package's.

export type LngLat = [number, number];

export interface Volume {
  polygon?: LngLat[];
  circle?: { center: LngLat; radius_m: number };
  floor_m: number;
  ceiling_m: number;
  above?: string;
  start: string;
  end: string;
}

export const sameOutline = (a: Volume, b: Volume) => String([a.polygon, a.circle?.center, a.circle?.radius_m]) === String([b.polygon, b.circle?.center, b.circle?.radius_m]);

export const sameVolume = (a: Volume, b: Volume) =>
  sameOutline(a, b) && a.floor_m === b.floor_m && a.ceiling_m === b.ceiling_m && Date.parse(a.start) === Date.parse(b.start) && Date.parse(a.end) === Date.parse(b.end);

export type Kind = "reservation" | "restriction" | "hazard";

export interface Reservation {
  id: string;
  kind: Kind;
  provider: string;
  priority: number;
  state: string;
  custodian?: string;
  authority?: string;
  reason?: string;
  zone?: string;
  admits?: string[];
  /** The flight that a hazard is about. */
  reservation?: string;
  volumes: Volume[];
}

export interface Flight {
  id: string;
  state: string;
  token: string;
  reservation: string;
  priority: number;
  volumes: Volume[];
  delay_s: number;
  legs: { region: string; start: string }[];
  custodian: string;
  assurance: "certified" | "majority";
  outranks: string[];
  flags: { reason: string; reservation: string }[];
  shifted?: boolean;
  way_out?: WayOut;
  way_out_unknown?: boolean;
  leaving?: Way;
  handoff_overdue?: string;
  details?: { note?: unknown };
  /** The details as they are written. Only readFlight gives this. */
  detailsText?: string;
  details_missing?: boolean;
}

export interface Step {
  at?: string;
  at_latest?: string;
  /** Those of a new plan. */
  volumes?: Volume[];
  event: string;
  custodian?: string;
  flag?: Flight["flags"][number];
}

export const isClosed = ({ state }: Flight) => state === "ended" || state === "cancelled";

export type News = Pick<Flight, "id" | "reservation" | "state" | "flags" | "shifted" | "handoff_overdue">;

export interface Way {
  kind: "exit" | "landing";
  waypoints: number[][];
  hover_s: number;
  speed_m_s: number;
  distance_m: number;
  margin_m: number;
  vertical_margin_m: number;
  until: string;
  breaks?: ("fence" | "margins" | "descent" | "closure")[];
}

export interface WayOut extends Way { volumes: Volume[]; directions?: string }

export interface Detour {
  route: Record<string, unknown>;
  extra_m: number;
  changes: { removed: number[][]; waypoints: number[][]; above?: string }[];
}

export interface Obstacles {
  reservation?: string;
  conflicts: Reservation[];
  meetings?: { volume: number; reservation: string; start: string; end: string }[];
  closed_regions?: string[];
  closed_pads?: string[];
  earliest_delay_s?: number;
  clear_higher_m?: number;
  clear_lower_m?: number;
  detour?: Detour;
  /** Those that a plan which is allowed would keep. */
  flags?: unknown[];
  next?: string;
}

export interface LogStatus {
  leader: string;
  voter: boolean;
  term: number;
  commit: number;
  certified: number;
  applied: number;
  waiting?: string;
  peers: { node: string; heard: boolean }[];
  alarms: { kind: string; party?: string; message: string }[];
}

export interface Standing {
  id: string;
  seat: string;
  zone?: string;
  remedy?: string;
  leads: boolean;
  state: "agrees" | "lagging" | "silent" | "disagrees";
  behind: number | null;
}

export interface Upgrade {
  pool_version: number;
  waiting?: string;
  nodes: { node: string; provider: string; release?: string; runs_up_to?: number }[];
}

export interface Health {
  status: { node: string; provider: string; ready: boolean; version: string; index: LogStatus; book: LogStatus; upgrade?: Upgrade };
  pool: { agreed: boolean; assurance: string; spread: boolean; unspread?: string; checkpoint: { index: number; hash: string; age_s: number } | null; providers: Standing[] };
  now_ms: number;
}

export interface Member {
  id: string;
  name: string;
  polygons?: LngLat[][];
  volumes: number;
}

export interface Session {
  operator: string;
  provider: boolean;
  custody: boolean;
  read_only: boolean;
  max_priority: number;
  providers: Member[];
  changes: number;
  troubles: Troubles;
  /** With no URL, the tiles are in a file that the node has. */
  streets?: { url?: string; credit?: string };
}

export interface Troubles {
  count: number;
  first: News[];
  current: boolean;
}

export interface Custody {
  count: number;
  first: { reservation: string; provider: string; state: string; undone?: boolean }[];
}

export interface Sketch {
  points: LngLat[];
  needs_height: boolean;
  needs_above: boolean;
  is_line: boolean;
}

export interface Gaps {
  starts_aloft: boolean;
  ends_aloft: boolean;
}

/** Where a drone in the air is, as to a new route for it. */
export type Whereabouts = "inside" | "outside" | "unseen";

export interface Filter {
  from_ms: number;
  until_ms: number;
  floor_m: number;
  ceiling_m: number;
  past: boolean;
}

export interface PastRecord {
  state: "signed" | "unsigned" | "remembered" | "recent" | "missing" | "expired";
  incomplete?: string[];
  dropped?: string[];
}

export interface View extends Filter {
  west: number;
  east: number;
  south: number;
  north: number;
  columns: number;
  rows: number;
  hidden: string[];
}

/** Longitudes and latitudes in turn: a polygon, or the centre of a circle. */
export interface Outline {
  points: number[];
  radius_m?: number;
}

export interface Picture {
  providers: string[];
  /** In the order of providers. */
  reservations_by: number[];
  restrictions: number;
  hazards: number;
  volumes: number;
  dotted: number;
  rough: number;
  shapes: (Outline & { provider: number; kind: Kind; flying?: boolean })[];
  cells: string;
  tracks: { provider: number; points: number[] }[];
  handoffs: { reservation: string; point: LngLat; to: number; done: boolean }[];
  record?: PastRecord;
}
