# Records that came back hid one that was lost

**Found by** a tester of the core.

**How it showed.** One page of a segment gave `EIO` for a moment, and later a bit flipped in another record. The store counted no loss and stayed ready. Beside a second lost disk, a complete page then lacked that message.

**Cause.** A loss was the old index's rows less the new one's. The 15 that could be read again outweighed the one that was gone.

**Fix.** Any stretch of damage that was not counted before is a loss too, and so is a shorter file.

**Test.** `frames_that_can_be_read_again_hide_no_later_loss`.

**Cost.** None.
