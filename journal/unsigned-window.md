# One window for a non-signer, and a way back for a crasher

**Problem.** A peer that hangs up to shed unsigned work looks exactly like one that crashed. Forgive that
work, and hanging up pays. Never forgive it, and each honest crash shrinks the link for good.

| option | outcome |
|---|---|
| Clear it on reconnecting | Reasoned: a fresh window for each hang-up. |
| Clear it at a slow rate | Reasoned: a non-signer is served at that rate for ever. |
| Write it off up to a quarter of what the peer signs afterwards | Chosen. A non-signer signs nothing, so it gets one window ever. A debtor that crashed five times at 2,000 publishes/s was clear after a minute at half that rate. |

The window is large, and a slow non-signer would take minutes to fill it. So the first checkpoint is due at 256 units, and
a peer that keeps taking through its reminders drops to the base limit. At 20 publishes/s, whatever its hang-ups, it takes under 8,000 units of the 64,000.
A reminder is only for the work since the last one. If it were for everything, a peer that crashed could never meet it.

**Limits must not fade below stale work.** The write-off needs new signatures, and those need room under the limit. With that floor
removed, the five-crash debtor was throttled on returning after ten quiet minutes.

**A wrong guess.** A proof can be lost without the link dropping, so old unsigned work has to go stale too. The first rule aged it first in,
first out. Switching the rule off failed no test, which showed that it did almost nothing: payments for newer work kept covering the old. It now
ages the least that any checkpoint left unsigned in 4 s.

**Cost.** A peer that signs for four fifths of what it takes has the rest written off. That comes from the gift, which would
have forgiven it anyway.

**A crash loop.** Each crash could leave a quarter of the soft limit unsigned. In the ledgers' random-fault test, 10 of 3,000 seeds refused honest work. A peer with
stale work is now asked to sign eight times as often, which cut a relay's loss to five crashes from 39,966 units to under 7,000. Six seeds
still fail. None does if only one end ever loses or rolls back its disk.

**Touring.** One window for each link is not one in all. A non-signer distrusts its neighbours, since it has no checkpoint from them either, so its
core looks for new ones, and each gives it 12 s. On `cheats.toml` that was 14% of the work served in the last third. These ran on a lighter copy of that workload:

| reminders for a peer that has never signed | non-signers' requests served a second |
|---|---|
| 12 | 980 |
| 6, or 2 once another has defaulted | 620; the next node on a tour has usually met no other |
| **2** | 200 |
| 2, and nothing at all after the default | 260 |
| 1, and nothing after | 100 |

One reminder was judged too harsh on a slow disk. With two, an honest link whose first checkpoint takes over 2 s had the base limit until it completed.
That throttled honest nodes, and [holds](holding-and-blaming.md) and [probation](opening-allowances.md) replaced it.
