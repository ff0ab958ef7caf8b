# Judging seconds, not requests

**Problem.** A freeloader should be convicted in seconds, and an honest peer never in 300,000 link-hours, which
is 10^9 seconds. The alternatives here were reasoned about; the chosen test's error rate is computed, and checked against the code by simulation.

| option | why not |
|---|---|
| A served-to-asked ratio | A long good history pays for a long spell of freeloading. |
| A sequential test on each request | One outage fails a thousand requests together, so any rate computed from independence is fiction. |
| A sequential test on one-second rounds | Chosen. A burst of loss is one sample. |

**How many rounds.** The plan was 8 failures for everyone. The mean time for the score to fall gives, with 12, 0.003 false convictions in 10^9
rounds if a tenth of honest rounds fail. Each step is worth a factor of nine there, so 8 would give about 18. A peer that has passed therefore holds 12,
and an untested one, which is what a freeloader is, starts at 8.

**Which failures count.** The plan was to count a failed round only if the peer took work in it, to spare one that is down. But evidence comes
after a timeout, so a peer that takes in short bursts would never have a round counted. A failure counts if the peer has taken work *since the last round*.
An outage then costs one round, and each burst costs one too.

**Audits are kept apart.** A store that acknowledges and discards passes every round, and would be acquitted in seconds on the same score.

**Still open.** Passing half the rounds keeps a peer's standing. And an honest peer that refuses everything for 12 s while it takes fails the check: independence
does not describe that. It is then [held, and as a rule not blamed](holding-and-blaming.md).

## The odds

The chance that a peer which has passed falls to zero, if its rounds fail independently (`ledger::false_conviction_rate`):

| rounds that fail | for each round | expected in 300,000 link-hours, judged every second |
|---|---|---|
| 2% | 4.9e-21 | 5e-12 |
| 5% | 3.9e-16 | 4e-7 |
| 10% | 2.5e-12 | 0.003 |
| 20% | 2.7e-8 | 29 |

## The schedule of probes

Work that a member passes on for another shows that it serves, and needs no probe.

| a peer is probed when | with |
|---|---|
| it has never served, and has taken 256 units. Relaying and storing count five times, and in a large network its second request is enough | a decoy publish; in a large network, one read by one keeper |
| it has taken 4,096 units since it last served | the same |
| it leaves a probe undone, or asks for work while in doubt or at a limit | a decoy publish, which is tried another way if it fails. In a large network, a peer that is already held gets the read for its first 32 requests |

Probes come a second apart, and up to 16 s apart while they are in vain. They stop after 32 if the peer asks for nothing.
A listener on a shortcut is never probed.
