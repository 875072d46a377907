// Builds ../dist. Each library has a folder for its licence. Leaflet and PMTiles are there too, unchanged; fflate is in console.js.
import { cpSync, rmSync } from "node:fs";
import { buildSync } from "esbuild";

rmSync("../dist", { recursive: true, force: true });
buildSync({
  entryPoints: { console: "src/main.ts", style: "src/style.css", index: "src/index.html", icon: "src/icon.svg" },
  loader: { ".html": "copy", ".svg": "copy" },
  banner: { js: "// Code generated from ../web/src by esbuild. DO NOT EDIT." },
  outdir: "../dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
});
for (const path of ["dist/leaflet.js", "dist/leaflet.css", "LICENSE"]) {
  cpSync(`node_modules/leaflet/${path}`, `../dist/leaflet/${path.replace("dist/", "")}`);
}
cpSync("node_modules/pmtiles/dist/pmtiles.js", "../dist/pmtiles/pmtiles.js");
cpSync("pmtiles.LICENSE", "../dist/pmtiles/LICENSE"); // Its package names this licence, and has no copy.
cpSync("node_modules/fflate/LICENSE", "../dist/fflate/LICENSE");
