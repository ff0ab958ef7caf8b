# A restored admin token sees no figures

**Found by** models, from reading the code (K43, and a lead on the metrics token).

**How it showed.** After a restore, a replaced admin token read the status until the node had read its revocations. The metrics token of a restored `api.token` worked for good.

**Cause.** Monitoring was exempt from doubt, and the metrics token changed only when there was a new admin token to follow.

**Fix.** Monitoring is exempt only if the data folder is the node's own, and no copy. The seal remembers a doubt that has not ended, so a second start gains nothing. The metrics token waits likewise, and ends with its admin token.

**Test.** `a_restored_admin_token_and_its_metrics_token_read_no_figures`.

**Cost.** In doubt with an emptied or copied data folder, the console and the metrics get `503`. Commands that are given the config work.

**What is left.** A disk that is rolled back whole looks like a reboot. Refusing both would blind monitoring after each power cut, so that case is a test that is expected to fail.
A backup from before the first start, or of 0.1.0, looks like a first start. The first version of this fix refused those too, which would blind a new container that cannot reach the network.
