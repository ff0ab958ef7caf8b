# Starting a local cluster

**Problem.** Tests start many clusters at once, kill nodes, and restart them by hand on the same
ports. The start should use the real way of joining, and still be quick.

**Ports.** The first two options were only reasoned about.

| option | verdict |
|---|---|
| Bind port 0 and note the number. | It lies in the range for outgoing connections, so the bench's own sockets can take a killed node's port. |
| Probe for free ports below that range. | A killed node's port looks free to another cluster. Lock files would cure that, but need a shared folder. |
| Take blocks of 16, and listen on the first port of each. | The kernel settles races, and a claim ends with its process. Chosen. |

A stopped cluster claims nothing, so it may find a block taken when it resumes. It then says so.

**Order.** A store picks its place on the ring from the stores that it knows, so stores that join at
once would pick from the same stale ring. They join in turn.

| the next store starts when the last is | 17 processes, 8 stores, 40 ms round trips |
|---|---|
| healthy | 19.8 s |
| in every earlier store's directory | 7.5 s |

The first was the obvious rule. It was slow because a store holds back for 3 s at every start, so
that no proof from before a lost disk still counts. Under the second those waits overlap, and so do
the handoffs, which tests them harder. From 32 stores, all start from one directory file made by
the same choice of places: 192 nodes were ready in 5.3 s. All three figures are from a busy machine.

**Cuts are files.** A cut sent to a running node would be lost when the node restarts. Each node
instead watches a file of addresses beside its config, and drops their packets both ways. Only the
named side needs one, so overlapping cuts heal separately. An adversary's kind is a file there too,
which keeps every trace of cheating out of the node's config.
