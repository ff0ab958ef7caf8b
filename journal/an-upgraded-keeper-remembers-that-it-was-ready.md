# Upgraded stores waited for a store that does not exist (N73)

**Found by** a model that tested upgrades.

**How it showed.** After a revocation and a join under 0.1.0, and then an upgrade, every store waited for `ffffffff`.

**Cause.** The first releases noted no [heirs](heirs.md), so an upgraded store counts them as forgotten, except where it remembers having been ready. A revocation changes the groups at the upgrade, and the migration then saved "never ready", so as not to stand for other groups.

**Fix.** Such a span is marked as ready at the lowest generation. That stands for no other group, and shows that the store still has the span.

**Tests.** `upgrade_waits_for_nobody`, with and without `--away`.

**Cost.** None. A store that has already been upgraded keeps the wait, until `give-up ffffffff`.
