# Pages inside the binary

**Problem.** A node must serve a chat page and a console with no outside assets, `cargo install --git` must work
with Rust alone, and every string on both pages may come from a stranger. Rival options below were weighed on paper;
only the chosen ones were built.

## Getting TypeScript into a Rust build

| option | trouble |
|---|---|
| run npm from `build.rs` | every operator needs Node.js and a second registry |
| strip types in `build.rs` with a Rust compiler for TypeScript | a large build dependency for everybody, to save 43 kB in git |
| JavaScript with types in comments, served as it is | no build, but the client is to be TypeScript, and each module is a request |
| **commit the bundle, and have CI rebuild and compare** | a generated file in git; a stale one is caught only by CI |

Preact was the first plan, and went out before any page used it: its code would have been in the committed bundle.
The pages need one thing from a framework, which is to redraw without losing focus, selection or scroll position.
`dom.ts` does that in about 100 lines. It never parses markup, so the policy can forbid every trusted type, and the
browser itself then refuses a later `innerHTML`. The policy also bars inline styles, which is why bars and charts are SVG in percentages.

A new message in a channel of 900 to 960 rows took a median of 7 ms to draw, layout included, and at worst 30 ms (120
draws, headless Chromium, a machine oversubscribed twofold). So there is no virtual list. A channel is cut back at 1,000 rows.

## One WebSocket, not event streams

`EventSource` cannot send a header, so the token would be in a query. Streams read through `fetch` avoid that, but a browser
opens six HTTP/1 connections to a host, and the seventh channel would hang. A browser's URL also cannot name the topics `.` and `..`.
The WebSocket's cost is that a browser hides why it was refused, so a revoked token looks like a dead node. After a
failed attempt the client therefore asks the same path over plain HTTP, and reads the error.

It retries with keys where the Rust client uses stamps. A key costs the node a sync, which a person does not notice,
and needs no clock, so a message can be queued while offline.

## A message's own echo

With a key, the page learns a message's id only from the receipt, and the live copy may come first. It did for 49 of
100 messages (three stores and a relay, 40 ms round trips), so half of all messages would have shown twice for a
moment. A live message from this user with the text of an unconfirmed one is hidden until that one is settled. The live
copy is not taken as the acknowledgement, since it does not prove three copies. A wrong match, from a second tab, only delays a row.

## The chart's history

| option | trouble |
|---|---|
| the page samples while it is open | an empty chart just when the operator comes to look |
| the core keeps buckets | state and a timer in each of the simulator's 40,000 cores, for a page that none of them serves |
| **the gateway samples the peers' reports every 10 s** | only checkpoints split given work by kind, so the chart lags by up to the checkpoint interval |

Growth is taken link by link, because a sum over links falls when a peer is forgotten. The lag has a merit: every figure on
the chart is one that the neighbour signed. The demo shortens the interval to 2 s, or its chart would be empty for a minute.

## The finer rules

Live messages stand as they came, and after a reload in the order of history. A direct room warns for as long as the other person has not accepted, or has left.
A topic recovers by itself, and fills in what it missed. A line marks where messages may have expired meanwhile.
A message shows its first 2,000 characters until you press *Show all*, and at most 30 combining marks on one letter. Only `http` and `https` addresses become links.

A room shows Markdown: `**bold**`, `_italics_`, `~~struck~~`, `` `code` ``, fenced blocks, quotes, lists and `[label](../docs/address)`, with the host beside the label. HTML, images and headings stay text.
An account's id stands beside a name only if that looks like another's which the page has seen, or has Cyrillic or Greek letters that pass for Latin ones. A click on any name shows it.

**Only what has been on the screen counts as read,** so nothing in a hidden tab or behind a menu does. *New ↑* leads to what you have not seen, and *New ↓* skips it.
A topic counts up to 1,000 such messages, or about 50 from while the page was closed.

A page that finds its token revoked clears the same, without asking. Its unsent messages stay on the screen until it is closed.
