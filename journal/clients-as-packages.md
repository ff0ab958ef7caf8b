# Clients as packages

A bot's author had no Python client, and could use the TypeScript one only inside the checkout, with a loader and a flag of Node.js.
Plain HTTP looks easy, but a right bot needs keys for its retries, a cursor for its stream, and a memory of repeats.

## Python

It speaks HTTP and server-sent events, and its calls block. The WebSocket would need a third copy of the stamps and the clock's bounds,
whose gain is order among publishes that are in flight together. A blocking call has one in flight, and a key makes its retry the same message.
The price is the key's sync on the node. There is no client for `asyncio`.

I meant to use httpx. Three runs of 1,000 publishes of 250 B, and of parsing a page of 500 messages:

| | client's CPU for a publish, µs | | for a page, µs |
|---|---|---|---|
| `http.client` | 193 to 250 | `json`, with no types | 508 to 1,000 |
| **urllib3** | 317 to 464 | **msgspec** | 160 to 268 |
| httpx | 751 to 873 | pydantic | 993 to 1,413 |

httpx also drops the topic `..` from a path, and its `iter_lines` splits at U+2028, which anybody can put in a message. urllib3 has a pool for threads, which
`http.client` lacks, and can end a read from another thread. Webhooks' signatures are checked by `standardwebhooks`, so the node is tested against code that is not ours.

**Doubt is a class of error, not a flag.** With a flag, `except Unauthorized` would take a stored message for a refused one, when its first answer is lost and its token is then revoked.
So once any try may have taken effect, every failure is `Unconfirmed`. Only a topic's publish is believed when it says that a try was not sent, since a room's call can be several publishes.
So a `create` that was merely throttled is `Unconfirmed` too. Calls that make something and have no key are not repeated.

## TypeScript

| option | |
|---|---|
| point `web`'s `exports` at built files | Programs that import `ledgerpost-web` would need a build first, and tests could run a stale one. |
| move the source to a package of its own | It breaks the path that three releases documented. |
| **a second manifest, `web/package`, that builds the same source** | Nothing moves. In Node.js it supplies `ws`, so release 20 needs no flag. |

The test of the installed package took 31 s, and passed. `ws` waits 30 s for a silent node to answer its close, and kept the program alive that long. It now gets half a second.

## Speed

Four nodes of a release build on six cores, with their files in memory, and the client on two others, over loopback. Each run had a new cluster, and the clients took turns.
The times are in ms, the least and the most of three runs, or of six for TypeScript before. Publishes and pages went one after another.

| | Rust | Python | TypeScript before | after |
|---|---|---|---|---|
| publish 250 B | 0.59 to 0.75 | 1.2 to 2.0 | 3.5 to 5.3 | 4.1 to 4.6 |
| publish 64 KiB | 1.0 to 1.2 | 1.4 to 2.8 | 7.9 to 9.6 | 4.5 to 5.0 |
| a page of 500 | 4.2 to 4.7 | 5.3 to 7.1 | 6.1 to 8.6 | 6.8 to 8.6 |
| resume over 3,000 messages | 37 to 43 | 47 to 60 | 62 to 87 | 65 to 97 |
| send 25 MB | 181 to 217 | 310 to 460 | 2,853 to 3,961 | 412 to 675 |
| fetch 25 MB | 156 to 165 | 430 to 440 | 389 to 640 | 355 to 637 |

The worst gap was TypeScript's upload, at 16 times Rust's. Its base64 made a string of each byte, and now makes one of 8,192. That is the only change between the columns.

The worst that is left is its lone small publish. Without the wait for the node's clock to pass the stamp, that took 1.9 to 2.5 ms. The wait [keeps a message's order](a-greeting-that-waited.md) with those
sent another way, and publishes that are in flight together share it, so it stays.

## The tests

Nine faults were put into the Python client, one at a time, such as no key, no cursor, and a doubt that a later refusal clears. Eight failed a test. A `close` that did not wake its reader passed, since the
node's next heartbeat woke it. A test with a silent server now fails for it.

By hand, nine threads wrote while a node was killed ten times. Its stream gave each of 12,578 publishes once, its `follow` each of 7,490 sends, and no call failed.
TLS worked, but `https://` to a plain port, or the reverse, was retried for 28 s and then called `Unconfirmed`. Both now fail at once, with the cause.

My first test of notices published just after asking for a partition, and heard no notice. Nodes learn of a cut from a file, so the message probably crossed first, and its reader stopped reading. It now waits for the notice before it publishes.
