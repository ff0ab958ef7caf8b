//! A liar that gives its fellows false dates keeps no acknowledged message from a cursor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Output, Reply, Start};
use sim::{Blocks, Disk, Lie, Settings, World};
use store::Answer;

use super::hiding::Lossy;
use super::{keepers, read_on, start_all};
use crate::{SECOND, ids, topic};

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
/// The spare's new disk is made from its old one, as that was before the message.
fn assert_that_a_cursor_gets_an_antedated_copy(new_disk: fn(Disk) -> Disk) {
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
    let old = world.disk(spare).snapshot();
    let call = world.command(writer, Command::Publish(late.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    world.run_for(30 * SECOND);

    let misled = world.sever(&[dupe], &[unread, spare]);
    world.heal(away);
    world.run_for(60 * SECOND);
    assert!(world.disk(dupe).messages().contains(&late.id()), "it has made no copy");
    world.kill(spare);
    world.swap_disk(spare, new_disk(old));
    world.heal(misled);
    world.start(spare);
    world.run_for(90 * SECOND);
    let read = read_on(&mut world, reader, &mut cursor, 10).0;
    assert!(read.contains(&late.id()), "the cursor skips it");
}

#[test]
fn a_cursor_gets_a_message_that_a_home_copied_under_a_false_date_though_a_spare_lost_its_disk() {
    assert_that_a_cursor_gets_an_antedated_copy(|_| Disk::default());
}

#[test]
fn a_cursor_gets_a_message_that_was_copied_under_a_false_date_though_a_spare_has_an_old_disk() {
    assert_that_a_cursor_gets_an_antedated_copy(|old| old);
}

#[test]
fn a_cursor_gets_a_message_that_was_copied_under_a_false_date_though_a_spare_is_full() {
    assert_that_a_cursor_gets_an_antedated_copy(|_| {
        let disk = Disk::default();
        disk.log.set_capacity(Some(20_000));
        disk
    });
}

/// Says of each copy that it is settled, and asks nobody to take one again.
struct FeignsSettled;

impl Filter for FeignsSettled {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Replica(note), .. } = &mut output {
            let text = serde_json::to_string(&note).unwrap();
            if text.starts_with(r#"{"Again""#) {
                return;
            }
            let text = text.replace(r#""is_settled":false"#, r#""is_settled":true"#);
            *note = serde_json::from_str(&text).unwrap();
        }
        pass.outward(output);
    }
}

/// Only the first home takes a publish. The other two come back, and at first reach no keeper but that one.
fn assert_that_a_cursor_gets_a_failed_publish_from(first_home: sim::Build) {
    let mut world = World::new(Settings::default());
    let ([holder, second, third, spares @ ..], reader) = (keepers(&world), world.relays()[0]);
    let losing = Arc::<AtomicBool>::default();
    for spare in spares {
        let losing = losing.clone();
        let build = move |it, now| filter(Box::new(Core::new(it, now)), Lossy(losing.clone()));
        world.set_build(spare, Arc::new(build));
    }
    world.set_build(holder, first_home);
    start_all(&mut world);
    let mut sealed = std::iter::repeat_with(|| world.seal(holder, world.now(), &topic(0), b"lone"));
    let failed = sealed.find(|it| Lie::hides(it.id())).unwrap();
    let away = [second, third].map(|home| {
        let cut = world.partition(&[home], Blocks::Both);
        world.run_for(90 * SECOND);
        cut
    });
    world.publish(reader, &topic(0), b"meanwhile").unwrap();
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    losing.store(true, Relaxed);
    let call = world.command(holder, Command::Publish(failed.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Err(_))));

    let misled = world.sever(&[holder, second, third], &spares);
    away.into_iter().for_each(|cut| world.heal(cut));
    world.run_for(60 * SECOND);
    world.heal(misled);
    world.run_for(90 * SECOND);
    assert!(ids(&world.history(reader, &topic(0)).unwrap()).contains(&failed.id()));
    let (read, has_ended) = read_on(&mut world, reader, &mut cursor, 10);
    assert!(has_ended);
    assert!(read.contains(&failed.id()), "only history has it");
}

#[test]
fn a_cursor_gets_a_failed_publish_that_two_returning_homes_copy_from_the_third() {
    assert_that_a_cursor_gets_a_failed_publish_from(sim::honest());
}

#[test]
#[should_panic(expected = "only history has it")]
fn a_cursor_gets_a_failed_publish_whose_only_holder_forges_its_date() {
    assert_that_a_cursor_gets_a_failed_publish_from(Arc::new(|it, now| {
        filter(filter(Lie::Hides.build()(it, now), Antedating), FeignsSettled)
    }));
}
