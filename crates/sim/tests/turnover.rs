//! A fixed set of the trials in which stores come and go.

use rayon::prelude::*;

#[test]
fn nothing_is_lost_and_every_group_serves_however_the_stores_change() {
    (0..20).into_par_iter().chain(100..108).for_each(|seed| {
        let findings = sim::turnover::run(seed);
        assert_eq!(findings.breaches, [].into(), "seed {seed}: {:#?}", findings.story);
        assert!(findings.acknowledged > 0, "seed {seed}");
    });
}
