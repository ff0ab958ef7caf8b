//! One keeper's false answer to a read must not cut off or spoil the others'.

use std::sync::Arc;

use base::{Key, MessageId, NodeId, Now, Record, Stamp, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Finding, Found, Question, Work};
use mesh::{Core, Frame, Input, Output, Start};
use sim::{Node, World};
use store::Direction;

use crate::readers::partial_page;
use crate::{SECOND, ids, lossy, topic};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    NothingButMore,
    OneAtATime,
    NoPage,
    /// Keys or records of no message, as near as can be to where the page starts.
    FalseKeys,
    FalseRecords,
    JustCaughtUp,
}

struct Spoiler {
    lie: Lie,
    /// The time of the messages that it makes up.
    near: Stamp,
}

impl Filter for Spoiler {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Request(request), .. } = &input
            && let Work::Read(read) = &request.work
            && let Question::Scan { from, direction, .. } = read.question
        {
            self.near = match direction {
                Direction::Newer => Stamp(from.sent_at.0 + 1),
                Direction::Older => Stamp(from.sent_at.0.min(2 * now.wall.0) - 1),
            };
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Done { reading: Some(reading), .. }, .. } = &mut output
        {
            let mut finding = codec::decode(&reading.body).unwrap();
            self.falsify(&mut finding);
            reading.body = codec::encode(&finding).into();
        }
        pass.outward(output);
    }
}

impl Spoiler {
    fn falsify(&self, finding: &mut Finding) {
        let decoy = |salt| Record::decoy(topic(0).id(), NodeId([0; 32]), self.near, salt, &[0; 20]);
        let (mut records, mut keys) = (Vec::new(), Vec::<Key>::new());
        match (self.lie, &finding.found) {
            (Lie::JustCaughtUp, _) => return finding.ready_for = 0,
            (Lie::NoPage, _) => return finding.found = Found::Fetched(Vec::new()),
            (Lie::OneAtATime, Found::Page { records: all, keys: listed }) => {
                records.extend(all.first().cloned());
                keys.extend(listed.first().filter(|_| all.is_empty()));
            }
            (Lie::FalseKeys, _) => keys.extend((0..50).map(|salt| decoy(salt).key())),
            (Lie::FalseRecords, _) => records.extend((0..50).map(decoy)),
            _ => {}
        }
        (finding.found, finding.more) = (Found::Page { records, keys }, true);
    }
}

/// Five stores, of which a home of the first topic lies, and that topic's 120 messages.
fn spoiled(lie: Lie) -> (World, Node, Vec<MessageId>) {
    let mut world = World::new(lossy(1, 5, 1));
    let home = world.setup(Node(0)).directory.group(topic(0).id().prefix()).keepers[0];
    let build =
        move |setup, now| filter(Box::new(Core::new(setup, now)), Spoiler { lie, near: Stamp(0) });
    world.set_build(world.node(home).unwrap(), Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let user = world.relays()[0];
    let sent = (0..120).map(|_| world.publish(user, &topic(0), b"true").unwrap().0).collect();
    (world, user, sent)
}

#[test]
fn one_keepers_false_answer_shortens_no_page_and_stops_no_stream() {
    use Lie::*;
    for lie in [NothingButMore, OneAtATime, NoPage, FalseKeys, FalseRecords, JustCaughtUp] {
        let (mut world, user, sent) = spoiled(lie);
        // Each read comes once the node has forgotten the last lie.
        let mut page = |start| {
            world.run_for(5 * SECOND);
            world.page(user, &topic(0), start, 50).unwrap()
        };
        let latest = page(Start::Latest);
        assert_eq!(ids(&latest.messages), sent[70..], "{lie:?}");
        let before = page(Start::Before(latest.older.unwrap()));
        assert_eq!(ids(&before.messages), sent[20..70], "{lie:?}");
        let first = page(Start::Before(before.older.unwrap()));
        assert_eq!((ids(&first.messages), first.older), (sent[..20].to_vec(), None), "{lie:?}");
        let after = page(Start::After(first.newer.clone()));
        assert_eq!(ids(&after.messages), sent[20..70], "{lie:?}");

        world.run_for(5 * SECOND);
        let stream = world.subscribe(user, &topic(0), Some(first.newer)).unwrap();
        world.run_for(10 * SECOND);
        let resumed: Vec<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        // A stream that changes keepers may repeat what came before its cursor.
        assert!(resumed.ends_with(&sent[20..]), "{lie:?}");
    }
}

/// It is needed for a majority, but a page that may be incomplete can do without one.
#[test]
fn one_keepers_false_answer_stops_no_partial_page_while_two_other_keepers_are_down() {
    for lie in [Lie::NothingButMore, Lie::NoPage, Lie::FalseKeys] {
        let (mut world, user, sent) = spoiled(lie);
        let group = world.setup(Node(0)).directory.group(topic(0).id().prefix()).keepers.clone();
        group[3..].iter().for_each(|&spare| world.kill(world.node(spare).unwrap()));
        world.run_for(3 * SECOND);
        let page = partial_page(&mut world, user, Start::Latest, 50);
        let page = page.unwrap_or_else(|reason| panic!("{lie:?}: {reason:?}"));
        assert!(!page.complete && page.messages.len() == 50, "{lie:?}");
        assert!(ids(&page.messages).iter().all(|id| sent.contains(id)), "{lie:?}");
    }
}
