# Counting an operator's bytes

**Problem.** Operators pay for bandwidth, but the status counted only datagrams between nodes, and began at zero with each start.
In a trial, 34 MB that went to users showed as 0.1 MB.

| where to count users' bytes | trouble |
|---|---|
| the users' quotas | They count messages, and miss the pages, JSON, TLS, guests and the admin. |
| the network interface | Other programs and other nodes share it, and a container may not see it. |
| a counter that is handed to each listener and each notification | It must be threaded through `chat`, which has no other use for it. |
| **two counters of the process, beneath TLS** | Nodes that share a process share them, which only tests do. |

The last costs one atomic addition for each read or write of a socket. The packets' path is unchanged: the bill samples totals that the links already kept.
That is why only sent datagrams have their 28 bytes of headers added. Nothing counts received ones, and providers mostly charge for what is sent.

**Saving.** A JSON file of days is replaced every five minutes and at a stop. `state.redb` was not used, since its writes go through the event loop.
A day is filed under the clock's date, and never moved. The chart of work moves what lies ahead of the clock to the present, but here a boot in 1970 would then have merged all days into one.

**The projection** divides the last seven days' bytes by the time for which the node ran in them. Dividing by the month so far would make a node that joined on the 20th look three times too cheap.
