//! A node says what keeps it from its work, and so do its refusals.

use std::sync::Arc;

use base::{Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Core, Frame, Output};
use sim::{Node, World};

use crate::{SECOND, lossy, offer, outcomes, topic};

fn reason(world: &mut World, node: Node) -> String {
    world.status(node).not_ready.unwrap_or_default()
}

pub fn set_disk(world: &World, store: Node, trouble: Option<Refusal>) {
    let log = &world.disk(store).log;
    log.set_read_only(trouble == Some(Refusal::DiskFailing));
    log.set_capacity((trouble == Some(Refusal::Full)).then(|| log.used()));
}

#[test]
fn a_disk_that_takes_no_writes_is_named_at_once_and_forgotten_when_mended() {
    for (trouble, name) in [(Refusal::DiskFailing, "read-only"), (Refusal::Full, "disk is full")] {
        let mut world = World::running(lossy(1, 3, 1));
        let relay = world.relays()[0];
        world.publish(relay, &topic(0), b"before").unwrap();
        set_disk(&world, Node(0), Some(trouble));
        for _ in 0..3 {
            let began = world.now();
            assert_eq!(world.publish(relay, &topic(0), b"m").err(), Some(trouble));
            assert!(world.now() - began < SECOND);
            world.run_for(SECOND);
            assert!(reason(&mut world, Node(0)).contains(name));
        }
        assert!(!world.history(Node(0), &topic(0)).unwrap().is_empty());
        set_disk(&world, Node(0), None);
        world.run_for(2 * SECOND);
        assert_eq!(reason(&mut world, Node(0)), "");
        world.publish(relay, &topic(0), b"after").unwrap();
    }
}

#[test]
fn spares_take_the_load_of_a_store_whose_disk_is_broken() {
    let mut world = World::running(lossy(1, 5, 1));
    let relay = world.relays()[0];
    set_disk(&world, Node(0), Some(Refusal::DiskFailing));
    offer(&mut world, &[relay], 50, 20 * SECOND);
    world.run_for(SECOND);
    assert_eq!(outcomes(&mut world, relay), [Ok(()); 1000]);
    let asked = world.status(Node(0)).counters.refusals.sent.total();
    assert!(asked < 100, "{asked}");
}

#[test]
fn a_cap_below_what_is_stored_is_named_and_one_that_is_reached_is_a_warning() {
    let mut settings = lossy(1, 3, 0);
    settings.log.max_bytes = 200_000;
    let mut world = World::running(settings);
    let refusal =
        (0..2000).find_map(|n| world.publish(Node(n as u32 % 3), &topic(n), &[0; 500]).err());
    assert_eq!(refusal, Some(Refusal::Full));
    world.run_for(2 * SECOND);
    let status = world.status(Node(0));
    assert!(status.not_ready.is_none() && status.warning.unwrap().contains("store.max_bytes"));
    world.kill(Node(0));
    world.log_mut(Node(0)).max_bytes = 100_000;
    world.start(Node(0));
    world.run_for(10 * SECOND);
    assert!(reason(&mut world, Node(0)).starts_with("store.max_bytes is 100000, below"));
}

#[test]
fn too_few_running_stores_are_named() {
    for (stores, dead, stops_all) in [(3, 1, true), (5, 3, true), (9, 5, false)] {
        let mut world = World::running(lossy(1, stores, 1));
        let (relay, last) = (world.relays()[0], world.stores()[stores - 1]);
        world.stores()[..dead].iter().for_each(|&store| world.kill(store));
        offer(&mut world, &[relay, last], 5, 10 * SECOND);
        for node in [relay, last] {
            let status = world.status(node);
            let named = format!("only {} of the {stores} stores can be reached", stores - dead);
            assert_eq!(status.not_ready.is_some_and(|it| it.starts_with(&named)), stops_all);
            assert!(status.warning.unwrap().contains("too few keepers"));
        }
        world.stores()[..dead].iter().for_each(|&store| world.start(store));
        world.settle(30 * SECOND).unwrap();
    }
}

