# Honest stores failed audits among different retentions

**Found by** a tester of the operator's tools.

**How it showed.** Fourteen stores kept 10 s, and one joined that asked for 30 days. About 12% of origins' audits failed, and after 25 minutes three honest stores were blamed.

**Cause.** Each store keeps the longest retention among its own fellows, so two homes of one topic can differ. A miss counted whenever the other home, the witness, still had the message.

**Fix.** An answer to a fetch says how far back the keeper's *own* setting reaches, which is what all its fellows owe. A miss counts only within the witness's. Fellows' audits already went by that.

**Test.** `homes_with_different_retentions_fail_no_audit`.

**Cost.** Up to 9 B in each answer to a fetch, and 1 B in others. A witness with a short setting proves nothing about older messages.
