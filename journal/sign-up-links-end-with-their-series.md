# Sign-up links end with the admin token, and all at once when they are closed

**Found by** testers, who are models (a note on the manual, and `restore_undoes_revocation_after_lost_file link`).

**How it showed.** A thief's links outlived the leaked admin token. And links that were closed while `accounts.db` was missing worked again after its restore.

**Cause.** Nothing tied a link to its maker, and closing revoked only the links in today's file.

**Fix.** A link belongs to a series: a hash of the node, the admin token and a count. Only the current series works. Closing revokes that hash as a token's is. An earlier release's links join the first series of the token that the upgrade finds.

**Test.** `sign_up_links_end_with_the_admin_token_that_made_them`, `links_that_were_closed_while_the_accounts_were_missing_stay_closed`.

**Cost.** Any change of the admin token or of the node's key ends the open links.
