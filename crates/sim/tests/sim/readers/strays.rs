//! A failed publish that only a spare has kept reaches cursors, however late the homes fetch it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base::{Instant, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Core, Input, Output, Start};
use sim::{Settings, World};
use store::Query;

use super::hiding::Lossy;
use super::{keepers, read_on, start_all};
use crate::{SECOND, ids, topic};

/// Takes so long to read the first records that its fellows ask for, and those asked for meanwhile.
struct Tardy {
    delay: Duration,
    until: Option<Instant>,
    held: Vec<Output>,
}

impl Filter for Tardy {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        if self.until.is_some_and(|until| until <= now.instant) {
            self.held.drain(..).for_each(|query| pass.outward(query));
        }
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        let is_fetch = matches!(output, Output::Query { query: Query::Fetch { .. }, .. });
        match is_fetch && now.instant < *self.until.get_or_insert(now.instant + self.delay) {
            true => self.held.push(output),
            false => pass.outward(output),
        }
    }
}

#[test]
fn a_cursor_gets_a_failed_publish_that_the_homes_fetch_late_from_a_spare() {
    let is_missed = |&delay: &u32| {
        let mut world = World::new(Settings::default());
        let ([deaf @ .., spare], reader) = (keepers(&world), world.relays()[0]);
        let losing = Arc::new(AtomicBool::new(true));
        for keeper in deaf {
            let losing = losing.clone();
            let build = move |it, now| filter(Box::new(Core::new(it, now)), Lossy(losing.clone()));
            world.set_build(keeper, Arc::new(build));
        }
        let tardy = move || Tardy { delay: delay * SECOND, until: None, held: Vec::new() };
        let build = move |it, now| filter(Box::new(Core::new(it, now)), tardy());
        world.set_build(spare, Arc::new(build));
        start_all(&mut world);
        world.run_for(30 * SECOND);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let (_, failed) = world.send(spare, &topic(0), b"on one spare");
        world.run_for(9 * SECOND);
        losing.store(false, Relaxed);
        world.publish(reader, &topic(0), b"later").unwrap();
        let mut read = Vec::new();
        for _ in 0..60 {
            world.run_for(SECOND);
            read.extend(read_on(&mut world, reader, &mut cursor, 10).0);
        }
        assert!(ids(&world.history(reader, &topic(0)).unwrap()).contains(&failed));
        !read.contains(&failed)
    };
    let missed: Vec<_> = [0, 8, 14, 18].into_iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "it is missed if the spare takes {missed:?} s");
}

/// Gets round to no comparison, once it is told so.
struct Starved(Arc<AtomicBool>);

impl Filter for Starved {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let compares = matches!(output, Output::Query { query: Query::Summary { .. }, .. });
        if !(compares && self.0.load(Relaxed)) {
            pass.outward(output);
        }
    }
}

/// Too few keepers say that they lack it, and no home is sure that it held everything.
#[test]
fn a_cursor_gets_a_failed_publish_that_spreads_while_two_keepers_are_starved() {
    let mut world = World::new(Settings::default());
    let (keepers, reader) = (keepers(&world), world.relays()[0]);
    let [losing, starving, never] = [true, false, false].map(|it| Arc::new(AtomicBool::new(it)));
    for (rank, keeper) in keepers.into_iter().enumerate() {
        let (losing, starving) =
            (losing.clone(), if rank < 3 { &never } else { &starving }.clone());
        let build = move |it, now| {
            let core = filter(Box::new(Core::new(it, now)), Lossy(losing.clone()));
            filter(core, Starved(starving.clone()))
        };
        world.set_build(keeper, Arc::new(build));
    }
    start_all(&mut world);
    world.run_for(30 * SECOND);
    starving.store(true, Relaxed);
    world.kill(keepers[4]);
    world.start(keepers[4]);
    world.run_for(15 * SECOND);
    let (_, failed) = world.send(keepers[1], &topic(0), b"on one home");
    world.run_for(SECOND);
    world.kill(keepers[1]);
    world.run_for(30 * SECOND);
    losing.store(false, Relaxed);
    world.publish(reader, &topic(0), b"later").unwrap();
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.start(keepers[1]);
    world.run_for(120 * SECOND);
    assert!(ids(&world.history(reader, &topic(0)).unwrap()).contains(&failed));
    assert!(
        read_on(&mut world, reader, &mut cursor, 10).0.contains(&failed),
        "only history has it"
    );
}
