//! Storage that all stores share fails for a while, and harms no byte.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::{Network, PATIENCE, Process, at, succeed};

/// Three stores under `failing_disk.c`.
struct Stores {
    network: Network,
    fault: File,
}

impl Stores {
    fn new() -> Self {
        let network = Network::running();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operator/failing_disk.c");
        let mut build = Command::new("cc");
        succeed(build.args(["-shared", "-fPIC", source, "-o"]).arg(network.path("disk.so")));
        let mut stores = Self { fault: File::create(network.path("fault")).unwrap(), network };
        stores.mend();
        stores
    }

    fn fail(&self, call: &str, part: &str) {
        self.fault.write_all_at(format!("{call:\0<64}{part:\0<64}").as_bytes(), 0).unwrap();
    }

    fn start(&mut self, n: usize) {
        let mut node = self.network.command(&at(n, "node --log=error"));
        node.env("LD_PRELOAD", self.network.path("disk.so"));
        node.env("FAULT", self.network.path("fault"));
        self.network.running.insert(n, Process(node.spawn().unwrap()));
    }

    fn restart(&mut self) {
        self.stop();
        (0..3).for_each(|n| self.start(n));
        (0..3).for_each(|n| self.await_start_or_exit(n));
    }

    fn await_start_or_exit(&mut self, n: usize) {
        let (network, started) = (&mut self.network, Instant::now());
        while TcpStream::connect(network.address(n)).is_err()
            && network.running.get_mut(&n).unwrap().0.try_wait().unwrap().is_none()
        {
            assert!(started.elapsed() < PATIENCE);
            sleep(Duration::from_millis(20));
        }
    }

    fn stop(&mut self) {
        for Process(node) in self.network.running.values_mut() {
            if node.try_wait().unwrap().is_none() {
                succeed(Command::new("kill").arg(node.id().to_string()));
            }
        }
        self.network.running.values_mut().for_each(|node| _ = node.0.wait().unwrap());
    }

    fn mend(&mut self) {
        self.fail("none", "");
        self.restart();
        (0..3).for_each(|n| self.network.await_ready(n));
    }

    /// The id of the message with this idempotency key.
    fn publish(&self, key: usize) -> Value {
        let (token, started) = (self.network.read("n0/admin.token"), Instant::now());
        loop {
            let mut stream = TcpStream::connect(self.network.address(0)).unwrap();
            let head = format!("Authorization: Bearer {}\r\nIdempotency-Key: {key}", token.trim());
            let request = format!(
                "POST /v1/topics/t/messages HTTP/1.0\r\n{head}\r\nContent-Length: 1\r\n\r\nx"
            );
            stream.write_all(request.as_bytes()).unwrap();
            let mut answer = String::new();
            stream.read_to_string(&mut answer).unwrap();
            let body: Value =
                serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
            if answer.starts_with("HTTP/1.0 20") {
                return body["id"].clone();
            }
            assert!(started.elapsed() < PATIENCE, "{answer}");
            sleep(Duration::from_millis(100));
        }
    }

    /// Sums that only grow: the first store's signed balances, and its users' usage at its last stop.
    fn totals(&self) -> BTreeMap<String, u64> {
        let peers = self.network.json(0, "peers").remove(0);
        let signed = |peer: &Value| (peer["id"].to_string(), sum(&peer["checkpoint"]["owed"]));
        let usage = self.network.read("n0/data/usage.json");
        let usage = sum(&serde_json::from_str(usage.lines().next().unwrap()).unwrap());
        peers["peers"]
            .as_array()
            .unwrap()
            .iter()
            .map(signed)
            .chain([("usage".into(), usage)])
            .collect()
    }
}

fn sum(value: &Value) -> u64 {
    match value {
        Value::Array(items) => items.iter().map(sum).sum(),
        Value::Object(fields) => fields.values().map(sum).sum(),
        other => other.as_u64().unwrap_or(0),
    }
}

