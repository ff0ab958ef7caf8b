# New stores did not know that messages had expired

**First found by** a review of the fault trials, at seed 231.

**How it showed.** A cursor passed over an expired message with `expired: false`.

**Cause.** Stores joined a network with a short retention, and one of their fellows died before they met it. Without its setting they kept the usual retention, and so reported that nothing had expired.
The store that they copied from had long let the message go.

**Fix.** Stores tell each other how far they have expired. That is believed as far as the settings that a store does know bear it out, so one liar cannot cause the notice.
It changes what readers are told, and not what is deleted. The first try went by the claim as it was heard, which a store with the usual retention asks for only every five minutes.

**Test.** `a_new_disk_knows_what_has_expired_though_a_fellow_never_tells_its_setting`.

**Cost.** A store's answer about the time is 8 bytes longer.

## After the retention is lengthened

**Found by** a tester of the cursors. A new store believed what its fellows had let go only as far as their settings bore it out, and those were all long by then. Once most keepers were new, cursors skipped what had expired, and said nothing.

It now also believes what two fellows tell, whatever the settings. The test is `new_disks_tell_of_what_expired_before…`. Two lying fellows can thus make a store say `expired` in vain.

**Wrong guess: that any store may believe that at any time.** A tester of this fix mixed retentions among 14 stores. The shortest spread to all, and topics that were kept far longer said `expired`.
Only a store on a new disk now believes it, and only of the time before it started (`a_short_retention_does_not_spread…`).

## Three more ways to miss it

**Found by reading**, and then shown in the simulator. In each, the stores had lengthened their retention, and a cursor then skipped what had expired in silence.

| what the stores went through | cause | fix |
|---|---|---|
| each got a new disk, and restarted before it had heard two fellows | Only a start with nothing saved counted as new. | A store saves when its disk began, and believes its fellows about the time before that for good. |
| two of three got new disks at once | Each had one witness, and wanted two. | Stores say whether they have yet to learn. If all the others do, one witness is enough. |
| each was restored from a backup | Its old disk had a word of its own, which was out of date. | A disk that proves old or damaged counts as new. |

**Tests.** The three after `new_disks_tell_of_what_expired_before…`.

**Cost.** An answer about the time is a byte longer, and the saved count nine. A liar among stores that are all new can make them say `expired` in vain, for cursors from before their disks.

## Among mixed retentions

**Found by** a tester of the fix for a lengthened retention. A new store took the word of fellows with a short retention for all its spans. So cursors that were older than most of a topic's keepers said `expired` in vain.

**Fix.** It still assumes that, but a span is *spared* as far back as its other keepers say that nothing is gone. That takes all but one of them, and at least two, who have caught up and heard all their fellows.
What a store has deleted itself is never spared.

**Rejected: keeping all that has gone by span.** A store that takes a span over, or whose spans merge, would know nothing of it, and be silent. An exception fails towards the notice.

**Test.** `a_short_retention_does_not_spread_to_stores_that_get_new_disks`.

**Cost.** An answer about the time is some 20 bytes longer, and 25 more for each spared span.

**What is left.** The vain notice stays where three keepers are new at once (`nor_to_many_that_join_at_once`), and where most had kept a short retention before they took the span over (`nor_to_the_spans_that_stores…`).
