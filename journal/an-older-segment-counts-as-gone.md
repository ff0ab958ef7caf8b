# A segment that an older copy has replaced counts as gone

**Found by** a tester, a model.

**How it showed.** An older copy was renamed over a running store's newest segment. The store then failed every write until it was restarted.

**Cause.** The log keeps its descriptor of such a file, since a write past the copy's end would hide what that lacks. Each sync of it fails. A failed write must be cut off and synced before the next one, even to another segment, so that never ended.

**Fix.** That sync now fails as one of a removed file does, which leaves nothing to cut off. The scrub closes the short segment, and writes go on in a new one. A copy that is longer is taken up as one of equal length is.

**Tests.** `older_segment_stops_writes`.

**Cost.** Writes fail until the scrub's next step, up to 20 s later.
