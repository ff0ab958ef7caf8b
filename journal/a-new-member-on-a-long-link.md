# A new member on a long link was refused for ten seconds

**Found by** a tester of the core.

**How it showed.** A relay first started 300 ms from the stores, and its users published at once. About a hundred publishes in a row were refused, in half of all runs. At 600 ms it was every run, and mostly as `429`.

**Causes.** Its users' work used up the little that a member has on probation, at every keeper. To end that it had to pass a probe on to those same keepers, who held it. Only once it had failed the ratio check was it sent probes that their sender takes back.
And a neighbour whose probe was still on its way said that it did not serve, which its users heard as a debt.

**Fix.** A member on probation gets that kind of probe from the start. A node that is serving a neighbour, or has since it asked, takes "not serving" for a passing hold.

**Test.** `a_new_member_on_a_long_link_earns_its_standing…`.

**Cost.** A cheat that only hands probes back ends its probation some seconds sooner. At 600 ms a few publishes from the first moments can still run out of time, and get `503`. A tester of the fix also saw a false `429` there for under a second, in two runs of three. Neither has a test.

**A wrong guess.** The links to some keepers came late, and looked like the cause. Probes failed just the same once they were there.
