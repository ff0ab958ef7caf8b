// The console: polls the node's reports, and lays them out.

import { isTemporary } from "../client/error.ts";
import { Admin } from "../client/index.ts";
import { button, h, render } from "../page/dom.ts";
import { count, nodeId, sentence } from "../page/format.ts";
import { brand, signIn, signOutButton } from "../page/sign-in.ts";
import { chart } from "./chart.ts";
import { Neighbours } from "./neighbours.ts";
import { card } from "./parts.ts";
import { health, totals } from "./summary.ts";
import { KIND_NAMES, KINDS } from "./work.ts";

const POLL_MS = 2000;

const hint = "Sign in with the admin token. It is in admin.token, beside the node's config file.";
const [admin, first] = await signIn(hint, async (endpoint) => {
  const admin = new Admin(endpoint);
  return [admin, await read(admin)] as const;
});

let report = first;
/** Why the last poll failed. */
let problem: unknown;
/** Which of the node's series the chart shows. */
let scale = 0;
const neighbours = new Neighbours(draw);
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
draw();

async function read(admin: Admin) {
  const [status, peers, series] = await Promise.all([
    admin.status(),
    admin.peers(),
    admin.activity(),
  ]);
  return { status, peers, series, at: new Date() };
}

function draw(): void {
  const { status, peers, at } = report;
  const [tone, state, notice] =
    problem !== undefined
      ? [
          "bad",
          "No answer",
          `${sentence(problem)} These figures are from ${at.toLocaleTimeString()}.`,
        ]
      : status.not_ready !== null
        ? ["warn", "Not ready", sentence(status.not_ready)]
        : ["good", "Ready", null];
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
        ` · ${count(status.stores)} stores in the network`,
      ),
      h("span", `dot ${tone}`, state),
      h("a", { href: "." }, "Chat"),
      signOutButton(),
    ),
    h("div", { role: "status" }, notice && h("p", "notice", notice)),
    h(
      "main",
      {},
      totals(status.id, peers),
      activity(),
      neighbours.view(status.id, peers),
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
