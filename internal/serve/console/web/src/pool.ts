// What every part of the page knows of the pool: its providers, their health, and the node's clock.

import { make } from "./dom";
import type { Health, Session, Standing } from "./types";

// None is red or amber, which are kept for restrictions and hazards.
const palette = ["#5cb8ff", "#b794ff", "#45dcb4", "#f58bd3", "#b9e05a", "#7c8cff", "#6fe3f5", "#d9c3a5"];

export const pool: { session?: Session; health?: Health; clockAheadMs: number } = { clockAheadMs: 0 };

export const now = () => Date.now() + pool.clockAheadMs;

export const nameOf = (id: string) => pool.session?.providers.find((p) => p.id === id)?.name ?? id;

export function colourOf(id: string): string {
  const place = (pool.session?.providers ?? pool.health?.pool.providers ?? []).findIndex((p) => p.id === id);
  return palette[place % palette.length] ?? "#93a3b8";
}

/** A provider's state. A node with no recent checkpoint may itself be behind or cut off, so it calls nobody silent. */
export function stateOf(id: string): Standing["state"] | "not heard" | undefined {
  const providers = pool.health?.pool.providers ?? [];
  const state = providers.find((p) => p.id === id)?.state;
  return state === "silent" && !providers.some((p) => p.state === "agrees") ? "not heard" : state;
}

/** A provider's state, if it is one that a dispatcher must notice. */
export function troubleOf(id: string): string | undefined {
  const state = stateOf(id);
  return state === "silent" || state === "disagrees" ? state : undefined;
}

export function providerLabel(id: string): HTMLElement {
  const dot = make("i", "dot");
  dot.style.background = colourOf(id);
  return make("span", "", dot, nameOf(id));
}
