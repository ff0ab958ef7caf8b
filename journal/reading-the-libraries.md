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
| the log | A name is synced before its file counts. A failed sync is never tried again, and an unsure tail is written again at a start. |
| redb | After an IO error it refuses all work until it is opened again, which every failed save does. Without the integrity check a damaged file may panic; it is on. |
| keys, users, `cluster.json` | Written aside, synced, renamed, and the folder synced. |
| idempotency keys | Synced before the message leaves. A failed write starts a new file. |
| HTTP | The timeout on a head needs a timer, which is set. A 401 has `WWW-Authenticate`. |
| server-sent events | An `id` without data sets the last event id and fires no event. The header outranks the URL. Data holds no line break. |
| WebSocket | The token's subprotocol is never echoed. Nothing is read while a write waits, so pongs cannot pile up. |
| IRCv3 | Limits on tags and lines, SASL's 400-byte pieces, one response to each label, and `CHATHISTORY`'s bounds. |

## The protocols

HTTP, server-sent events, WebSocket and IRCv3 were first checked from memory. Later the gateway was read against the texts (RFC 9110
and 9112, the IRCv3 extensions, and RFC 6455 and the HTML standard in excerpts), and sent some 30 hand-written requests and frames.

| the text says | the gateway did | now |
|---|---|---|
| A request has exactly one `Host`. | Took none, or two: hyper leaves this to its user. | `400` |
| A coding is undone or refused. | Stored a gzip body as the message, with a `201`. | `400` |
| `Expect: 100-continue` gets the final status if the head decides it. | Invited 2 GB, to refuse it afterwards. | `413` at once |
| A refused handshake names the versions on offer, and a key is 16 bytes. | Neither: axum checks only that there is a key. | both |
| `cap-notify` comes with `CAP LS 302`, and must be granted. | Refused it, and with it every other capability in the request. | granted |
| A label has up to 64 bytes. | Counted its escapes too, and ignored a long one. | 128 on the wire |

Three things stay. Every broken WebSocket closes with the general 1008, since the error before it says more than 1002 or 1009 would.
A half-closed connection gets no answer, because otherwise a subscriber that left would be noticed only at the next write.
And a stream that cannot start is a `503`, as the interface requires, though `EventSource` never retries one.
