# Two commands that set up one folder at once

**Found by** a tester, a model.

**How it showed.** Of two `join`s with one `--config`, one reported a node, and the other's cleaning up deleted its key. Two `found`s both succeeded, and one overwrote the other's founder key.

**Cause.** Each checked that its files were absent, and then replaced them. The only lock was on the invitation's folder.

**Fix.** `join` first creates `node.key` exclusively, and removes it last. One that fails there has nothing to clean up. `found` locks its folder before it checks.

**Test.** `rival_joins_delete_a_node`, which failed before.

**Cost.** None.

**Rejected.** `join` could lock the config's folder too. But that may be the invitation's, and two commands could take the two locks in opposite orders.
