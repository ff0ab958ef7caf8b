# Anybody could spend a node's traffic

**Found by** the outside check of 4ed7657.

**How it showed.** Repeated handshakes with no key, directory pulls, repeated subscribes, or one honest repair used up a store's budget. It then refused
its own users and all reads for six days, and its health check passed.

**Cause.** Every byte that nobody had been charged for went on the meter that closes the budget.

**Fix.** That meter now takes only what is charged, own users' requests and their second copies. Probes are left out, since a stranger can cause them. The rest has a meter that closes nothing.
The directory and the starts of streams have a budget for each family, kept where every frame leaves the core. Handshakes have one for each machine, and a call is answered ten times at most.
Repair has one for each fellow, past which it is slow. A spent budget fails the health check.

**Tests.** `sim/tests/sim/unpaid.rs`, `traffic_that_nobody_paid_for_is_counted_and_closes_no_budget`, `a_store_that_keeps_emptying_its_disk…`, `a_call_that_is_repeated…` and `one_machine_gets_a_few_handshakes…`.

**Cost.** The budget no longer caps the whole line: upkeep comes on top. A fellow that loses its disk more than twice in a month may wait long for its copies. One stranger can use up what all strangers may ask unpaid at a node.

## The limits on upkeep

| upkeep | its limit |
|---|---|
| handing out the directory, and starting streams and tips | Each [family](../docs/glossary.md#for-operators) of operators may use 1/64 of six days' traffic at once, and then 1/16 of the budget's rate. That is at least 64 MiB and 64 KiB a second, or 8 MiB and 4 KiB for all strangers together. Past it they hear that the node is busy. Streams that a family only relays count separately. |
| what is passed on to other nodes for strangers, and not paid for | All strangers together may use 1 MiB at once, and then 64 KiB a second. Of this rate and the one above, one machine gets half and one key a quarter. |
| handshakes | They are [limited for each machine](../docs/internals/transport.md#bounds). |
| repair | It keeps to `repair_rate`. One fellow may copy twice this store's size, and then as much again a month, or 128 KiB a second if that is more. |
| acknowledgements, refusals and keepers' reports | They have no limit of their own. |
