# Two bugs of going back to 0.4.0 have ended, and were not mended

A model tester found both. A link that was spent under 0.5.0 made a second user after going back, since 0.4.0's topic was told of no use. And a user who had been reset was revoked for good by going back and upgrading again, since 0.4.0 lists her hash without its marker.

This release links only to 0.5.0, and goes back only to that. The two share one log, and 0.5.0 keeps and renews the records that it does not know. `going_back_reopens_spent_link` and `going_back_ends_reset_user` now try the same steps against 0.5.0, and pass with no change to the code.

A user whom such a spell has already revoked stays so. `room recover` gives her account. The old topic is still written, since a backup of 0.4.0 learns of revocations nowhere else.
