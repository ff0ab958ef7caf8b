//! A message that reaches one keeper well before the others reaches every stream all the same.

use std::sync::Arc;

use base::{Instant, Now};
use lab::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Core, Frame, Input, Start};
use sim::{Blocks, Settings, World};

use super::callbacks::keepers;
use crate::{SECOND, topic};

/// Takes each publish two seconds late.
#[derive(Default)]
struct Slow(Vec<(Instant, Input)>);

impl Filter for Slow {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        self.0.extract_if(.., |it| it.0 <= now.instant).for_each(|it| pass.inward(it.1));
        match input {
            Input::Frame {
                frame: Frame::Request(Request { work: Work::Store(_), .. }), ..
            } => self.0.push((now.instant + 2 * SECOND, input)),
            _ => pass.inward(input),
        }
    }
}

/// The root has sent the message to an earlier subscriber, and so does not send it again when the
/// other keepers list it. No later message shows the gap.
#[test]
fn a_stream_that_starts_while_one_keeper_alone_has_a_message_gets_it_within_seconds() {
    let misses = |&(quick, wait): &(usize, u32)| {
        let mut world = World::new(Settings::default());
        let (keepers, relays) = (keepers(&world), world.relays());
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Slow::default());
        for slow in keepers.into_iter().filter(|it| *it != keepers[quick]) {
            world.set_build(slow, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [early, late, writer] = relays[..] else { unreachable!() };
        world.subscribe(early, &topic(0), None).unwrap();
        // The last of so many is checked too rarely for that to find it.
        (1..20).for_each(|number| _ = world.subscribe(late, &topic(number), None).unwrap());
        let cursor = world.page(late, &topic(0), Start::Latest, 1).unwrap().newer;
        let (publish, _) = world.send(writer, &topic(0), b"straggler");
        world.run_for(wait * SECOND / 10);
        let stream = world.subscribe(late, &topic(0), Some(cursor)).unwrap();
        assert!(matches!(world.wait(publish), mesh::Reply::Published(Ok(_))));
        world.run_for(12 * SECOND);
        world.events(stream).is_empty()
    };
    let cases = (0..5).flat_map(|quick| [5, 10, 15].map(|wait| (quick, wait)));
    assert_eq!(cases.filter(misses).collect::<Vec<_>>(), []);
}

/// The publish fails, but its store keeps a copy, which repair spreads once the store is back.
#[test]
fn a_failed_publish_that_appears_in_history_reaches_the_streams_and_cursors_that_were_open() {
    let lacks = |&(lone, away): &(usize, u32)| {
        let mut world = World::running(Settings::default());
        let (lone, reader) = (keepers(&world)[lone], world.relays()[0]);
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.run_for(20 * SECOND);
        let cut = world.partition(&[lone], Blocks::Both);
        assert!(world.publish(lone, &topic(0), b"typed while cut off").is_err());
        world.run_for(away * SECOND);
        world.publish(reader, &topic(0), b"meanwhile").unwrap();
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        world.heal(cut);
        world.run_for(45 * SECOND);
        let stored = world.history(reader, &topic(0)).unwrap().len();
        let paged = world.page(reader, &topic(0), Start::After(cursor), 9).unwrap().messages;
        assert!(stored == 2 || !keepers(&world)[..3].contains(&lone), "it kept no copy");
        world.events(stream).len() < stored || paged.len() + 1 < stored
    };
    let cases = (0..5).flat_map(|lone| [5, 12, 20, 40, 300].map(|away| (lone, away)));
    assert_eq!(cases.filter(lacks).collect::<Vec<_>>(), []);
}
