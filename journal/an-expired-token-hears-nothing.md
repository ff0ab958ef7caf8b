# An expired token hears nothing more

**Found by** the tester `guards`, a model (N13, `expired_token_goes_on_reading`).

**How it showed.** An expired token's streams went on for up to 5 s.

**Cause.** Only a timer ended them.

**Fix.** A session checks its token each time that it takes mail, whatever its protocol. The timer only closes idle ones.

**Test.** `a_stream_gives_nothing_that_was_published_after_its_token_expired`.
