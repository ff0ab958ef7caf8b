# A room forgets its messages on time, though its log is quiet

**Found by** a tester, a model (`rooms_keep_expired_messages`).

**How it showed.** Messages showed for up to half a retention after the stores had dropped them.

**Cause.** Only the log's times proposed an expiry, and a quiet log moves only at each renewal.

**Fix.** Messages' times count too. The network is still asked first.

**Tests.** `a_room_with_a_quiet_log_forgets_its_messages_as_they_expire`, and the script.

**Cost.** A busy room asks hourly.
