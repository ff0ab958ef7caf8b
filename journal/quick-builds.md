# Quick builds

**Problem.** The README's first command took over five minutes on 32 cores, much of it in one link: the release profile had fat LTO and one code unit.

**Decision.** `release` has Cargo's defaults. `dist` keeps the old settings, for the Debian package, the image and `scripts/performance.sh`.

| a clean build of 04958a8's code, 32 cores | |
|---|---|
| the old profile | over 300 s, as reported; not timed again |
| the defaults, without line tables, downloads included | 76 and 81 s |

Today's code, which has SQLite for rooms, took 108 s that way.

**Not measured:** what `dist` gains at run time. It stays because all published figures were taken with it. Thin LTO was not tried.
