# Overloaded keepers are called unreachable

**Found by** a tester, a model. It is open, and no fix was tried.

**How it showed.** Five stores that took 60 ms for a request were busy with one relay's pages. All ran, and all were ready. Of 200 subscriptions through another relay, 83 to 121 were told that too few keepers can be reached.

**Cause,** from reading. A subscription that runs out of time falls back to `Unreachable` (`streams/follow/follower.rs`), even where `channel/search.rs` has just counted that timeout as load.
[An earlier fix](dead-keepers-slow-no-other-streams.md) had left this. Both refusals are a `503` to retry, so only the cause is wrong.

**Test.** `overloaded_keepers_are_called_unreachable`, which is expected to fail.
