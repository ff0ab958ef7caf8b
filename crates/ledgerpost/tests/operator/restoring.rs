//! Revocations outlast the machine that made them.

use std::fs;
use std::process::Command;
use std::time::Duration;

use super::{Network, at, config, succeed};

#[test]
fn a_backup_on_a_new_machine_revives_no_token_though_a_retention_has_passed() {
    let mut network = Network::running();
    fs::write(network.path("eve.token"), network.ok(&at(1, "user add eve"))).unwrap();
    fs::copy(network.path("n1/admin.token"), network.path("old.token")).unwrap();
    network.running.clear();
    (0..3).for_each(|n| network.edit(&config(n), "[store]", "[store]\nretention = '20s'"));
    succeed(Command::new("cp").args(["-a", "n1", "n3"]).current_dir(&network.folder));

    fs::remove_file(network.path("n1/admin.token")).unwrap();
    (0..3).for_each(|n| network.start(n));
    (0..3).for_each(|n| network.await_ready(n));
    network.ok(&at(1, "user revoke eve"));
    network.await_output(&at(1, "status --json"), |it| it.contains(r#""revocations_owed":false"#));
    std::thread::sleep(Duration::from_secs(1));
    network.ok(&at(0, "publish t later"));
    network.await_output(&at(0, "history t"), |it| !it.contains("later"));

    network.running.remove(&1);
    network.start(3);
    network.await_ready(3);
    for token in ["eve.token", "old.token"] {
        network.refused(&at(3, &format!("publish t again --token-file {token}")), "revoked");
    }
    assert_eq!(network.json(3, "user list")[0]["users"], serde_json::json!([]));
}
