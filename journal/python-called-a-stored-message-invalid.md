# The Python client called a stored message invalid

**Found by** a model tester, on 0.5.0.

**How it showed.** A publish raised `Unconfirmed`, and its node lost its data folder. The retry with its key raised `Invalid`, which says that nothing took effect.

**Cause.** The client remembered the key's last try, but each call began without doubt.

**Fix.** The remembered try says whether it is in doubt. Taking any remembered try for doubtful would not do, since an acknowledged one is remembered too.

**Tests.** `python_calls_a_stored_message_invalid`.
