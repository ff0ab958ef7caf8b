# Two siblings with one URL are warned of

**Found by** a model tester. `sibling add` took another sibling's URL in silence, so clients had nowhere to fail over to.

**Cause.** Only the URL's form was checked.

**Fix.** The command and every sibling's health warn. A refusal would be wrong, since a node that replaces a lost one has its URL until that is removed.

**Test.** `sibling_takes_anothers_url`.
