# `CHATHISTORY AFTER` skipped messages after a short answer

**Found by** a tester of the clients: 35 in 1,700 polls while one store at a time was paused for 4 s, and 18 in 150 over chapters at 200 ms and 2% loss.

**Cause.** A page's keepers and parts answer at different moments. So it can end with a message that came seconds after one which it lacks, and only its cursor knows that.
A connection kept that cursor only after a full answer. After any other it named the last message, and looked back for one second.

**Fix.** It keeps the cursor of every `AFTER`, and `LATEST` uses it too, with [new laps](after-through-a-fast-topic.md). Without one, it is treated as a reader that saw the message live.
The single second is now only what an answer falls back to, with a warning.

**Test.** `a_client_that_goes_on_from_a_short_answer_gets_a_late_message`.

**Cost.** A reader that begins by naming a time gets the repeats of a first answer in its second too.
