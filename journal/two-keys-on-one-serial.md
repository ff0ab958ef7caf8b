# A successor on a serial stopped whole groups

**Found by** the outside check of 4ed7657.

**How it showed.** A second store took over a serial, or two raced for one. Up to 32 of 32 topics were refused for good, `leave` never ended, and `give-up` was refused.

**Cause.** The directory keeps one listing for each serial, so the first store vanished from it. Keepers dropped each standing that named a store which they did not list, and so one another's. They also ignored that store's beats.

**Fix.** The replica no longer takes the directory for a list of all stores that ever were.

- A standing that names an unlisted store counts. A catch-up does without it where it can, so a liar that makes up a group holds up no more than before.
- An unlisted member is heard if we wait for it, or if it has spans to hand over. Its clock and its word on others are dropped.
- It can say that it has handed over, and can be given up.
- Reading an earlier release's state, a store takes it for a lost disk wherever three other keepers remain. So a group that is stuck recovers with the upgrade, even if it was restarted meanwhile.

Keeping replaced listings in the directory was only reasoned about. It would not have freed the groups that were stuck already, and needs a bound that brings the fault back.

**Tests.** Those that match `serial` in the simulator's `regrouping` tests.

**What is left.** Nobody has the address of a replaced store, so it must dial its former fellows. It does so while it has spans to hand over.
