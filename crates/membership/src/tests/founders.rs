//! Founders that have invited unlike numbers of operators.

use std::collections::BTreeSet;

use base::COPIES;

use super::World;
use crate::{Allowance, mint};

#[test]
fn the_homes_of_a_group_are_under_two_founders_if_its_keepers_are() {
    for (stores, rare) in [(8, 2), (60, 12)] {
        let mut founders = Vec::new();
        let world = World::admitting(stores, 3, |mint, n, id| {
            founders.extend((founders.len()..3).map(|it| mint.founder(it).clone()));
            let founder = &mut founders[if n < rare { 1 + n % 2 } else { 0 }];
            let (key, allowance) =
                (mint::identity(1, "operator", n), Allowance { operators: 1, nodes: 1 });
            founder.invite(key, allowance, Vec::new()).unwrap().admit(id).unwrap()
        });
        let directory = world.directory(stores);
        for group in directory.groups() {
            let count = |keepers: &[_]| {
                let founders = keepers.iter().map(|id| directory.live_store(id).unwrap().founder);
                founders.collect::<BTreeSet<_>>().len().min(2)
            };
            assert_eq!(count(&group.keepers[..COPIES]), count(&group.keepers));
            assert!(stores > 8 || count(&group.keepers) == 2);
        }
    }
}
