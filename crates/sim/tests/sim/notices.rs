//! A stream never just goes quiet.

use base::Refusal;
use mesh::Notice;
use sim::{Blocks, Node, Settings, World};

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
pub fn a_listener_to_a_busy_topic_is_told_within_500_messages_of_its_last() {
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
pub fn a_stream_says_when_its_node_is_cut_off_and_when_it_is_live_again() {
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

/// The longest that any stream of a crowd goes with no message and no notice, while some homes, stores
/// and subscribers are cut off together.
fn longest_silence(seed: u64) -> u32 {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 40, 40) });
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix()).clone();
    let keepers: Vec<_> = group.keepers.iter().map(|it| world.node(*it).unwrap()).collect();
    let (users, mut rng) = (world.relays(), fastrand::Rng::with_seed(seed));
    let listen = |&user: &Node| world.subscribe(user, &topic(0), None).unwrap();
    let streams: Vec<_> = users[1..].iter().map(listen).collect();
    let others = world.stores().into_iter().filter(|it| !keepers.contains(it) && rng.u8(..4) == 0);
    let apart: Vec<_> =
        others.chain(keepers[..2].iter().copied()).chain(users[20..].iter().copied()).collect();
    let (mut silences, mut longest) = (vec![Some(0); streams.len()], 0);
    for turn in 0..2 * 50 {
        if turn == 2 * 20 {
            world.partition(&apart, Blocks::Both);
        }
        world.send(keepers[2], &topic(0), b"m");
        world.run_for(SECOND / 2);
        for (stream, silence) in streams.iter().zip(&mut silences) {
            let has_message = !world.events(*stream).is_empty();
            *silence = match world.notices(*stream).last() {
                Some(Notice::Interrupted(_)) => None,
                Some(_) => Some(0),
                None => silence.map(|it| if has_message { 0 } else { it + 1 }),
            };
            longest = longest.max(silence.unwrap_or(0));
        }
    }
    longest / 2
}

#[test]
fn a_crowd_that_is_cut_off_with_its_sources_is_told_within_ten_seconds() {
    let longest: Vec<_> = (0..5).map(longest_silence).collect();
    assert!(longest.iter().all(|it| *it < 10), "{longest:?}");
}
