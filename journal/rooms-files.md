# Files in rooms

A message holds 64 KiB, and a file 25 MB. Options without numbers were dropped on paper.

## Where the pieces lie

| option | why not |
|---|---|
| in the room's topic | Every member's node would fetch every file, and messages would wait behind it. |
| one topic for each file | 25 MB fall on five keepers. Among 600 stores, one gives an operator with no store 33 MB in all. |
| **one secret topic for each piece** | chosen. The load spreads, and the message lists about 43 bytes a piece. |

A piece's topic and key follow from the hash of its salted bytes, so a reader can check it. Any reader can also write there, so the list has each piece's exact place too.
The node looks the message up for each piece, and so deletion, bans and removal needed no new rule.

## The interface

One request for a whole file would need a timeout, a memory limit and a way to resume of its own, and an address at which a browser could open the bytes.
Calls for single pieces need none of those, and work on the WebSocket. The client keeps the receipts, so a node that crashes during an upload has nothing to lose.
The price is base64 between user and node, and that `curl` needs a loop.

The sender's browser makes the preview, so no node decodes a stranger's picture.

At first each piece counted in the user's rate of 100 calls a second. A file of 391 pieces would then get its own user's messages refused. A full piece now gives its token back.

## Measured

`web/bench/files.ts`: a release build, five stores and two relays on eight cores, with 40 ms round trips. Another user of the sending node sends a message every 50 ms, which alone takes 44 ms.
Every byte is compared. These are all three runs, in ms.

| | up | down | messages meanwhile, median | worst |
|---|---|---|---|---|
| 20 kB | 98, 93, 88 | 129, 130, 129 | 45, 44, 43 | |
| 1 MB | 394, 368, 361 | 603, 482, 498 | 47, 45, 48 | 69, 99, 106 |
| 25 MB | 3,834, 3,317, 3,436 | 4,701, 4,640, 4,676 | 68, 62, 61 | 130, 118, 97 |
| 2 MB, on lines of 20 Mbit/s with a queue of 500 ms | 3,280, 3,481, 3,360 | 1,575, 974, 969 | 136, 108, 110 | 656, 977, 611 |

The sending node's memory peaked at 41 MB. What the window of pieces gains by itself was not measured: no run was made without it.

A small file needs two round trips to go up, and takes them. On the slow line three copies of 2 MB need 2.4 s, and those of one piece 77 ms, which a message may have to wait for.
The worst messages there took far longer than that, and I have not traced why.

With the TypeScript client's eight pieces at once, 25 MB need 49 round trips, or 2 s. A download takes twice that, as if each piece took two round trips. That is not traced either.
More pieces at once should help uploads, but the node allows a user only 512 KiB of pages under way.

## A slow uplink

On a line of 1 Mbit/s one upload never ended, and the node's chat was refused for as long as it was tried. The first guess was that the core sends a piece again as soon as it is late.
But ten pieces, one after another, took 1.7 s each and wasted nothing. The window began at two, which take 3.4 s, and a keeper's proof lapses after 3 s.
Only a piece that was stored could narrow it.

It now begins at one, and widens only if pieces would take under 2 s even were the line their whole delay. That costs a quick line one piece's time.
On a line where a lone piece takes over a second, as by satellite, it stays at one, though more would help.

One relay sends to three stores through a shaped line with a queue of 500 ms, and a message every 2 s meanwhile. One run each, of a test build on a busy machine:

| Mbit/s, file | before: upload | messages | after: upload | messages |
|---|---|---|---|---|
| 1, 1.5 MB | failed | 6 of 8 refused | 44 s | at most 1.4 s |
| the same, with `uplink` set | failed | 5 of 8 refused | 43 s | 1.6 s |
| 2, 3 MB | 43 s | at most 3.0 s | 39 s | 2.2 s |
| 5, 7.5 MB | 41 s | 1.1 s | 41 s | 1.2 s |

At 0.4 Mbit/s even a lone piece fails, and its tries get messages refused. That needs smaller pieces, and has a test that is expected to fail.

## A crowd

Forty users of one node fetched the same 1.5 MB, with 300 ms round trips and 2% loss. All gave up, though pieces kept coming: the Rust client gave each piece a minute, and some piece always lost its turn for that long.
The minute now begins again whenever another piece comes. The next run passed, but took only 41 s and so showed nothing. With each node's `uplink` at 200 kB/s, 2 of 40 got the file before, and 32 after.

So it is only partly mended, and has no test. The likely cause of the rest is that a user whose piece has waited 3 s loses their place in the common line.

## A retry from the page

*Retry* began anew, with other pieces and another key. If only the answer had been lost, the file came twice. It now repeats the last call.
