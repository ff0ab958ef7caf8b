//! `tail` while keepers are away.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use super::{Network, Process, at, config, succeed};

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
fn tail_prints_nothing_older_after_the_latest_of_a_partial_page() {
    let (mut network, far) = (five_stores_with(&["0"]), 5);
    network.join(far, "op1.json");
    let slow = network.read(&config(far)) + "\n[impairment]\nrtt = '600ms'\n";
    std::fs::write(network.path(&config(far)), slow).unwrap();
    network.start(far);
    network.await_output(&at(far, "history t"), |it| it.ends_with("  0\n"));
    network.running.retain(|n, _| !(3..5).contains(n));
    let done = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| {
            for n in (1..).take_while(|_| !done.load(Ordering::Relaxed)) {
                network.await_output(&at(0, &format!("publish t {n}")), |_| true);
            }
        });
        let output = network.command(&at(far, "tail t -n 1 --count 5")).output();
        done.store(true, Ordering::Relaxed);
        output.unwrap()
    });
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    let numbers: Vec<u32> =
        lines.map(|it| it.rsplit(' ').next().unwrap().parse().unwrap()).collect();
    assert_eq!(numbers.len(), 6, "{output:?}");
    assert!(numbers.iter().all(|n| *n >= numbers[0]), "{numbers:?}");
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
