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

Weight 1 was the only one under 2 everywhere. Applying the founder rule to spares alone would have kept 1.49,
but the three copies that are normally written would then ignore founders; that was reasoned about and not run.

**It was not enough.** `harborline.toml` still put 2.7 times the mean of ordinary messages on one store. Three things
were in that figure:

| part | size |
|---|---|
| the store's share of the ring | up to 1.9 |
| luck: a store is home to 150 topics of unequal weight, and gets 190 of their messages in the minute | a deviation of 15%, worked out; so even a perfect ring would show about 1.55 |
| probes, which were counted too, and which a keeper often aims at itself | 2.58 with them and 1.76 without, on the new ring |

**Third attempt.** Gaps only stand in for load. So a store shortlists the best splitters, applies the keeper rule to the 15
stores on either side of each, and takes the one that most lowers the sum of the shares' fourth powers. From a model
of the ring, one seed; in brackets, the groups whose homes share a founder:

| positions, shortlist | 3 founders | 5 | 5, of sizes 50, 25, 13, 8 and 4% | 20 |
|---|---|---|---|---|
| 64, by gaps alone | 1.55 (0%) | 1.78 | **2.51** (1%) | 1.77 |
| 256, by gaps alone | 1.54 (0%) | 1.68 | 1.95 (1%) | 1.55 |
| 64, all worked out | 1.40 (11%) | 1.53 | 1.42 (12%) | 1.39 |
| 256, all worked out | 1.35 (11%) | 1.37 | 1.34 (14%) | 1.34 |
| **256, the best 32** | 1.36 (0.4%) | 1.39 | 1.48 (3%) | 1.34 |
| 1,024, the best 64 | 1.32 (0.2%) | 1.36 | 1.55 (2%) | 1.31 |

The shortlist is what keeps founders apart: load alone does not care. Squares and eighth powers did as well as fourth
powers, within 0.1. The keeper rule is unchanged.

**Still open.** The choice needs a view of the ring: stores that all join blind get the random 4.5, and keep their
places, since moving means copying their data.

## The result

Balance of 6,000 stores, worst of 3 seeds, from
`cargo run --release -p ledgerpost-membership --example balance`:

| founders | joining | fullest store against the mean, as a home | as any keeper | groups whose homes share one founder |
|---|---|---|---|---|
| 1 | in turn | 1.36 | 1.28 | 100% |
| 3 | in turn | 1.37 | 1.81 | 0.6% |
| 5 | in turn | 1.45 | 1.95 | 0.0% |
| 20 | in turn | 1.36 | 1.45 | 0.0% |
| 3 | all at once, knowing of no other | 4.87 | 4.54 | 11% |
