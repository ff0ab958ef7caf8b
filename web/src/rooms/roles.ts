// Who owns and who moderates the open room, for a mark beside their names.

import type { Role, Room } from "../client/rooms.ts";
import { h, type Child } from "../page/dom.ts";
import type { Account } from "./account.ts";

export class Roles {
  private room?: string;
  private holders = new Map<string, Role | null>();
  /** The `rules_version` at which they were last asked for. Unset once they may have changed. */
  private version?: string;
  private asks = 0;

  constructor(private readonly account: Account) {}

  /** Unset for a plain member, and until the node has answered. */
  of(room: Room, who: string): Role | undefined {
    return (room.id === this.room && this.holders.get(who)) || undefined;
  }

  /** Asks the node, if they may have changed. */
  follow(room?: Room): void {
    const version = room?.community?.rules_version ?? "";
    if (!room?.role || room.kind === "direct") return void (this.version = undefined);
    if (room.id === this.room && version === this.version) return;
    if (room.id !== this.room) this.holders = new Map();
    [this.room, this.version] = [room.id, version];
    const ask = ++this.asks;
    this.account.call("members", { room: room.id, moderators: true }).then(
      ({ members }) => {
        if (ask !== this.asks) return;
        this.holders = new Map(members.map((it) => [it.account, it.role]));
        this.account.changed();
      },
      () => (this.version = undefined),
    );
  }

  /** These rooms may have other members. A community has too many comings and goings to ask at each. */
  take(changed: string[]): void {
    const { current } = this.account;
    if (current && !current.community && changed.includes(current.id)) this.version = undefined;
    this.follow(current);
  }
}

export const roleLabel = (role?: Role): Child => role && h("span", "role", role);
