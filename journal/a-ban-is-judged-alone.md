# A ban is judged alone

**Found by** a model, as a known issue (K119). In a room with a long log, each ban or setting delayed all the node's rooms by a second.

**Cause.** The whole log was judged again, and the moderator's node did that once more to plan. It also read all records twice for each of the up to 500 people of a ban.

**Fix.** Nothing rests on the removal of one who has never been above a member, nor on a description or a community's record. So each is judged by itself, as a grant is, and a community is made anew from its own records only. A debug build compares each such verdict with the whole judgement, and the model's seeds so check it.

Judging on another thread was the lead. It would leave the cost, and every reader of the roster would have to wait for it.

**What is left.** The whole log is still judged for a change to a moderator, a link or somebody who has resigned, and for a void removal by one who has a grant. `a_moderators_removal_costs_the_same_…` is expected to fail.

**Tests.** `a_ban_costs_the_same_however_long_the_log`, which was expected to fail, and `a_description_or_a_rule_costs_the_same_…`.
