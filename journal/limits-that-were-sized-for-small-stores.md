# A dead large store was never excused (N71)

**Found by** a model that tested the core.

**How it showed.** A store of 1 TB died. After a power cut of the others, a fifth of all topics waited for it.

**Cause.** Each fellow kept 64 excuses, one for each span, and dropped the rest. A store with 32 places keeps about 160 spans, and has up to 256 fellows.

**Fix.** A store's own excuses have no limit but its spans. The limit was there for liars, so it now applies to hearsay, and for each span. The other limits of `replica` were read for the same mistake.

| limit | past it | now |
|---|---|---|
| 64 silent, lost or given-up fellows | the rest were never fenced, or not given up | 320 |
| 512 former keepers that were merged from | the rest wait to hand over | 1,024 |
| 64 groups of heirs | the rest count as forgotten, which is safe and which health names | stays |
| disks that are away, fetches, lists, pickups, open marks | a refusal, or a later comparison | stay |
| 2,048 spans in a beat | fellows see no status of the rest | stays |

The last is not proven out of reach. Groups prefer different operators, so among eight operators or fewer, one's only store can keep every span of a ring with over 2,048 places. That was not tried, and a beat has no room for many more.

**Tests.** `large_store_is_never_excused`, and `replica/tests/replica/large.rs`, where a store with over 128 spans dies, is refilled and leaves. The two raised limits have no test of their own.

**Cost.** About 60 bytes of saved state for each span of a dead fellow.