/// Each fault meets running stores, and then their starts.
fn nothing_is_lost_to(faults: &[(&str, &str)]) {
    let mut stores = Stores::new();
    let mut sent = Vec::from_iter((0..20).map(|key| stores.publish(key)));
    stores.network.await_output(&at(0, "peers --json"), |it| it.contains(r#""owed":{"#));
    stores.mend();
    for &(call, part) in faults {
        sent.push(stores.publish(sent.len()));
        let before = stores.totals();
        stores.fail(call, part);
        // The log's first round of upkeep reads all of it.
        sleep(Duration::from_millis(1500));
        stores.restart();
        sleep(Duration::from_millis(1500));
        stores.mend();

        let case = format!("{call} of {part}");
        let history = stores.network.await_output(&at(1, "history t --all --json"), |_| true);
        let ids = history.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()["id"].take());
        assert_eq!(Vec::from_iter(ids), sent, "{case}");
        assert_eq!(stores.publish(0), sent[0], "{case}");
        let after = stores.totals();
        assert!(before.iter().all(|(of, total)| after.get(of) >= Some(total)), "{case}");
        assert!(!fs::exists(stores.network.path("n0/data/state.damaged")).unwrap(), "{case}");
    }
}

#[test]
fn reads_of_each_file_fail_for_a_while_and_nothing_is_lost() {
    let files = ["state.redb", ".log", ".manifest", "usage", "idempotency", "known-stores"];
    nothing_is_lost_to(&files.map(|part| ("read", part)));
}

#[test]
fn each_other_kind_of_call_fails_for_a_while_and_nothing_is_lost() {
    let calls = ["open", "stat", "list", "write", "truncate", "sync", "rename", "remove"];
    nothing_is_lost_to(
        &[&[("stat", "state.redb")], &calls.map(|call| (call, "/data/"))[..]].concat(),
    );
}

#[test]
fn a_store_replaces_what_it_can_never_read_with_its_fellows_copies() {
    let mut stores = Stores::new();
    fs::write(stores.network.path("large"), [0xff; 64 << 10]).unwrap();
    for topic in 0..60 {
        let large = File::open(stores.network.path("large")).unwrap();
        succeed(stores.network.command(&at(0, &format!("publish t{topic}"))).stdin(large));
    }
    stores.mend();
    // A segment may be closed before it is full.
    let files =
        fs::read_dir(stores.network.path("n0/data/log")).unwrap().map(|it| it.unwrap().path());
    let indexes = files.filter(|it| it.extension().is_some_and(|it| it == "index"));
    let closed =
        indexes.map(|it| it.with_extension("log")).map(|it| (it.metadata().unwrap().len(), it));
    let (len, segment) = closed.max().unwrap();
    let held = stores.network.ok("inspect messages n0/data");
    stores.fail("read", segment.file_name().unwrap().to_str().unwrap());
    stores.restart();
    stores.network.await_output(&at(0, "status --json"), |status| {
        let store = &serde_json::from_str::<Value>(status).unwrap()["store"];
        assert_eq!(store["log"]["damage"], 0);
        store["replica"]["copied_messages"].as_u64() >= Some(len >> 16)
            && store["log"]["unreadable"] == 0
    });
    stores.stop();
    fs::remove_file(segment).unwrap();
    let left = stores.network.ok("inspect messages n0/data");
    assert!(len >> 16 > 0 && held.lines().all(|id| left.contains(id)));
}

#[test]
fn stores_that_all_lack_a_segment_refuse_pages_until_it_is_given_up() {
    let mut stores = Stores::new();
    stores.publish(0);
    stores.stop();
    succeed(
        Command::new("sh").args(["-c", "rm n?/data/log/*.log"]).current_dir(&stores.network.folder),
    );
    stores.restart();
    let network = &stores.network;
    let asks =
        |n| network.await_output(&at(n, "status --json"), |it| it.contains("refusing reads"));
    let statuses = [0, 1, 2].map(|n| serde_json::from_str::<Value>(&asks(n)).unwrap());
    network.refused(&at(0, "history t"), "give-up");
    for (n, status) in statuses.iter().enumerate() {
        network.ok(&at(n, &format!("give-up {}", status["id"].as_str().unwrap())));
    }
    network.await_output(&at(0, "history t --json"), str::is_empty);
}

#[test]
fn a_bad_sector_under_a_last_copy_keeps_no_other_message_from_being_copied() {
    let mut stores = Stores::new();
    fs::write(stores.network.path("large"), [0xff; 30_000]).unwrap();
    let sent = Vec::from_iter((0..30).map(|_| {
        let large = File::open(stores.network.path("large")).unwrap();
        let said = succeed(stores.network.command(&at(0, "publish t --json")).stdin(large));
        serde_json::from_str::<Value>(&said).unwrap()["id"].as_str().unwrap().to_owned()
    }));
    stores.stop();
    (1..3).for_each(|n| fs::remove_dir_all(stores.network.path(&format!("n{n}/data"))).unwrap());
    // A read that must not wait goes round the fault, but tmpfs takes no such reads.
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let log = stores.network.path("n0/data/log");
    succeed(Command::new("mv").arg(&log).arg(memory.path()));
    std::os::unix::fs::symlink(memory.path().join("log"), log).unwrap();
    // A start reads all of the last segment, so the sector goes bad after it.
    stores.start(0);
    stores.network.await_output(&at(0, "status"), |_| true);
    // There may be several segments, and only one is to have a bad sector.
    let files = fs::read_dir(memory.path().join("log")).unwrap().map(|it| it.unwrap().path());
    let segment = files.max_by_key(|it| it.metadata().map_or(0, |it| it.len())).unwrap();
    stores.fail("sector", segment.to_str().unwrap());
    (1..3).for_each(|n| stores.start(n));
    let lacking = |held: &str| sent.iter().filter(|id| !held.contains(*id)).count();
    for n in 1..3 {
        let inspect = format!("inspect messages n{n}/data");
        stores.network.await_output(&inspect, |held| lacking(held) <= 1);
        let is_ready = stores.network.json(n, "status")[0]["not_ready"].is_null();
        assert!(!is_ready || lacking(&stores.network.ok(&inspect)) == 0);
    }
    stores.stop();
}
