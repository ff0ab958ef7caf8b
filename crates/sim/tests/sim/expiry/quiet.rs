//! Quiet streams go on getting new cursors, well within the retention.

use base::Map;
use mesh::{Call, Reply, Start};
use sim::{Blocks, World};

use super::with_retention;
use crate::{SECOND, topic};

/// Of 25 streams, how many hold an expired cursor 100 s after a cut of so many `seconds`.
fn expired_after(world: &mut World, seconds: u32) -> usize {
    let reader = world.relays()[0];
    let streams: Vec<Call> = (0..25)
        .map(|_| world.command(reader, mesh::Command::Subscribe { topic: topic(0), after: None }))
        .collect();
    world.run_for(20 * SECOND);
    if seconds > 0 {
        let cut = world.partition(&[reader], Blocks::Both);
        world.run_for(seconds * SECOND);
        world.heal(cut);
    }
    world.run_for(100 * SECOND);
    let mut cursors = Map::default();
    for heard in world.replies() {
        if let Reply::Subscribed(Ok(cursor)) = heard.reply {
            cursors.insert(heard.call, *cursor);
        }
    }
    let is_expired = |it: &&Call| {
        world.page(reader, &topic(0), Start::After(cursors[*it].clone()), 1).unwrap().expired
    };
    streams.iter().filter(is_expired).count()
}

#[test]
pub fn quiet_streams_keep_their_cursors_fresh_though_a_check_falls_into_a_short_outage() {
    let expired =
        [7, 9, 11, 13].map(|cut| expired_after(&mut with_retention(1, 5, 40 * SECOND), cut));
    assert_eq!(expired, [0; 4]);
}

#[test]
pub fn quiet_streams_keep_their_cursors_fresh_once_the_retention_has_become_shorter() {
    let mut world = with_retention(1, 5, mesh::RETENTION);
    let earlier = world.subscribe(world.relays()[0], &topic(1), None).unwrap();
    world.run_for(70 * SECOND);
    let unsubscribe = mesh::Input::Command { call: earlier, command: mesh::Command::Unsubscribe };
    world.inject(world.relays()[0], world.now(), unsubscribe);
    for store in world.stores() {
        world.stop(store);
        world.setup_mut(store).store.as_mut().unwrap().retention = 40 * SECOND;
        world.start(store);
    }
    world.run_for(10 * SECOND);
    assert_eq!(expired_after(&mut world, 0), 0);
}

fn count_warnings(world: &mut World) -> usize {
    let is_warning = |it: &&sim::Heard| matches!(it.reply, Reply::Notice(mesh::Notice::Expired));
    world.replies().iter().filter(is_warning).count()
}

/// Has two of five stores down for so many `seconds`.
fn restart_two_keepers(world: &mut World, seconds: u32) {
    let keepers = world.stores().split_off(3);
    keepers.iter().for_each(|&store| world.kill(store));
    world.run_for(seconds * SECOND);
    keepers.iter().for_each(|&store| world.start(store));
}

/// A stream that has read too few keepers checks more often for a while, and all such share a budget.
#[test]
pub fn many_quiet_streams_hear_of_no_expiry_a_retention_after_two_keepers_were_down() {
    let mut world = with_retention(1, 5, 60 * SECOND);
    let reader = world.relays()[0];
    (0..300).for_each(|number| _ = world.subscribe(reader, &topic(number), None).unwrap());
    (0..300).for_each(|number| _ = world.send(reader, &topic(number), b"m"));
    world.run_for(5 * SECOND);
    restart_two_keepers(&mut world, 20);
    world.run_for(40 * SECOND);
    world.pause(reader);
    world.run_for(20 * SECOND);
    world.resume(reader);
    world.run_for(20 * SECOND);
    assert_eq!(count_warnings(&mut world), 0);
}

/// Its last read of enough keepers is a retention old, and from within 13 s of the message.
#[test]
pub fn a_stream_hears_of_no_expiry_after_an_outage_and_a_pause_that_together_last_a_retention() {
    let mut world = with_retention(1, 5, 60 * SECOND);
    let reader = world.relays()[0];
    world.subscribe(reader, &topic(0), None).unwrap();
    world.publish(reader, &topic(0), b"m").unwrap();
    restart_two_keepers(&mut world, 25);
    world.pause(reader);
    world.run_for(42 * SECOND);
    world.resume(reader);
    world.run_for(20 * SECOND);
    assert_eq!(count_warnings(&mut world), 0, "it is told in vain");
}
