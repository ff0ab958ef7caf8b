//! What one subscriber or publisher can do to the streams of others.

use std::sync::Arc;

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Item;
use mesh::{Cell, Command, Core, Frame, Input, Output};
use sim::{Settings, World};

use super::{Listener, chat};
use crate::{SECOND, lossy, topic};

/// Stays with its relay, and confirms no delivery if it withholds.
struct Ingrate(bool);

impl Filter for Ingrate {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Item { item: Item::Started(start), .. }, .. } =
            &mut input
        {
            start.feeder = None;
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Receipts(numbers), .. } = &mut output
            && self.0
        {
            numbers.clear();
        }
        pass.outward(output);
    }
}

/// A relay pays its source only for what some subscriber confirms.
fn honest_links_held_up(withholds: bool) -> usize {
    let per_s = 60;
    let settings = Settings { cells: Some(4), ..lossy(1, 32, 14) };
    let mut world = World::new(settings);
    let cell = |node| Cell::new(world.id(node).prefix(), 32, Some(4));
    let is_far = |node: &_| cell(*node).distance(topic(0).id().prefix()) > 0;
    let ingrates: Vec<_> = world.relays().into_iter().filter(is_far).collect();
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Ingrate(withholds));
    ingrates.iter().for_each(|&node| world.set_build(node, Arc::new(build)));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    ingrates.iter().for_each(|&it| _ = world.subscribe(it, &topic(0), None).unwrap());
    for writer in world.stores().into_iter().cycle().take(60 * per_s as usize) {
        world.send(writer, &topic(0), &[7; 60_000]);
        world.run_for(SECOND / per_s);
    }
    let honest: Vec<_> = world.nodes().filter(|it| !ingrates.contains(it)).collect();
    let ids: Vec<_> = honest.iter().map(|&it| world.id(it)).collect();
    let accounts = world.ledgers(&honest).into_iter().flatten().filter(|it| ids.contains(&it.id));
    accounts
        .filter(|it| it.blamed || it.throttled_total + it.refused_total + it.deferred_total > 0)
        .count()
}

#[test]
fn subscribers_that_confirm_a_fast_topic_hold_up_no_honest_relay() {
    assert_eq!(honest_links_held_up(false), 0);
}

#[test]
fn subscribers_that_withhold_receipts_hold_up_no_honest_relay() {
    assert_eq!(honest_links_held_up(true), 0, "honest links are held up");
}

fn assert_outlives_a_publish(seconds_late: u32) {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let mut listener = Listener::new(&mut world, reader);
    let late = world.seal(writer, world.now(), &topic(0), b"late");
    chat(&mut world, &[writer], seconds_late);
    world.command(writer, Command::Publish(late));
    world.run_for(2 * SECOND);
    listener.listen(&mut world);
    assert_eq!(listener.endings, 0, "the stream has ended");
}

/// A user may retry for ten minutes.
#[test]
fn one_late_publish_ends_no_stream() {
    [300, 610].into_iter().for_each(assert_outlives_a_publish);
}

#[test]
fn one_publish_that_a_modified_node_has_held_back_ends_no_stream() {
    assert_outlives_a_publish(1000);
}
