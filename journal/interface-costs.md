# What the interfaces cost in 0.1.0

Runs from before the first release, kept for comparison.

## What each interface costs

`cargo bench -p ledgerpost` times each interface against three real stores on loopback, with clients that ask again as soon as they are
answered. Publishes go through all three nodes; pages and deliveries through one. Each cell is operations a second, then the three nodes' CPU for each.
These are single 3 s runs of commit 8d59907 on an idle 32-core AMD EPYC (Zen 3). Nothing was refused.

| | 16 B | 256 B | 64 KiB |
|---|---|---|---|
| publish, one binary connection a node | 442,000; 7.8 µs | 414,000; 10.5 µs | 6,800; 660 µs |
| publish, one text connection a node | 228,000; 12 µs | 218,000; 15 µs | 5,400; 780 µs |
| publish, one `Client` a node | 261,000; 12 µs | 239,000; 15 µs | 6,100; 740 µs |
| publish, HTTP on up to 64 connections a node | 38,000; 94 µs | 39,000; 90 µs | 6,900; 770 µs |
| the same with keys | 32,000; 121 µs | 33,000; 120 µs | 7,100; 820 µs |
| deliver to 100 binary connections | 1,000,000; 1.5 µs | 942,000; 1.8 µs | 65,000; 70 µs |
| deliver to 100 event streams | 1,030,000; 1.3 µs | 1,000,000; 1.5 µs | 96,000; 50 µs |
| deliver to 9,000 binary connections | | 5,700,000; 0.7 µs | |
| page of 50, one binary connection | 28,600; 104 µs | 22,800; 112 µs | 142; 7.7 ms |
| page of 50, HTTP | 23,500; 183 µs | 22,800; 198 µs | 93; 10 ms |

HTTP pays for system calls and a wake on each request, so use the WebSocket for volume. Small deliveries come in bursts of 20 there, which
share a write; with 9,000 clients at that rate, the node took 933 MB. With 10,000 subscribers of one topic, a lone
message cost the process 21 µs for each, and a client about 15 KiB of resident memory, on either the WebSocket or an event stream.

## The command line

Mean milliseconds from starting the process to its exit, in the same benchmark.

| payload | `publish` | `history`, 50 messages |
|---|---|---|
| 16 B | 6.9 | 5.2 |
| 256 B | 5.7 | 5.3 |
| 64 KiB | 6.7 | 32 |

## IRC clients and irctest

WeeChat 3.8 (SASL, TLS) and Irssi 1.4.3 (`PASS`) were run against a local cluster, chatting across
nodes and reading history.

[irctest](https://github.com/progval/irctest) at `b00c039` was run outside CI, through a controller that
creates a user for each nick and supplies its token. Of its `cap`, `chathistory`,
`connection_registration`, `echo_message`, `isupport`, `join`, `labeled_responses`, `message_tags`,
`messages`, `part`, `pingpong`, `sasl` and `utf8` tests (less those marked Ergo, Sable, strict,
deprecated or private history), 68 pass, 15 skip themselves and 36 fail:

| failures | they need |
|---|---|
| 10 | direct messages or client tags |
| 6 | a password of their own choosing, or a second login on one connection |
| 4 | presence |
| 4 | `multi-prefix` |
| 4 | one connection a nick, or the `USER` name in `WHOIS` |
| 3 | a `NOTICE` to stay one |
| 3 | the server to be called `My.Little.Server` |
| 2 | a channel that does not exist |

## IRC under load

All clients connect at once to the one relay of a six-node cluster and join one channel each. They
publish 250 bytes on a fixed schedule, and then read 500 pages of up to 50 messages a second. Times
are p50 / p99 in ms, from the scheduled send. No request was refused.

| clients | channels | publishes/s | links | join | echo | delivery | history | relay's peak memory |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 1,000 | 1,000 | loopback | 13 / 398 | 6 / 38 | 5 / 35 | 3 / 8 | 90 MiB |
| 10,000 | 1,000 | 1,000 | 40 ms, 2% loss | 10 / 280 | 44 / 68 | 43 / 64 | 44 / 107 | 90 MiB |
| 10,000 | 1 | 20 | loopback | 32 / 450 | 45 / 167 | 117 / 282 | 2 / 8 | 68 MiB |
| 1,000 | 1 | 2,000 | loopback | 6 / 27 | 18 / 420 | 27 / 295 | 3 / 8 | 90 MiB |

The last row is 2 million delivered lines a second. Of 10,000 clients, 99% have logged in after 0.8 s.
Each row is one run of 10 s (the last, 5 s) on a 32-core AMD EPYC that was busy with other work, at a
load average of 77 to 229, so the tails are pessimistic.

```sh
ledgerpost cluster up --dir /tmp/net --nodes 6 --stores 5 &   # --rtt-ms 40 --loss-percent 2
ulimit -n 20000
cargo run --release -p ledgerpost-lab --example irc_load -- /tmp/net 10000 1000 1000 10
```
