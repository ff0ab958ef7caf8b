# A torn last line of `users.json` stops no start

**Found by** the tester `disks`, a model (N125, `torn_users_file_stops_start`).

**How it showed.** A power cut left half a letter, or zeros, in a line that was never confirmed. The node never started again.

**Cause.** The whole file was decoded as UTF-8 first, and only a line without a break counted as torn.

**Fix.** Such a last line is cut off before decoding. `revoked-tokens` had the same mistake: zeros in place of a break spoiled the confirmed hash before them.

**Test.** `a_last_line_with_zeros_or_half_a_letter_costs_no_confirmed_change`.
