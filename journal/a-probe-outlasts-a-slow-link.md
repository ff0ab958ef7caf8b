# A probe outlasts a slow link

**Found by** a model, writing the tests of [a full line](a-full-line-is-no-refusal.md).

**How it showed.** A freeloader that made its link seem seconds slow was never judged.

**Cause.** A failed probe counts only once it has succeeded by another way. Its first try waited for as long as the link was slow, and its 4 s ended before the second.

**Fix.** A probe's time grows by its link's slowness. The failure is then `Delayed`, with the same bounded excuse as on any full line.

**Tests.** `a_freeloader_is_found_out_however_slow_its_link_seems` and `a_relay_keeps_its_standing_however_slow_its_link_seems`.

**Cost.** None measured.

**Wrong guesses.** That it took a shorter wait, which would also have held honest relays.
