# On a full line, a node's own publishes yield and expire

**Found by** models, testing [the excuse for a full line](a-full-line-is-no-refusal.md).

**How it showed.** An honest relay's users filled its line of 40 kB/s, whose router dropped what would wait over 50 ms. It failed the ratio check at 1 to 3 of 7 stores.
And a relay behind a long queue refused publishes for over a minute after its load had ended.

**Cause.** Each link had one queue for publishes, proofs and refusals, and nothing ever left it unsent. So a probe waited behind every copy and retry of the users' large messages, most of them long given up.
That wait is in the relay, so no round trip showed it to the store, which had no excuse to give.

**Fix.** A node's own publishes have a class of their own, behind the other urgent frames. One that has not begun to leave after 8 s is dropped. Its job ended after 5 s, and its user has been answered or has another attempt.

**Options not built.** Letting loss excuse a probe would give cheats another way to feign. Putting only large publishes last would let a small one pass them. Relayed requests are not dropped, since the first may carry its origin's credential.

**Tests.** `on_a_full_line_uploads_yield_to_a_proof_and_expire`, `short_queue_fails_ratio_check` and `full_line_outlasts_its_load`. The last showed its bug only sometimes, and passed in four runs with this change and four without.

**Wrong guesses.** The first version looked only at the front of a queue. On a full line that batch is always half sent, so nothing expired. Both scripts passed all the same, and only the unit test showed it.

**Cost.** A packet with both kinds of frame has one more chunk header. On a full link a node's own users wait behind its neighbours'. The wire is unchanged.

**What is left.** Nothing passes what is already in flight. A new link's first window is 128 KiB, so at 40 kB/s a proof in its first seconds waited 2.5 s. The unit test first sent its proof then, and now does so after 5 s.

**Not wholly mended.** `short_queue_fails_ratio_check` showed in all of seven runs before. It then passed three, and showed at one store of seven in the fourth, on a busy host.
