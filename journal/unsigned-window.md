# One window for a non-signer, and a way back for a crasher

**Problem.** A peer that hangs up to shed unsigned work looks exactly like one that crashed. Forgive that
work, and hanging up pays. Never forgive it, and each honest crash shrinks the link for good.

| option | outcome |
|---|---|
| Clear it on reconnecting | Reasoned: a fresh window for each hang-up. |
| Clear it at a slow rate | Reasoned: a non-signer is served at that rate for ever. |
| Write it off up to a quarter of what the peer signs afterwards | Chosen. A non-signer signs nothing, so it gets one window ever. A debtor that crashed five times at 2,000 publishes/s was clear after a minute at half that rate. |

The window is large, and a slow non-signer would take minutes to fill it. So the first checkpoint is due at 256 units, and
a peer that keeps taking through 12 reminders drops to the base limit. At 20 publishes/s, whatever its hang-ups, it takes under 8,000 units of the 64,000.
A reminder is only for the work since the last one. If it were for everything, a peer that crashed could never meet it.

**Limits must not fade below stale work.** The write-off needs new signatures, and those need room under the limit. With that floor
removed, the five-crash debtor was throttled on returning after ten quiet minutes.

**A wrong guess.** A proof can be lost without the link dropping, so old unsigned work has to go stale too. The first rule aged it first in,
first out. Switching the rule off failed no test, which showed that it did almost nothing: payments for newer work kept covering the old. It now
ages the least that any checkpoint left unsigned in 4 s.

**Cost.** A peer that signs for four fifths of what it takes has the rest written off. That comes from the gift, which would
have forgiven it anyway.
