# What the libraries and standards really do

**Problem.** Tests show that the code works with a library as it behaved in those runs. So the code was also read beside
the source of quinn-proto 0.11.19, quinn-udp 0.6.3, redb 5.0.1 and hyper 1.13.1. The rules of POSIX were applied from memory.

## Three mismatches

**One bad address ended segmentation offload.** quinn-udp takes any `EINVAL` from `sendmsg` for a device that cannot segment,
and stops for good. A send to port 0 gives `EINVAL` too, and peers supply the addresses that we answer and dial. Filtering
addresses would have needed a list of all that the kernel dislikes. The socket now keeps its own count, and lowers it only
when a segmented send fails.

**A refused client could be reset before it read why.** hyper tries one read of an unwanted body and then closes, and closing
with input unread sends a reset. That hit a large upload with a bad token, and a WebSocket message over the limit. IRC already drained
its socket. Draining in each protocol would not do, since hyper and the WebSocket own their sockets and drop them. So the
socket itself now lingers for 2 s when dropped, and keeps its seat meanwhile.

**New folders were not always synced.** `found` and `join` synced a key and its folder, but not the folder above, which holds the
new folder's name. The data folder synced one level only. Four crates each had their own code for this; the `durable` crate
replaces it. No test cuts the power under these calls.

## Checked and found right

| subject | what the code relies on |
|---|---|
| quinn | Its 30 s idle timeout is far beyond our pings. Its send window (10 MB) is above a link's (2 MiB). A batch is at most about 900 packets, and a stream may have 1,024 gaps. A caller that is not validated may always be sent a retry. An ECN mark is reported as a loss of no bytes. A dial allows four tries at an initial round trip of 100 ms. |
| quinn's timers | The delay that we ask for, 25 ms, is also the least that quinn lowers it to, so an acknowledgement's timer is known to the instant. `handle_timeout` runs only the timers that are due, so running that one early runs no other. Our greeting has one key share and fits one packet, so a dial may drop the second of a pair. With our `minimum_change`, discovery tries 1,452 bytes and nothing smaller. |
| a dozing link | `Endpoint::handle` changes nothing when it only routes a packet, so the packet can be routed again with the link's own clock. A packet carries an acknowledgement only if it has room; without one, the peer probes after its wait. |
| the log | A name is synced before its file counts. A failed sync is never tried again, and an unsure tail is written again at a start. |
| redb | After an IO error it refuses all work until it is opened again, which every failed save does. Without the integrity check a damaged file may panic; it is on. |
| keys, users, `cluster.json` | Written aside, synced, renamed, and the folder synced. |
| idempotency keys | Synced before the message leaves. A failed write starts a new file. |
| HTTP | The timeout on a head needs a timer, which is set. A 401 has `WWW-Authenticate`. |
| server-sent events | An `id` without data sets the last event id and fires no event. The header outranks the URL. Data holds no line break. |
| WebSocket | The token's subprotocol is never echoed. Nothing is read while a write waits, so pongs cannot pile up. |
| IRCv3 | Limits on tags and lines, SASL's 400-byte pieces, one response to each label, and `CHATHISTORY`'s bounds. |

## The protocols

HTTP, server-sent events, WebSocket and IRC were first checked from memory, which missed everything below. The gateway and both clients were
then read against the texts:

| text | how much |
|---|---|
| RFC 9110 and 9112, in the working group's last drafts | the sentences with a MUST, less those on proxies, caches, ranges and validators |
| RFC 6455 | the handshake, fragments, control frames and data |
| the HTML standard on event streams | parsing, dispatch and reconnecting, as quoted step by step in an implementation |
| IRCv3 | `chathistory` and `labeled-response` whole; each MUST and SHOULD of ten more |
| Modern IRC | each MUST, and the pages on registration, `NAMES`, `PART`, `TOPIC`, `MODE` and `NOTICE` |

| the text says | the code did | now |
|---|---|---|
| A refused handshake is an ordinary response, whose body may come later or be a proxy's. | The Rust client parsed what had come with the head. Anything but the node's JSON was a lasting error, so one `502` ended a subscription for good. The TypeScript client did the same if the body was other JSON. | The status decides; in TypeScript it is `disconnected`. |
| A port is digits, and `Host` has no user's name. | The Rust client took a bad port for 80, and would have sent its token there. | refused |
| A request has exactly one valid `Host`. | Took none, two or any text: hyper leaves this to its user. | `400` |
| A coding is undone or refused. | Stored a gzip body, or one chunked twice, as the message. | `400` |
| `Expect: 100-continue` gets the final status if the head decides it. | Invited 2 GB, to refuse it afterwards. | `413` at once |
| A cache may keep a `200` that says nothing of its life. | Said nothing, on history and health. | `no-store` |
| A refused handshake names the versions on offer, and a key is 16 bytes. | Neither: axum checks only that there is a key. | both |
| A close frame is answered. | Not if another answer was waiting: writing that failed first. | answered |
| TLS ends with a closure alert. | Not after a WebSocket, whose library just drops the stream. | The lingering socket holds the TLS session too. |
| `cap-notify` comes with `CAP LS 302`, and must be granted. | Refused it, and with it every other capability in the request. | granted |
| A label has up to 64 bytes. | Counted its escapes too, and ignored a long one. | 128 on the wire |
| A line with too many tags is always refused. | Obeyed such a `USER`. | `417` |
| `NAMES` and `LIST` take lists; `MODE` on another nick is `502`; a bare `NICK` is `431`; a login ends with the user's modes. | None of these. | all |
| A timestamp has any four-digit year. | Refused those before 1970. | They mean the start. |

What stays, and why:

- Every broken WebSocket closes with the general 1008, since the error before it says more than 1002 or 1009 would.
- A dropped Rust client sends no close frame, because `Drop` cannot wait. The node treats both endings alike.
- A half-closed connection gets no answer, because otherwise a subscriber that left would be noticed only at the next write.
- A stream that cannot start is a `503`, as the interface requires, though `EventSource` never retries one.
- `If-Match` and its kin are ignored. The node gives out no validator that a client could send back.
- A `NOTICE` that the network refuses gets an error, against IRC's rule. A silent drop would break a promise.
- `CHATHISTORY` counts a payload once against its limit, however many lines show it.
- `LUSERS`, `VERSION`, `TIME` and the like are `421`.
