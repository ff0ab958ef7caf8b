// What the browser keeps for one user: their channels and places for all tabs, and drafts for this one.

import { HOME } from "../page/sign-in.ts";

interface List {
  topics: string[];
  /** The channel that a new tab opens. */
  open?: string;
}

export class Saved {
  private readonly owner: string;
  private readonly listKey: string;

  constructor(user: string) {
    // Several nodes may share a site, each under its own path.
    this.owner = HOME.pathname === "/" ? user : `${user} ${HOME.pathname}`;
    this.listKey = `ledgerpost.channels.v1 ${this.owner}`;
  }

  get topics(): string[] {
    return this.list.topics;
  }

  /** Changes the list as it is now, which another tab may have written. */
  changeTopics(change: (topics: string[]) => string[]): void {
    const { topics, open } = this.list;
    localStorage.setItem(this.listKey, JSON.stringify({ topics: change(topics), open }));
  }

  /** Calls `changed` when another tab has written the list. */
  watchTopics(changed: () => void): void {
    addEventListener("storage", ({ key }) => key === this.listKey && changed());
  }

  get open(): string | undefined {
    return sessionStorage.getItem(this.key("open")) ?? this.list.open;
  }

  set open(open: string) {
    sessionStorage.setItem(this.key("open"), open);
    localStorage.setItem(this.listKey, JSON.stringify({ ...this.list, open }));
  }

  draft(topic: string): string {
    return sessionStorage.getItem(this.key("draft", topic)) ?? "";
  }

  setDraft(topic: string, text: string): void {
    if (text) sessionStorage.setItem(this.key("draft", topic), text);
    else sessionStorage.removeItem(this.key("draft", topic));
  }

  /** The cursor up to which a channel has been read. */
  readTo(topic: string): string | undefined {
    return localStorage.getItem(this.key("read", topic)) ?? undefined;
  }

  setReadTo(topic: string, cursor?: string): void {
    if (cursor) localStorage.setItem(this.key("read", topic), cursor);
    else localStorage.removeItem(this.key("read", topic));
  }

  private get list(): List {
    return JSON.parse(localStorage.getItem(this.listKey) ?? '{"topics":[]}') as List;
  }

  private key(kind: string, topic = ""): string {
    return `ledgerpost.${kind} ${this.owner} #${topic}`;
  }
}
