# An admin token's mark is enough to revoke it

**Found by** the tester `operator`, a model (N8, `replaced_admin_token_returns`).

**How it showed.** An admin token that was replaced while the data folder was empty worked again after a restore on a new machine.

**Cause.** Only the data folder had its hash. The mark beside the config has 16 digits of it, and those were never published.

**Fix.** Each other mark is listed and published as its digits padded with zeros, and an admin token is compared by those digits. That also covers the marks of earlier releases.

**Test.** `an_admin_token_that_was_replaced_with_an_empty_data_folder_stays_out`.

**What is left.** If the marks are lost along with the data folder and the token, nothing on the machine names that token.
