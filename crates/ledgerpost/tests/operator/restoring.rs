//! What old disks may bring back, and what they may not.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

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
    // Its files may be older than the new retention.
    network.ok(&at(1, "user confirm"));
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

#[test]
fn an_import_brings_in_what_only_a_stopped_stores_folder_holds() {
    let mut network = Network::running();
    let copy = |network: &Network, from: &str, to: &str| {
        _ = fs::remove_dir_all(network.path(to));
        succeed(Command::new("cp").args(["-a", from, to]).current_dir(&network.folder));
    };
    let publish_and_stop = |network: &mut Network, text: &str| {
        (0..3).for_each(|n| network.await_ready(n));
        network.ok(&at(1, &format!("publish t {text}")));
        network.running.clear();
    };
    publish_and_stop(&mut network, "first");
    (0..3).for_each(|n| copy(&network, &format!("n{n}/data"), &format!("old{n}")));
    (0..3).for_each(|n| network.start(n));
    publish_and_stop(&mut network, "second");
    copy(&network, "n0/data", "kept");
    (0..3).for_each(|n| copy(&network, &format!("old{n}"), &format!("n{n}/data")));
    (0..3).for_each(|n| network.start(n));
    (0..3).for_each(|n| network.await_ready(n));
    assert_eq!(network.json(2, "history t").len(), 1);

    for is_repeat in [false, true] {
        let said = network.ok(&at(2, "import kept"));
        assert_eq!(said.contains("; 0 were added"), is_repeat, "{said}");
        assert_eq!(network.json(0, "history t").len(), 2);
    }
    copy(&network, "kept", "short");
    succeed(
        Command::new("sh")
            .args(["-c", "truncate -s 9 short/log/*.log"])
            .current_dir(&network.folder),
    );
    network.refused(&at(2, "import short"), "Keep the folder");
    network.refused(&at(2, "import n0"), "give a store's data folder");
    fs::write(network.path("kept/network"), "0".repeat(64)).unwrap();
    network.refused(&at(2, "import kept"), "another network");
}

#[test]
fn only_a_store_that_is_not_running_is_marked_and_its_next_start_uses_the_marker_up() {
    let mut network = Network::running();
    network.refused(&at(0, "mark-stopped"), "stop it first");
    network.running.remove(&0);
    let marker = network.path("n0/data/stopped");
    assert!(!marker.exists());
    assert!(network.ok(&at(0, "mark-stopped")).starts_with("Marked") && marker.exists());
    network.start(0);
    network.await_ready(0);
    assert!(!marker.exists());
}

#[test]
fn a_start_that_fails_uses_no_marker_up() {
    let mut network = Network::running();
    network.running.remove(&0);
    network.ok(&at(0, "mark-stopped"));
    let _other = std::net::TcpListener::bind(network.address(0)).unwrap();
    network.refused(&at(0, "node"), "cannot start the API");
    assert!(network.path("n0/data/stopped").exists());
}

/// Needs libfaketime (Debian's `faketime`).
fn faketime() -> String {
    let library =
        format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    assert!(fs::exists(&library).unwrap(), "{library} is not installed");
    library
}

