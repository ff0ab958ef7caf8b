//! A network begins once, whatever its nodes lose later.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use super::{Network, at, config, succeed};

impl Network {
    pub fn await_stores(&self, n: usize, stores: usize) {
        let known = format!(r#""stores":{stores},"#);
        self.await_output(&at(n, "status --json"), |it| it.contains(&known));
    }

    fn stop(&mut self, n: usize) {
        let mut node = self.running.remove(&n).unwrap();
        succeed(Command::new("kill").arg(node.0.id().to_string()));
        node.0.wait().unwrap();
    }

    /// Its memory is lost, and its founding names another boot than this one.
    fn reboot_the_first_node(&self) {
        let founding = self.path("n0/data/founding");
        let own = format!("ledgerpost-founded-{}-", founding.metadata().unwrap().ino());
        let memory = fs::read_dir("/dev/shm").unwrap().flatten();
        let notes = memory.filter(|it| it.file_name().to_string_lossy().starts_with(&own));
        notes.for_each(|it| fs::remove_file(it.path()).unwrap());
        let mut body = fs::read(&founding).unwrap().split_off(blake3::OUT_LEN);
        assert!(body.ends_with(&fs::read("/proc/sys/kernel/random/boot_id").unwrap()));
        *body.last_mut().unwrap() = b'0';
        fs::write(founding, [blake3::hash(&body).as_bytes(), &body[..]].concat()).unwrap();
    }

    fn empty(&self, n: usize) {
        fs::remove_dir_all(self.path(&format!("n{n}/data"))).unwrap();
    }
}

#[test]
fn an_emptied_first_store_and_two_newcomers_are_no_network() {
    let mut network = Network::running();
    network.ok(&at(1, "publish t first"));
    network.running.clear();
    network.empty(0);
    // It may have been killed before it wrote the file.
    _ = fs::remove_file(network.path("n0/known-stores"));
    network.start(0);
    (3..5).for_each(|n| network.add_store(n));
    for n in [0, 3, 4] {
        network.await_output(&at(n, "status"), |it| it.contains("has met the network"));
    }
    network.refused(&at(0, "doctor"), "add a running node");
    network.refused(&at(3, "history t"), "no link to the rest of the network");
    network.refused(&at(3, "history t"), "add --partial");

    (1..3).for_each(|n| network.start(n));
    (0..5).for_each(|n| network.await_stores(n, 5));
    network.await_output(&at(3, "history t"), |it| it.contains("first"));
}

/// The first node is lost, and restored from what `copy` made of it once `early` stores had run.
/// With `after_reboot`, the machine has restarted too.
fn restore_the_first_node(early: usize, copy: &str, after_reboot: bool) {
    let mut network = Network::found();
    network.join(0, &format!("founder.json --address {} --store 50MB", network.address(0)));
    if early > 0 {
        network.start(0);
        (1..early).for_each(|n| network.add_store(n));
        (0..early).for_each(|n| network.await_stores(n, early));
        network.stop(0);
    }
    succeed(Command::new("cp").args([copy, "n0", "backup"]).current_dir(&network.folder));
    network.start(0);
    (early.max(1)..3).for_each(|n| network.add_store(n));
    (0..3).for_each(|n| network.await_ready(n));
    network.ok(&at(1, "publish t first"));

    network.running.clear();
    fs::remove_dir_all(network.path("n0")).unwrap();
    fs::rename(network.path("backup"), network.path("n0")).unwrap();
    if after_reboot {
        network.reboot_the_first_node();
    }
    network.start(0);
    (3..5).for_each(|n| network.add_store(n));
    let (waits, knows_none) = ("has met the network", r#""stores":0,"#);
    for n in [0, 3, 4] {
        let is_settled = |it: &str| it.contains(waits) || !it.contains(knows_none);
        let status = network.await_output(&at(n, "status --json"), is_settled);
        assert!(status.contains(waits), "it has begun a second network");
    }
    (1..3).for_each(|n| network.start(n));
    network.await_output(&at(3, "history t"), |it| it.contains("first"));
}

#[test]
fn a_backup_from_before_the_first_node_ran_begins_no_second_network() {
    restore_the_first_node(0, "-a", false);
}

#[test]
fn a_backup_from_when_there_were_two_stores_begins_no_second_network() {
    restore_the_first_node(2, "-a", false);
}

/// Links stand for a snapshot of the disk: the files are the very ones that `join` wrote.
#[test]
fn a_disk_that_is_rolled_back_to_before_the_first_start_begins_no_second_network() {
    restore_the_first_node(0, "-al", false);
}

/// Its disk and its memory are those of a first start.
#[test]
fn a_snapshot_after_a_reboot_begins_no_second_network() {
    restore_the_first_node(0, "-al", true);
}

#[test]
fn after_a_reboot_with_two_stores_the_first_node_begins_at_its_operators_word() {
    let mut network = Network::found();
    (0..2).for_each(|n| network.add_store(n));
    (0..2).for_each(|n| network.await_stores(n, 2));
    network.running.clear();
    network.reboot_the_first_node();
    network.start(0);
    network.await_output(&at(0, "status"), |it| it.contains("`ledgerpost begin`"));
    network.refused(&at(1, "begin"), "not the first node");
    network.ok(&at(0, "begin"));
    network.stop(0);
    (0..2).for_each(|n| network.start(n));
    network.add_store(2);
    (0..3).for_each(|n| network.await_ready(n));
    network.stop(0);
    network.refused(&at(0, "begin"), "must not begin twice");
}

#[test]
fn a_backup_of_the_founders_files_sets_up_no_second_first_node() {
    let network = Network::found();
    let join = |n| at(n, &format!("join founder.json --address {}", network.address(0)));
    fs::copy(network.path("first-node.json"), network.path("backup")).unwrap();
    assert!(network.ok(&join(0)).contains("first node"));
    fs::rename(network.path("backup"), network.path("first-node.json")).unwrap();
    network.refused(&join(1), "first-node.json is a copy");
    assert!(network.ok(&(join(1) + " --first")).contains("first node"));
}

#[test]
fn stores_on_folders_from_when_they_were_all_know_of_the_others() {
    let mut network = Network::running();
    network.running.clear();
    for n in 0..3 {
        let copy = ["-r", &format!("n{n}/data"), &format!("old{n}")];
        succeed(Command::new("cp").args(copy).current_dir(&network.folder));
        network.start(n);
    }
    (3..6).for_each(|n| network.add_store(n));
    (0..6).for_each(|n| network.await_stores(n, 6));
    (0..3).for_each(|n| network.stop(n));
    network.running.clear();

    for n in 0..3 {
        network.empty(n);
        fs::rename(network.path(&format!("old{n}")), network.path(&format!("n{n}/data"))).unwrap();
        network.start(n);
    }
    (0..3).for_each(|n| network.await_stores(n, 6));
}

#[test]
fn only_one_node_is_ever_set_up_as_the_first() {
    let network = Network::found();
    let join = |n: usize, address: usize, more: &str| {
        let (config, address) = (config(n), network.address(address));
        let said =
            network.ok(&format!("join founder.json --config {config} --address {address}{more}"));
        let has_directory = network.path(&format!("n{n}/data/founding")).exists();
        assert_eq!(said.contains("first node"), has_directory);
        has_directory
    };
    fs::copy(network.path("founder.json"), network.path("backup")).unwrap();
    assert!(!join(0, 1, ""), "it is not at the network's address");
    assert!(join(1, 0, ""));
    fs::copy(network.path("backup"), network.path("founder.json")).unwrap();
    assert!(!join(2, 0, ""), "it replaces the first node");
    assert!(join(3, 0, " --first"));
}

#[test]
fn health_names_a_bootstrap_node_whose_release_cannot_link() {
    let mut network = Network::found();
    let old = std::net::UdpSocket::bind(network.address(0)).unwrap();
    old.set_read_timeout(Some(super::PATIENCE)).unwrap();
    network.add_store(1);
    let mut call = [0; 2000];
    let (_, caller) = old.recv_from(&mut call).unwrap();
    old.send_to(&[&[0xc0, 0, 0, 0, 0, 0], &call[5..10], b"LP\0\x03"].concat(), caller).unwrap();
    let named = format!("{} runs but speaks link protocol 3, of release 0.2.0", network.address(0));
    network.await_output(&at(1, "status --json"), |it| it.contains(&named));
}
