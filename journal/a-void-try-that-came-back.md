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

## That fix refused far too much

On real nodes, 13 of 13 keys stayed refused after a keeper was voted out and came back, and the refusal blamed a clock that was right.
The rule was also too weak. Fellows forget the lives of a store that has departed, so one that came back empty passed for a store in its first life.

A keeper now lists the disks that are away, and doubts a try only while one is. It saves that list, and a former keeper hands its own over. The refusal has a cause of its own.

| step | what was still refused, or wrong |
|---|---|
| list the former keepers that a catch-up did not merge from, and our own disk if it was unproven | Everything: a simulated store is listed before its first start, so its disk counts as emptied. |
| but not our own in a first life under a first listing | Plain joins and leaves. A former keeper that hears of the change a moment late is merged from only afterwards. |
| strike a disk off after that merge too | The same, less often. It goes once three keepers have merged, and the other two still listed it. |
| **or once two fellows say that they have** | The cases below. |

A store that returns clears only the life that was missed, since its twin may have taken the try.

**Two cases have no cure.** In each, two histories look the same to all who can be asked, and in one of them a new stamp doubles the message.

- A keeper was dropped unheard, and is still away. It took the try, or it did not.
- A keeper starts with no note that fellows can confirm. It lost power, or this is a copy from just before the try. The try's time is wrong, so it cannot show that the copy is later.

**Still wider than needed.** A try that was first sent after the power cut is doubted too. So is any beside a store that was voted out and then rebooted cleanly.

**On real nodes**, six stores, two runs: 25 of 27 keys that were doubted while a store was out were called void 15 s after its return, and none appeared twice.
The other two were still doubted after a kill, on a machine with four times its load. That is not traced.

**Tests.** Three fail under the first rule: `a_wild_try_that_nobody_took_is_void…` (two) and `…comes_back_from_a_vote_empty`. Two more guard the saving and the handing over, and pass under both.
Trial seeds 9600000 to 9600199 pass.

## The refusals that were left

**A keeper that was down was reported as a wrong clock**, since the other four had refused the time. While some keeper has yet to say whether it has the try, the refusal now says so
(`a_retry_with_a_wild_time_names_the_keeper…`). `Unreachable` was the first choice, but says nothing of the earlier try.

**Keys that stayed doubted after a return** showed in the simulator too, in 75 of 240 runs, with round trips of 40 to 400 ms and up to 10% loss. Two causes were found.

1. A vote joins two spans, and the disk was listed for both. Its return cleared only the one that it keeps.
2. A keeper lists a store that has since handed the span over, and shares no span with it afterwards. It has probably missed the moment at which two fellows said that they had merged from it.

| option | runs that still doubt a key | verdict |
|---|---|---|
| list a disk only for the spans that it kept | 3 of 240, against 20, at up to 150 ms and 2% loss | Chosen. Over worse links some keepers still list it for both. |
| that, and remember fellows' claims during a catch-up | 42 of the first 240 | Dropped: the runs that were traced to the second cause still failed. |
| believe the store's own beat, once it no longer names the span | 54 of the first 240 | Dropped: the keeper that still doubts gets no beats from it. |
| also ask it for beats | not run | That makes it a fellow, whose word counts for more, and any source can have a store listed. |

The rest is open, with a test that is expected to fail (`…back_from_a_vote_over_long_links`). It needs a question that a store answers for one that is not its fellow.

## A delayed try beside its void

**Found by** a model's review (K23). A first try waited in a queue until its retry had been called void, and then met a keeper whose clock had gone as wrong. Its user would see the message twice.

**Fix.** A keeper saves the last 16,384 such retries that it refused, each with its attempt's number. It then takes only a later attempt of the origin's same life.
Refusing the message for good would strand a retry whose time has come meanwhile. The first version kept the list only in memory. The tests are `a_try_that_was_called_void_stays_so…`.

**Cost.** Two bytes in such a retry, which 0.3.0 ignores, and a row in the state file. The refusal does not wait for that row, so a power cut in that moment loses it. So does a lost disk.

## Completing a retry was not applied again

a915ee7a also had keepers take a retry whose time their clocks had shown within 15 minutes, so that it needed no void. On real nodes the longest run of refusals fell from 78 s to 12 s, in one run each.
But a message that would have got a right date kept its wild one. And a modified node could use such dates for 15 minutes after a step or a restart, since no keeper can check that a bundle is a retry.

Completing only where a void has failed would mend the first and not the second. It would also let one retry void what another completes. So the refusal stays (K57), and `a_retry_from_when_all_clocks_were_wild…` is expected to fail.
