# A join beside a removed member counts history as news

**Found by** a tester, a model, that attacked [the look before a join](a-join-looks-first.md). That fix caused it.

**How it showed.** Bob was a private room's only member on his node, which was cut off. Ada removed him, and sent 20 mentions of Cy. The cut ended, and Cy joined by a link through that node. All 20 were unread.

**Cause.** `Driver::shared_room` goes by the stale roster. The look then reads the removal, has no key for the new topic, and still succeeds. So all of that topic counts as after the join.

**Fix.** A look counts only if a member of the node is still in once it ends. Otherwise the join reads the room afterwards, as before.

**Test.** `join_beside_one_removed_counts_history`, which failed before.
