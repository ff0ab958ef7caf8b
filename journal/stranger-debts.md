# Strangers' debts were forgotten

**Found in** the documents of 4ed7657, which admitted it, by that release's outside check.

**How it showed.** After 256 other strangers had come and gone, a stranger's signed debt was gone, against the second promise. Handshakes alone did it.

**Cause.** All strangers shared one list, from which the longest gone was dropped.

**Fix.** Those with a checkpoint have a list of their own, of 4,096, which drops the least debt first. Pushing a debt out now takes that many greater ones, each lent by the pool for strangers.

**Test.** `a_strangers_debt_outlasts_any_number_of_strangers_that_owe_less`.

**Left.** `a_strangers_debt_outlasts_any_number_of_greater_ones`. It has no fix: keys are free and a disk is finite, so a node must either forget, or one day refuse every new stranger for good.
The second is worse: 4,096 keys would close a node to strangers for ever.
A debtor gains nothing by it that a new key would not give.

**Cost.** Up to 4,096 more accounts in memory, on disk and in `/v1/peers`.
