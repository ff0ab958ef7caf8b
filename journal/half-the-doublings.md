# Signatures took a fifth of the CPU, and nearly all came from keys that the node had met

**Problem.** In `main.toml` 21% of a node's CPU went to checking signatures: 18 points for live messages, and the rest for keepers' reports and pages. On imitated slow machines it was the same share of the
node's own work, with 8 points for reports. Two thirds were checked alone, since a packet brings about two messages, often of two topics.

No check could go. Each node checks a message once, and [remembers it](signed-messages.md).

## Options

Microseconds on a 2.1 GHz Xeon, the best of 40 runs, with other work on the machine. Runs differed by up to half, so the last column compares each with the first row of its own run.

| | µs | against aws-lc |
|---|---|---|
| aws-lc, from the key's bytes | 40 to 63 | 1 |
| dalek, with the key parsed | 39, 47 | 1.0 |
| the same with its AVX-512 code | 37, 45 | 0.9, 0.7 |
| **half the doublings** | 32 | **0.69** |
| **the same with AVX-512** | 34 | **0.54** |
| each of a batch of 2, 3, 8, 16 | 33, 27, 21, 19 | 0.82, 0.68, 0.53, 0.48 |
| the same by an equation of our own | 31, 26, 20, 18 | |
| tables for each signer, computed from 0.19 µs an addition | 19 to 23 | 0.4 to 0.5 |

**Half the doublings.** A check computes sB − kA, and doubles once for each bit of k. With 2¹²⁸A at hand, k splits into two halves that share 128 doublings, and the curve library has a call for that.
It is the same equation, so the verdict cannot differ; a test compares the two on keys and signatures with points of small order. A key is prepared at its third use, and takes 400 B. A node keeps the last 4,096.

**Tables** would do without doublings, but take 80 to 220 kB a signer and 650 kB for the base point. They would pay on a benchmark with 192 origins, and not among 40,000. Their entries would also be cold, which the estimate leaves out.

**Larger batches** need a wait before the check. The gateway's wait of 40 ms could move there and would gather about six in `main.toml`, but none at the target's eight messages a second. Only reasoned about.

## What each gains

`main.toml` at 24 nodes for 15 s. The three ran at the same time on the same eight cores, three times. Node CPU in seconds:

| | 1 | 2 | 3 | gain by itself |
|---|---|---|---|---|
| before | 21.7 | 22.7 | 21.9 | |
| half the doublings | 20.5 | 21.1 | 20.3 | 6%, 7%, 7% |
| and AVX-512, in a build some commits later | 20.3 | 20.8 | 19.8 | 1%, 1%, 2% |

At 64 nodes, checking fell from 21% of the profile to 14%. With 24 origins every key is frequent. Among 40,000 at the target's skew, about two thirds of the messages come from the busiest 4,096, by computation.

The AVX-512 code is chosen at run time, but only a compiler flag builds it in. That is in `.cargo/config.toml`. The same program ran under QEMU as a Haswell, and as a processor with no AVX.

**Wrong guess.** That AVX-512 alone would halve a check, as it had on another processor. Here it gained between a tenth and a third.
