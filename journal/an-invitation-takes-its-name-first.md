# `invite` takes its file's name before it counts the invitation

**Found by** a tester, a model.

**How it showed.** `--out new/` failed and used the name and the serials up. So did the loser of two commands with one `--out`.

**Cause.** The last step, naming the file, could fail after the count was saved.

**Fix.** It first makes an empty file of that name, which it removes on any failure.

**Tests.** `invite_loses_its_file`.

**Cost.** A command that is killed can leave the empty file.

**A second tester, a model, broke the first fix.** A command that was ended while it waited for the invitation's lock left files that refused its retry (`interrupted_commands_block_their_retries`). It now writes only once it has the lock. A kill during those few writes can still leave them.
