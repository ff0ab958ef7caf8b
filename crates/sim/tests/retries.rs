//! What a retried or failed publish costs its operator at each store.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Now, Topic};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Output, Reply};
use sim::{Node, Settings, World};

const PAYLOAD: u64 = 20_000;

/// What each running store of three charges for eight tries of one message, `gap` apart.
fn charged(gap: Duration, dead: Option<Node>) -> Vec<u64> {
    let mut world = World::running(Settings { stores: 3, relays: 1, ..Settings::default() });
    dead.into_iter().for_each(|store| world.kill(store));
    let (user, topic) = (world.relays()[0], Topic::new("t").unwrap());
    let record = world.seal(user, world.now(), &topic, &[7; PAYLOAD as usize]);
    for _ in 0..8 {
        let call = world.command(user, Command::Publish(record.clone()));
        let Reply::Published(result) = world.wait(call) else { panic!() };
        assert_eq!(result.is_ok(), dead.is_none());
        world.run_for(gap);
    }
    charges(&mut world, user)
}

/// What each running store has charged the operator of `user`.
fn charges(world: &mut World, user: Node) -> Vec<u64> {
    let operator = world.setup(user).credential.as_ref().unwrap().lineage().operator;
    let running: Vec<_> = world.stores().into_iter().filter(|it| world.is_running(*it)).collect();
    let ask = |store| {
        let call = world.command(store, Command::Operators);
        let Reply::Operators(all) = world.wait(call) else { panic!() };
        all.operators.iter().find(|it| it.id == operator).map_or(0, |it| it.disk.used)
    };
    running.into_iter().map(ask).collect()
}

fn assert_once(charged: &[u64]) {
    assert!(charged.iter().all(|it| (PAYLOAD..PAYLOAD + 1000).contains(it)), "{charged:?}");
}

#[test]
fn a_retry_is_charged_only_for_what_it_adds_to_the_disk() {
    let [soon, late] = [Duration::ZERO, 2 * store::REARRIVAL].map(|gap| charged(gap, None));
    assert_once(&soon);
    assert_once(&late);
    assert!(late[0] > soon[0], "each new arrival takes room");
}

#[test]
fn retries_during_an_outage_are_charged_as_one_message() {
    assert_once(&charged(Duration::from_millis(100), Some(Node(2))));
}

/// Notes whether the core says that a failed publish may be kept.
struct Tap(Arc<Mutex<bool>>);

impl Filter for Tap {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        *self.0.lock().unwrap() |=
            matches!(output, Output::Reply { reply: Reply::Tried { may_be_kept: true }, .. });
        pass.outward(output);
    }
}

/// Whether a publish that fails after `fault` is said to be kept, and what stores charge once all disks work.
fn failed_after(fault: impl Fn(&mut World)) -> (bool, Vec<u64>) {
    let mut world = World::new(Settings { stores: 3, relays: 1, ..Settings::default() });
    let (user, is_kept) = (world.relays()[0], Arc::new(Mutex::new(false)));
    let shared = is_kept.clone();
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Tap(shared.clone()));
    world.set_build(user, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(Duration::from_secs(60)).unwrap();
    let topic = Topic::new("t").unwrap();
    world.publish(user, &topic, b"").unwrap();
    world.run_for(Duration::from_secs(5));
    fault(&mut world);
    world.publish(user, &topic, &[7; PAYLOAD as usize]).unwrap_err();
    world.run_for(Duration::from_secs(30));
    let running: Vec<_> = world.nodes().filter(|it| world.is_running(*it)).collect();
    running.into_iter().for_each(|node| world.hang_disk(node, false));
    world.run_for(Duration::from_secs(5));
    let is_kept = *is_kept.lock().unwrap();
    (is_kept, charges(&mut world, user))
}

#[test]
fn a_failed_publish_is_reported_as_kept_only_if_it_has_reached_a_keeper() {
    let (is_kept, charged) = failed_after(|world| world.kill(Node(2)));
    assert!(is_kept && charged.iter().all(|it| *it > PAYLOAD), "{charged:?}");
    let stop_all = |world: &mut World| {
        world.stores().into_iter().for_each(|store| world.stop(store));
        world.run_for(Duration::from_secs(10));
    };
    assert_eq!(failed_after(stop_all), (false, vec![]));
}

#[test]
fn a_write_that_reaches_the_disk_long_after_its_refusal_is_charged() {
    let hang = |world: &mut World| (0..3).for_each(|store| world.hang_disk(Node(store), true));
    let (is_kept, charged) = failed_after(hang);
    assert!(is_kept && charged.iter().all(|it| *it > PAYLOAD), "{charged:?}");
}
