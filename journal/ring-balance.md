# Stores choose their place, and founders alternate

**Problem.** The fullest of 6,000 stores should hold at most twice the mean. With random positions it
is home to 4.5 times the mean (worst of 3 seeds, as are all figures here; `examples/balance.rs` in
`crates/membership`). Virtual nodes are the usual cure, but each multiplies a store's fellows, links
and catch-up sources, so they were not tried.

**First attempt.** Each store takes the best of 64 hashed positions, scored by the product of the gaps
to its two neighbours, which is the drop in the sum of squared gaps. With one founder that gives 1.49,
and the problem looked solved.

**What failed.** With 5 founders it gave 2.50. The keeper rule skips a store whose founder is already
in the group, and the skipped load lands on whichever store ends a run of one founder. Bounding the
look-ahead to 8 operators had stopped a rare founder from keeping the whole ring, but not this. With 3
founders the balance was good for a bad reason: the homes were simply the next three stores, and in
12% of groups they all had one founder.

**Second attempt.** Multiply the score by the same product among the founder's own stores, raised to a
weight. Founders then tend to alternate, and few stores are skipped. Fullest home against the mean:

| founders | weight 0 | 0.25 | 0.5 | 1 |
|---|---|---|---|---|
| 2 | 1.49 | 1.54 | 1.58 | 1.65 |
| 3 | 1.49 | 1.56 | 1.57 | 1.58 |
| 5 | 2.50 | 2.24 | 2.03 | 1.91 |
| 8 | 2.51 | 2.00 | 1.80 | 1.84 |
| 20 | 2.36 | 1.73 | 1.65 | 1.75 |
| 3: groups whose homes share one founder | 11.8% | 0.5% | 0.2% | 0.0% |

**Choice.** Weight 1, the only one under 2 everywhere, and the simplest. Applying the founder rule to
spares alone would have kept 1.49, but the three copies that are normally written would then ignore
founders; that was reasoned about and not run.

**Still open.** The margin at 5 founders is thin, and founders of unequal size were not measured. The
choice needs a view of the ring: stores that all join blind get the random 4.5, and keep their
places, since moving means copying their data.
