//! Members that subscribe to all that they may, in tables that are 256 times smaller than usual.

use super::HOMES;
use super::rig::{READER, RELAY, Rig, link};
use crate::api::{Call, Command};
use crate::streams::room::Room;
use crate::wire::frame::{Frame, Item, MAX_HAD, Position, Print, Upstream};

const SMALL: Room = Room(1 << 10);
/// It and the nodes after it are not in the rig.
const OUTSIDER: usize = READER + 1;

/// Has `member` ask the relay for `count` topics of its own. Returns how many of them start.
fn take(rig: &mut Rig, member: usize, count: usize) -> usize {
    ask(rig, member, 0..count as u32, false)
}

fn ask(rig: &mut Rig, member: usize, numbers: std::ops::Range<u32>, pleads: bool) -> usize {
    let mut topic = rig.topic.id();
    for number in numbers {
        topic.0[8..12].copy_from_slice(&(member as u32).to_be_bytes());
        topic.0[12..].copy_from_slice(&number.to_be_bytes());
        let frame = Frame::Subscribe {
            topic,
            stream: 1,
            from: Upstream::Relay(1),
            relayed: false,
            pleads,
            after: None,
        };
        let (streams, node) = &mut rig.nodes[RELAY];
        streams.handle_frame(node, link(member), frame);
        rig.run(0);
    }
    let is_start = |frame: &Frame| matches!(frame, Frame::Item { item: Item::Started(_), .. });
    rig.frames.drain(..).filter(|it| it.1 == member && is_start(&it.2)).count()
}

/// The first `small` nodes from the relay down have small tables, and two members have filled its.
fn filled(small: usize) -> Rig {
    let mut rig = Rig::new();
    rig.nodes[..=RELAY].iter_mut().rev().take(small).for_each(|it| it.1.room = SMALL);
    let most = SMALL.streams_of(true);
    assert_eq!([0, 1].map(|it| take(&mut rig, OUTSIDER + it, most)), [most, SMALL.0]);
    rig
}

#[test]
fn two_members_leave_a_relay_room_for_its_other_neighbours() {
    let mut rig = filled(1);
    rig.subscribe();
    let (key, _) = rig.publish(&HOMES);
    assert_eq!(rig.heard(), [key]);
    assert_eq!(take(&mut rig, OUTSIDER + 2, 100), 4);
}

#[test]
fn any_number_of_members_fill_only_the_reserve_and_leave_a_relays_users_their_streams() {
    let mut rig = filled(1);
    let taken: Vec<_> = (2..700).map(|it| take(&mut rig, OUTSIDER + it, 5)).collect();
    assert!(!taken[..500].contains(&0) && taken.iter().sum::<usize>() == SMALL.0);
    let (streams, node) = &mut rig.nodes[RELAY];
    let subscribe = Command::Subscribe { topic: rig.topic.clone(), after: None };
    streams.handle_command(node, Call { session: 2, number: 1 }, subscribe);
    rig.run(1);
    let (key, _) = rig.publish(&HOMES);
    assert_eq!(rig.heard(), [key]);
}

#[test]
fn two_members_whose_topics_have_the_same_keepers_leave_those_room_for_others() {
    let mut rig = filled(RELAY + 1);
    assert!((0..2).all(|it| ask(&mut rig, OUTSIDER + it, 10_000..12_000, true) <= 4));
    rig.subscribe();
    rig.run(20);
    let (key, _) = rig.publish(&HOMES);
    assert_eq!(rig.heard(), [key], "the keepers have no feed left");
}

/// A keeper cannot see for whom a relay asks, and subscribing is free.
#[test]
#[should_panic(expected = "the relay has no plea left")]
fn members_that_take_little_and_all_plead_through_one_relay_leave_it_a_plea() {
    let mut rig = filled(RELAY + 1);
    (2..8).for_each(|it| _ = ask(&mut rig, OUTSIDER + it, 0..4, true));
    rig.subscribe();
    rig.run(20);
    let (key, _) = rig.publish(&HOMES);
    assert_eq!(rig.heard(), [key], "the relay has no plea left");
}

#[test]
fn a_relay_passes_a_position_on_unless_it_is_too_long() {
    for length in [MAX_HAD, MAX_HAD + 1] {
        let (mut rig, had) = (Rig::new(), vec![Print::of(base::Key::MIN); length]);
        let after = Some(Box::new(Position { marks: <_>::default(), since: <_>::default(), had }));
        let (topic, from) = (rig.topic.id(), Upstream::Relay(1));
        let frame =
            Frame::Subscribe { topic, stream: 1, from, relayed: false, pleads: false, after };
        let (streams, node) = &mut rig.nodes[RELAY];
        streams.handle_frame(node, link(OUTSIDER), frame);
        rig.run(0);
        let has_position = |frame: &Frame| matches!(frame, Frame::Subscribe { after: Some(_), .. });
        assert_eq!(rig.frames.iter().any(|it| has_position(&it.2)), length == MAX_HAD);
    }
}
