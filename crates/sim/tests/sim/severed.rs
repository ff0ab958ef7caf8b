//! Honest nodes that reach some of their neighbours, and not others.

use base::Refusal;
use sim::{Settings, World};

use crate::SECOND;

/// A relay reaches its fellow relay, and none of the stores. Nobody cheats.
#[test]
fn a_relay_that_cannot_reach_the_stores_is_not_blamed() {
    let blamed = |seed: &u64, is_severed: bool| {
        let settings = Settings { seed: *seed, stores: 3, relays: 5, ..Settings::default() };
        let mut world = World::running(Settings { cells: Some(2), ..settings });
        let (stores, relays) = (world.stores(), world.relays());
        crate::offer(&mut world, &relays, 5, 10 * SECOND);
        let cut = world.sever(&relays[..1], if is_severed { &stores } else { &[] });
        crate::offer(&mut world, &relays, 5, 120 * SECOND);
        world.heal(cut);
        let (id, all) = (world.id(relays[0]), world.nodes().collect::<Vec<_>>());
        let accounts = world.ledgers(&all).into_iter().flatten();
        let punished = accounts
            .filter(|it| it.id == id && (it.blamed || it.throttled_total + it.refused_total > 0))
            .count();
        let told = crate::outcomes(&mut world, relays[0]).into_iter();
        let told = told.filter(|it| it.is_err_and(Refusal::is_for_debt)).count();
        println!(
            "seed {seed}: {punished} neighbours punish it; its users hear of debt {told} times"
        );
        punished > 0
    };
    assert_eq!((0..8).filter(|seed| blamed(seed, false)).count(), 0, "with no fault");
    assert_eq!((0..8).filter(|seed| blamed(seed, true)).count(), 0, "of 8 runs");
}

#[test]
fn a_relay_is_not_blamed_in_an_hour_without_the_stores_and_is_trusted_after_it() {
    for seed in 0..3 {
        let settings = Settings { seed, stores: 3, relays: 5, ..Settings::default() };
        let mut world = World::running(Settings { cells: Some(2), ..settings });
        let (stores, relays) = (world.stores(), world.relays());
        crate::offer(&mut world, &relays, 5, 10 * SECOND);
        let cut = world.sever(&relays[..1], &stores);
        for _ in 0..60 {
            crate::offer(&mut world, &relays, 1, 60 * SECOND);
            world.replies();
        }
        let (id, all) = (world.id(relays[0]), world.nodes().collect::<Vec<_>>());
        let accounts = |world: &mut World| {
            world.ledgers(&all).into_iter().flatten().filter(move |it| it.id == id)
        };
        let blaming = accounts(&mut world).find(|it| it.blamed || it.refused_total > 0);
        assert!(blaming.is_none(), "seed {seed}: {blaming:?}");
        world.heal(cut);
        world.run_for(120 * SECOND);
        // One that it has never served leaves it in peace, until it asks for something.
        let mut served = accounts(&mut world).filter(|it| it.live.owed.total() > 0).peekable();
        assert!(served.peek().is_some());
        let doubting = served.find(|it| it.connected && !it.trusted);
        assert!(doubting.is_none(), "seed {seed}: {doubting:?}");
    }
}

#[test]
fn a_relay_that_reaches_only_one_store_passes_its_ratio_check() {
    let mut world = World::running(Settings { stores: 24, relays: 1, ..Settings::default() });
    let (stores, relays) = (world.stores(), world.relays());
    crate::offer(&mut world, &relays, 20, 10 * SECOND);
    let _cut = world.sever(&relays, &stores[1..]);
    for _ in 0..120 {
        crate::offer(&mut world, &relays, 50, SECOND);
        assert!(crate::account(&mut world, stores[0], relays[0]).trusted, "it fails the check");
    }
}

#[test]
fn a_relay_that_reaches_no_store_passes_its_fellow_relays_ratio_check() {
    for seed in 0..3 {
        let settings = Settings { seed, stores: 3, relays: 5, ..Settings::default() };
        let mut world = World::running(Settings { cells: Some(2), ..settings });
        let (stores, relays) = (world.stores(), world.relays());
        let id = world.id(relays[0]);
        let distrusting = |world: &mut World| {
            let accounts = world.ledgers(&relays).into_iter().flatten();
            accounts.filter(|it| it.id == id && !it.trusted).count()
        };
        crate::offer(&mut world, &relays, 5, 10 * SECOND);
        assert_eq!(distrusting(&mut world), 0, "with no fault");
        let _cut = world.sever(&relays[..1], &stores);
        for _ in 0..120 {
            crate::offer(&mut world, &relays, 5, SECOND);
            assert_eq!(distrusting(&mut world), 0, "it fails the check at so many");
        }
    }
}

#[test]
fn a_relay_that_reaches_no_store_serves_by_a_detour_even_through_its_only_neighbour() {
    for (stores, relays, cells) in [(3, 2, 2), (24, 12, 4), (40, 24, 4)] {
        for seed in 0..4 {
            let settings = Settings { seed, stores, relays, ..Settings::default() };
            let mut world = World::running(Settings { cells: Some(cells), ..settings });
            let (stores, relays) = (world.stores(), world.relays());
            let id = world.id(relays[0]);
            crate::offer(&mut world, &relays, 5, 10 * SECOND);
            let _cut = world.sever(&relays[..1], &stores);
            for _ in 0..60 {
                crate::offer(&mut world, &relays, 5, SECOND);
                world.replies();
                let mut accounts = world.ledgers(&relays).into_iter().flatten();
                let doubting = accounts.find(|it| it.id == id && !it.trusted);
                assert!(doubting.is_none(), "{} stores, seed {seed}: {doubting:?}", stores.len());
            }
        }
    }
}
