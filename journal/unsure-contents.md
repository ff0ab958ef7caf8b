# A new stream gave a topic's whole history

Who first saw this was not recorded.

**How it showed.** Two keepers of a home were down, and a node had read none of the topic. A new stream there gave 409 messages where 20 were new. After 300 chapters a resumed one ended as `overloaded`.

**Cause.** Only a reading of four keepers moves a book, so this one was sure of nothing. It took no chapter for closed, and a cursor had to name every chapter that it had passed. Past 256 it names none, and begins again.

**Fix.** Two keepers' clocks are enough to believe a pointer's `closed`. And a cursor carries a second time, by which all chapters have been read whole. That claim covers chapters that the node may not know, and stays true as
the reader goes on. An unsure first page sets it to about when its oldest message was sent, and a new stream to now.

**Rejected: the time that a cursor has for expiry.** A stream moves that on by one source's word, which is too little to skip a chapter by.

**Tests.** The first three in `chapters/outages.rs`. **Cost.** A cursor with chapters is up to 11 characters longer.

**What is left.** A reader that passes over 256 chapters while the contents are unsure begins again, and gets repeats. The cursor of a partial page may not lead back to a chapter that a liar hid from it, if the node's clock is behind too.
