# Hold early, blame late

**Problem.** Honest nodes were throttled, and cheats were not. One limit and one verdict served both ends: every rule that
caught a cheat sooner also caught a slow peer, and every rule that spared a slow peer fed a cheat.

**Finding the causes.** An account has recovered by the time anyone reads it, so it now remembers how it stood at the first refusal. None was debt.

| run | what the account showed |
|---|---|
| `throughput.toml` at 500,000/s | A debt near zero or below, 34,000 units in flight or unsigned, and a link 3.3 s old: the first 0.5 s of traffic. The gift, our first suspect, played no part. |
| `failures.toml` at 28 nodes on two cores | 40,309 units in flight on a link 317 ms old. Streams that catch up after an outage reserve a full answer for each read. |
| fault seeds with two thirds of packets lost, and a full disk | Signatures came late or not at all, and the limit fell to 2,000 under work already done. |

The 92 throttles of a full-size `failures.toml` did not recur in one more run, so that they were the second case is an inference.

**Choice.** Two verdicts. A *hold* ends a peer's service, is refused as `overloaded`, and needs no proof of bad faith. *Blame* brings throttles, and
needs evidence that slowness and loss do not give. A cheat that imitates slowness gains nothing but another error code, so the
test for blame can be as cautious as we like. A hold is still a refusal, so reports count holds beside throttles.

| option | outcome |
|---|---|
| A larger `opening_limit` | Reasoned: it also raises the debt at which a freeloader, or anyone under `gift = 0`, is throttled. |
| Leave work in flight out of the limits | Reasoned: no stated window then. |
| Queue requests until the checkpoint comes | Reasoned: megabytes a link, and a live message cannot wait. |
| Add two seconds of gift to the hard limit, while signed debt is small | Chosen. At 500,000/s, 2,099 throttles became none, with no hold. It is what the gift would have cleared anyway. |
| An honest relay apologises for each refusal, and is then not blamed | Rejected: a cheat would too, so it tests only naivety. |

**Wrong on the way.**
- A failure was evidence if the errand *ever* succeeded another way. After a blackout, errands finished seconds later, when the keepers returned, and one seed in 2,000 blamed
  the relay that had truthfully said they were down. The other way must now be tried within 500 ms.
- Silence was blamed after a minute. A full disk lasts longer, so now only a peer that has never signed is.
- That, with limits that grow by work returned, let a peer sign once and trade for ever: 68,558 units unsigned in four minutes. Growth now stops while a signature is late.
- Reminders began at 256 units and needed a minute at one node, so a tourist on probation was told `overloaded` for ever. The outside check caught that. The demand made at an
  introduction now counts, and so does up to 20 s of each absence.
- A hold closed the asker's own overload gate, which refusals for debt never opened again: 44% of freeloaders' requests on `main.toml` ended as 503. Now 5% do.
- One prompt refusal makes a peer that has never served liable for its debt. A subscriber of a topic at 20,000/s woke from a pause with one link left, and refused a probe 40 ms before
  its others were back: 574 throttles, in one simulated seed of six. Waiting for more refusals would tell a fast freeloader `overloaded` past its hard limit. So the relay now says
  what it knows, that its links are changing, and is only held. A cheat can say that too, and is held likewise.

**Result.** In 1,500 seeds of loss, power cuts and full disks, an honest node failed the ratio check in 1, against 8 before, and none was blamed or throttled.
On two cores, 215 throttles became 61 holds, all beginning in a new link's first 100 ms.

## A cheat that imitates slowness

**Problem.** A peer that signed once and then stopped was held for good, since a full disk looks the same. One that stayed silent or pleaded overload was blamed after 60 failed
probes, which come up to 16 s apart. Neither was told `over_quota`, as promise 4 asks.

No rule at the server alone can mend that: the cheat sends just the frames that an honest node would. But the asker knows which it is.

| option | why not |
|---|---|
| Blame after a fixed time on hold | Tried, by taking the chosen rule's other half out: a node that cannot save for ten minutes is throttled. |
| The held node tells its own users 429 | Reasoned: nothing is refused for quota on the link, and no standing changes. |
| Blame after 500 refused requests | Reasoned: a busy link has more than that in flight. |
| Say what the hold is for; an honest node that cannot do it stops asking; blame 60 s of asking | Chosen. A cheat can imitate that too, but then it asks for nothing. |

One refusal for both kinds of hold would not do. A node whose disk had recovered would go on waiting for a probe that nobody had a reason to send.

**Result.** At 200 publishes a second, users of a cheat that stops signing, goes silent or pleads overload hear `over_quota` 106, 120 and 131 s after it begins. Before, the first never did,
and a silent one not in 240 s. That is more than the minute because the hold, and the throttle after it, take their time too.

## The finer rules

- Reminders to sign are a second or more apart. Work adds no growth while a signature is overdue.
- A new member is held only if it links over 30 s after this node started. It is asked to sign and to serve as it links.
- Live messages are not held for a late signature or a first failed probe.
- An honest node that is told to sign stops asking while that account waits for its disk. One that is told to serve stops while it has
  failed the neighbour's last request, but for one request every 30 s.

## The tables of holds and of blame

| a peer is held when | until |
|---|---|
| its work in flight and unsigned reaches its hard limit | that is finished or signed |
| it ignores 8 reminders to sign, or 1 if it has never signed | any checkpoint |
| it fails the [ratio check](../docs/internals/ledger.md#the-ratio-check) | it passes 4 rounds |
| it is a new member of a network of up to 32 stores | it has signed and served, which takes about 200 ms |
| it has never served and fails a probe, in a larger network | it serves |

Any neighbour can claim a debt. So a node answers `429` only if refusals for debt cost the request its quorum, and one of these holds. Otherwise it answers `503`.

- Its own checkpoint with that neighbour shows a debt of over half a soft limit.
- Most of the last eight members that answered refuse it for debt.
- It is a stranger, which an empty pool can refuse at any time.

A hold counts as such a refusal only after its first moments, and only if the node neither signs or serves as asked, nor knows why it cannot.

| a peer is `blamed` when it | and is cleared by |
|---|---|
| fails the ratio check by refusing at once, as unreachable, for 4 rounds running on an unbroken link | 4 passed rounds |
| fails it in any other way, and goes on asking for 60 seconds without serving | the same |
| forges a proof or delivery | 12 passed rounds |
| fails an audit | 4 passed audits, or 128 passed rounds |
| answers 12 reminders with checkpoints that leave out its recent work | signing for that work |
| goes on asking for 60 seconds while it is held for its signature; or has never signed, and is refused for that 100 times over five links | any checkpoint |

The peer is judged in rounds of one second. A round fails if the peer asked for work, and served nothing or dropped over twice as much as it served.
A dropped request counts only if the same keeper answered by another way, and this node is not overloaded.
Queues of over 400 ms on its link excuse a member's failures, until it has taken a quarter of `opening_limit` without serving.

The score starts at 8. It gains one for a passed round and loses one for a failed one, or two if the peer has never served. The peer passes the check at 12, and fails at 0.

Where traffic shows nothing, the node *probes* the peer with work of its own: a decoy publish, or in a large network a read. Probes also let a peer that is cut off everywhere earn its way back, and a store gives a member that is close to failing one which needs no other keeper.
