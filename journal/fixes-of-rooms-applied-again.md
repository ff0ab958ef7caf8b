# The reverted fixes of rooms, without their defects (K7, K10, K12, K30, K32, K35, K76, K77, K131)

**Found by** earlier testers, all models. [Cursors](numbers-given-twice.md), [notifications](notifications.md) and [IRC](rooms-in-irc.md) say how each showed, and what caused it.

**Cause.** The fixes were taken back with others after one test failed. They had two defects of their own: 0.3.0's levels of notification were not read, and any catch-up of a room made IRC go by dates.

**Fix.** Both are applied again. Levels from 0.3.0's table enter their accounts at the lowest version, so a restored file overrules no later choice. IRC's rule is [narrowed to a join](news-goes-by-numbers.md).

**Test.** Each came back with its tests. The fixture of 0.3.0 has levels.

**Cost.** Exports and backups carry levels, which 0.3.0 skips. It still takes only forty accounts' silent webhooks to delay others.