#[test]
fn two_stores_whose_loss_stops_whole_pages_are_named() {
    for are_together in [true, false] {
        let mut world = World::running(lossy(1, 5, 1));
        let (relay, store) = (world.relays()[0], Node(4));
        let ids = [Node(0), Node(1)].map(|it| format!("{:?}", world.status(it).id));
        world.power_cut(Node(0));
        if !are_together {
            world.run_for(60 * SECOND);
            assert_eq!([relay, store].map(|it| world.status(it).warning), [None, None]);
        }
        world.power_cut(Node(1));
        world.run_for(30 * SECOND);
        assert_eq!(world.history(relay, &topic(0)).is_err(), are_together);
        let mut names_both = |node| {
            let status = world.status(node);
            assert_eq!(status.not_ready, None);
            status.warning.is_some_and(|it| ids.iter().all(|id| it.contains(id)))
        };
        assert_eq!(names_both(store), are_together);
        // Only a fellow knows that the first was excused in time.
        assert!(names_both(relay) || !are_together);
    }
}

#[test]
fn a_relay_is_not_ready_while_its_stores_run_and_take_no_publish() {
    let mut world = World::running(lossy(1, 5, 1));
    let (relay, stores) = (world.relays()[0], world.stores());
    world.publish(relay, &topic(0), b"before").unwrap();
    stores.iter().for_each(|&store| world.power_cut(store));
    stores[1..].iter().for_each(|&store| world.start(store));
    world.run_for(40 * SECOND);
    let said = reason(&mut world, relay);
    assert!(said.contains("of the 5 stores can be reached and take publishes"), "{said}");
    assert!(world.publish(relay, &topic(0), b"m").is_err());
    world.start(stores[0]);
    world.settle(30 * SECOND).unwrap();
    assert_eq!(world.status(relay).warning, None);
}

#[test]
fn a_relay_warns_while_only_some_topics_wait_for_a_store() {
    let mut world = World::running(lossy(1, 8, 1));
    let (relay, stores) = (world.relays()[0], world.stores());
    stores.iter().for_each(|&store| world.power_cut(store));
    stores[1..].iter().for_each(|&store| world.start(store));
    world.run_for(40 * SECOND);
    assert!((0..10).any(|n| world.publish(relay, &topic(n), b"m").is_err()));
    let status = world.status(relay);
    assert!(status.not_ready.is_none() && status.warning.unwrap().contains("too few keepers"));
}

#[test]
fn a_store_that_now_runs_as_a_relay_counts_as_down() {
    let mut world = World::running(lossy(1, 5, 1));
    [Node(0), Node(1)].into_iter().for_each(|store| world.power_cut(store));
    world.setup_mut(Node(0)).store = None;
    world.start(Node(0));
    world.run_for(30 * SECOND);
    assert!(world.history(Node(4), &topic(0)).is_err());
    assert!(world.status(Node(4)).warning.is_some_and(|it| it.contains("only partial pages")));
}

#[test]
fn an_idle_relay_knows_of_too_few_stores_before_its_first_publish() {
    for (stores, dead) in [(3, 1), (4, 2), (5, 3)] {
        let mut world = World::running(lossy(1, stores, 1));
        let relay = world.relays()[0];
        world.run_for(60 * SECOND);
        world.stores()[..dead].iter().for_each(|&store| world.power_cut(store));
        world.run_for(12 * SECOND);
        assert!(reason(&mut world, relay).starts_with("only 2 of"), "{stores} stores");
        // Until then it waits, in case they are only restarting.
        world.run_for(8 * SECOND);
        let asked = world.now();
        assert_eq!(world.publish(relay, &topic(0), b"m").err(), Some(Refusal::Unreachable));
        assert!(world.now() - asked < SECOND / 2, "{stores} stores");
    }
}

/// Claims that release in its hellos.
struct Claims([u16; 3]);

impl Filter for Claims {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Hello(hello), .. } = &mut output {
            hello.software.release = self.0;
        }
        pass.outward(output);
    }
}

#[test]
fn only_a_release_from_before_the_last_is_turned_away_and_the_step_is_named() {
    // Release 0.4.0 calls itself 0.3.0.
    for (release, is_taken) in [([0, 3, 0], false), ([0, 5, 0], true), ([1, 0, 0], true)] {
        let mut world = World::new(lossy(1, 3, 1));
        let relay = world.relays()[0];
        let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Claims(release));
        world.set_build(relay, Arc::new(build));
        world.nodes().for_each(|node| world.start(node));
        world.run_for(20 * SECOND);
        assert_eq!(world.publish(relay, &topic(0), b"m").is_ok(), is_taken);
        world.publish(Node(0), &topic(0), b"m").unwrap();
        let mut warnings = world.stores().into_iter().filter_map(|it| world.status(it).warning);
        assert_eq!(warnings.any(|it| it.contains("upgrade all nodes to 0.5.0 first")), !is_taken);
    }
}
