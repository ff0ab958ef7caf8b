# A sibling refused one who was back (N72), and a first import (N71)

**Found by** a tester, a model.

**How it showed.** Just after a removed member had joined again through one sibling, the other answered `403`. A new user whose first call was `import` got `503` in a calm network.

**Cause.** Both judged by the list of rooms that the node had, and read nothing first.

**Fix.** Each now reads the account's backup, and the first the room's log too. [A call is judged in a current room](a-call-is-judged-in-a-current-room.md).

**Tests.** `sibling_refuses_one_who_rejoined`, `sibling_refuses_first_import`.

**Cost.** Up to two round trips for such a refusal.
