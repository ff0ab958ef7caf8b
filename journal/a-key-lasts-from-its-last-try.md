# A key's ten minutes began at a try that never left

**Found by** a model tester (`keys_time_begins_unsent`): two tries 40 s apart were two messages.

**Cause.** A key aged from its message's time, which its first try had set.

| option | verdict |
|---|---|
| Find room before the claim | It mends the script, and no other way for a try to stay unsent. |
| Give a key a new time if no try has left | On paper. Any slip in that count would then make a second message. |
| **A key lasts ten minutes from its last try, until it is acknowledged** | It needs no count. Each try is already in the log, so it holds after a restart. |

**Tests.** The case, and two named `…lasts_for_the_whole_time_after_its_last_try`.

**Cost.** 16 bytes for each key that is retried.
