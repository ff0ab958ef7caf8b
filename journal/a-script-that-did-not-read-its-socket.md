# A script that did not read its socket

**Found by** repeating the mended cases, after CI had failed one of them. Its log was cut and did not say which, so this one is only the likeliest.

**How it showed.** `irc_deletion_leaves_later_lines --edited` now and then said that 210 lines were never redacted.

**Cause.** The script, and not the node. One answer names 2,000 lines of a deleted message, and the next names the other 210.
The script slept for 6 s without reading, and took the first `PONG` after a `REDACT` for the end. If the kernel's buffers had not grown to hold
the first 240 kB, the node's write waited. Once that ended, the node answered the `PING` before it had fetched the rest.

**Fix.** The script reads during the same 6 s. `.ci/run` repeats the failures of each failed part at its end, where a cut log keeps them.

**Tests.** With TCP's buffers capped at 64 kB, the old script fails with the same figure, and the new one passes.

**Cost.** None.

**Wrong guesses.** That the node lost its place between the two answers.
