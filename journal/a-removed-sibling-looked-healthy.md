# A removed sibling looked healthy

**Found by** a model tester (`advice_after_sibling_remove_fails`). It admitted nobody, and its health was `200`, so a proxy went on sending users there.

**Cause.** Only a log that had yet to be read made a node unready.

**Fix.** So does a secret that was changed without this node. Its commands still work, so `sibling add` can bring it back.

**Left** (`suspended_node_is_healthy`). A node that waits for `user confirm` still answers `200` with a warning. Scripts that restore a node wait for that status before they confirm, so a `503` would hang them.
