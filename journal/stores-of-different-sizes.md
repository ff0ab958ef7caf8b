# Stores of different sizes: a design, not built

**Problem.** A store has one place on the ring, so it gets the same share whatever its disk. An operator gives more only by running more stores.

| option | reasoning |
|---|---|
| choose the one place by size | A store is home to the three spans before it, which it shares with its neighbours. One large store among small ones cannot get more without giving them more. |
| order a group's five keepers by free room | No view changes, but a store gains at most 5/3, and homes that move must copy their spans. |
| a place for each 20 GB of the signed offer | It fills evenly. But an offer is only a claim, and three operators who each claim a petabyte would keep nearly every topic. |
| **a place for each serial that the store uses up** | Invitations already bound serials, so it gives no power that running more stores would not. |

With the last, a listing would name a run of serials, and the ring would hold the store once for each. Groups already skip a repeated operator, and a replica
already keeps any number of spans. What it touches: the listing's format; the choice of slots; votes, which count a store's fellows; the cell that a store lies in;
and a change of size, which must be fenced as a join or a departure is. Fellows, links and beats grow with the places, as they would with separate processes,
so the gain is one log and one process. Until then, several stores on one disk do the same.
