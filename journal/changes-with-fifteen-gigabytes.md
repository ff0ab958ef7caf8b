# Does a change of group cost no outage at a store's real size?

**The question.** Leaves, joins and refills were timed with a few gigabytes among all stores. The mean store holds 15 GB, and six of those do not fit the one machine's disk.
Seven machines are the fewest that answer: five keepers, one more store to come and go, and a relay for the users.
