// The console: polls the node's reports, and lays them out.

import { isTemporary } from "../client/error.ts";
import { Admin } from "../client/index.ts";
import { button, h, render } from "../page/dom.ts";
import { count, nodeId, sentence } from "../page/format.ts";
import { brand, signIn, signOutButton, signOutIfRevoked } from "../page/sign-in.ts";
import { bill } from "./bill.ts";
import { chart } from "./chart.ts";
import { Neighbours } from "./neighbours.ts";
import { card } from "./parts.ts";
import { LIMITED, Shares } from "./shares.ts";
import { health, totals } from "./summary.ts";
import { KIND_NAMES, KINDS } from "./work.ts";

const POLL_MS = 2000;
const RESTORED =
  "The users may be from a backup, with tokens that were revoked since. Run ledgerpost doctor.";

const hint = "Sign in with the admin token. It is in admin.token, beside the node's config file.";
const [admin, first, token] = await signIn(hint, async (endpoint) => {
  const admin = new Admin(endpoint);
  return [admin, await read(admin), endpoint.token] as const;
});

let report = first;
/** Why the last poll failed. */
let problem: unknown;
/** Which of the node's series the chart shows. */
let scale = 0;
const neighbours = new Neighbours(draw);
const shares = new Shares(draw);
const page = h("div", "console");
document.body.replaceChildren(page);

while (problem === undefined || isTemporary(problem)) {
  draw();
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  if (document.hidden) continue;
  await read(admin).then(
    (fresh) => ([report, problem] = [fresh, undefined]),
    (error: unknown) => (problem = error),
  );
}
signOutIfRevoked(token, problem);
draw();

async function read(admin: Admin) {
  const [status, peers, series, days, operators, users] = await Promise.all([
    admin.status(),
    admin.peers(),
    admin.activity(),
    admin.days(),
    admin.operators(),
    admin.users(),
  ]);
  return { status, peers, series, days, operators, users, at: new Date() };
}

/** What is wrong, the worst first. */
function troubles(): [tone: string, state: string, notice: string][] {
  const { standing, not_ready, warning, users_restored } = report.status;
  const all: ReturnType<typeof troubles> = [];
  if (problem !== undefined) {
    const age = `These figures are from ${report.at.toLocaleTimeString()}.`;
    all.push(["bad", "No answer", `${sentence(problem)} ${age}`]);
  }
  if (standing.state !== "ok") {
    const [name, tone] = LIMITED[standing.state];
    all.push([tone, name, `${standing.reason} ${standing.remedy}`]);
  }
  if (not_ready) all.push(["warn", "Not ready", sentence(not_ready)]);
  if (warning) all.push(["warn", "Warning", sentence(warning)]);
  if (users_restored) all.push(["warn", "Warning", RESTORED]);
  return all;
}

function draw(): void {
  const { status, peers } = report;
  const all = troubles();
  const [tone, state] = all[0] ?? ["good", "Ready"];
  const role = status.store ? "Store" : status.member ? "Relay" : "Uninvited relay";
  render(
    page,
    h(
      "header",
      "bar",
      h("h1", {}, brand("Ledgerpost console")),
      h(
        "span",
        "muted about",
        `${role} `,
        nodeId(status.id),
        ` · version ${status.versions.own} · ${count(status.stores)} stores in the network`,
      ),
      h("span", `dot ${tone}`, state),
      h("a", { href: "." }, "Chat"),
      signOutButton(),
    ),
    h(
      "div",
      { role: "status" },
      all.map(([tone, , notice]) => h("p", `notice ${tone}`, notice)),
    ),
    h(
      "main",
      {},
      totals(status.id, peers),
      activity(),
      bill(status.bill, report.days),
      shares.operators(report.operators),
      neighbours.view(status.id, peers),
      shares.users(report.users),
      health(status),
    ),
  );
}

function activity(): Element {
  const choices = report.series.map(({ step_s, capacity }, index) => {
    const choose = () => {
      scale = index;
      draw();
    };
    return button(duration(step_s * capacity), choose, { "aria-pressed": String(index === scale) });
  });
  const legend = [
    KINDS.map((kind) => h("span", `key ${kind}`, KIND_NAMES[kind])),
    h("span", "key refusal", "Refusals"),
  ];
  const series = report.series[scale];
  return card(
    "Work over time",
    [
      series && h("span", "muted grow", `signed units in each ${duration(series.step_s)}`),
      h("div", "legend", legend),
      h("div", { class: "choice", role: "group", "aria-label": "Period" }, choices),
    ],
    series && chart(series),
  );
}

function duration(seconds: number): string {
  if (seconds < 60) return `${seconds} s`;
  return seconds < 3600 ? `${seconds / 60} min` : `${seconds / 3600} h`;
}
