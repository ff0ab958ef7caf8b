// Who uses this node: other operators against their allowances, and its users against their quotas.

import type { Limited, Operator, Operators, Users } from "../client/index.ts";
import { h, type Child } from "../page/dom.ts";
import { brief, bytes, count, shortId } from "../page/format.ts";
import { bar, card, figure, LongList } from "./parts.ts";

export const LIMITED: Record<Limited, [name: string, tone: string]> = {
  ok: ["Served", "good"],
  throttled: ["Throttled", "warn"],
  cut_off: ["Cut off", "bad"],
};

/** An operator chooses its own name, so its id always stands beside it. */
export const operatorName = (name: string | null) => name && h("bdi", "name", name);

export class Shares {
  private readonly operatorRows: LongList;
  private readonly userRows: LongList;

  constructor(changed: () => void) {
    [this.operatorRows, this.userRows] = [new LongList(changed), new LongList(changed)];
  }

  operators({ budgets, operators }: Operators): Element {
    const { disk, traffic } = budgets;
    const row = (operator: Operator) => {
      const [standing, tone] = LIMITED[operator.standing];
      const title = `Operator ${operator.id}`;
      return [
        [
          operatorName(operator.name),
          h("code", { class: "muted", title }, shortId(operator.id)),
          operator.own && h("small", "muted", " ours"),
        ],
        h("span", `pill ${tone}`, standing),
        brief(operator.took),
        brief(operator.gave),
        count(operator.stores),
        disk ? use(operator.disk.used, Math.min(operator.disk.limit, disk.budget)) : "–",
        use(operator.traffic.used, Math.min(operator.traffic.limit, traffic.budget)),
      ];
    };
    const troubledFirst = operators.toSorted(
      (a, b) => +(a.standing === "ok") - +(b.standing === "ok"),
    );
    return card(
      "Operators",
      h(
        "span",
        "muted",
        `Work counts here whether signed or not. Our traffic in 6 days: ${bytes(traffic.used)} of ${bytes(traffic.budget)}`,
      ),
      table(
        "operators",
        ["Operator", "Standing", "It took", "It gave", "Stores", "Our disk", "Our traffic"],
        this.operatorRows.shown(troubledFirst).map(row),
      ),
      this.operatorRows.more(operators),
    );
  }

  users({ admin_used, users }: Users): Element {
    const share = ({ used, quota }: Users["users"][number]) =>
      Math.max(used.publish / (quota.publish || 1), used.read / (quota.read || 1));
    const heaviestFirst = users.toSorted((a, b) => share(b) - share(a));
    const rows = this.userRows
      .shown(heaviestFirst)
      .map(({ name, used, quota, over_quota }) => [
        [h("span", "name", name), over_quota && h("span", "pill bad", "Over quota")],
        use(used.publish, quota.publish),
        use(used.read, quota.read),
      ]);
    const admin = [
      h("span", "muted", "The admin"),
      bytes(admin_used.publish),
      bytes(admin_used.read),
    ];
    return card(
      "Users",
      h("span", "muted", "in the last 30 days"),
      table("users", ["User", "Published", "Read"], [...rows, admin]),
      this.userRows.more(users),
    );
  }
}

function use(used: number, limit: number): Element {
  const share = used / (limit || 1);
  const text = [bytes(used), h("span", "muted", ` / ${bytes(limit)}`)];
  return figure(text, bar([[share < 1 ? "store" : "bad", share]]));
}

function table(name: string, columns: string[], rows: Child[][]): Element {
  const head = columns.map((column) => h("th", { scope: "col" }, column));
  const body = rows.map(([first, ...rest]) =>
    h(
      "tr",
      {},
      h("th", { scope: "row" }, first),
      rest.map((cell) => h("td", {}, cell)),
    ),
  );
  return h("table", `shares ${name}`, h("thead", {}, h("tr", {}, head)), h("tbody", {}, body));
}
