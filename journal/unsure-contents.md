# A new stream gave a topic's whole history

Who first saw this was not recorded.

**How it showed.** Two keepers of a home were down, and a node had read none of the topic. A new stream there gave 409 messages where 20 were new. After 300 chapters a resumed one ended as `overloaded`.

**Cause.** Only a reading of four keepers moves a book, so this one was sure of nothing. It took no chapter for closed, and a cursor had to name every chapter that it had passed. Past 256 it names none, and begins again.

**Fix.** Two keepers' clocks are enough to believe a pointer's `closed`. And a cursor carries a second time, by which all chapters have been read whole. That claim covers chapters that the node may not know, and stays true as
the reader goes on. An unsure first page sets it to about when its oldest message was sent, and a new stream to now.

**Rejected: the time that a cursor has for expiry.** A stream moves that on by one source's word, which is too little to skip a chapter by.

**Tests.** The first three in `chapters/outages.rs`. **Cost.** A cursor with chapters is up to 11 characters longer.

**What is left.** A reader that passes over 256 chapters while the contents are unsure begins again, and gets repeats.

## Which clock dates the page

The page's oldest message was dated by the node's own clock: so long ago, by the keepers' clock. One that was behind claimed too much, and so would any after a step of the arrival clock. The cursor then skipped a chapter that a liar had hidden.

| option, all but the last on paper | verdict |
|---|---|
| claim nothing | A cursor must then name every chapter, and past 256 it begins again. |
| claim by key, in a new field | Exact, but nodes of 0.4.0 refuse the cursor. |
| the earliest arrival that the keepers name | It covers a part's whole sample, which at the home can be weeks old. |
| **no more than the terms of every earlier chapter allow** | Chosen. Each stores how its planner's clock stood to the arrival clock, and a false one can only lower the claim. |

It now takes two wrong clocks beside the liar and two dead keepers: the reader's, and that of whoever planned every earlier chapter that it knows.
