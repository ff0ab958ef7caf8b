# Ways to go unreached

**Found by** the outside check of 4ed7657 (the first three, the last, and the false reports), a trial (the fourth), and reading the code (the fifth and seventh).

| how it showed | cause | fix | test |
|---|---|---|---|
| A stranger that never said hello kept neighbours out. | It filled the 1,024 greetings, and newcomers were refused. | A key has four. When all are taken, the machine with the most loses its oldest. | `a_stranger_that_never_says_hello…` |
| A new key at an old address was not dialled. | An address takes one dial at a time, and the dead key was always more pressing. | The keys at one address take turns. | `a_store_with_a_new_key…` |
| Checkpoints took 30 s, or for ever, to agree after a long partition. | Partners recalled after a lost disk were not pressing, and all were forgotten after a day. | One that two custodians name is pressing. None in doubt is forgotten. | `checkpoints_agree_within…`, `ledgers_agree_within…` |
| Two ledgers disagreed after a heal (seed 730095). | A store signed with a new partner while two of its first three custodians were cut off. The third lost its disk together with the store. | It deposits with the first three that it reaches. | `a_partner_is_recalled_though_two_custodians…` |
| One serial made any number of members, and could flush all deposits. | Links never counted serials, and the oldest deposit went first. | Four keys for each serial. The family with the most deposits loses first. | `one_serial_makes_few_keys_members`, `one_familys_many_keys…` |
| One serial's keys, one after another, could fill the list of partners to dial. | The list never counted serials. | It keeps the last four of each. | `one_serials_many_keys…` |
| One machine could hold all 32 places for strangers. | A stranger that had served was never displaced. | Beyond eight, its strangers give way to other machines'. | `one_machines_strangers…` |
| A relay with 16 neighbours said that it could reach none. | After four clean goodbyes it pinged nobody, since it had heard from them just then. | From the fourth loss on it always pings. | `a_relay_is_not_cut_off…` |

Two false reports went with them. A restored store that learned of its own earlier move took that for a twin: only the loss of its own listing counts now. And a revoked store now says when it has handed over.

**Cost.** A dead partner whose checkpoint is in doubt is dialled every 7 s without end, since nothing tells it from one behind a partition. The dialer's window holds all of those to 64 dials a second.

**What is left.** By calculation, agreement takes over 10 s beside more than about 450 such partners. The figure is about 14 if only one custodian can be reached. So it was for an old copy of the disk, until [a later fix](an-old-disk-among-the-dead.md).
