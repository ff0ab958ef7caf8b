# A revocation refused its store's topics

**Found by** a model, as what was left of [copying first](copy-first.md).

**How it showed.** One of eight stores was revoked, and 81 of 800 requests were refused while the others copied its share. That time grows with the data.

**Cause.** A keeper is ready only once each message has three copies on today's keepers, and a revocation is not rehearsed.

| option, all but the last on paper | verdict |
|---|---|
| rehearse the revocation | A thief would stay a member for hours. |
| count the revoked store's copies | They are the ones least to be trusted. |
| **answer meanwhile as a keeper with no room does** | Chosen. No new state, and nothing new on the wire. |

**Fix.** A keeper that has merged for a second takes writes, and answers reads as *incomplete*, so that they must hear every keeper.
It does so only if one revoked store is all that its earlier groups have lost, all their other keepers have answered from whole disks, and those groups are fenced.
Two of today's keepers then hold each message, so one may still lie. A full keeper makes do with one, which here would have traded a refusal for a possible hole.

**Tests.** `nothing_is_refused_while_a_store_is_revoked`, which was expected to fail, and `no_fault_after_a_revocation_loses_or_hides_a_message`.

**Cost.** Pages ask five keepers while they copy.

**What is left.** Keepers that copy feed no streams. Pages are refused if another keeper is down meanwhile, and all requests if two keepers of a group are revoked together.
