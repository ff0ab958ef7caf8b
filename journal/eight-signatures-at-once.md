# Eight signatures at once

**Built, and not kept.** It is on the branch `eight-signatures`. It gives 30% more publishes a CPU-second at the peak, and half as many pages again. But it is unreviewed curve arithmetic on the node's private key, and it gains
nothing on the sparse loads that the network is for. It could come back after an outside review, or when a library offers it. Only the merging of a key's terms in a batch has stayed, on the curve library's arithmetic.

**Problem.** The bench sent no stamps, so sixteen publishes shared a signature. Both clients do stamp, and a stamped message is [signed alone](signed-messages.md), so that its retry has the same id.
Once the bench stamped too, a publish took 43 µs in place of 28. Readers pay as well: a full page has fifty signatures, and a node read only 650 to 920 such pages a second.

## Options

The first five were weighed on paper.

| option | trouble |
|---|---|
| the id leaves the signature out | a spoiled record could hide the sound one |
| log each batch, so that a retry finds its siblings | a sync before each publish, and a retry after a lost data folder is a second message |
| after a crash, ask the keepers for the first try | it may be on one that is away, so the retry doubles it |
| the client names a batch, and repeats all of it | a new protocol in two clients, which must keep acknowledged payloads; no gain for pages that many wrote |
| four signatures at once with AVX2 | its 32-bit multiplier computes to about the speed of scalar code |
| eight at once with AVX-512 IFMA | curve arithmetic of our own, and nothing for other processors |

Ed25519 is deterministic, so the last gives the library's bytes. No format, client or promise changes, and a first try that was signed in company can be retried alone.
The curve library has IFMA code too, but spreads *one* addition over four lanes, and takes square roots without it. Here each lane has a signature of its own, so nothing is shuffled.

- **Signing** is 51 additions from a table of 96 KiB, which is built at first use. One instruction picks among a digit's sixteen multiples, so no address depends on a secret. A batch shares one inversion.
- **Checking** takes the fifty square roots and short multiplications in lanes. On any processor the terms of one key now merge, and the equation has the cofactor, which is the [deciding rule](one-rule-for-signatures.md).

**The danger** is a wrong point: two signatures of one message, with one nonce and two points, give the key away. So every result is carried at once, which leaves no bounds to track, at about a sixth more instructions.
And each point is checked to lie on the curve before it is used. Tests compare with both libraries, on extreme limbs, odd encodings and points of small order too. They check nothing of this code on a processor without IFMA.
Nobody but its author has read it, and its constant time is by construction, not measured.

## What it gains

`throughput.toml` at 60,000 a second for 3 s, on eight cores of a 2.1 GHz Xeon, without link-time optimisation. Three rounds, in turn. Other work got onto those cores, and a star marks a run that refused some.

| publishes a CPU-second | 1 | 2 | 3 |
|---|---|---|---|
| stamped, before | 21,800 | 25,000 | 22,500 |
| stamped, with this change alone | 28,300 | 32,100 | 27,900\* |
| with [the small changes](a-flat-profile.md) too | 36,300 | 33,400 | 30,000\* |
| the same, unstamped | 33,600 | 37,000 | 36,400 |

An undisturbed pair at 100,000 a second gave 23,500 and 30,600. By its profile a signature now takes 5 µs, so it took about 15. The curve is 2.7 of them, SHA-512 1.4, and scalars most of the rest.

At 160,000 a second, on undisturbed cores, all changes together gave 34,400, 34,200 and 36,000 against 22,700, 22,700 and 22,600. The p99 was 64 to 92 ms. The old build refused nothing in those 3 s either, but fell a second behind.

With the lanes taken out again, a quarter of an hour later, it was 26,500, 26,300 and 26,900, and half a second behind.

**Wrong guess.** Counting instructions gave 1 µs for the curve. A multiplication of eight takes 32 ns, where the count gave about 22, and the additions between them weigh more than was thought.

Fifty signatures of one origin are checked in about 320 µs, of which the curve is 230. [Pages](pages-on-spare-cores.md) has the rates.

## Limits

Signing gains only where three or more publishes come together on one connection, and checking from seven signatures on. So a sparse load gains nothing, and neither do HTTP, IRC or keyed publishes.
Gathering across connections was not built. Nor was SHA-512 in lanes, which could save 4% of a publish.
