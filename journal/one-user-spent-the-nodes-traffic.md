# One user spent the node's own traffic budget

**Found by** a tester of the fixes to quotas.

**How it showed.** On a relay with 1 GB of monthly traffic, one user within quota published 66 MB. Every user then got `503` for six days.

**Cause.** Users shared out only the stores' allowance. The node's own budget was in nobody's part.

**Fix.** A user may publish only while their last six days' publishes, three times over, are less than what is left of that budget. What is left is the core's own figure, so it covers relaying and retries too.

**Tests.** `one_user_leaves_the_others_some_of_the_nodes_own_traffic` and `a_users_part_of_the_nodes_traffic_comes_back_in_six_days`.

**Cost.** The first heavy user gets a thirtieth of the monthly traffic in six days, unless the admin sets their quota.

Requests that store nothing have [an entry of their own](failed-publishes-in-no-part.md).
