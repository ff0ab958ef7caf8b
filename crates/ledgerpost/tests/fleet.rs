//! `fleet` as its users run it, with two machines that are both this one.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use lab::cluster::{Claim, Manifest};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/harborline-far.toml");
const SIZE: &str = "--nodes 26 --rate 20 --duration-s 2";

fn fleet(dir: &Path, command: &str, flags: &str) -> Child {
    let mut fleet = Command::new(env!("CARGO_BIN_EXE_ledgerpost"));
    fleet.args(["fleet", command, WORKLOAD]).args(SIZE.split(' ')).args(flags.split(' '));
    fleet.current_dir(dir).stdout(Stdio::piped()).spawn().unwrap()
}

fn stdout(child: Child) -> Vec<u8> {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    output.stdout
}

/// Gets SIGTERM when dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn two_machines_check_each_others_messages_and_make_one_report() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    // Each claim is one block of consecutive ports.
    let claims = [0, 1].map(|_| Claim::fresh(13).unwrap());
    let hosts: String =
        claims.iter().map(|(_, ports)| format!("127.0.0.1:{}\n", ports[0])).collect();
    std::fs::write(dir.join("hosts"), hosts).unwrap();
    let share = |index| format!("--hosts hosts --index {index} --dir m{index}");

    let _machines = [0, 1].map(|index| Running(fleet(dir, "up", &share(index))));
    let began = Instant::now();
    while ["m0", "m1"].iter().any(|machine| Manifest::load(&dir.join(machine)).is_err()) {
        assert!(began.elapsed() < Duration::from_secs(90), "the nodes never became ready");
        std::thread::sleep(Duration::from_millis(100));
    }
    let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    let drivers = [0, 1].map(|index| {
        fleet(dir, "drive", &format!("{} --at {at} --heal-at {}", share(index), at + 2))
    });
    for (index, driver) in drivers.into_iter().enumerate() {
        std::fs::write(dir.join(format!("part{index}")), stdout(driver)).unwrap();
    }

    let merge =
        |parts| serde_json::from_slice::<Value>(&stdout(fleet(dir, "merge", parts))).unwrap();
    let (whole, half) = (merge("--json part0 part1"), merge("--json part0"));
    assert_eq!(whole["machines"], 2.0);
    assert_eq!([&whole["parts_missing"], &half["parts_missing"]], [0.0, 1.0]);
    assert_eq!(whole["publishes"]["acknowledged"], whole["publishes"]["offered"]);
    let count = |report: &Value, group: &str, field: &str| report[group][field].as_u64().unwrap();
    assert!(count(&whole, "publishes", "offered") > count(&half, "publishes", "offered"));
    assert!(count(&half, "deliveries", "arrived") > 0);
    assert_eq!(whole["unobserved"], serde_json::json!({}));
    let notes = whole["notes"].to_string();
    assert!(
        notes.contains("last answer: half the machines") && notes.contains("by 2 s"),
        "{notes}"
    );
}
