# Signing a checkpoint

**Problem.** Two nodes must sign the same bytes while work goes on in both directions, notes arrive in
any order, and either may crash or come back on an old disk.

**Options.** Only the last was built; the others were reasoned about.

| option | why not |
|---|---|
| Each side signs its own totals, with no exchange | One message and no turns, but no single object that both have signed, so "agree on the balance" cannot be checked. |
| The creditor proposes what it thinks it is owed | It counts proofs that the debtor has not seen yet. Honest proposals would be refused, and a liar would look like a slow link. |
| Either side proposes | Crossed proposals need a tie-break, which comes back to one proposer. |
| The higher id states its totals, and the lower proposes | Chosen. Nobody ever claims a number against the other, so there is nothing to dispute. Four notes, about 150 B. |

A node shows a checkpoint only once it is on disk, in its greeting and its API alike. Showing it sooner
would let a crash take back something that an observer had seen.

**What went wrong.** The first version held a peer's new tally to the newest totals that we knew. Random
faults broke that within 40 seeds: we complete a checkpoint, the link drops before it is synced, our greeting shows the older one, and a
peer on an empty disk honestly states less than we know of. Now a link that drops discards an unsynced checkpoint, and the peer is held only
to what either side showed.

The second fault appeared in 3,000 seeds. A creditor on an empty disk adopted a large balance, whose
forgiveness had not been signed yet, and throttled the debtor until a probe showed it to be a contributor. An adopted checkpoint in which we
owe anything is now that evidence.

**Evidence.** 3,000 seeds of 30 faults each (a crash, an old or empty disk or a dropped link, on average every 1.5 s) all end in agreement,
with both sides trusted. Sending a signature before its save fails 28 of 36 tests. Ten of those seeds still refuse
some honest work. In nine, a debtor crashed so often that its unsigned work passed the soft limit, which is the window doing its job. In
one, the second disk was lost 20 ms after the first, before the adopted checkpoint was synced. Two lost disks lose the history.

**A lost disk and a former neighbour.** The outside check found a store without one checkpoint for 98 s. It had forgotten the relay, and the
relay, no longer linked to it, saw nothing happen.

| option | outcome |
|---|---|
| Visit former neighbours in turn | Reasoned: meeting 10 s costs a handshake for each of them every 10 s, for ever. |
| Announce a lost disk in the directory | Reasoned: it reaches 40,000 nodes to tell a few, and relays have no listing. |
| Keep the list of partners beside the key | Reasoned: a lost machine loses that too, unless operators back it up. |
| Leave the idle link open, and dial when it ends | Chosen, for up to 16 links that yield to any other. A link closed on purpose says so, or the two ends would evict and dial for ever. |

**More than 16.** We looked for a way to gain from the rest, and left the bound. A balance decides something only on a link, and a link begins with both checkpoints, so a test that parts two
nodes for a day and empties either disk finds the debt enforced at the first request. A dishonest debtor can withhold its copy as well at once as later. What the bound does cost is time in
which the other end can lose its disk too, and then one idle link's balance is gone. Any bound on links leaves that.

**All at once.** Every link signed 60 s after its first work, so a load that began everywhere together made a wave of signing each minute. On 100
machines it took the mean core from 77% to 98%, and a run that the machines could carry acknowledged 82%. Runs of 60 s had always ended just before it. Each link now has its own period, from
30 to 60 s. Signing then takes about 8% of such a core, all the time. Periods from 60 to 120 s would halve that, but leave work unsigned for longer than the setting says; they were not tried.

## The exchange in brief

The two ends sign in turn, and *save* means a sync to disk:

```text
lower id                     higher id
         ---- Ask ------->              only if the lower id wants the higher's totals
         <--- Tally ------              only if the higher id has news, or was asked
save     ---- Propose --->
         <--- Accept -----   save
save
```

Only a side's own word raises its totals, and it syncs them before its signature leaves. A node shows only checkpoints that are on its disk, so a crash takes none back.
