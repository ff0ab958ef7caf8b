# A peer needs credit to earn credit

**Problem.** A probe is a publish, so the relay under test has to buy copies from keepers. The ledger's own tests hid that, since their
probes needed no third party. In whole simulated networks a freeloader that began to serve never recovered: every keeper had cut it off.
A stranger in a flood has the same trouble, and a second one. It could be evicted after a second, which was also when its first probe fell due.

| option | outcome |
|---|---|
| Let a cut-off relay's forwarded requests through | Reasoned: a keeper cannot tell them from its own traffic. |
| An echo that needs no keeper | Reasoned: it is not the real work, so it is free to pass. |
| A keeper probes with a topic of its own, and takes that request back whatever the limits | Chosen. The freeloader recovers within a minute. Only peers that lack credit get such a probe, since it can be recognised. |

**Strangers are probed as they connect.** Probes had been rationed to 8 a second, and went to whoever asked most, which is the flood. The 32 places
bound them as well. A stranger's probe is not retried, because a retry stores three copies for each fake.

**Ten thousand got more than ten.** A pool for each node bounds what that node gives, but a flood reaches more nodes. With 2,000 identities
it got 1.2 times the copies and 1.6 times the publishes that 10 did. So arriving now costs the pool something:

| units for each new identity | copies, against 10 identities | publishes |
|---|---|---|
| 0 | 1.20 | 1.60 |
| 4 | 0.99 | 1.35 |
| 14, a small publish | 0.73 | 0.48 |

The honest stranger had 29 of its 29 publishes acknowledged in each case, since it draws on the half of the pool that is kept for those who serve.
