# Lives and fences

**Problem.** Two faults of 0.1.0 looked unrelated. A store's folder, copied to another port, gave 182 of 1,487 complete pages a hole. And one dead store with two
routine restarts blocked its topics until an operator edited configs. Both need the same thing: a way to make a store's answers stop counting *without its help*,
since it may be alive and cut off. The twin must be replaced behind its back, and the dead one must be known to have taken no write since.

| option | verdict (on paper, but for the last) |
|---|---|
| a store serves only under a listing with its own address | Mends the reported case. Not a copy that keeps `address`, and the copy still counts itself as the old group's fence. |
| every doubtful start raises the incarnation, and so the view | Reuses the fence. But it gossips each restart to 40,000 nodes, two twins can pick one number, and a group of three could never replace a machine. |
| leases from fellows | Simple. A restart waits out the term, and the term sets the rate of beats: 1 s restarts and silent stores exclude each other. |
| **crash vectors: each proof says which life of each keeper its maker knows** | Chosen. Ten bytes a proof, no packet and no timer. A fence is the same thing with a second number. |

Three of four fellows save a life before it proves anything, so every quorum with the old life holds one that knows better. Lives are signed: otherwise one liar could
tell a store, again and again, that its disk was old. The origin drops the fewest answers that leave the rest in agreement, so a liar that accuses everybody is dropped alone.

## Groups of three and four

A read there was one keeper, or two. A twin that is cut off looks to itself like a lone survivor, so it gave stale pages: 570 of 3,934 on three real stores. That was first
written up as an assumption, and the trials were narrowed to groups of five. Three things cannot all hold: a lone survivor serves whole pages, a store is replaced with no
operator, and a twin does no harm. The options were weighed on paper.

| option | verdict |
|---|---|
| a life at a new address waits for the old one's release, or for an operator | Crashes cost nothing new. But a store whose address changes at each start needs an operator after each crash, and a machine that fails over with its address still gives the stale page. |
| a lone keeper answers under a lease, which a new life waits out | The term is both how long a survivor serves and how long a restart stops writes. No value suits both. |
| a majority for reads alone | Mends the reported case. A fellow that then loses its disk refills from the stale twin, and the two are a majority. |
| **a majority for reads and for catching up** | Chosen. One rule for every size, and nothing changes for five. |

**The price.** With two of three down, or one down and another restarted, history is served only as `partial=true`. Publishes had stopped already.
A group of four would have stopped at any restart while one store was dead, so it now excuses the dead as five do. That needed one more rule: a keeper that was
fenced helps to excuse another only once three fellows have saved its own return. Otherwise each of the two is excused to somebody, and two old disks make a hole.

**What it cannot do.** Two keys that each run twice can make a stale majority with one fellow that knows of neither, in a group of any size.

## Excusing the dead

Four fellows fence a silent keeper, three of them compare everything, and from then on the four need only each other. Nobody takes its place: see `second-design-review.md`.
A fence ends only *writes*, so the fenced store's reads and its disk still count, and it comes back in a round trip. The first sketch sent it through a catch-up, which
would have stopped all its spans for a fault in one.

Only one keeper of five can be excused. With two, a restarted third would have its life on record with only two fellows, and two old disks could then hide it.

## Resuming

The design said that two fellows *that count* should confirm a marker. That is unsafe with one old disk: a later life can have joined a new view with the other two, and
the two who count are still in the old one. Three fellows in the same epoch, counting or not, are enough, and the new life must be saved by three anyway.

Trials of 400 seeds with `--faults destroy,KIND`, of which about 68 destroy a store. The figure is how many then needed an operator.

| evidence | clean stops | kills |
|---|---|---|
| a marker in the folder, listing the files' lengths and times (3df86a0) | 9 | 44 |
| **a position in shared memory, moved into the folder at a stop; and a life names those before it that waited in vain** | 0 for both together | |

The nine were stores that restarted again before they were confirmed, and so forfeited the marker. Reusing the life's number would have let two copies of that folder
share it. The file's times cannot serve after a crash, since nothing records them at that moment and a snapshot restores them too.

**Wrong guess: that the 3 s wait was only for lost proofs.** It also lets the fellows' clocks pass every mark that the last life gave. A clean stop now saves the clock, and a crash [leaves it in memory](a-third-keeper-fails.md).

## What the trials and the outside check then found

- **A mark from the other twin** (1 of the first 600 seeds). The cut-off twin stored a publish that failed. A cursor took its mark for that key from the other. The retry
  then succeeded, and the first twin, back in service, said that the reader had had it. A store that was overtaken now ignores marks from before. Naming the life in each mark would cost repeats after every restart.
- **Twins that cannot meet** stopped a network of nine. Each took the listing back at once, and each change of address is a change of group. They now take turns ever more slowly.
  A member that relists itself on purpose can still hold up its own groups.

Real processes, 40 ms and 2% loss, 30 topics, on a busy machine. The time runs from the restart until every topic has taken a publish and given a whole page.

| case | 0.1.0 | now |
|---|---|---|
| one of five dead, two restart cleanly 15 s later | never | 0.8 s |
| one dead for 20 s, all others lose power (5 and 20 stores) | never | 5.3 and 4.2 s |
| one dead, the other four killed at once | never | 4.4 s |
| a clean restart of one of three, nine times | 3.7 s | 0.27 to 0.69 s |
