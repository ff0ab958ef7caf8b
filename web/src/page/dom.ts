// Builds elements, and updates the page to match them. A string only ever becomes a text node.

export type Child = Node | string | false | null | undefined | Child[];

const HANDLERS = ["onclick", "oninput", "onkeydown", "onscroll", "onsubmit"] as const;
type Handlers = Partial<Pick<GlobalEventHandlers, (typeof HANDLERS)[number]>>;
type Attributes = Handlers & Record<string, unknown>;

export function h<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Attributes | string = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag: string, attributes: Attributes | string, ...children: Child[]): Element {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** A string in place of the attributes is the class. */
function fill<E extends Element>(
  element: E,
  attributes: Attributes | string,
  children: Child[],
): E {
  const all = typeof attributes === "string" ? { class: attributes } : attributes;
  for (const [name, value] of Object.entries(all)) {
    if (typeof value === "function") Object.assign(element, { [name]: value });
    else if (value === true) element.setAttribute(name, "");
    else if (typeof value === "string" || typeof value === "number") {
      element.setAttribute(name, String(value));
    }
  }
  element.append(...nodes(children));
  return element;
}

function nodes(child: Child): Node[] {
  if (Array.isArray(child)) return child.flatMap(nodes);
  return child ? [typeof child === "string" ? new Text(child) : child] : [];
}

const keyOf = (node: Node) => (node instanceof Element ? node.getAttribute("data-key") : null);

/**
 * Makes `parent` show `children`, changing as little as it can, so that focus, selection and
 * scroll positions last. Elements are matched by `data-key`, or else by their order.
 */
export function render(parent: Element, ...children: Child[]): void {
  const old = [...parent.childNodes];
  const keyed = new Map(old.map((node) => [keyOf(node), node]));
  const unkeyed = old.filter((node) => keyOf(node) === null);
  const wanted = nodes(children).map((fresh) => {
    const key = keyOf(fresh);
    const match = key === null ? unkeyed.shift() : keyed.get(key);
    return match?.nodeName === fresh.nodeName ? update(match, fresh) : fresh;
  });
  const kept = new Set(wanted);
  for (const node of old) if (!kept.has(node)) node.remove();
  let next = parent.firstChild;
  for (const node of wanted) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function update(live: Node, fresh: Node): Node {
  if (live === fresh) return live;
  if (live instanceof Element && fresh instanceof Element) {
    for (const name of live.getAttributeNames()) {
      if (!fresh.hasAttribute(name)) live.removeAttribute(name);
    }
    for (const { name, value } of fresh.attributes) {
      if (live.getAttribute(name) !== value) live.setAttribute(name, value);
    }
    for (const name of HANDLERS) Object.assign(live, { [name]: (fresh as HTMLElement)[name] });
    render(live, [...fresh.childNodes]);
  } else if (live.nodeValue !== fresh.nodeValue) {
    live.nodeValue = fresh.nodeValue;
  }
  return live;
}

export const button = (
  label: Child,
  onclick: (event: MouseEvent) => void,
  attributes: Attributes = {},
) => h("button", { type: "button", onclick, ...attributes }, label);

/** Keeps the browser from sending a form itself. */
export const submitted = (action: () => void) => (event: Event) => {
  event.preventDefault();
  action();
};

/** Returns whether the text has at most so many bytes, and otherwise tells its writer. */
export function checkLength(input: HTMLTextAreaElement, most: number): boolean {
  const excess = new TextEncoder().encode(input.value).length - most;
  input.setCustomValidity(
    excess > 0 ? `This is ${excess} bytes too long for one message. Split it.` : "",
  );
  return input.reportValidity();
}
