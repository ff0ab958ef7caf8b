# A plain retry was a second message once its key was lost

**Found by** a model tester (`plain_retry_doubles_after_lost_folder`). It had been a known limit.

**Cause.** Only the data folder had the key's time, and without `Ledgerpost-First-Run` nothing says that a publish is a retry.

**Fix.** A key gives its message the salt, so history has all the rest. For ten minutes after a start that finds keys lost, a topic's first unknown key has its last ten minutes read.
A message of the same user and payload is sealed again with the key's salt, and is the key's if the id is the same. An HTTP publish waits 1.5 s for that read, and others get `503` until it ends.

| when to search | verdict |
|---|---|
| After every start that cannot vouch for the last run | On paper. Each reboot would read every topic, and need four keepers for a keyed publish. |
| **When the folder of keys is gone though the node has run, or the note in memory shows a gap** | Only after a loss. A file in the folder keeps that over further restarts. |

**Tests.** The case, and `a_plain_retry_finds_its_message…`.

**Left.** It misses a try that the keepers which answer all lack, one behind 64 later messages with the same payload, and a restore that comes with a reboot and has older keys.

**Disk and memory rolled back together.** The search would find those too, but nothing on the machine can start it: such a node cannot tell itself from one that was paused. It would have to read a topic before every new key and number, which I judged too dear and did not build.

**Three bugs that the search brought.** Model testers found them.

| case | cause | fix |
|---|---|---|
| `lapsed_key_swallows_a_new_message` | The read ended its paging at ten minutes, but took every message of the last page. So an hour-old key with the same payload was acknowledged as the old message. | Only a message of the last ten minutes is a key's. A key that failing tries had renewed for longer, and that is then lost, can double. That is better than losing a new message. |
| `lost_keys_and_two_dead_stop_publishes` | The read had to be whole, and so needed four keepers where a publish needs three. | A majority's page will do, since any majority has a copy of what was acknowledged. A minority's page is not kept: the search begins again. |
| `search_for_lost_keys_spends_allowance`, `search_for_keys_spends_the_allowance` | It read ten minutes of any topic, 44 MB in the case, at the operator's cost, and all her users got `429`. A failed search began again, and hid its cause. | It reads 1 MiB of a topic and 4 MiB in all (the first bounds were four times that, and a member at the full size may read only 8 MB a keeper), and then only each topic's last 16 KiB. A retry behind more than that doubles, which is open (`retry_behind_the_searchs_bound_doubles`). Charging the user was rejected, since she did not lose the keys. |
