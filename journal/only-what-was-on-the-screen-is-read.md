# Only what was on the screen is read

**First found by** the tester `pages`, a model (N98, N99, N100, N102, N106).

**How it showed.** A channel's late message landed off the screen, as read. Returning to a hidden tab or opening a search result marked all as read. A phone's menu hid new messages with no badge, and a hidden tab's title counted nothing. A channel lost its place after a visit to a room.

**Cause.** Being at the end of a list stood for having seen all of it. The title waited for a frame, which a hidden tab never gets. A list that had left the page was taken to be scrolled to its top.

**Fix.** `sight.ts` says which rows can be seen, for rooms and channels alike. A channel's message stays unread until its row is among them. A room's mark passes only an unbroken run of such rows. Esc and the button to the end skip the rest, since the reader has asked for that.

**Tests.** `web/test/reading.test.ts`.

**Cost and limits.** A burst of more than a screen in one frame leaves a count to scroll back to, or to skip. A channel stays in the order of history, so a late message still goes between stored rows.
