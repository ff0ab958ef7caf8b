# No page is whole over a loss that three keepers know of (N111)

**Found by** a model that followed leads, beside [linked segments](a-linked-segment-is-followed.md).

**How it showed.** Three stores each counted a segment as lost. They got ready, and whole pages lacked its messages.

**Cause.** A catch-up ends once everyone has answered, since nothing more is to be had. That was also taken to mean that the damage was made good.

**Fix.** A store whose log has damage, and whose catch-up met two more that had lost data, is *bereft*. It refuses reads, takes writes, and goes on telling fellows that it has lost data, or the next of the three would count only two.
That ends when its files are whole again, when what it lost would have expired, or with `give-up` and its own id. Nothing new is saved: the damage is not marked as mended, so a start finds it again.

| option | verdict |
|---|---|
| Keep the lost rows, and refuse only the pages that would have one. | Exact, but at a start the last segment has no index, and a removed one may lack it too. |
| Mark its answers as `incomplete`. | Those make a whole page once every keeper answers. |
| Give its answers a stale term. | Two such answers dispute each other, and a partial page loses both. |

**Tests.** `sim/tests/keeping/losses.rs`.

**Cost.** Such a store refuses partial pages and streams too, in all its spans, even if the three lost different messages. An answer that counts only for partial pages needs a new field, which 0.3.0 would ignore.

**What is left.** Three keepers on empty or old disks have no damage to count, and still serve what they have. Stores that replaced bereft ones inherited no doubt, until [a later fix](a-loss-is-inherited-and-ends-with-one-copy.md).

**Slow machines,** with this and the other fixes for disks, on a host whose cores had other work. A first run saturated them, at 99% busy, and acknowledged 94.2% with 131 packets a publish.
Back to back, 0.3.0 then had 100% with 114, and this 100% with 105.
