# A chapter outlasted its keepers' room

**Found by** a model that reviewed the product (`fast_topic_is_refused`).

**How it showed.** One topic wrote 120 MB into thirty stores of 40 MB, and some publishes were refused for want of room.

**Cause.** No chapter was left before 4 s, however fast it filled. Its messages then went home, until that was full too.

**Fix.** A chapter's author notes how much room its keepers had. It has the next begin sooner if this one would take over a quarter of that.

**Wrong guess.** The first try had a publish wait for the next chapter. It changed nothing: a chapter takes only messages that are sent after it begins.

**Tests.** The script, and `a_topic_that_fills_its_keepers_in_seconds_is_not_refused`.

**Cost.** Such a topic gets up to four times as many chapters. A move still takes about a second, so a topic that fills a whole group in less is refused meanwhile.
