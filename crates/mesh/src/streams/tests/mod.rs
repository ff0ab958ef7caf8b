mod gaps;
mod rig;
mod room;

use base::{Key, Set};

use self::rig::{CALL, READER, RELAY, Rig};
use super::host::Host;
use crate::api::Command;
use crate::wire::frame::{Frame, Item, Latest};

const HOMES: [usize; 3] = [0, 1, 2];

fn sends(rig: &Rig) -> Vec<(usize, usize)> {
    let with_messages = rig.frames.iter().filter(|it| it.2.live_messages().next().is_some());
    with_messages.map(|&(from, to, _)| (from, to)).collect()
}

#[test]
fn a_message_crosses_two_links_and_each_is_paid_once() {
    let mut rig = Rig::subscribed();
    let (key, _) = rig.publish(&HOMES);
    assert_eq!(rig.heard(), [key]);
    rig.run(25);
    assert_eq!(sends(&rig), [(0, RELAY), (RELAY, READER)]);
    let books = |node: usize| (rig.nodes[node].1.earned, rig.nodes[node].1.owed);
    assert_eq!([0, RELAY, READER].map(books), [(1, 0), (1, 1), (0, 1)]);
    assert!(rig.nodes.iter().all(|(_, node)| node.reserved == 0) && rig.reads == 0);
}

#[test]
fn every_three_keepers_that_can_acknowledge_a_message_get_it_to_the_subscriber_at_once() {
    let all = (0..5).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [c, b, a])));
    for keepers in all {
        let mut rig = Rig::subscribed();
        let (key, _) = rig.publish(&keepers);
        assert_eq!(rig.heard(), [key], "{keepers:?}");
        rig.run(25);
        assert_eq!((rig.heard(), rig.reads), (vec![key], 0), "{keepers:?}");
    }
}

#[test]
fn the_root_fetches_what_only_its_lazy_witness_has() {
    let mut rig = Rig::subscribed();
    let (key, _) = rig.publish(&[1]);
    rig.run(25);
    assert_eq!((rig.heard(), rig.reads), (vec![key], 0));
}

#[test]
fn a_root_that_cannot_reach_a_spare_hears_from_the_homes_within_a_second() {
    let mut rig = Rig::new();
    rig.nodes[0].1.unlinked = Some(4);
    rig.subscribe();
    let (key, _) = rig.publish(&[1, 2, 4]);
    rig.run(1);
    assert_eq!(rig.heard(), [key]);
}

/// The source that it has asked might be waiting for it in turn.
#[test]
fn a_home_that_has_caught_up_is_the_root_at_once_though_it_has_asked_another_source() {
    let mut rig = Rig::new();
    let (streams, home) = &mut rig.nodes[0];
    home.is_catching_up = true;
    streams.handle_command(home, CALL, Command::Listen { topic: rig.topic.clone() });
    // Its request gets no answer.
    while streams.poll(home).is_some() {}
    home.is_catching_up = false;
    rig.subscribe();
    let (key, _) = rig.publish(&HOMES);
    assert_eq!(rig.heard(), [key; 2]);
}

#[test]
fn an_empty_tip_has_a_subscriber_try_every_link_up_to_the_root() {
    let mut rig = Rig::subscribed();
    rig.run(3);
    let empty = Latest { topic: rig.topic.id(), number: 1, arrivals: Vec::new() };
    rig.nodes[READER].0.tips.news.push_back(empty);
    rig.run(0);
    let polls = rig.frames.iter().filter(|it| matches!(it.2, Frame::Poll { .. }));
    assert_eq!(Vec::from_iter(polls.map(|it| (it.0, it.1))), [(READER, RELAY), (RELAY, 0)]);
}

#[test]
fn an_idle_stream_sends_only_beats_and_one_that_ends_leaves_nothing() {
    let mut rig = Rig::subscribed();
    rig.publish(&HOMES);
    rig.run(25);
    rig.frames.clear();
    rig.run(20);
    assert!(rig.frames.iter().all(|it| matches!(&it.2, Frame::Receipts(none) if none.is_empty())));
    let (streams, node) = &mut rig.nodes[READER];
    streams.handle_command(node, CALL, Command::Unsubscribe);
    rig.run(1);
    rig.frames.clear();
    rig.publish(&[0, 1, 2, 3, 4]);
    rig.run(100);
    assert!(rig.frames.is_empty());
}

#[test]
fn whatever_a_relay_does_to_a_stream_no_cursor_passes_a_message_that_was_not_given() {
    for seed in 0..60 {
        let (mut rig, mut rng) = (Rig::subscribed(), fastrand::Rng::with_seed(seed));
        let (mut liar, mut earlier) = (rng.fork(), Vec::new());
        rig.tamper = Box::new(move |frame| {
            let Frame::Item { item: Item::Batch(batch), .. } = frame else { return };
            earlier.push(batch.clone());
            let report = liar.usize(..batch.reports.len());
            match liar.u8(..40) {
                0 => batch.deliveries.clear(),
                1 => _ = batch.reports.remove(report),
                2 => batch.reports[report].arrivals.clear(),
                3 => batch.reports[report].to.0 += 1 << 30,
                4 => batch.reports.reverse(),
                5 => *batch = liar.choice(&earlier).unwrap().clone(),
                _ => {}
            }
        });
        let mut sent = Vec::new();
        for _ in 0..30 {
            let mut keepers = [0, 1, 2, 3, 4];
            rng.shuffle(&mut keepers[..if seed % 2 == 0 { 4 } else { 5 }]);
            sent.push((rig.publish(&keepers[..3]), keepers));
            rig.run(rng.u32(..4));
        }
        let mut given = Set::<Key>::default();
        for event in &rig.events {
            assert!(given.insert(event.message.key), "seed {seed}");
            for ((key, arrived), keepers) in sent.iter().filter(|it| !given.contains(&it.0.0)) {
                let mark = |keeper: &usize| event.cursor.marks.since(rig.nodes[*keeper].1.id());
                assert!(keepers[..3].iter().all(|it| mark(it) < *arrived), "seed {seed}: {key:?}");
            }
        }
        rig.run(25);
        assert!(rig.events.len() == sent.len() || rig.reads > 0, "seed {seed}");
    }
}
