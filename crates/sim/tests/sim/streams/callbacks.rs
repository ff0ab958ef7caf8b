//! A source calls the subscribers that may not know that their link has ended.

use std::time::Duration;

use sim::{Blocks, Node, Settings, World};

use crate::{SECOND, lossy, topic};

/// The first topic's homes, and then its spares.
pub fn keepers(world: &World) -> [Node; 5] {
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    std::array::from_fn(|rank| world.node(group.keepers[rank]).unwrap())
}

#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    Nothing,
    /// The root starts its subscribers again.
    AFellowRestarts,
    /// The root ends their streams.
    TheRootIsCutOffToo,
}

/// Its source sends it something that is no message, and so drops their link with no delivery
/// unconfirmed. The reader sends nothing meanwhile, so it sees no sign of that.
fn assert_prompt(meanwhile: Meanwhile) {
    let delay = |(seed, reader): (u64, usize)| {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 40, 8) });
        let (writer, reader) = (world.relays()[0], world.relays()[reader]);
        let streams: Vec<_> =
            (0..60).map(|n| world.subscribe(reader, &topic(n), None).unwrap()).collect();
        world.run_for(100 * SECOND);
        let (keepers, root) = (keepers(&world), usize::from(topic(0).id().0[15]) % 3);
        world.publish(writer, &topic(0), b"before").unwrap();
        world.run_for(8 * SECOND);
        assert_eq!(world.events(streams[0]).len(), 1);
        let mut cuts = vec![world.partition(&[reader], Blocks::Both)];
        if meanwhile == Meanwhile::AFellowRestarts {
            world.kill(keepers[usize::from(root == 0)]);
            world.start(keepers[usize::from(root == 0)]);
        } else if meanwhile == Meanwhile::TheRootIsCutOffToo {
            cuts.push(world.partition(&[keepers[root]], Blocks::Both));
        }
        world.run_for(10 * SECOND);
        cuts.into_iter().for_each(|cut| world.heal(cut));
        world.run_for(2 * SECOND);
        let sent = world.now();
        world.publish(writer, &topic(0), b"anybody?").unwrap();
        while world.events(streams[0]).is_empty() && world.now() - sent < 1500 * SECOND {
            world.run_for(SECOND / 10);
        }
        world.now() - sent
    };
    let cases = (1..=4).flat_map(|seed| (1..=3).map(move |reader| (seed, reader)));
    assert_eq!(
        cases.map(delay).filter(|it| *it > 6 * SECOND).collect::<Vec<_>>(),
        [Duration::ZERO; 0]
    );
}

#[test]
fn a_quiet_reader_that_was_cut_off_between_two_messages_is_called_by_its_source() {
    assert_prompt(Meanwhile::AFellowRestarts);
}

#[test]
fn a_quiet_reader_is_called_by_a_source_that_has_ended_its_stream() {
    assert_prompt(Meanwhile::TheRootIsCutOffToo);
}

#[test]
fn a_quiet_reader_whose_source_sent_nothing_meanwhile_gets_the_next_message_at_once() {
    assert_prompt(Meanwhile::Nothing);
}
