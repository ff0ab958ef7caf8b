//! Revoked stores whose listings successors have replaced, so that the directory no longer names them.

use base::{Draft, Record, Stamp};
use mesh::Reply;

use super::formers::{ISLAND, joined, publish_apart, with_an_island};
use super::revoked::revoke_the_island;
use super::*;

type Sent = Vec<(Topic, MessageId)>;

/// The island serves apart, and also takes the record that `make` gives. Meanwhile it is voted out,
/// replaced and revoked. Returns the world a minute after the meeting, and what the island took.
fn replaced_and_revoked(
    seed: u64,
    make: fn(&mut World, Stamp) -> Option<Record>,
) -> Option<(World, Sent, Option<MessageId>)> {
    let mut settings = lossy(seed, 3);
    settings.replica.vote_out_after = 20 * SECOND;
    let (mut world, cut) = with_an_island(settings);
    let (sent, now) = (publish_apart(&mut world), world.wall(ISLAND[0], world.now()));
    let made = make(&mut world, now).map(|record| {
        let call = world.command(ISLAND[0], Command::Publish(record.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        record.id()
    });
    world.run_for(60 * SECOND);
    let (relay, rest) = (world.relays()[0], joined(&world));
    (world.status(relay).stores == rest.len()).then_some(())?;
    let successors =
        ISLAND.map(|it| add_store(&mut world, &mut invitations(seed).1[it.index()], 0));
    for store in successors {
        world.setup_mut(store).bootstrap = vec![rest[0].address()];
        world.setup_mut(store).directory = world.setup(store).directory.emptied();
        world.start(store);
        world.run_for(10 * SECOND);
    }
    assert_eq!(world.status(relay).stores, rest.len() + 3);
    revoke_the_island(&mut world, seed);
    world.run_for(30 * SECOND);
    successors.into_iter().for_each(|store| world.kill(store));
    world.heal(cut);
    world.run_for(60 * SECOND);
    Some((world, sent, made))
}

fn copies(world: &World, id: &MessageId) -> usize {
    let running = joined(world).into_iter().filter(|&it| world.is_running(it));
    running.filter(|&it| world.disk(it).messages().contains(id)).count()
}

fn have_handed_over(world: &mut World) -> [bool; 3] {
    ISLAND.map(|store| world.status(store).store.unwrap().replica.handed_over)
}

#[test]
fn what_stores_acknowledged_apart_survives_though_they_were_replaced_and_revoked() {
    assert_none(6, |seed| {
        let (mut world, sent, _) = replaced_and_revoked(seed, |_, _| None)?;
        assert_eq!((have_handed_over(&mut world), refused(&mut world)), ([true; 3], 0));
        Some(sent.iter().any(|(it, id)| copies(&world, id) < 3 || has_hole(&mut world, it, &[*id])))
    });
}

#[test]
fn stores_that_were_replaced_and_revoked_while_apart_bring_no_pointer() {
    let pointer = |world: &mut World, sent_at| {
        let (origin, contents) = (world.id(ISLAND[0]), Topic::contents(topic(0).id()));
        contents.seal_unsigned(Draft { origin, sent_at, salt: 0, sender: "", payload: b"m" }).ok()
    };
    assert_none(6, |seed| {
        let (mut world, _, made) = replaced_and_revoked(seed, pointer)?;
        Some(copies(&world, &made.unwrap()) > 0 || have_handed_over(&mut world) != [false; 3])
    });
}
