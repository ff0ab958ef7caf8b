//! `tail` while keepers are away.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use super::{Network, Process, at, succeed};

fn five_stores_with(texts: &[&str]) -> Network {
    let mut network = Network::running();
    (3..5).for_each(|n| network.add_store(n));
    (0..5).for_each(|n| network.await_stores(n, 5));
    (0..5).for_each(|n| network.await_ready(n));
    texts.iter().for_each(|text| _ = network.ok(&at(0, &format!("publish t {text}"))));
    network
}

#[test]
fn tail_starts_while_two_of_five_keepers_are_down() {
    let mut network = five_stores_with(&["first"]);
    network.running.retain(|n, _| *n < 3);
    network.await_output(&at(0, "tail t --count 0"), |it| it.contains("first"));
}

#[test]
fn tail_prints_no_old_message_as_new_after_a_short_outage() {
    let network = five_stores_with(&["older", "old"]);
    let signal = |name: &str| {
        let ids = (1..5).map(|n| network.running[&n].0.id().to_string());
        succeed(Command::new("kill").arg(name).args(ids));
    };
    signal("-STOP");
    let mut tail = network.command(&at(0, "tail t -n 1 --count 1"));
    let mut tail = Process(tail.stdout(Stdio::piped()).spawn().unwrap());
    std::thread::sleep(Duration::from_secs(7));
    signal("-CONT");
    let mut lines = BufReader::new(tail.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().ends_with("  old"));
    network.await_output(&at(0, "publish t new"), |_| true);
    assert!(lines.next().unwrap().ends_with("  new"));
}
