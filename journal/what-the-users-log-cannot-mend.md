# What the users' log cannot mend

Four known bugs were looked at again. One was narrowed. The rest of this is reasoned, and nothing of it was built.

## A sign-up whose answer is lost

**Narrowed.** A crash between the claim and the user spent a use of the link. A claim's id now names its node and its run, and the next start gives back that node's claims that made no user (`a_crash_during_a_sign_up_gives_its_use_back_and_no_other`).

**No fix for the rest** (`lost_sign_up_burns_link`). Take two histories. In one the answer is lost, and Grace asks again. In the other she has her token and has not used it yet, and somebody else with the link asks under her name. The node sees the same bytes on a connection that took the whole answer.
To answer the second request, it must give a second token for one use, give the same token to two people, or end one that it has acknowledged. Only a number that the client chooses tells the two apart, and all our clients send one.

## A start while the log cannot be read

`lost_revocations_keep_users_out`. In one history the node has only restarted. In the other it has revoked a token, and its disk was then rolled back. The disk has the same bytes in both, and the only stores that know better are down. To serve in the first is to serve in the second.
The boot's id, which now [tells a copy's age](no-date-stops-a-renewal.md), does not tell whether it is the latest. A note in shared memory would, for a restart without a reboot, but [the log replaced that](the-users-log.md) since a folder can be run elsewhere meanwhile, and the test reboots.

## Siblings stop after 55 s without the log

A sibling that cannot read cannot tell whether the stores are down, or it alone is cut off while another acknowledges a revocation. That must hold within 60 s.

| way out | why not |
|---|---|
| Serve while all other siblings say that they have acknowledged nothing. | It needs a channel between siblings that does not go through stores, which is a new protocol. It also fails if a node joins by the secret file meanwhile, as a rebuild does. |
| Exempt a node that is the only one listed. | The same rebuild would revoke behind its back. |
| A revocation waits for every sibling. | One dead sibling then stops all revocations. |

## Two removals that cross

[Neither side now goes on deaf](crossed-removals-leave-one-to-confirm.md), but an operator must still act.

| design | why not yet |
|---|---|
| The loser joins the winner by itself, since it is an heir. | The node that the loser had removed is an heir of the winner too. That removal may have been acknowledged, and would be undone in silence. |
| All take a secret that follows from both new ones, which only the heirs of both can derive. | The best lead: both removals hold, and a forged handover gains nothing. But siblings of 0.5.0 would not follow, and a folder that finds only some of three handovers derives another secret. It needs the model first. |

Two nodes that remove each other have no right answer without an operator.
