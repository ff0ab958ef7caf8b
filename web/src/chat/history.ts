// Reads a topic's history, from the newest page back.
//
// While whole pages cannot be had, partial ones stand in. Their cursors are kept apart, and the same
// stretch is read again from the last whole page until it is whole too.

import { hasCode, isTemporary } from "../client/error.ts";
import { ANSWER_TIMEOUT_MS } from "../client/http.ts";
import type { Client, Message, Page, PageQuery } from "../client/index.ts";
import { pause } from "../client/link.ts";

const PAGE = 50;

/** What `History` needs of its topic. */
interface Reader {
  readonly name: string;
  readonly signal: AbortSignal;
  /** A page that is read before the stream starts could leave a gap between the two. */
  readonly hasStream: boolean;
  add(message: Message): unknown;
}

/** Whether waiting may help. An operator can lift a block. */
export const mayPass = (error: unknown) => isTemporary(error) || hasCode(error, "forbidden");

export class History {
  /** After the whole pages. `null` at the start of history, and unset until one is read. */
  older?: string | null;
  /** How far back partial pages have gone, until whole ones have followed. */
  partial?: { older: string | null; earliest?: string };
  /** The oldest message that pages have reached. A stream can bring late ones from before it. */
  edge?: Message;
  /** Why the last read failed. */
  problem?: unknown;
  private isReading = false;
  private isMending = false;
  /** A page must arrive whole in time, so on a slow line large messages are read a few at once. */
  private most = Infinity;

  constructor(
    private readonly client: Client,
    private readonly reader: Reader,
    private readonly changed: () => void,
  ) {}

  get hasOlder(): boolean {
    return (this.partial ?? this).older !== null;
  }

  /** Whether no page of either kind has come. */
  get isUnread(): boolean {
    return this.older === undefined && !this.partial;
  }

  loadOlder(): Promise<void> {
    return this.read(() => (this.partial ? this.readPartial() : this.readWhole()));
  }

  /** Starts again from the latest `limit` messages, and gives `cut` the first of them. */
  restart(limit: number, cut: (first: Message) => void): Promise<void> {
    return this.read(async () => {
      const { messages, older } = await this.page({ limit });
      if (!messages[0]) return;
      cut(messages[0]);
      [this.older, this.partial] = [older, undefined];
    });
  }

  private async readWhole(): Promise<void> {
    if (!this.reader.hasStream) return this.partial ? undefined : this.readPartial();
    try {
      while (this.older !== null) {
        const { messages, older } = await this.page({ before: this.older });
        this.older = older;
        const [reached, wanted] = [messages[0]?.sent_at, this.partial?.earliest];
        if (!wanted || (reached && reached <= wanted)) break;
      }
      this.partial = undefined;
    } catch (error) {
      if (!hasCode(error, "unavailable")) throw error;
      if (!this.partial) await this.readPartial();
    }
  }

  private async readPartial(): Promise<void> {
    const before = (this.partial ?? this).older ?? undefined;
    const { messages, older } = await this.page({ before, partial: true });
    this.partial = { older, earliest: messages[0]?.sent_at ?? this.partial?.earliest };
  }

  private async page(query: PageQuery): Promise<Page> {
    const { client, reader } = this;
    const [limit, asked] = [Math.min(query.limit ?? PAGE, this.most), performance.now()];
    const page = await client
      .history(reader.name, { patienceMs: 0, ...query, limit })
      .finally(() => {
        const share = (performance.now() - asked) / ANSWER_TIMEOUT_MS;
        if (share > 0.9) this.most = Math.ceil(limit / 4);
      });
    if (performance.now() - asked < ANSWER_TIMEOUT_MS / 4) this.most *= 2;
    page.messages.forEach((message) => reader.add(message));
    this.edge = page.messages[0] ?? this.edge;
    return page;
  }

  /** Runs one read at a time. */
  private async read(work: () => Promise<void>): Promise<void> {
    if (this.isReading) return;
    this.isReading = true;
    this.problem = await work().catch((error: unknown) => error);
    this.isReading = false;
    this.changed();
    if (!this.isMending) void this.mend();
  }

  /** Reads again for as long as something is missing. */
  private async mend(): Promise<void> {
    const isWanting = () =>
      !this.reader.signal.aborted && (this.problem ? mayPass(this.problem) : !!this.partial);
    this.isMending = true;
    for (let failures = 0; isWanting(); failures++) {
      await pause(failures);
      if (isWanting()) await this.read(() => this.readWhole());
    }
    this.isMending = false;
  }
}
