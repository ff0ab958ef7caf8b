# A store that is turned away is still a keeper

**Found by** a model tester, who tried to break the deletion of what served 0.4.0.

**How it showed.** With nine of twelve stores on 0.4.0, an upgraded relay was ready, and up to a third of its quiet streams lacked a message in silence.

**Cause.** Turning a release away ends only the links to it. Its stores stay in the directory, and are reached through stores of 0.5.0. They ring no bells, and the check for that had been deleted.

**Fix.** The check is back: a topic is left without a feed only if its keepers and the node's own can ring.

**Test.** `quiet_streams_count_on_old_keepers`. **Cost.** None.

**Not tried.** Three other gates went for the same reason: on inquiries, on witnesses' marks of retries, and on chapters' publishes without terms. A network that skips the changelog's step may still meet those.
