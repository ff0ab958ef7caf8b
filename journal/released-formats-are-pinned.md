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

## The formats of the first three releases

| format | 0.1.0 | 4ed7657 | 0.2.0 |
|---|---|---|---|
| links between nodes | `ledgerpost/1` | 2 | 3 |
| HTTP API and WebSocket | `/v1`, `ledgerpost.v1.json`, `ledgerpost.v1.binary` | the same | the same |
| records | 1 | 2, in an envelope if in a chapter | 2 |
| cursors | 1 and 2 | also 17 and 18, which mark the end of history | also with flags 8 and 128, for a key to go back to and a time of expiry, and in a small network a time of reading |
| the log's segments, indexes and manifests | 1 | 1 | 2 |
| `state.redb` | 1 | 1 | 2 |
| accounts in it | 1 | 1 | 1 |
| the directory in it | 1 | 1 | 1, with new kinds of record |
| replica state in it | 1 | 2 | 3 |
| use of allowances in it | | 1 | 1 |
| `known-stores` | | | 1 |
| idempotency keys | `.v1` | `.v1`, with a flag for a try that is stored nowhere | `.v2` |
| `users.json` | 1 | 1; while the node runs, a line of JSON follows for each change | 2 |
| invitations | 1 | 1 | 1 |
