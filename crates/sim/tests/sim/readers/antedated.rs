//! A liar that gives its fellows false dates keeps no acknowledged message from a cursor.

use std::sync::Arc;

use base::Now;
use lab::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Reply, Start};
use sim::{Blocks, Lie, Settings, World};
use store::Answer;

use super::{keepers, read_on, start_all};
use crate::{SECOND, topic};

/// Says of each message that it came a minute earlier.
struct Antedating;

impl Filter for Antedating {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        match &mut input {
            Input::Answered { result: Ok(Answer::Entries { entries, .. }), .. } => {
                entries.iter_mut().for_each(|it| it.1 = it.1 - 60 * SECOND)
            }
            Input::Answered { result: Ok(Answer::Records { records, .. }), .. } => {
                records.iter_mut().for_each(|it| it.arrived = it.arrived - 60 * SECOND)
            }
            _ => {}
        }
        pass.inward(input);
    }
}

/// The one keeper that a read does without.
struct Unread;

impl Filter for Unread {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(&input, Input::Frame { frame: Frame::Request(it), .. } if it.work.is_read()) {
            pass.inward(input);
        }
    }
}

/// Three keepers hold it when the spare is refilled: the liar, its dupe, and the one that is not read.
#[test]
fn a_cursor_gets_a_message_that_a_home_copied_under_a_false_date_though_a_spare_lost_its_disk() {
    let mut world = World::new(Settings::default());
    let [liar, unread, dupe, spare, _] = keepers(&world);
    let [reader, writer, _] = world.relays().try_into().unwrap();
    world.set_build(liar, Arc::new(|it, now| filter(Lie::Hides.build()(it, now), Antedating)));
    world.set_build(unread, Arc::new(|it, now| filter(Box::new(Core::new(it, now)), Unread)));
    start_all(&mut world);
    world.run_for(90 * SECOND);
    let away = world.partition(&[dupe], Blocks::Both);
    let mut sealed = std::iter::repeat_with(|| world.seal(writer, world.now(), &topic(0), b"late"));
    let late = sealed.find(|it| Lie::hides(it.id())).unwrap();
    world.run_for(90 * SECOND);
    world.publish(reader, &topic(0), b"meanwhile").unwrap();
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let call = world.command(writer, Command::Publish(late.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    world.run_for(30 * SECOND);

    let misled = world.sever(&[dupe], &[unread, spare]);
    world.heal(away);
    world.run_for(60 * SECOND);
    assert!(world.disk(dupe).messages().contains(&late.id()), "it has made no copy");
    world.kill(spare);
    world.swap_disk(spare, <_>::default());
    world.heal(misled);
    world.start(spare);
    world.run_for(90 * SECOND);
    let read = read_on(&mut world, reader, &mut cursor, 10).0;
    assert!(read.contains(&late.id()), "the cursor skips it");
}
