//! What a retried publish costs its operator at each store.

use std::time::Duration;

use base::Topic;
use mesh::{Command, Reply};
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
    let operator = world.setup(user).credential.as_ref().unwrap().lineage().operator;
    let running = world.stores().into_iter().filter(|it| Some(*it) != dead);
    let ask = |store| {
        let call = world.command(store, Command::Operators);
        let Reply::Operators(all) = world.wait(call) else { panic!() };
        all.operators.iter().find(|it| it.id == operator).map_or(0, |it| it.disk.used)
    };
    running.map(ask).collect()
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
