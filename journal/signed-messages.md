# Signed messages

**Problem.** A record proved only that its writer knew the topic's name. A relay that knew `general` could put a live
message into a stream as the reader's own `admin`. Keepers do authenticate an origin, by its lock, but that says nothing to
a reader, and nothing about what one keeper copies from another.

## Does the id cover the signature?

A retry must have the same id, and a batch's signature depends on the whole batch. So it seemed that the id had to leave
the signature out. That was weighed on paper, and dropped: two records could then share an id, one sound and one spoiled,
and every place that drops repeats by id would let the spoiled one hide the other.

| place | what it would need |
|---|---|
| the write | a lock that covers the signature too |
| repair | a check of each record copied: 25 minutes of CPU for a full store |
| a page | another keeper's copy when the first is spoiled |
| each relay of a stream | a check before it drops the second copy |

So the id covers everything, and the signature lies inside the sealed part. A spoiled record is just another record that does
not open, which the core already had to survive. Relays and stores did not change, decoys need no signature, and junk
from somebody who lacks the name fails at the cipher, before the dear check.

The price is that **a message that can be retried is signed alone**: Ed25519 is deterministic, so that gives the same id
with no state. Only publishes with no key and no stamp share a signature. Logging each batch would cost a sync and 26 B for
each stamp, which stamps exist to avoid. A client could name a batch, and repeat all of it in a retry; that was not built,
since a signature is 7 µs, or 3.5% of a core at a busy node's 5,000 messages a second.

## Libraries

Microseconds on one core, the best of 30 runs, beside other work.

| | aws-lc | dalek | dalek with its AVX-512 backend |
|---|---|---|---|
| sign | 7.2 | 16.3 | |
| check one, from the key's bytes | 31.9 | 39.3 | 23.6 |
| each of 4, keys parsed | | 27.0 | 14.1 |
| each of 8 | | 18.8 | 11.8 |
| each of 50 | | 17.3 | 12.7 |
| parse a key | | 4.0 | 4.3 |

So aws-lc signs and checks lone messages, and dalek checks a page. A batch equation of our own, which merges the terms of
one origin, took 9.3 for one origin and 16.1 for 25, parsing included: too little to be worth keeping our own cryptography.
The AVX-512 backend picks itself at run time, but must be compiled in with `--cfg curve25519_dalek_backend="avx512"`.

The two libraries can disagree on a signature that its own signer has built from points of small order. An origin can so
show its own message to some readers only. Nobody else can do that to a message, or give it a second id. [One rule](one-rule-for-signatures.md) now decides.

**What is checked is remembered,** as 32,768 fingerprints of (origin, root, signature) in 256 KiB. Signing adds one too, so a node
never checks its own fresh messages. It let the core's change be two calls: check a page's records together, then open them
one by one as before. The simulator's nodes share the table, so it shows the bytes but not the CPU.

## The size of a batch

A step of the path is 16 B, and a byte costs about 11 ns to publish to three stores. With a signature at 7.2 µs, that computes to
1.4 µs a message in batches of 8, 1.15 at 16, 1.1 at 32 and 1.2 at 64. Sixteen has the fewer bytes. A lone message grows by 65 B,
and one of a full batch by 129 B. The root is a whole hash, and the node picks a batched message's time and salt, so a user
cannot use a collision of the short steps.

## What it costs

Real processes, the signing commit against its parent, on a machine with two to eight times more work than cores. The bytes of
`throughput.toml` are firm; the rest is rough.

| | before | after |
|---|---|---|
| `throughput.toml` at 100,000/s, CPU for a publish, two runs | 17.5 and 17.6 µs | 20.3 and 22.1 µs |
| the same, bytes between nodes | 677 | 930 |
| `main.toml` at a quarter, both run at once (and both shed work): publishes a CPU-second | 168 | 152 |
| the same, bytes for a publish | 26,031 | 27,406 |
| the same, each run alone: curve arithmetic's share of a profile | 8.7% | 11.9% |

The load generator sends neither keys nor stamps, so its batches were full. A client with stamps pays the whole signature. [That is now cheaper](eight-signatures-at-once.md).

## Old records, and topic keys

A topic's id is a hash of its key. Binding only the key to the network would hide nothing, since one dictionary would still
turn ids into names. Binding the id moves the topic to other keepers, so every page would need two quorums and every cursor
two halves, for as long as old messages last. So the **charter** says it: a new network has bound keys and opens no unsigned
record, and an old one keeps its keys.

On an old network an unsigned record is marked. Hiding those dated after the upgrade was dropped, because no such date
exists: nodes upgrade days apart, and a node that guessed too early would hide acknowledged messages. So a lying keeper there can
still add an *unverified* message, and a program that ignores `verified` will believe it. A relay cannot, since a stream
gives only what a keeper has reported.

**A retry across the upgrade** was at first a second message, with a note to let retries finish. The outside check showed that nobody can
follow that note: stopping the node causes the retries. A node now remembers when it began to sign, and seals a key or stamp from
before then in the old form. That undid another rule, that no unsigned record is given live, since such a retry may be the first
copy that a stream sees.

## The signed bytes

The attestation is the number of steps up that tree (1 byte, at most 4), the origin's Ed25519 signature (64), and 16 bytes for each step:

```text
hash   = SHA-256(0x00, topic key, the 61 bytes of header, content)
hash   = SHA-256(0x01, origin[..16], the lesser and then the greater of hash[..16] and the step)   for each step
signed = "ledgerpost 2 messages", hash
```

For example, with network id `01…01` and key seed `07…07`, `hello` from `ada` in `general` at time 9 with salt 1 has the id `46a9bb9557ce91e303871894004d0fc2`.

**A network founded by release 0.1.0** has no `"topics": "bound"` in its charter. Its keys stay `derive_key("ledgerpost 1 topic key", name)`, the same on every such network.
Its history may hold unsigned records of format 1, which are shown as unverified. No other network opens those.
A node there still writes one to retry a message from before its own upgrade, whose time it keeps in `signs-since`.
