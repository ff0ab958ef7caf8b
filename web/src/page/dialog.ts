// A dialog over the page, whose actions say there why they failed.

import { button, h, render, submitted, type Child } from "./dom.ts";
import { sentence } from "./format.ts";

export class Dialog {
  private readonly body = h("div", "body");
  private readonly alert = h("p", { class: "bad", role: "alert" });
  private readonly element: HTMLDialogElement;
  private readonly closing = new AbortController();
  readonly closed = this.closing.signal;
  /** What to ask before it closes, while it shows something that cannot be shown again. */
  question?: string;

  constructor(title: string, ...content: Child[]) {
    const close = button("Close", () => this.close(), { class: "quiet" });
    const header = h("header", {}, h("h2", {}, h("bdi", {}, title)), close);
    this.element = h("dialog", { "aria-label": title }, header, this.alert, this.body);
    this.element.onclose = () => {
      // A browser does not always let a page prevent that.
      if (this.question && !confirm(this.question)) return this.element.showModal();
      this.closing.abort();
      this.element.remove();
    };
    document.body.append(this.element);
    this.element.showModal();
    this.show(content);
  }

  show(...content: Child[]): void {
    this.body.replaceChildren(...h("div", {}, content).childNodes);
    this.body.querySelector<HTMLElement>("[autofocus]")?.focus();
  }

  close(): void {
    this.element.close();
  }

  /** Runs one action at a time, so that a double click does nothing twice. */
  async run(action: () => unknown): Promise<void> {
    if (this.element.ariaBusy) return;
    this.element.ariaBusy = "true";
    render(this.alert);
    try {
      await action();
    } catch (error) {
      render(this.alert, sentence(error));
      this.alert.scrollIntoView({ block: "nearest" });
    }
    this.element.ariaBusy = null;
  }

  button(label: string, action: () => unknown): Element {
    return button(label, () => void this.run(action));
  }

  form(label: string, action: () => unknown, ...fields: Child[]): Element {
    const onsubmit = submitted(() => void this.run(action));
    return h("form", { onsubmit }, fields, h("button", "primary", label));
  }
}

/** Keeps on the screen what a call that has succeeded says of its limits. */
export function showWarning({ warning }: { warning?: string }): void {
  if (warning)
    new Dialog("Done, but", h("p", { class: "warn", role: "status" }, sentence(warning)));
}

export const field = (label: string, control: Element) =>
  h("label", {}, h("span", {}, label), control);

export const check = (label: string, box: Element) => h("label", "check", box, label);

export const checkbox = (checked = false) => h("input", { type: "checkbox", checked });

export const select = (options: [value: string, label: string][]) =>
  h(
    "select",
    {},
    options.map(([value, label]) => h("option", { value }, label)),
  );

/** Text to copy, which a click selects. */
export function copyable(label: string, text: string): Element {
  const area = h(
    "textarea",
    { readonly: true, "aria-label": label, onclick: () => area.select() },
    text,
  );
  return h("div", "copyable", h("span", {}, label), area);
}
