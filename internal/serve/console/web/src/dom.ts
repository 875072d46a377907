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

/** Updates that wait for the pointer to be released, since replacing a button that is being pressed loses the click. */
const waiting = new Map<string, Child[]>();
let pressed: Node | undefined;

function release(): void {
  pressed = undefined;
  for (const [id, children] of waiting) update(id, ...children);
}

addEventListener("pointerdown", ({ target }) => (pressed = target as Node), true);
for (const name of ["pointerup", "pointercancel", "contextmenu", "blur"]) addEventListener(name, () => setTimeout(release));

const keyOf = (element: HTMLElement) => element.dataset.key ?? element.textContent;

let lastClicked: string | null | undefined;

// The first click of a double click may put another button under the pointer: End in place of Activate, or File in place of an offer.
addEventListener("click", (event) => {
  const control = (event.target as Element).closest("button");
  if (event.detail < 2) lastClicked = control && keyOf(control);
  else if (control && keyOf(control) !== lastClicked) {
    event.stopPropagation();
    event.preventDefault();
  }
}, true);

// A number box drops letters, and so would take "400ft" for 400 m. It counts as wrongly filled in until its next edit.
addEventListener("beforeinput", (event) => {
  const input = event.target as HTMLInputElement;
  if (input.type !== "number" || !/[^\d\s.,eE+-]/.test(event.data ?? "")) return;
  event.preventDefault();
  input.setCustomValidity("Type a number alone, with no unit.");
  input.dispatchEvent(new CustomEvent("input", { bubbles: true }));
}, true);
addEventListener("input", (event) => event instanceof CustomEvent || (event.target as HTMLInputElement).setCustomValidity(""), true);

export const isBadInput = ({ validity }: HTMLInputElement) => validity.badInput || validity.customError;

/**
 * Replaces an element's content, unless it looks the same, so that a poll takes no click, focus or selected text away.
 * Buttons that stay still take the new ones' actions, which may be about other places and times.
 */
export function update(id: string, ...children: Child[]): void {
  const parent = byId(id);
  if (pressed && parent.contains(pressed)) return void waiting.set(id, children);
  waiting.delete(id);
  const made = make("div", "", ...children);
  const next = [...made.childNodes];
  if (parent.childNodes.length === next.length && next.every((node, i) => node.isEqualNode(parent.childNodes[i] ?? null))) {
    const kept = parent.querySelectorAll("button");
    return made.querySelectorAll("button").forEach(({ onclick }, i) => (kept[i]!.onclick = onclick));
  }
  const focused = parent.querySelector<HTMLElement>(":focus");
  parent.replaceChildren(...next);
  if (focused) [...parent.querySelectorAll("button")].find((other) => keyOf(other) === keyOf(focused))?.focus({ preventScroll: true });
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

/** Brings an element of the Flights tab into sight. */
export function reveal(id: string): void {
  showTab("flights");
  byId(id).closest("details")!.open = true;
  byId(id).scrollIntoView({ block: "nearest" });
}
