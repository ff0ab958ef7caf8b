//! A copy is dated so that it is kept for its whole time, and so that no cursor has passed it unread.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Now, Stamp};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::KeeperNote;
use mesh::{Core, Frame, Input, MAX_AHEAD, Output};
use sim::{Node, Role, Settings, World};
use store::Answer;

use crate::{SECOND, topic};

const WILD: Duration = Duration::from_secs(15_000 * 86_400);

/// Tells its fellows the count and the dates of a store that began under a wild clock.
struct WildCount;

impl Filter for WildCount {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Answered { result: Ok(Answer::Records { records, .. }), .. } = &mut input {
            records.iter_mut().for_each(|it| it.stored_at = it.record.sent_at());
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Keeper(note), .. } = &mut output
            && let KeeperNote::Time(_, reckoning) = &mut **note
        {
            reckoning.count = reckoning.count.map(|count| count - WILD);
        }
        pass.outward(output);
    }
}

/// Notes the date of all that its store writes.
struct Dates(Arc<Mutex<Vec<Stamp>>>);

impl Filter for Dates {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Append(append) = &output {
            self.0.lock().unwrap().push(append.stored_at);
        }
        pass.outward(output);
    }
}

/// How long before its publish a new store dates its earliest copy.
fn antedating(seed: u64) -> Duration {
    let mut world = World::new(Settings { seed, stores: 4, ..Settings::default() });
    world.set_build(Node(0), Arc::new(|it, now| filter(Box::new(Core::new(it, now)), WildCount)));
    world.nodes().skip(1).for_each(|node| world.start(node));
    world.run_for(30 * SECOND);
    world.start(Node(0));
    world.run_for(30 * SECOND);
    let (writer, published) = (world.relays()[0], world.wall(Node(1), world.now()));
    world.nodes().for_each(|node| world.set_clock(node, -(WILD.as_millis() as i64)));
    world.run_for(5 * SECOND);
    (0..40).for_each(|number| _ = world.publish(writer, &topic(number), b"wild").unwrap());
    world.nodes().for_each(|node| world.set_clock(node, 0));
    world.kill(Node(3));

    let (newcomer, dates) = (world.add(Role::Store), Arc::new(Mutex::new(Vec::new())));
    let noted = dates.clone();
    let build = move |it, now| filter(Box::new(Core::new(it, now)), Dates(noted.clone()));
    world.set_build(newcomer, Arc::new(build));
    world.start(newcomer);
    world.run_for(30 * SECOND);
    let earliest = dates.lock().unwrap().iter().copied().min().expect("it has copied some");
    published - earliest
}

/// A new store's count begins at the lowest that it hears, and stays there while a fellow is unheard.
/// Holders take turns, so it takes a few networks to be sure that the wild one is asked.
#[test]
fn a_newcomer_dates_no_copy_by_one_fellows_wild_count() {
    let early: Vec<_> = (0..12).filter(|&seed| antedating(seed) > 2 * MAX_AHEAD).collect();
    assert!(early.is_empty(), "a copy would expire early in {early:?}");
}
