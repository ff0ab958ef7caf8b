# An import ends, whatever keepers count as expired

**Found by** a model that tested the fix that [keeps dates](an-import-keeps-dates.md), which caused it.

**How it showed.** `import` ran without end and printed nothing. Its node sent 700 MB in 30 s, for a folder of 0.6 MB.

**Cause.** A keeper takes a message that is past its horizon, and stores nothing. The command counted that as progress, and each step carried the same first 32 KiB.

**Fix.** A step makes progress only if fewer messages are lacking after it. If one adds some without that, each half of the request is imported by itself. A request that fits one step always ends.
Stopping at such a step would have left out the unexpired messages behind the expired ones.

**Test.** `an_import_ends_though_keepers_take_its_messages_for_expired`, and the case `import_never_ends`.

**Cost.** Such messages are carried a few times, at the store's cost. The last line counts them as unexpired and as added, since a keeper's answer does not tell them apart.
