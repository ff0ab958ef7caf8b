# A shared stream catches up before anybody joins it

**Found by** the tester of the core, a model (`new_stream_inherits_an_outage`).

**How it showed.** A relay was cut off while one user followed a topic. A second user's new stream later gave all 100 messages of the outage.

**Cause.** The hub started a newcomer wherever the shared stream was.

| option, on paper | why not |
|---|---|
| wait only while the stream says `interrupted` | A quiet stream takes up to a minute to notice. |
| ping the source | A root that is cut off with the reader answers. |
| drop events by their age on the arrival clock | That clock steps forward, so a new message could be dropped. |
| **read history first** | Chosen. |

**Fix.** Newcomers wait while the core answers `CatchUp`. All who come meanwhile share the next one. A stream that has had a batch in the last second answers at once, and any other sweeps.
If that fails, or takes 8 s, the newcomers are refused and the others stay. The first subscriber is treated alike, since its start may come from a stale tree.

**Tests.** `streams/joiners.rs` in the simulator, `a_stream_neither_begins_nor_catches_up…`, and `a_fresh_subscriber_joins_a_shared_stream_only_once…` in the gateway.

**Cost.** Joining a quiet topic takes one read of four keepers, and is refused during an outage, as a first subscription always was.

**What is left.** A busy stream that lags on a slow line counts as caught up, so a newcomer gets what is still on its way.
