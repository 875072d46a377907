// Writes the types of both packages from the OpenAPI file. Run it with 'npm run generate'.
import { readFileSync, writeFileSync } from "node:fs";
import openapiTS, { astToString } from "openapi-typescript";
import { InputData, JSONSchemaInput, quicktype } from "quicktype-core";
import { parse } from "yaml";

const notice = "Generated from openapi.yaml by sdk/typescript/generate.js. DO NOT EDIT.";
const api = JSON.stringify(parse(readFileSync("../../internal/serve/api/openapi.yaml", "utf8"), { merge: true, maxAliasCount: -1 }));

// These, and what they refer to, are the types of the packages' methods and of webhooks.
const wanted = [
  "Area", "Change", "Conformance", "Declaration", "Flight", "FlightNews",
  "Mission", "Notice", "Obstacles", "PassReport", "Plan", "Position", "QueryResult", "Report", "ReportResult",
  "OutrankingList", "PadList", "PadRequest",
  "GroundStop", "GroundStopList", "GroundStopRequest", "Shift", "ShiftRequest", "WebhookList", "WebhookMessage", "WebhookRequest",
];
const { openapi, info, components } = JSON.parse(api);
const schemas = {};
for (const name of wanted) {
  schemas[name] = { title: name, ...components.schemas[name] };
  const referred = [...JSON.stringify(schemas[name]).matchAll(/#\/components\/schemas\/(\w+)/g)].map((found) => found[1]);
  wanted.push(...new Set(referred.filter((other) => !wanted.includes(other))));
}

const typescript = await openapiTS(JSON.stringify({ openapi, info, components: { schemas } }), { rootTypes: true, rootTypesNoSchemaPrefix: true });
writeFileSync("src/types.ts", `// ${notice}\n\n${astToString(typescript)}`);

// Python checks types as it runs, so a value that a later release adds to an enumeration would break
// a stream of flags. Enumerations and ids are therefore plain text, and only the node checks a choice of shapes.
function forPython(_, node) {
  if (node?.enum) node.description = `${node.description ?? ""} One of: ${node.enum.join(", ")}.`.trim();
  delete node?.enum;
  delete node?.oneOf;
  if (node?.format === "uuid") delete node.format;
  return node;
}
const schema = JSON.stringify({ components: { schemas } }, forPython);
const source = new JSONSchemaInput(undefined);
await source.addSource({ name: "api", schema, uris: ["api#/components/schemas/"] });
const inputData = new InputData();
inputData.addInput(source);
const python = await quicktype({
  inputData,
  lang: "python",
  combineClasses: false,
  rendererOptions: { "just-types": true, "pydantic-base-model": true },
});
const models = python.lines.join("\n").replace("from pydantic import", "from ._model import").replace("pass_report_pass", "flight_pass");
writeFileSync("../python/src/airpact/types.py", `# ${notice}\n\n${models}`);
