# `doctor` failed a new store, and its advice for TLS failed

**Found by** a model tester. The manual's first example ended in `FAIL`. Adding the `--api` that `status` and `doctor` advised got two other errors.

**Cause.** A store finds its address after 5 s, and is listed a moment later. `--api` ends the search for a config, which the advice did not know.

**Fix.** `doctor` waits up to 10 s for an unready node that others can reach. The advice names the config that was found. I left the three tries of the address test alone, since no fixed pause in the manual holds on a slow machine.

**Test.** `doctor_fails_a_new_store`, `advice_for_tls_fails`.

**Cost.** `doctor` takes 10 s longer to fail such a node.
