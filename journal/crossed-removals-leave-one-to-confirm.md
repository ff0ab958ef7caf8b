# Of two removals that cross, neither side goes on deaf

**Found by** a model tester. y removed x while x removed z and revoked a user. All succeeded, and y admitted that user for good. When both removed z, both were told to run `user confirm`, and then listed each other under two secrets.

**Cause.** A rival handover raised a doubt only if it left this node out, and either side could be confirmed.

**Fix.** Any rival that a node finds before it changes over is a doubt. Of two that still list each other, the one that was left out, or else the one with the higher id, is told to run `sibling add` and cannot be confirmed. Its join brings its revocations along.

**Test.** `crossed_removal_loses_revocation`, also with `--same`, and `of_two_whose_removals_cross_neither_goes_on_deaf`.

A crossing still needs an operator. [Another entry](what-the-users-log-cannot-mend.md) has two designs that would not.
