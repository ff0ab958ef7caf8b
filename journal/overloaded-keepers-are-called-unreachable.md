# Overloaded keepers are called unreachable

**Found by** a tester, a model.

**How it showed.** Five stores that took 60 ms for a request were busy with one relay's pages. All ran, and all were ready. Of 200 subscriptions through another relay, 83 to 121 were told that too few keepers can be reached.

**Cause,** from reading. A subscription that runs out of time falls back to `Unreachable` (`streams/follow/follower.rs`), even where `channel/search.rs` has just counted that timeout as load.
[An earlier fix](dead-keepers-slow-no-other-streams.md) had left this. Both refusals are a `503` to retry, so only the cause is wrong.

**Fix.** Keepers that are out of reach fail a channel well within its time. So one that has met no failure by then has only been kept waiting, and is refused as `overloaded`. So is silence while the node is strained, as for publishes and pages.

**Tests.** `overloaded_keepers_are_called_unreachable`, and `a_refused_subscription_tells_slow_keepers_from_absent_ones`. In that one, 77 and 142 of 200 heard the wrong cause before, at 12 and 30 ms a frame.

**Left.** At 60 and 120 ms a frame, 50 and 167 of 200 still do in the simulator. Their channels have failed by then, and nothing shows the subscriber why.

**With quiet topics.** Past 64 topics a subscription publishes a watcher. Beside slow keepers, up to 99 of 200 are then refused as `Backlogged` and up to 49 as `RelayBusy`. Those name load too, and none of 48 runs said `Unreachable`.
But beside three dead keepers, 64 heard `Backlogged` in one seed of 24. That is the number of feeds, which probably waited for their turn. It is not traced, and is open.

## The links tell

The case came back on a busy machine, with 3 of 200. That fix covered one way out, and only while the node was strained at that very moment. A failed first read, a failed watcher and a wait for the first read still said `Unreachable`.

**Fix.** Every refusal of a subscription now passes one check, against a fact that the node has: its own links to the topic's keepers. If three have been heard since it asked, or state a backlog, it is `Overloaded`.
If three that it should be linked to are gone, it is `Unreachable`, whichever queue the crowd has filled. That ends K42, the reverse.

**Tests.** The two above at 60 and 120 ms too, and `no_subscription_of_a_crowd_to_dead_keepers_is_refused_for_load`.

**Left.** A node has no links to the keepers of another cell, and goes by its relays' word.
