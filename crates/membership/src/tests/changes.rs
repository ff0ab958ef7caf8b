//! What a change is foreseen to do.

use std::sync::Arc;
use std::time::Duration;

use base::Instant;

use super::{World, address};
use crate::{Change, Directory, Gossip, mint};

const LATER: Instant = Instant(600_000_000);

fn gossip(world: &World, member: usize, directory: &Directory) -> Gossip {
    let identity = Arc::new(mint::identity(1, "node", member));
    Gossip::new(Arc::new(world.charter().clone()), identity, directory.clone(), Vec::new())
}

fn assert_foreseen(mut gossip: Gossip, change: Change) {
    let before = gossip.directory().clone();
    let foreseen = before.after(&gossip.id(), &change).unwrap();
    gossip.make(LATER, change);
    gossip.tick(LATER + Duration::from_secs(1));
    assert_eq!(foreseen.groups(), gossip.directory().groups());
    assert!((1..before.groups().len()).contains(&foreseen.groups_unlike(&before).count()));
}

#[test]
fn a_join_a_leave_and_further_places_give_the_groups_that_were_foreseen() {
    let world = World::new(101, 3);
    let directory = world.directory(100);
    let mut joiner = gossip(&world, 100, &directory);
    let join = joiner.plan_join(world.credentials[100].clone(), address(100)).unwrap();
    assert_foreseen(joiner, join);
    assert_foreseen(gossip(&world, 0, &directory), Change::LEAVE);

    let mut large = gossip(&world, 1, &directory);
    large.offer(Instant(0), 60_000_000_000);
    assert_eq!(large.plan_growth(Instant(0), false, || true), None);
    let growth = large.plan_growth(LATER, false, || true).unwrap();
    assert_eq!(large.plan_growth(LATER, false, || false).as_ref(), Some(&growth));
    assert_foreseen(large, growth);
}

#[test]
fn a_vote_is_foreseen_as_if_it_had_carried() {
    let world = World::new(6, 3);
    let directory = world.directory(6);
    let ballots = (1..4).map(|voter| world.ballot(voter, 0, &[0]));
    let foreseen = directory.after(&world.id(1), &Change::vote_out(world.id(0))).unwrap();
    assert_eq!(foreseen.groups(), directory.and(&Directory::with(ballots)).groups());
}

#[test]
fn nobody_plans_anothers_join_and_only_a_store_plans_anything_else() {
    let world = World::new(8, 3);
    let directory = world.directory(6);
    let join = gossip(&world, 6, &directory).plan_join(world.credentials[6].clone(), address(6));
    for change in [join.unwrap(), Change::LEAVE, Change::vote_out(world.id(0))] {
        assert!(directory.after(&world.id(7), &change).is_none());
    }
}
