# A try that was called void came back

**Found by** trial seed 8200274, and then by 9301908, one of the next 2,500 fresh ones.

**How it showed.** A reader got a message whose sender had heard that no keeper took it. A gateway gives such a key a new stamp, so its user would see the message twice.

| seed | cause |
|---|---|
| 8200274 | The origin and one keeper were two days ahead, and that keeper alone took the try. It was paused and voted out. The five of the new group all lacked the message. Then the store came back. |
| 9301908 | The only taker had a twin, copied a second earlier, and the twin answered. |

**Wrong guess: the clock that jumped by 40 days.** It was only the last line before the breach. The try was 23 s older.

| option | verdict |
|---|---|
| keepers answer only once they have merged from each former keeper | Written first. It misses the twin, and a disk that is swapped and swapped back. |
| keepers save the void, and refuse copies | On paper: the holder is a keeper again when it returns, so it would have to delete. History only grows. |
| the origin remembers whom it has asked | On paper: that must outlast its restart, at a write for each try. |
| never call a try void | Right, and simplest. But each such key would be refused for ten minutes, in a calm network too. |
| **a keeper says if it has caught up in the last 15 minutes** | Chosen. A vote, a twin and another disk each cause a catch-up. A key lasts 10 minutes, and a store that is cut off writes for 5 more. |

A store in its first life, in a span that nobody else has kept, has no such disk to fear. The word travels as `renewed`, which an answer to a fetch did not use, so no frame grows.

**Cost.** For 15 minutes after a change of its group or a keeper's restart, a retry under a wrong time may be refused for that time until its key lapses. A new key works at once.

**Not covered.** A first try that waits in some queue until after the void, and then meets a keeper whose clock has gone as wrong again. No seed has shown it.

**Tests.** `a_wild_try_is_not_void_while…` (two) and `a_wild_try_is_void_again…` all fail without the fix.
