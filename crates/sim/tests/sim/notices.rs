//! A stream never just goes quiet.

use base::Refusal;
use mesh::Notice;
use sim::{Blocks, Settings, World};

use crate::{SECOND, lossy, topic};

#[test]
fn a_listener_at_its_hard_limit_is_told_within_500_messages() {
    for cells in [None, Some(4)] {
        let ledger = ledger::Config { gift: 0, ..ledger::Config::default() };
        let mut world = World::running(Settings { cells, ledger, ..lossy(1, 8, 2) });
        let (stores, listener) = (world.stores(), world.relays()[0]);
        let stream = world.subscribe(listener, &topic(0), None).unwrap();
        let (mut unheard, mut turns) = (0, stores.iter().cycle());
        while !world.notices(stream).contains(&Notice::Interrupted(Refusal::OverQuota)) {
            unheard +=
                usize::from(world.publish(*turns.next().unwrap(), &topic(0), &[0; 30_000]).is_ok());
            unheard = if world.events(stream).is_empty() { unheard } else { 0 };
            assert!(unheard < 500 && world.now().0 < 3_600_000_000, "{cells:?} cells: {unheard}");
        }
    }
}

/// It is throttled first, and meets its limit while it reads what it has missed.
#[test]
fn a_listener_to_a_busy_topic_is_told_within_500_messages_of_its_last() {
    for (seed, stores) in (0..8).zip([3, 5].into_iter().cycle()) {
        let ledger = ledger::Config { gift: 0, opening_limit: 2000, ..ledger::Config::default() };
        let mut world = World::running(Settings { ledger, ..lossy(seed, stores, 1) });
        let (stores, listener) = (world.stores(), world.relays()[0]);
        let stream = world.subscribe(listener, &topic(0), None).unwrap();
        let (mut unheard, mut turns) = (0, stores.iter().cycle().take(30_000));
        while !world.notices(stream).contains(&Notice::Interrupted(Refusal::OverQuota)) {
            world.replies();
            world.send(*turns.next().expect("it meets its limit"), &topic(0), &[0; 250]);
            world.run_for(SECOND / 200);
            unheard = if world.events(stream).is_empty() { unheard + 1 } else { 0 };
            assert!(unheard < 500, "seed {seed}");
        }
    }
}

#[test]
fn a_stream_says_when_its_node_is_cut_off_and_when_it_is_live_again() {
    let mut world = World::running(lossy(2, 5, 2));
    let [reader, writer] = world.relays().try_into().unwrap();
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let cut = world.partition(&[reader], Blocks::Both);
    let (missed, _) = world.publish(writer, &topic(0), b"meanwhile").unwrap();
    world.run_for(20 * SECOND);
    let notices = world.notices(stream);
    assert!(!notices.contains(&Notice::Live));
    assert_eq!(notices.last(), Some(&Notice::Interrupted(Refusal::Isolated)));
    world.heal(cut);
    world.run_for(15 * SECOND);
    assert_eq!(world.notices(stream), [Notice::Live]);
    assert_eq!(world.events(stream).pop().map(|event| event.message.key.id), Some(missed));
}

/// Its links come and go, and each read of the message takes all its time to fail.
#[test]
fn a_stream_whose_node_loses_most_packets_has_a_large_message_soon_or_says_so() {
    let is_silent = |seed: &u64| {
        let mut world = World::running(lossy(*seed, 6, 2));
        let [reader, writer] = world.relays()[..] else { unreachable!() };
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.set_loss(reader, 0.66);
        world.publish(writer, &topic(0), &[7; 64_000]).unwrap();
        world.run_for(20 * SECOND);
        world.events(stream).is_empty() && world.notices(stream).is_empty()
    };
    assert_eq!((0..300).filter(is_silent).collect::<Vec<_>>(), [0; 0]);
}
