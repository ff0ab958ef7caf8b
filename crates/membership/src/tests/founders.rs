//! Founders that have invited unlike numbers of operators.

use std::collections::BTreeSet;

use base::{COPIES, NodeId};

use super::World;
use crate::{Allowance, Directory, mint};

/// Of `stores` with an operator each, all but the `rare` are under the first of three founders.
fn lopsided(stores: usize, rare: usize) -> Directory {
    let mut founders = Vec::new();
    let world = World::admitting(stores, 3, |mint, n, id| {
        founders.extend((founders.len()..3).map(|it| mint.founder(it).clone()));
        let founder = &mut founders[if n < rare { 1 + n % 2 } else { 0 }];
        let (key, allowance) =
            (mint::identity(1, "operator", n), Allowance { operators: 1, nodes: 1 });
        founder.invite(key, allowance, Vec::new()).unwrap().admit(id).unwrap()
    });
    world.directory(stores)
}

fn founders(directory: &Directory, stores: &[NodeId]) -> usize {
    let founders = stores.iter().map(|id| directory.live_store(id).unwrap().founder);
    founders.collect::<BTreeSet<_>>().len()
}

#[test]
fn the_homes_of_a_group_are_under_two_founders_if_its_keepers_are() {
    for (stores, rare) in [(8, 2), (60, 12)] {
        let directory = lopsided(stores, rare);
        for group in directory.groups() {
            let count = |keepers| founders(&directory, keepers).min(2);
            assert_eq!(count(&group.keepers[..COPIES]), count(&group.keepers));
            assert!(stores > 8 || count(&group.keepers) == 2);
        }
    }
}

mod beyond_the_assumptions {
    use super::*;

    /// The two rare stores would have to hold a copy of all that the other 58 hold. The network could then
    /// store no more than those two can.
    ///
    /// What holds: `the_homes_of_a_group_are_under_two_founders_if_its_keepers_are`.
    #[test]
    #[should_panic(expected = "its homes are under one founder")]
    fn the_homes_of_every_group_are_under_two_founders_however_few_stores_the_others_have() {
        let directory = lopsided(60, 2);
        for group in directory.groups() {
            assert!(
                founders(&directory, &group.keepers[..COPIES]) > 1,
                "its homes are under one founder"
            );
        }
    }
}

#[test]
#[should_panic(expected = "they hold all its copies")]
fn three_operators_cannot_choose_keys_that_make_them_a_topics_homes() {
    let (mut mint, topic) = (mint::Mint::new("test", 1, 1), 1 << 63);
    let honest = (0..60).map(|n| mint::identity(1, "node", n));
    let mut chosen: Vec<_> = (0..5000).map(|n| mint::identity(1, "chosen", n)).collect();
    chosen.sort_by_cached_key(|it| crate::ring::position(&it.id(), 0).wrapping_sub(topic));
    let keys: Vec<_> = chosen.into_iter().take(3).chain(honest).collect();
    // Each lists itself as if it were the first, and so takes its first place.
    let listed = |(key, port): (&base::Identity, u16)| {
        let store = (key, mint.credential(&key.id()), ([10, 0, 0, 1], port).into());
        Vec::from_iter(mint::provision(mint.charter(), [store]).records())
    };
    let directory = Directory::with(keys.iter().zip(1..).flat_map(listed));
    let homes = &directory.group(topic).keepers[..COPIES];
    assert!(keys[..3].iter().any(|it| !homes.contains(&it.id())), "they hold all its copies");
}
