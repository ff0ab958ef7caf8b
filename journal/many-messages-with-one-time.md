# Many messages with one `sent_at` froze their keepers

**Found by** a tester of the core.

**How it showed.** A sender published 28,000 messages with one `sent_at`, and repeated them. One reader's next page then held the keepers' event loops, and a bystander on other topics was refused 198 of 199 pages. It needed no fault, and 4ed7657 did the same.

**Causes.** Three, which multiplied.

1. An index's footer has no ids, so finding one message read every block with its time.
2. A page of late messages looked up every repeat before it applied its limit.
3. Any short page counted as small, and ran on the event loop however long it searched.

**Fix.** Tied blocks are bisected by their first rows. Repeats are looked up only until the page is full. A query on the event loop goes to a reader's thread after 256 blocks.

**Tests.** `crates/store/tests/log/ties.rs` has one for each. The second took 6,260,313 reads, and now takes under 1,300.

**Cost.** A lookup whose time begins a block may read one block more. No format changed.
