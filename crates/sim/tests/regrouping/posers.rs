//! Stores that never kept a span, and say that they did.

use super::formers::{families, refused_pages, trickler};
use super::*;

/// Has `own` serve by themselves while they `publish`, and then hand over as if they had left.
pub fn pose<T>(world: &mut World, own: [Node; 3], publish: impl FnOnce(&mut World) -> T) -> T {
    let relay = world.relays()[0];
    let (cut, mut directory) = (world.partition(&own, Blocks::Both), provision(world, &own));
    for store in own {
        world.setup_mut(store).directory = directory.clone();
        world.start(store);
    }
    world.run_for(10 * SECOND);
    let sent = publish(world);
    for store in own {
        world.stop(store);
        let setup = world.setup(store).clone();
        let mut gossip = Gossip::new(setup.charter, setup.identity, directory, Vec::new());
        gossip.leave(world.now());
        gossip.tick(world.now() + 60 * SECOND);
        directory = gossip.directory().clone();
    }
    world.heal(cut);
    for store in own {
        world.setup_mut(store).directory = directory.and(&world.setup(relay).directory);
        world.start(store);
        world.command(store, Command::Leave);
    }
    sent
}

/// Stores of so many families claim 2 MB of the first topic, and bring next to nothing.
fn with_trickling_posers(seed: u64, count: usize) -> (World, [Node; 3]) {
    let mut world = filled(lossy(seed, 5));
    let (mut founder, mut admit) = (invitations(seed).0.founder(0).clone(), families(seed, count));
    let own = [0, 1, 2].map(|n| trickler(&mut world, 1000, |id| admit(&mut founder, n, id)));
    pose(&mut world, own, |world| {
        (0..400).for_each(|_| _ = world.publish(own[0], &topic(0), &[0; 5000]).unwrap())
    });
    (world, own)
}

/// The keepers hear of their departure first, and are ready again by the time that they claim the span.
fn refused_beside_posers(seed: u64, families: usize) -> usize {
    let (mut world, own) = with_trickling_posers(seed, families);
    let (relay, cut) = (world.relays()[0], world.partition(&own, Blocks::Both));
    world.stop(relay);
    world.setup_mut(relay).directory = world.setup(own[0]).directory.clone();
    world.start(relay);
    world.run_for(20 * SECOND);
    assert_eq!(refused(&mut world), 0);
    world.heal(cut);
    let refused = refused_pages(&mut world, &topic(0));
    println!("seed {seed}: {refused} of 30 pages are refused");
    refused
}

/// They are of one family or of two, and each has its own 30 s.
#[test]
fn posers_that_bring_next_to_nothing_stop_reads_only_briefly() {
    assert_none(6, |seed| {
        Some(!(1..=10).contains(&refused_beside_posers(seed, 1 + seed as usize % 2)))
    });
}

/// Nothing tells them from three that joined restored stores, and served the span apart from the rest.
#[test]
#[should_panic(expected = "3 of 3 seeds")]
fn posers_of_three_families_stop_reads_only_briefly() {
    assert_none(3, |seed| Some(refused_beside_posers(seed, 3) > 10));
}

/// Their departure has the keepers catch up, and so they are heard before any keeper is ready.
#[test]
fn posers_that_meet_keepers_which_catch_up_stop_reads_only_briefly() {
    assert_none(3, |seed| {
        Some(refused_pages(&mut with_trickling_posers(seed, 1).0, &topic(0)) > 10)
    });
}
