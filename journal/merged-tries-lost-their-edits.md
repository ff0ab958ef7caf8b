# Merged tries lost their edits, reactions and replies

**Found by** a model tester, on 0.5.0.

**How it showed.** Two tabs sent one message through two siblings. An edit, a reaction and a reply to one id were acknowledged, and vanished a second later, in 5 of 5 rounds.

**Cause.** Siblings merged two tries by deleting one, and all three named that.

**Fix.** No try is deleted. What names any of them counts for the one that leads: [one send is one message](one-send-is-one-message.md).

**Tests.** `merged_tries_lose_reactions` and `what_names_either_try_counts…`. The script went on only if the two tabs got different ids, which they now hardly ever do. It now judges every round, and forces a last crossing by a cut. On 0.5.0 it loses 6 of 6 of each kind.
