# One user cannot kill a node

**Problem.** 0.1.0 counted a page as 512 B a message, gave that back when the core answered, and counted nothing after. But memory is
held longest after the answer: in JSON six times the payload, in queues of refusals, in a library's buffers and in the kernel.
`tests/hostile.rs` runs a store under 512 MiB of data and 1,024 files. Four of its cases failed on the old gateway.

| case | before, as first reported | now: peak resident, debug build |
|---|---|---|
| large pages, never read, over HTTP, WebSocket and IRC | 615 MiB, then an abort | 55 to 66 MiB |
| 300 WebSocket messages of 1 MiB, of tiny requests or never finished | 3.6 GB for 100 | about 40 MiB |
| 40 stalled subscribers | 720 MB | 76 to 129 MiB |
| 3,200 idle sockets | log and health stop | about 30 MiB; both go on |

Options marked *reasoned* were not built.

## Pages

| option | trouble |
|---|---|
| count a page once it has come | *reasoned*: hundreds are under way by then |
| reserve the worst case, 3.3 MB for 50 messages | *reasoned*: 39 at once for the admin, where `main.toml`'s busiest node needs about 50 |
| **reserve a budget, and tell the core** | a user who already holds much gets short pages, which the API always allowed |

The reservation belongs to the read and not to the session, or hanging up would free it while the core still works.

**Wrong guess: that any flood of pages hurts.** A flood on one topic left a light reader 100% served on 0.1.0, because the core sheds a
hot topic first. It takes many topics. With 20, a user asking 100 times a second, 40 ms round trips and a light reader at 10 a second, on real processes:

| pages | light reader served, before | after | its p99 after | the flooder's bytes, before and after |
|---|---|---|---|---|
| 50 of 64 KiB | 17% | 100% | 100 ms | 1,095 and 105 MB |
| 500 of 1 KB, uplinks of 100 Mbit/s | 54% | 100% | 93 ms | 588 and 106 MB |

Each user has as many pages under way as fill 512 KiB, going by their last ones. A fixed count would be too low for 200 quiet channels
or too high for large pages, and a byte rate knows nothing of the line. The price is in the last column: an ordinary user reads large pages one at a time.

## Live messages

Charging each subscriber for its backlog (*reasoned*) counts a shared message 10,000 times, and one large message would then drop every
reader. So a message counts once while any mailbox holds it, and when the total is too high the mailbox that is furthest behind is closed, as Redis evicts
clients. That frees memory only if the backlog is still in the mailbox, so a session takes 64 KiB at a time.

## WebSocket buffers

tungstenite's buffers grow to the longest frame and never shrink. Output could be fragmented, but hand-written clients often cannot
join fragments, so long frames are written past the library; a long JSON page is encoded twice, the first time for its length.
Input cannot be helped, so a connection's longest message counts against its user until it closes.

## Sockets

A timeout for idle sockets only sets the rate that an attacker needs. A cap for each address (*reasoned*) fails behind a proxy. A connection is
instead a guest until it shows a token, and when the node is full the oldest guest leaves. Half a second's grace keeps a crowd of
honest clients from evicting each other.

## What is left

- A connection's fixed buffers, up to about 200 KB while it is stalled, are bounded by the count of connections and not by a pool.
- A frame's header makes the library reserve up to 1 MiB. It is untouched, so it shows under `ulimit -v` but not as resident.
- Somebody without a token who opens thousands of sockets a second still slows new connections. Open ones are not touched.
