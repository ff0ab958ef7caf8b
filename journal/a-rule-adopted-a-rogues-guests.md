# A rule of entry adopted a rogue's guests

**Found by** a tester, a model, who was asked to break the fix.

**How it showed.** A rogue moderator invited a spammer. The owner set `closed` and undid the rogue, and the spammer joined and wrote.

**Cause.** [Our fix](an-undo-silenced-old-members.md) repeated every pass, also those of people who had never come, and whom `members` does not list.

**Fix.** It repeats only those of people whom the room has a presence of.

**Tests.** `closing_entry_keeps_a_rogues_guests`.

**Cost.** A member who is away for over a retention, and whom only the undone moderator had approved, needs approval again.
