// A flight's private details, kept as the JSON text that the node sent. A browser's
// JSON.parse rounds long numbers and reorders keys, and the operator's details must go back as they came.

/** A JSON object's members, each as the text of its key and of its value. */
export function membersOf(text = "{}"): [key: string, value: string][] {
  const members: [string, string][] = [];
  let [depth, start, colon] = [0, 0, -1];
  for (const { 0: token, index } of text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\],:]/g)) {
    const ends = depth === 1 && (token === "," || token === "}");
    if (ends && colon > start) members.push([text.slice(start + 1, colon).trim(), text.slice(colon + 1, index).trim()]);
    if (ends || depth === 0) start = index;
    if (depth === 1 && token === ":") colon = index;
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
  }
  return members;
}

export const memberOf = (text: string, name: string) => membersOf(text).find(([key]) => JSON.parse(key) === name)?.[1];

/** Sets a member of a JSON object to some JSON text, or with none removes it. The others stay as they are written. */
export function withMember(text: string | undefined, name: string, value: string | undefined): string {
  const members: [string, string | undefined][] = membersOf(text);
  const member = members.find(([key]) => JSON.parse(key) === name);
  if (member) member[1] = value;
  else members.push([JSON.stringify(name), value]);
  return `{${members.filter(([, kept]) => kept !== undefined).map((pair) => pair.join(":")).join(",")}}`;
}
