# An edited or answering notice stays a notice

**Found by** a tester, a model.

**How it showed.** An edit came as a `PRIVMSG` with `/notice` in it, and a reply kept that mark while its quote lost it.

**Cause.** The mark was cut out of the finished line, and edits never looked for it.

**Fix.** One function takes it off the message's own text, for both.

**Tests.** `irc_notice_changes_its_kind`.

**Cost.** None.
