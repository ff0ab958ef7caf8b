# A stream was refused while three keepers waited for each other

**Found by** trial seed 12006091, at c7d9d2b6. With two stores down, a sound home refused its own user a stream as `Unreachable`.

**Cause.** The home was catching up for a moment, so it asked a neighbour to relay. That one asked a spare, and the spare asked the home to be the root.
By then it could be. But it had a source that was yet to start, so it only added the spare to those that wait. Each waited for the next until a timeout.
The home then shunned that neighbour, as a witness too, and so lacked a quorum. Its second detour led back again.

**Fix.** A keeper that is asked as the root while it waits for a source becomes the root, if it can. It then asks all its fellows as witnesses, whichever have failed as sources.

**Rejected on paper: a path in each request, to find circles.** The keeper could only refuse, though it is the one node that can serve.

**Test.** `a_home_that_has_caught_up_is_the_root_at_once…`. With this fix alone on that commit, the seed's trace is the same until the spare asks, and the stream starts 0.35 s later.

**Not traced.** Seed 9300487 once refused a stream too, at a commit that nobody noted. It passes at c7d9d2b6, as do 3,000 fresh seeds with its kinds of fault.
