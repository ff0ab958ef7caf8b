# Ready keepers had never merged from the store that handed over

**How it showed.** Three stores, restored from the days when they were the whole network, acknowledged publishes by themselves. Once they met the rest, up to half of those messages were in no page.

**Cause.** A former keeper dropped a span when three of today's keepers were ready. They had been ready all along, and a ready keeper compared only with its fellows.

**Fix.** Each keeper says which former keepers it has merged from, naming their process and their stay in the epoch. A former keeper waits for three such words. A ready keeper that sees one waiting merges from it in the background, and goes on serving: otherwise any store could stop any group.

**Test.** `what_restored_stores_acknowledged_apart_from_the_rest_survives_their_meeting`.

**Cost.** A comparison for each span of a former keeper that the catch-up did not reach. A store that holds what the new keepers have no room for does not hand over until they have.

**What is left.** Pages lack those messages until that merge has ended. Three restored disks are more losses than a group can see.
