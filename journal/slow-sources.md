# Catching up from slow sources

**Found by** the outside check of 4ed7657.

**How it showed.** A store never became ready from fellows with a `repair_rate` of 50 kB/s (`a_store_catches_up_from_slow_fellows`).

**Cause.** A source's queue was longer than the asker's 20 s of patience. The asker began again, behind the fetches that it had abandoned and that the source still served.

**Fix.** A source sends back as `Busy` any fetch that has waited 5 s. The asker asks a holder that is not busy, or the same one again. More patience alone would have let one slow
fellow set the pace. A source that is only ever busy for ten minutes is dropped from that merge.
