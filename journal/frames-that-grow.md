# Frames that grew on their way

**Found by** the outside check of 4ed7657.

**How it showed.** A member filled a read up to the longest frame. Its relay added a credential, and the keeper ended the link to the honest relay.

**Cause.** Only the receiver checked a frame's length.

**Fix.** A request, an answer or a batch is taken only if its longest form fits. Behind that, the core sends no frame that is too long: it refuses that one request, or ends that one stream.

**Test.** `a_relay_passes_on_no_frame_that_would_end_its_link`. The checks on answers and batches have none of their own.

**Cost.** Each frame is measured once more.
