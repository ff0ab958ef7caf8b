# A store with a new address keeps its disk's standing

**Found by** a model that tested the operator's procedures.

**How it showed.** With two of five stores off, a third was restarted with another `address`. It called its disk "empty, old or damaged", waited for the two, and everything was refused.

**Cause.** A store that finds another address listed for its key stands by until nobody answers there. One action both dropped its links and told the replica that a twin had served in its place, which counts as lost data.

**Fix.** They are two actions. An address in the directory that the process starts with is no news to its disk, so the store only stands by. It doubts its disk if a process answers there, or if it learns of another listing later. A twin that it cannot reach has begun a life, of which the fellows tell it, as before.

**Test.** `new_address_counts_as_old_disk`. `sim/tests/sim/scenarios/twins.rs` has the real twins.

**Cost.** None.
