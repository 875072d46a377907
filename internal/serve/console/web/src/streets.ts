// The street map under the airspace, from a tile server or from the node's own file.

import type { Source } from "pmtiles";
import { call, messageOf } from "./api";
import { make, update } from "./dom";
import type { Session } from "./types";

declare const pmtiles: typeof import("pmtiles");

const look = { opacity: 0.35, maxZoom: 20 };

const nodeFile: Source = {
  getKey: () => "streets",
  async getBytes(offset, length) {
    const bytes = atob(await call<string>("POST", "/console/streets", { offset, length }));
    return { data: Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)).buffer };
  },
};

export async function addStreets(map: L.Map, { url, credit }: NonNullable<Session["streets"]>): Promise<void> {
  update("credit", credit);
  if (url) return void L.tileLayer(url, { ...look, maxNativeZoom: 18 }).addTo(map);
  try {
    // This cache keeps no failure, so a tile that was missed is found when the map next moves.
    const archive = new pmtiles.PMTiles(nodeFile, new pmtiles.ResolvedValueCache());
    const { minZoom, maxZoom } = await archive.getHeader();
    pmtiles.leafletRasterLayer(archive, { ...look, minZoom, maxNativeZoom: maxZoom }).addTo(map);
  } catch (error) {
    update("credit", make("span", "bad", `No street map. ${messageOf(error)}`));
  }
}
