# An acknowledged message is not published again

**Found by** a tester of the fixes to rooms, a model (`retry_outlives_edit`). A repeated `send` outlived its edit, and the first text showed again.
It also outlived the list by which a removal had let it stay, so a newcomer lacked it. [The fix for purges](a-retry-after-a-purge-is-the-same-message.md) had caused that.

**Cause.** Each repeat was stored for a retention from then.

**Fix.** A node remembers the acknowledgements of up to 16,384 keyed messages in a room, and publishes nothing for their repeats. Any other repeat carries the lists that name it.

**Cost.** About 40 B of memory for each.

That left a repeat after a restart, after a failed first try, or in the last tenth of the retention. So the gateway follows each repeat of an edited message with its edit, before it answers.
Clients hear of that edit again. [Others' reactions follow later](a-reaction-outlasts-a-repeat.md).

**Tests.** The last two of `moderation.rs`, and the script with `--restart`. That replaces a test of the driver alone, which has no timeline to find the edit in.
