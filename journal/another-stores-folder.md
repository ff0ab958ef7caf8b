# A store resumed from another store's folder

**First found by** the outside check of 4ed7657.

**How it showed.** Started on a copy of a fellow's stopped folder, a store was ready in 0.05 s, and served complete pages with holes.

**Cause.** The folder's label named only the network. The saved life was signed by the other store, but nobody checked that, so the mark of a clean stop counted for this one.

**Fix.** A second label names the node, and another's folder stops the start. A folder from before that label is known by the signature on its life.
The core, too, drops a saved life that is not its own, and then starts as on a lost disk.

Going on as if the folder were empty would have spared the operator a step. But it also holds the other node's accounts and arrival marks, which are wrong for this one.

**Tests.** `the_data_of_another_store_is_refused_with_or_without_its_label`, `a_store_does_not_resume_from_the_folder_of_another`. In the first case the store now refuses to start.

**Cost.** A node that takes a new key must empty its folder. An unlabelled folder of a relay, or of 0.1.0, has no life to know it by. Neither lets a store resume.

## Only `log/` from another store

A store's own state beside a fellow's newer log was ready in 0.07 s, and lacked messages: the note asks only that the log has come at least as far. The log's folder now has the
node's label too. A log without one, in a data folder that has it, may be anybody's from an earlier release, so the store catches up as after a power cut. At the upgrade itself neither has a label, and such a mix is not seen.

Tests: `the_log_of_another_store_is_refused_beside_a_stores_own_state`, `a_log_without_a_label_is_resumed_only_at_the_upgrade`.

## The test passed without its guard

It cut two keepers off and took a refused page for a pass, and two keepers down refuse every whole page. Without the guard the store is ready after 0.2 s, and lacks the message for over a second. The test now asks its health and its disk at 0.5 s.
