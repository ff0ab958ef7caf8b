# The lab says what it saw, and what it could not see

**Problem.** The report of 40,000 nodes had 99 checkpoints that disagreed, of which 83 were its own error. It had 19,836 requests of sybils with no answer, and four deliveries that may only have been late. And it could not say which failures the cut explained.

| what it did | now |
|---|---|
| A node that did not answer held no checkpoint. A late first answer could show one that was signed long after the heal. | An end is judged only if late or missing answers could not have changed the verdict. The others are reported as not observed, and `slow_machines.py` fails on any. |
| The script merged only the machines that had no fault, so no link across the cut was ever checked. | `merge --outage` keeps that machine's checks, and leaves its users out of the figures. |
| All sybils ran at a tenth of a node's priority. | That was for the bench, where hundreds run at once. A machine of a fleet has about three, so the first 16 have a node's priority. A request that its sybil was never there to take is not observed. |
| Promise 4 was checked at the adversary's own API, which answers whatever its neighbours do. | A serving node's accounts must be within their hard limits, and what its ledger finds over quota must match the refusals that left it. |
| It stopped listening after 30 s. | It listens for another minute. A late delivery is still a violation, of its own kind, and a lost one says whether its stream went on. |
| The simulator compared checkpoints only after the traffic, when work was free again. | It looks from each heal on. That is how [the late checkpoints](agreement-waits-for-nothing.md) were reproduced. |

**Quorums.** A driver cannot know when another machine will be back. So its part lists each failure with its time and keepers, thinned to 6 kB if need be, and the merge is told the outages.
A keeper counts as down if its outage touches the request's life at all. Groups are those of the first directory.

**Left.** A machine that lacks a delivery cannot tell a refused publish of another machine from a lost one, so a run with refusals always takes the extra minute. Both sides of the check on refusals are the node's own counters, which finds a bug and no liar.

**What a second model found.** With a node paused across a heal, `fleet merge` prints that it was not observed and exits with 0, so a disagreement can hide there. `slow_machines.py` does fail on it.
By reading, a first answer counts as agreement however late it came, which can be 12 s. Neither is mended.
