# A retry followed its channel's name

**Found by** a tester, a model.

**How it showed.** A keyed send to `news` was repeated after that had become `archive`. It got a final `404`, or once another channel had the name, made a second message.

**Cause.** Each try looked the name up anew, and a send's hash covers the channel's id.

**Fix.** The room's records have every name that a channel has had. A keyed send looks for its earlier tries in the channels that have had its name, and repeats one that it finds, kept or failed.

**Tests.** `retry_after_a_channels_rename_doubles`, `a_retry_that_names_a_renamed_channel_is_the_same_message`.

**Cost.** One more lookup for each such channel. The same key and text, sent to `archive` and then to the new `news`, are one message.

**Not chosen.** To leave the channel out of the hash would swallow a bot's copies in other channels, and 0.5.0's tries would no longer match.
