# An honest relay was blamed for keepers that it could not reach

**Found by** the outside check of 4ed7657.

**How it showed.** A relay lost its paths to the stores for 40 s, and kept those to other relays. They blamed it, and still did 20 minutes after the heal.

**Causes.** Five seconds after a link was lost, a relay began to refuse flatly, as a freeloader does. Sixty failed rounds brought blame too, though the peer had never been told to stop.
And a blamed peer was probed only when it asked, which an honest one has stopped doing.

**Fix.** An honest node always gives the excuse that ends only its credit. Blame for that takes a minute of asking after being told. A failing peer that has served before is probed about once a minute for as long as it is linked.
One that never has is left in peace, unblamed, and is probed when it next asks.

**Tests.** `sim/tests/sim/severed.rs`.

**Cost.** One probe a minute for each such neighbour. A cheat that uses the excuse is held, as before.
