# A full stream names its cause

**Found by** a model, by reading. **How it showed.** A stream that ended for holding 32 MiB said that a message had come too late.

**Cause.** It borrowed `Refusal::TooLate`, the one reason for which a live stream could end.

**Fix.** It has its own, `Overfull`, which no node sends to another. The code is still `unavailable`. **Test.** `a_stream_that_holds_too_much_says_so`.
