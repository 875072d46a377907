// Building the page. Text only ever becomes text nodes: nothing in the console parses HTML.

export type Child = Node | string | false | undefined;

const present = (children: Child[]) => children.filter((child) => child !== false && child !== undefined);

export function make<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, className: string, ...children: Child[]): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...present(children));
  return element;
}

export function button(className: string, onClick: () => void, ...children: Child[]): HTMLButtonElement {
  const element = make("button", className, ...children);
  element.type = "button";
  element.onclick = onClick;
  return element;
}

export const byId = <T extends HTMLElement = HTMLElement>(id: string) => document.getElementById(id) as T;

export const field = (form: HTMLFormElement, name: string) => form.elements.namedItem(name) as HTMLInputElement;

export function fill(id: string, ...children: Child[]): void {
  byId(id).replaceChildren(...present(children));
}

/** As fill, but leaves content that looks the same alone, so that a poll takes neither focus nor selected text away. */
export function update(id: string, ...children: Child[]): void {
  const next = make("div", "", ...children);
  const old = byId(id).childNodes;
  if (old.length !== next.childNodes.length || [...next.childNodes].some((node, i) => !node.isEqualNode(old[i] ?? null))) {
    fill(id, ...next.childNodes);
  }
}

export type Fact = [string, Child] | false | undefined;

export function facts(...rows: Fact[]): HTMLElement {
  return make("dl", "", ...rows.flatMap((row) => (row ? [make("dt", "", row[0]), make("dd", "", row[1])] : [])));
}

export type Tab = "flights" | "plan" | "pool";

export const currentTab = () => document.body.dataset.tab as Tab;

export function showTab(shown: Tab): void {
  document.body.dataset.tab = shown;
  for (const tab of ["flights", "plan", "pool"]) {
    byId(tab).hidden = tab !== shown;
    byId(`tab-${tab}`).ariaSelected = String(tab === shown);
  }
}
