// What the reader can see of the messages. Nothing else counts as read.

/** A hidden tab, a phone's menu and a dialog each keep them out of sight. */
export const isInSight = () =>
  !document.hidden &&
  !document.querySelector("dialog[open]") &&
  !!document.querySelector("main .scroller")?.checkVisibility({ visibilityProperty: true });

export function onSightChange(changed: () => void): void {
  for (const type of ["visibilitychange", "close"]) document.addEventListener(type, changed, true);
}

/** The ids of the stored messages that are on the screen. */
export function idsInSight(scroller: Element): string[] {
  if (!isInSight()) return [];
  const view = scroller.getBoundingClientRect();
  return [...scroller.querySelectorAll(".message:not(.sending, .refused)")].flatMap((row) => {
    const { top, bottom } = row.getBoundingClientRect();
    const id = row.getAttribute("data-key")?.split(" ")[0];
    return id && top < view.bottom && bottom > view.top ? id : [];
  });
}
