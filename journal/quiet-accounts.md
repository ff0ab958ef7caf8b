# Accounts that cost little on a quiet link

**Problem.** With two hops a relay has over a hundred links, most of which carry a few units a minute, and each packet costs the target's
machines about 400 µs. Every link with any work signed within a minute. On 100 machines there were also 2.1 probes for each publish, each a publish itself.

## Checkpoints

| option | outcome |
|---|---|
| A fixed hour | Reasoned: a network of five nodes would show no checkpoint for an hour, and save nothing that matters. |
| 10 s for each link that the node has, from a minute to an hour | Chosen. 155 links that each carry 3 units a minute sign 1,097 times in two hours, in 0.35 notes a second. |
| The debtor proposes unasked | Chosen: two or three notes, where there were three or four. A tally now only ever raises what is known, so notes may cross in any order. |
| Send a proposal before it is saved | Built: two syncs for three, and 3,000 seeds of faults all ended in agreement. Dropped, because the trials hold every signature to being on disk first, and one sync in twenty minutes is not worth that rule. |
| Skip from the first demand, at 256 units, to the whole leash | Built and dropped: a peer that had stopped signing was still being served after two minutes. |

## Probes

[Allowances](allowances.md) now bound what anybody can take, so a probe only has to find a peer that serves nobody. But a freeloader with 71 links took about five requests from each,
4.7% of the work late in a run.

- Work that a relay passes on for another member is proof enough, so a keeper need not probe the relays that feed it.
- In a large network the first probe comes at the second request, and is one read by one keeper. Simulated at 4,000 nodes, freeloaders now get 1.4%. At 40,000, where each has 250 links, they got 6.4%.
- We took that for the price of waiting for the second request, and probed at the first: 3.1% where it had been 5.2%, on 1,500 nodes in the same 64 cells, for 173 probes where a test allows 100.
  But each link had given *three* requests. A probe did not set the timer for its follow-up, so the verdict waited for the next request. With that mended, the second request is soon enough: 3.5% there, and 3.8% at 40,000.
- **Wrong at first:** we held a peer as soon as that read was left undone. In a partition the keeper was often the one at fault, and honest users were refused. A light probe that fails is now followed by one that is tried a second way.
- A large network has no probation. It deferred 10,511 honest requests in one run, to stop a tourist whom its allowance stops anyway.

## Telling a cheat, and sparing a slow disk

A cheat that stopped signing heard `over_quota` after 20,000 messages, since a hold was passed to users as overload until blame was certain.
Counting refusals at the server cannot mend that: a busy honest link has over 500 in flight, and a node with 155 links would need 500 on each. The hold already says what is
owed. So the held node now tells its users `over_quota` at once, unless it knows why it cannot sign or serve. Under overload the check of debt now comes before shedding, and a node that most neighbours refuse takes a timeout for the same:
174 of 174 refusals on real processes, against 58 of 70 in an earlier run without that last part.

A peer that had never signed was blamed after a minute of reminders, which live messages also counted for. That throttled honest nodes on one very slow disk 1,694 times. We removed it, and the outside check then found that a non-signer
which kept hanging up was held for ever and never cut off. It is now blamed for coming back on five links to be refused 100 times.
