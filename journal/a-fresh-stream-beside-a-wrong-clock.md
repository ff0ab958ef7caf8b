# A wrong clock made fresh streams give old messages

**Found by** a tester of the core.

**How it showed.** Streams with no cursor gave a quiet topic's old messages as live, some 12 s after they opened. It took one store whose clock was a minute slow, or a writer's node that was two minutes fast. 4ed7657 did the same.

**Cause.** A stream's first cursor has a key, and all beyond that counts as unread whenever it came. The root made the key from its wall clock. Each node on the way then capped it by its own, so a reader's slow clock had the same effect.

**Fix.** The root starts from its log's newest message, if that is later. The cap goes by the keepers' signed reports, where those are ahead of the node's clock.

**Tests.** `streams/fresh.rs` has one for each of the three clocks. **Cost.** 24 B for each feed and root.

**Wrong guess: that one reader can show it on many topics.** Only a node's first stream reads history unprompted.
