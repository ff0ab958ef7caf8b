# The list of reports stopped unannounced (N93)

**Found by** a tester, a model.

**How it showed.** `reports` listed 218 of 400, with no sign of more.

**Cause.** It stopped at 96 KiB, a limit that allows for six bytes of JSON for each of text, and had no cursor.

**Fix.** It measures the JSON itself, stops at 768 KiB, and then gives `older`, to pass as `before`.

**Tests.** `reports_stop_at_a_full_answer`, `reports_that_fill_an_answer_go_on_in_the_next`.

**Cost.** Each report is encoded twice. A message lists 1,000 of its reporters.
