# A debt that was signed for no work buys nothing

**Found by** a model, from a tester's lead: a false debt of 2^61.

**How it showed.** No sum overflows. But a member that signed for such a debt had its limits raised by 2^40 units, so that nothing held it to a signature. And strangers pushed a real debt out of the table with false ones, at no cost (K107).

**Cause.** A node must countersign any debt that a peer admits, since it may have forgotten the work. Limits grew by all that was forgiven, and the table ranked debts by what was signed.

**Fix.** Limits grow only by forgiving work that this process has proven. The table ranks first by what the pool has really lent.

**Tests.** `a_debt_that_was_signed_for_no_work_raises_no_limit` and `debts_that_were_signed_for_no_work_push_no_real_one_out`.

**Cost.** Forgiving a debt from before a restart grows no limit.

**Left.** [4,096 greater loans](stranger-debts.md) still push a debt out, and its test now makes those. Reports and the console show a false debt as it was signed.
