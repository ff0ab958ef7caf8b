# From an invitation to a node, and out again

**Problem.** A launcher makes every key in one place and seeds every directory. Real operators share
only a file and an address, start in any order, and come and go. Unless marked as tried, the options
below were only reasoned about.

## Where the operator's key lives

| option | outcome |
|---|---|
| the node reads the invitation at each start | one command fewer, but a break-in on any node yields the key that admits, invites and revokes |
| `join` copies it into the node's folder | the same, and each copy counts serials alone, so a second node collides with the first |
| `join` signs a credential and updates the invitation in place | chosen. The node holds only its own key |

The price is that the file must be writable. It is locked and saved before the credential is written,
so a crash wastes a serial and never repeats one; six `join`s at once get six serials (tested). The
same file lists the invitees' public chains, so revoking takes a name and no second file to lose. A
revocation is signed by the command, and the node only carries it.

`found` demands an address. Without one, every founder's file would have no bootstrap, each would take
itself for the first node, and two founders would silently start two islands.

## Leaving drains first

The core first left the directory at once. That is safe, since old copies stay until the new keepers
are ready, but the new keeper then copies while the group waits. Now the store retires, the spares copy
while it still serves, and only then does it leave.

Tried on loopback, with 8 publishers behind NAT making 400-450 publishes/s over 200 topics, and every
acknowledged id sought in history afterwards:

| event | result |
|---|---|
| 3 stores grow to 6, in turn | each ready in 3.2 s; one publish took over 0.5 s (0.64) |
| 2 of them leave, in turn, holding 3-5 MB | 1.7 s each; no publish over 0.5 s |
| the first node returns with an empty disk and no bootstrap | ready in 3.1 s, because its former neighbours dial it |
| 3 stores join at once | 8 publishes waited 2.3-2.9 s |
| 2 leave at once, while a third in their groups is dead | both waited, for the 45 s of the trial, and finished within seconds of its return |
| in all | 38,762 acknowledged, none refused, none missing |

The wait in the last case was not foreseen. A group of five with two retiring and one dead cannot have
three other holders. Leaving anyway after a timeout would end it, but in a network of four stores two
such leaves would stop all publishing, and neither leaver can see that coming. So it waits and names the
silent keeper. Leaving at once was not measured against draining.

A leave is not saved. A store that restarts joins again, which gives a way to call one off, and never
leaves a node that is configured as a store silently not storing. The cost is that an operator must
remember to stop it or edit its config, which the command's last line says.

## What `doctor` can know

**Clock.** The kernel's "synchronised" flag says nothing in a container, and an NTP query needs a third
party. What matters is the distance from other nodes, so each hello carries the sender's clock, and the
status gives the median offset over members. It steers nothing, so a liar gains nothing. Tried with a
node 20 minutes fast: it read 1,199.999 s, and that node's publishes were refused.

**Reachability.** A node dialing its own address proves little: the packet may never leave the machine,
or a router may not turn it back. Asking a neighbour to dial back would be a new frame, and a way to aim
packets at others. An inbound link is proof that costs nothing, so that passes; a handshake from the same
machine only softens a failure to a warning. The gap showed at once: the newest store of a small network
dials everyone first, so it warns though it is reachable.

## Files that travel

Invitations go by mail and chat. Reformatting and CRLF were harmless from the start, because signatures
cover the values and not the text, and any edited value was refused. A byte-order mark was refused with
"expected value at line 1 column 1", so the one function that reads text now honours it, UTF-16 included.
