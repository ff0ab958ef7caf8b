# A call is judged in a room that is current

**Problem.** Model testers found the same mistake four times: [an edit](an-edit-after-a-start-borrowed-a-rank.md), [a channel's name](a-send-went-by-an-old-name.md), `set_channel` and `add_hook`. The engine looked names and rights up as a call came, and only the driver's job then waited for a read.
The reverse showed too: [a lasting refusal](a-sibling-refused-one-who-was-back.md) from a node that was merely behind.

| option | verdict |
|---|---|
| Wait for the first read after a start | On paper. It mends the scripts. A node that was paused, or whose stream stalls, is as stale, and a tester showed that within the hour. |
| Carry names into the driver, and resolve them as the job is planned | On paper. A public send is planned on a log of any age, so that it can leave beside its read. Hooks, levels, marks and searches have no job. |
| Every call waits for a fresh log | On paper. It costs each first message of a quiet room a round trip, and stops `me`, `members` and partial pages in an outage. |
| **Names and rights are methods of `Current`, which only a fresh log gives** | Chosen. |

`View::current` fails with `Behind` unless a whole read of the log began within 5 s. The engine then asks for one, and begins the call again. An id never passes to another channel, so it needs no read.
Later calls of that account in the room queue behind the one that waits, or a send by id would pass a send by name.

A refusal that rests on the records is `Denied`. The engine gives it only after a read of the log that began after the call, and among siblings after one of the account's backup if she is out.
Both go through one function, `read_against`, with the older reads for what a call names and the node lacks.

**Every call, checked.**

| calls | judged by |
|---|---|
| a channel's name in `send`, `send_file`, `set_channel`, `notify`, `mark_read` and `search`; `edit`, `react`, `unreact`, `report`, `reports`, `add_hook` | `Current` |
| a moderator's changes, `join`, `leave` | the job's own new read, as before |
| `messages`, `download`, `preview` | their own read, after which names are resolved again |
| `me`, `members`, partial pages | what the node has. They change nothing, and must work in an outage |
| short ids of people and messages | what the node has. An id is never given out again |

**Tests.** `rooms-sim/tests/rooms_sim/behind.rs`, each after a restart and with stalled streams.

**Cost.** One round trip for an edit, a reaction or a channel's name in a public room that has been quiet for 5 s, and one for each such `403`. A node that is cut off answers those with `503`.

**Left.** A change that is under 5 s old can still be missed by a node whose stream lags, as the manual says of all rules.
