# A call waits only for the reviews that it found

**Found by** a tester, a model (`reviews_starve_updates`).

**How it showed.** The owner of 12 rooms kept changing them, and their members' `me` and `updates` got `503`.

**Cause.** A call that had waited for one room's review began again, and found another's.

**Fix.** It waits for those under way as it comes. A later one is of a change that the call need not show.

**Tests.** The script: no refusal in 84 calls, and the slowest took 0.5 s.

**Cost.** Such a call can give counts from the middle of a later purge in another room. The next `updates` has the final ones.
