# A revoked device leaves a restored `users.json`

**Found by** a tester of the operator's tools, a model (`new_key_revives_devices`).

**How it showed.** A restored node's files were later carried to a new key, and a revoked device and a closed link worked again.

**Cause.** Both stayed in the files, and their revocations stayed with the old key.

**Fix.** A start, and a revocation from the network, take the device out of the file. Links [end with the key](sign-up-links-end-with-their-series.md).

**Test.** `a_restored_device_that_was_revoked_is_taken_out_of_the_file`.
