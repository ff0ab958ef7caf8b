// Line drawings on a grid of 24. They only decorate, so each stands beside a name or a label.

import { svg } from "./dom.ts";

const PATHS = {
  menu: "M4 7h16M4 12h16M4 17h16",
  search: "M4 10.5a6.5 6.5 0 1 0 13 0a6.5 6.5 0 1 0-13 0M15.5 15.5L20 20",
  plus: "M12 5v14M5 12h14",
  send: "M12 19V5M6 11l6-6l6 6",
  more: "M4 12a1 1 0 1 0 0-.01M11 12a1 1 0 1 0 0-.01M18 12a1 1 0 1 0 0-.01",
  back: "M19 12H5M11 6l-6 6l6 6",
  down: "M7 10l5 5l5-5",
  next: "M10 7l5 5l-5 5",
  hash: "M10 4L8 20M16 4l-2 16M5 9h15M4 15h15",
  lock: "M6 11h12v9H6zM8.5 11V8a3.5 3.5 0 0 1 7 0v3",
  horn: "M4 10v4h4l10 5V5L8 10zM8 14l1 6M21 10v4",
  bubble: "M4 5h16v11H11l-4 4v-4H4z",
  shield: "M12 3l8 3v6c0 4-3 7.5-8 9c-5-1.5-8-5-8-9V6z",
};

export type Icon = keyof typeof PATHS;

export const icon = (name: Icon) =>
  svg(
    "svg",
    { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" },
    svg("path", { d: PATHS[name] }),
  );
