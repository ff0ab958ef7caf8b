# Figures that agree

**Found by** the outside check of 4ed7657, in a browser.

**How it showed.** The console told a freeloader to "work off or sign for 47088 units" above "0 unsigned". Its two tables gave different sums for one neighbour.

**Cause.** The remedy was one sentence for two limits, though signing does not lessen a debt. The operators' table counts unsigned work, and the neighbours' does not.

**Fix.** The remedy gives each amount that applies. Each table says what it counts.

**Tests.** `a_peer_is_told_to_sign_only_for_what_is_unsigned`, and "a freeloader heads the list…" in `web/test/console.test.ts`.
