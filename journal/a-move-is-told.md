# A move is told to the user who is left (K53)

**Found by** a model, reading [the entry on moves](a-move-erases-the-key.md). A thief with an export could put its owner out of her node. She found an empty account, and was not told why.

**Fix.** While her new account is in no room, `me` names the one that has moved, and the page and the command line say what that means. The users' log already had the fact. If she has an export, importing it gives her the account back, under a stay that the thief does not know.

**What cannot be mended here.** The old node cannot tell her import from the thief's, since both bring the same text and nothing else.

| option, on paper | verdict |
|---|---|
| She confirms the move on the old node | People move because that node is gone or distrusted, and its key would stay. A thief who made the export has her token too. |
| Keep the key for some days | Then a move does not erase it, and the operator acts as her meanwhile. |
| Refuse her calls until she begins anew | Every client of one who has really moved would fail. |

Shutting the thief out takes a key that can be replaced, for which `a_thief_is_shut_out_once_the_owner_has_moved` is expected to fail.

**Test.** `an_account_leaves_each_node_that_it_moves_from_and_can_come_back`.
