# The TypeScript client sent a key's retry to a sibling

**Found by** a model tester (`typescript_key_doubles_on_a_sibling`).

**Cause.** The doubt that a try was stored belonged to one call, so the next call with that key had none.

**Fix.** The client remembers for ten minutes where each key may be stored, as Python's does. At another node the call is `unconfirmed`, and at the same one it names the first run.
Sending by keys, which served only nodes of 0.4.0, is gone.

**Tests.** The case, and `a key that one node may have stored goes to no sibling…`.
