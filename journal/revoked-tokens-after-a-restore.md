# Revoked tokens after a restore

**First found by** the outside check of 4ed7657, and the kill and the full disk by reading the code.

**How it showed.** A revoked token worked again when `users.json` was restored onto a data folder that had been emptied once, when a restore was done twice, when
files were overwritten in place, and from a backup of 0.1.0. An old `admin.token` always worked again.

**Cause.** The node took its own note in the data folder as proof that the list of revocations was whole, though the list only began with that folder. And it knew a copy by
times, which an overwrite in place does not change.

**Fix.** `users.json` and the note each name their own inode and time of birth, so a copy is known, while a `chown` changes nothing. An empty file beside `users.json`, the *mark*, is renamed at each
revocation, and its name says how far both must have come. A backup can be written over any file, but leaves a name that it never had. Both also name an *era*, which begins anew whenever the list may have missed something. A `users.json` is trusted if it is the
node's own, or if the note is the node's own and of the same era. Otherwise users wait for `user confirm`. A replaced admin token goes on the list too. That alone failed once the data folder was lost, so each admin token also leaves a numbered mark beside the config.

**Tests.** `crates/gateway/tests/api/backups.rs`.

**Wrong guess: that making both files anew at each revocation is enough.** That wrote about 130 B for every user each time. And a hard link to an older `users.json`, or a data folder that had been
moved aside and was put back, still named itself truly, and revived a token. The first start also sealed the data folder when it could not write `users.json`, so with a read-only config folder the second start kept all users out.

**Cost.** A revocation takes a rename and a new note. The format of `users.json` is 2. A backup from before the upgrade needs a confirmation.

**What has no fix on one machine.** A disk that is rolled back whole is, bit for bit, a disk that the node must trust after a stop: `a_disk_that_is_rolled_back_whole_revives_no_token` is expected to fail. Only a count that other nodes keep could tell.
The same goes for a plain copy of both folders of 0.1.0 in a new place, which is what an upgrade sees. With both folders lost, nothing knows that an admin token was replaced.
`a_plain_copy_of_the_first_releases…` and `a_replaced_admin_token_stays_out_on_a_new_machine` are expected to fail. Either could only be had by distrusting every token at each upgrade or move.

## A kill, and a full disk

A kill between a change and its note was suspected of suspending all users. By reading, it gave only a false warning of a restore. The note now says "changing" first.

A revocation needed a free block, so on a full disk it could fail and leave the token working. Both files now keep 64 KiB allocated past their ends, which only a revocation may use.
If saving fails all the same, the token is refused until the node restarts, and the answer says so.

A tester of the operator's tools found one more: an admin token that was replaced under an earlier release works again if its file is restored. Those releases kept no record of it, and an operator
may write a token by hand, so nothing tells the two apart (`an_admin_token_that_an_earlier_release_replaced_stays_out`).

## The upgrade's own backup

A tester of the fixes stopped 4ed7657, copied its folders at once, upgraded and revoked a user. With the copy moved back, her token worked. A file of that release counted as the original if it was born within 5 s of its last
writing, which is its stop. It must now also be born no later than its contents and the data folder's note, as no copy is (`the_backup_that_is_made_for_an_upgrade…`). That costs nothing.
