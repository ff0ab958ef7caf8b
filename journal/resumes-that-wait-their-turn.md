# Slow resumes ended the Rust client's connection

**Found by** a tester of the clients, by reading.

**How it showed.** With over 64 subscriptions resuming slowly, the client dropped its connection after 12 s, with every publish and stream on it, and began them all again.

**Cause.** It gave every request 12 s, though the node reads 64 backlogs at a time and lets the others wait.

**Fix.** A resume has no deadline of its own. A dead node still shows by its silence.

**Test.** `resumes_that_wait_their_turn_do_not_end_the_connection`.

**Cost.** None.
