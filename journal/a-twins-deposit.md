# A node recalls a twin's deposit before it replaces it

**Found by** a model's reasoning about [the standby's fix](ten-thousand-seeds.md) (the rest of K49), and then shown by `a_relay_meets_those_that_signed_only_with_its_twin`.

**How it showed.** A relay was paused, and its key ran elsewhere and signed with other stores. The copy died and the relay went on. One of those stores never agreed with it on a checkpoint.

**Cause.** A relay is not listed, so nothing told it of its twin. It linked to its custodians again, and replaced the twin's list of partners with its own.

**Fix.** A deposit names its process. A custodian refuses one from another process until that has recalled on the same link. The node then dials all its absent partners, as after a start.
The custodian's second answer does not count as a second custodian's word.

**Cost.** Five bytes in a deposit, on the wire and at the end of its saved value, and a new note that only a twin causes. Nothing is gained where the custodian or either twin runs 0.3.0.

**Still open:** a twin that signs while it reaches none of its five custodians, and then dies (`…with_a_twin_which_reached_no_custodian`, expected to fail).
Its partners know only a dead address, and nobody whom the survivor asks has heard of them. By reasoning the same holds if the twin reached only custodians that the survivor does not deposit with.

| option | verdict |
|---|---|
| sign with a new partner only once a custodian has its name | Reasoned: it is sound, but a node that cannot reach one group could then use no other. |
| a partner tells the custodians of a peer whose link has died | Reasoned: it would do. But a partner has no link to them, so each death would cost up to three handshakes from each of its partners. Not built. |
