# Both clients gave repeats on a busy topic

**Found by** a tester of the clients.

**How it showed.** At 4,500 messages a second, two keepers and the reader's node were killed. The resumed clients handed over 67,774 messages again. The TypeScript client did so from 1,000 a second.

**Cause.** A stream that resumes with other keepers repeats about 13 s of its topic. The clients remembered a number of ids, and each repeat pushed out one that was about to come.

**Fix.** They also remember the topic's last minute, by the messages' own times, so a slow reader forgets nothing sooner.
A tester of that fix added one writer whose clock was 90 s ahead, and the repeats were back. A minute must now pass on the reader's clock too.

**Tests.** `a_busy_topics_last_minute_is_remembered…`, in both clients.

**Cost.** A subscription holds up to two minutes of ids, or more while it catches up: at most 1.8 million in Rust, and a million in TypeScript. Past about 35,000 messages a second there, or 70,000 in Rust, the repeats return.
