# What a cursor passed in a closed room is owed once it opens

**Found by** the tester of clients, a model, in two ways. `updates` never gave the first direct message from a user of the same node. Nor did it give what came during a removal that was undone.

**Cause.** Accounts share a room's numbers. A cursor went past those of a room that was closed to its account.

**Fix.** The timeline notes the lowest cursor that did so. When the room opens, the posts since get second numbers, for that account alone. Answering `rebuilt` and starting from zero would have been simpler, but repeats all rooms, and a later page could end in the same span again.

**Test.** `a_request_from_the_same_node_brings_its_message_once…` and `one_whose_removal_is_undone…`, and the cases `updates_skip_first_direct_message` and `updates_skip_an_undone_removal`.

**Cost.** One row for each owed post. If one device lags from before a removal, another gets those posts twice, under `rebuilt`. Webhooks still pass a closed room, and a cursor that lags from before a leave passes what came until then.

**Wrong guesses,** both shown by a new tester, a model: that a closed room is always on its account's list, and that those repeats needed no `rebuilt`. The timeline now notes the number at which a room closes, by a leave too. The cases are `updates_skip_after_return` and `rejoin_repeats_updates`.