#[test]
fn an_import_ends_though_keepers_take_its_messages_for_expired() {
    let mut network = Network::running();
    let text = "x".repeat(20_000);
    (0..9).for_each(|_| _ = network.ok(&at(1, &format!("publish t {text}"))));
    network.running.clear();
    succeed(Command::new("cp").args(["-a", "n2/data", "kept"]).current_dir(&network.folder));
    (0..3).for_each(|n| network.edit(&config(n), "[store]", "[store]\nretention = '5s'"));
    (0..3).for_each(|n| network.start(n));
    (0..3).for_each(|n| network.await_ready(n));
    network.await_output(&at(2, "history t --json"), str::is_empty);

    let mut import = network.command(&at(2, "import kept"));
    import.env("LD_PRELOAD", faketime());
    import.envs([("FAKETIME", "-1d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
    let (mut import, started) = (super::Process(import.spawn().unwrap()), Instant::now());
    while import.0.try_wait().unwrap().is_none() {
        assert!(started.elapsed() < super::PATIENCE, "the import does not end");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(import.0.wait().unwrap().success());
}

#[test]
fn an_import_takes_no_message_for_expired_by_its_own_machines_clock() {
    let library = faketime();
    let ahead =
        [("LD_PRELOAD", &*library), ("FAKETIME", "+40d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    let mut network = Network::running();
    network.ok(&at(1, "publish t first"));
    network.running.remove(&2);
    succeed(Command::new("cp").args(["-a", "n2/data", "kept"]).current_dir(&network.folder));
    let node = network.command(&at(2, "node --log=error")).envs(ahead).spawn().unwrap();
    network.running.insert(2, super::Process(node));
    network.await_output(&at(2, "status --json"), |it| it.contains(r#""neighbours":2,"#));
    let output = network.command(&at(2, "import kept")).envs(ahead).output().unwrap();
    let (said, count) = (
        String::from_utf8_lossy(&output.stdout),
        network.ok("inspect messages kept").lines().count(),
    );
    assert!(!output.status.success() || said.contains(&format!("all {count} ")), "{said}");
}

#[test]
fn a_restored_invitation_knows_later_invitees_by_their_stores() {
    let mut network = Network::running();
    let backup = network.read("founder.json");
    network.add_store(3);
    network.await_ready(3);
    fs::write(network.path("founder.json"), backup).unwrap();
    fs::remove_dir_all(network.path("founder.json.uses")).unwrap();
    // The node notes its stores only now and then.
    network.await_output(&at(3, "status"), |_| {
        let said = network.command(&at(3, "revoke op3 --from founder.json")).output().unwrap();
        str::from_utf8(&said.stderr).unwrap().contains("unnamed-")
    });
    network.ok(&at(3, "invite op4 --from founder.json"));
    network.join_as_store(4, "op4.json");
    network.await_ready(4);
    let own: serde_json::Value = serde_json::from_str(&network.read("founder.json")).unwrap();
    let mut names = own["invitees"].as_object().unwrap().keys();
    let name = names.find(|it| it.starts_with("unnamed-")).unwrap();
    network.await_output(&at(0, &format!("revoke {name} --from founder.json")), |_| true);
    network.await_output(&at(3, "status --json"), |it| it.contains(r#""handed_over":true"#));
}

#[test]
fn an_invitation_that_is_restored_in_place_knows_all_later_invitees() {
    let network = Network::found();
    let backup = network.read("founder.json");
    network.ok("invite ada --from founder.json");
    fs::write(network.path("founder.json"), backup).unwrap();
    network.refused("invite ada --from founder.json --out again.json", "you invited ada before");
    network.ok("invite eve --from founder.json");
    let own: serde_json::Value = serde_json::from_str(&network.read("founder.json")).unwrap();
    let serials = |name: &str| &own["invitees"][name]["links"][0]["grant"]["nodes"];
    assert_eq!(serials("eve")["end"].as_u64().unwrap(), serials("ada")["start"]);
}

#[test]
fn an_invitation_that_cannot_be_written_uses_nothing_up() {
    let network = Network::found();
    let before = network.read("founder.json");
    // Even root can make no temporary file there, as the path would be too long.
    let room = 4088 - network.folder.path().as_os_str().len();
    let folder = network.path(&format!("{:a<99}/", "").repeat(50)[..room]);
    fs::create_dir_all(&folder).unwrap();
    let invite = format!("invite ada --from founder.json --out {}", folder.join("f").display());
    network.refused(&invite, "cannot write");
    assert_eq!(network.read("founder.json"), before);
}

#[test]
fn a_used_invitation_gives_out_no_serial_until_its_notes_are_back() {
    let network = Network::found();
    network.ok("invite ada --from founder.json");
    let backup = network.read("founder.json");
    network.ok("invite bob --from founder.json");
    fs::write(network.path("founder.json"), backup).unwrap();
    fs::rename(network.path("founder.json.uses"), network.path("away")).unwrap();
    for command in
        ["invite eve --from founder.json", "join founder.json", "revoke bob --from founder.json"]
    {
        network.refused(command, "Put the folder");
    }
    fs::rename(network.path("away"), network.path("founder.json.uses")).unwrap();
    network.ok("invite eve --from founder.json");
    let own: serde_json::Value = serde_json::from_str(&network.read("founder.json")).unwrap();
    let serials = |name: &str| &own["invitees"][name]["links"][0]["grant"]["nodes"];
    assert_eq!(serials("eve")["end"], serials("bob")["start"]);
}
