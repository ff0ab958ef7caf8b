# Frames in any order, and one path for origin and relay

**Problem.** At 2% loss, one ordered stream makes every frame wait for any lost packet before it; the
building-block measurements put one hop's p99 at 85-164 ms with a stream for each batch, and worse on one
stream. So the transport should be free to reorder, and the core has to be right anyway.

**Options** (reasoned about, not measured here).
- *Ordered links.* Simplest core, but head-of-line blocking on every hop of a three-hop path.
- *Unreliable links, with retries in the core.* Every exchange would need its own timer and duplicate
  check, and "loss causes no drift" would have to be argued again for each.
- *Exactly once, in any order, lost only with the link.* Chosen. Only three places need order, and each has
  its own small fix: frames that overtake `Hello` wait for it, `Place` has a revision, and a subscription
  numbers its items. Checkpoints need nothing, because totals only grow.

**One path.** An origin and a relay both "send legs towards keepers and pay for proofs", so both call
`dispatch`, and a keeper is the case where a leg names the node itself. Results go through a queue instead of
a callback. That keeps modules from calling back into one another, and makes an immediate refusal look like
any other.

**Relays do not retry.** A relay that tried another path after a refusal would save the origin a hop, but
retries at three levels multiply under overload, and the relay cannot make a lock for a spare keeper.
Sending locks for all five keepers would allow that, for 48 more bytes on each long hop. The origin does all
hedging instead.

**A proof lives 3 s.** A keeper can give a proof, lose its disk, and catch up from fellows that have not yet
stored the message, while the origin still counts that proof. The message would be acknowledged on two copies.
So the origin counts only proofs asked for in the last 3 s, and a store merges no earlier than 3 s after it
starts. That is why a store is not ready sooner.
