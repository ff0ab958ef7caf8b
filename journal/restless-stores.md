# A store that keeps relisting

**Problem.** Each new listing changes its groups' views, and they refuse work while they catch up. In the simulator, one store of six that relisted twice a second had publishes refused for as long as it went on.
By reading, revoking it would not have helped: a departed store's incarnation is part of its groups' epochs too.

| option, all but the last only reasoned about | why not |
|---|---|
| each node takes a store's listings at a limited pace | The store gives each fellow a different one. They then disagree until their next turn, which is worse. |
| each node ignores a store that it has seen flap, as routers do | A node that starts has seen nothing, and the directory would no longer follow from its records. |
| a limit on incarnations, in all or by the clock | Listings of one incarnation can be made without end, and time can be saved up. |
| a vote against all incarnations of its key | It takes a new key for the same serial. |
| **complaints against the serial, and a limited pace** | Chosen. |

Three complaints show the store as one departure, at the position that they name and with an incarnation that never changes. So nodes may hold different listings of it and still agree on every group, which
makes the pace safe. The pace in turn spares the whole network a rebuilt directory for each record, ballots and offers included. Complaints come after 8 changes and the pace after 16.

After an hour of calm, a complaint shrinks to a vote against the last incarnation, and the store returns as any that was voted out. A member can so cause some seconds of refusals an hour, for each serial.

**The price.** A live store answers a vote by joining again, but cannot answer a complaint. Three stores that collude near it can keep it out.
