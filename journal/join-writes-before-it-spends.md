# `join` writes its files before it uses the invitation

**Found by** a tester, a model, following the manual.

**How it showed.** On a full disk it failed, used a serial up, and left files that refused the retry.

**Cause.** The invitation and the first node's ticket were spent first, and nothing was cleaned up.

**Fix.** All is written first, and removed on a failure. The credential gets its name last, so no node starts on a serial that was not counted.

**Tests.** `failed_join_spends_invitation`.

**Cost.** None.

**A second tester, a model, broke the first fix.** A command that was ended while it waited for the invitation's lock left files that refused its retry (`interrupted_commands_block_their_retries`). It now writes only once it has the lock. A kill during those few writes can still leave them.
