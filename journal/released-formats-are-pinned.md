# What a release stored or sent is pinned, and never written anew

**Found by** a model that checked the promises (K64). Two ordinary changes to the notes of expiry broke an upgrade one node at a time, which then refused 30% of publishes.
Their author had written the golden bytes anew, as the file's own header told them to. Another change dropped the saved levels of notification.

**Cause.** No test ran 3d626c98 or read its data. The golden bytes lacked `Beat`, `Locate`, `Load` and all packets.

| guard | catches |
|---|---|
| `tests/releases/3d626c98`, made by that program | stored formats, now with rooms, accounts, notes of expiry and an IRC trail |
| `tests/golden/3d626c98` | a changed frame, answer, packet or seal, in seconds |
| `tools.check.last_release` | whatever the bytes do not show, such as what is signed, or a room with members on both releases |

| against writing them anew | verdict |
|---|---|
| a hash in the test | Reasoned: it is one more line to change. |
| run the generator on the old source in CI | Reasoned: today's generator would have to compile there for ever. |
| **compare each folder with the commit that brought it** | Chosen. Only rewriting git's history gets round it. The generator also refuses a file that exists. |

**Wrong guesses.**

- That more draws would find `Beat`. Three million did not: the length of its news comes after some twenty fields. It now starts from a given piece. A script listed the variants and fields that no line had, until none on the wire was left.
- That setting all clocks 40 days on would let messages expire. Stores count their own time, so the sample runs with a retention of 10 s at first.

**Not in the sample:** `topic-times` and `acme/`.

**Cost.** A debug build of the old release, once for each checkout, and about three minutes of CI.
