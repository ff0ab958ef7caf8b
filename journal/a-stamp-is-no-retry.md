# A client's stamp was taken for a retry

**Found by** model testers (`own_stamps_delay_deliveries`, `own_stamps_refuse_joiners`, `start_holds_stamped_publishes`).

**How it showed.** In calm, a plain publish behind a stamped one was 9 s late. Stamps a millisecond out of order got other users' subscriptions refused. A node that started under load held all stamped publishes for 5.5 s, and then refused a third.

**Cause.** Any stamp without `first_try` might be a retry, so each was treated as one. No message may name a retry, so the next waited for a proof.

**Fix.** A stamp is a retry only on evidence: this run has had the message, or an earlier run could have. The table that keeps retries from counting twice in a quota knows the first. The second holds for a stamp from before the start, or up to the topic's time that the last run saved.
Any other message names the last in [its line](one-line-for-each-sender.md), whatever their stamps.

**Tests.** The three cases, and `…whatever_its_stamp`. The last of 40 deliveries came after 0.1 s.

**Left.** The topic's time is saved just after a stamp that lies ahead has left. If the node crashes in that moment, the retry counts as new. It is still one message, but a stream that began between tries under 5 s apart can miss it.
