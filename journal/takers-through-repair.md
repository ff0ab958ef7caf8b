# A taker fills over 5% of a disk through repair

**Found in** the documents of 4ed7657, which admitted it. **Not fixed.** Both tests are in `takers.rs`, and expected to fail.

| case | its part of the disk |
|---|---|
| a store that is a tenth of the others' size refuses the taker, and then copies from the spares that took its messages | 18.5% |
| a modified node hands each message to one of three keepers, and repair makes the other copies | 7.5% |

## Tried

| change | small store | modified node | why it was undone |
|---|---|---|---|
| every home is sparing, as a spare that stands in is | 18.5% | 7.5% | No gain. |
| half the gift | 10.1% | under 5% | It halves what every honest member without a store may keep, and fails the test that gives one 2%. A group of five has five allowances to spread. |
| the small store comes last among the acting homes, as for a crowding topic | under 5% | 7.5% | See below. |

The last is the way on for a small store, and leaves three copies. The trial named that store by hand. A rule by size would change the homes of every uneven network, and undo
[their spread over founders](homes-under-two-founders.md). A rule by refusals lets any taker do so, and must last as long as its messages, or the store copies them later.

## Why repair cannot just refuse

A message on one keeper is either a taker's, or an acknowledged one whose other two keepers have lost their disks. The receipt is with the origin, so the keepers cannot tell which.
To refuse the copy would leave the second with one. [Charging the copies](allowances.md#left-as-it-is) comes after the flood.

**Since then,** [settled copies](settled-copies.md) have mended both cases: a lone copy is charged as three, and a store with under half the disk of three fellows comes last among the acting homes. Publishes still go to the first three keepers, so their spread over founders stays.
