# Users were refused by a wrong estimate, and by each other

**First found by** the outside check of 4ed7657.

**How it showed.** Three relays that stated 1 kB of traffic made every store tell its users `over_quota`. And one user, within quota, read or wrote
one topic until its keepers refused the node, which locked the other users out of a quarter of all topics.

**Causes.** The estimate was the median over neighbours and stores, which one member can outnumber. It was also a sum over all stores, while each enforces its own part.

**Fix.** Only listed stores count, with one voice for each family. And the users' rule, to use less than is left, now holds in each store's stretch of the ring too.
Fixed arcs would let a user take two halves at a boundary, so three overlapping stretches are checked.

**Tests.** `one_family_cannot_lower_what_others_expect_of_the_network`, `one_user_gets_half_of_what_a_topics_keepers_allow…` and `no_choice_of_topics_gets_one_user_all…`.

**Cost.** A user of one topic gets half of one store's allowance, where before they got several stores' and the others nothing. A quota set by the admin lifts that.

**A hole in that fix.** Among ten stores or more, publishes counted for only an hour or two, so that a channel could outgrow its home. A user who filled many topics with the same keepers, each too little to move it, got the whole allowance.
Now they count for the month too, but each topic only up to where a keeper would move it: a sixteenth and a quarter of the allowance, for all users together.
The tests are `a_patient_user_with_many_small_topics…` and `a_topic_that_moves_is_not_held…`.

The node does not see whether a topic has moved. So two of one user's busy channels in one stretch close it to that user's other topics for the month, even if they moved sooner for their size.
Only a user's 1,024 largest entries are kept, so in a network of thousands of stores one who first fills that many can hide smaller use.
