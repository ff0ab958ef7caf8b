# No ninth sibling

**Found by** a model tester. Two `sibling add` at once made nine.

**Cause.** Each counted before it was listed.

**Fix.** Each reads again once it is listed, and takes itself off a list that is too long. Both may, so the command tries again after a random pause.

**Test.** `ninth_sibling_is_added`.

The node that is turned away has the secret, and hears of revocations until that next changes. No client is told of it.
