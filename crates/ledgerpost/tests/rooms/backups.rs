//! Copies of the files beside the config, and their restores.

use std::fs;
use std::path::PathBuf;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use client::Code;
use serde_json::json;

use crate::receiver::{LOOPBACK, Receiver};
use crate::support::*;

async fn people(node: &lab::cluster::Member, name: &str, count: usize) -> Vec<(Person, String)> {
    let mut people = Vec::new();
    for number in 0..count {
        let person = Person::new(node, &format!("{name}{number}")).await;
        people.push((person.clone(), person.id().await));
    }
    people
}

#[tokio::test]
async fn a_backup_of_a_busy_nodes_accounts_restores_each_that_it_had() {
    let (mut cluster, dir) = network(&[]).await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let (old, backup) = (people(&node, "old", 40).await, dir.path().join("backup"));
    let mut command = tokio::process::Command::new(BINARY);
    let copy = command.arg("backup").arg(&backup).arg("--config").arg(&node.config).status();
    assert!(tokio::join!(people(&node, "new", 40), copy).1.unwrap().success());
    cluster.kill(RELAYS[0]);
    for name in ["users.db", "accounts.db"] {
        fs::copy(backup.join(name), node.config.with_file_name(name)).unwrap();
    }
    let count = rusqlite::Connection::open(backup.join("accounts.db")).unwrap();
    assert!(
        count
            .query_row("SELECT count(*) >= 40 FROM owners", [], |row| row.get::<_, bool>(0))
            .unwrap()
    );
    cluster.restart(RELAYS[0]).unwrap();
    for (person, id) in old {
        assert_eq!(person.id().await, id);
    }
}

#[tokio::test]
async fn links_that_were_closed_while_the_accounts_were_missing_stay_closed() {
    let (mut cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let form =
        json!({ "code": admin.call("sign_up_link", json!({})).await["code"], "name": "Eve" });
    let [file, aside] = ["accounts.db", "aside"].map(|it| admin.node.config.with_file_name(it));
    let mut restart = |from, to| {
        cluster.kill(RELAYS[0]);
        fs::rename(from, to).unwrap();
        cluster.restart(RELAYS[0]).unwrap();
    };
    restart(&file, &aside);
    admin.call("close_sign_ups", json!({})).await;
    restart(&aside, &file);
    assert_eq!(admin.refusal("sign_up", form).await, Some(Code::Forbidden));
}

#[tokio::test]
async fn one_start_without_the_users_ends_no_webhook() {
    let (mut cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let (mut hook, admin) = (Receiver::webhook(&bob).await, Person::admin(&bob.node));
    let [file, aside] = ["users.db", "aside"].map(|it| bob.node.config.with_file_name(it));
    for (from, to) in [(&file, &aside), (&aside, &file)] {
        cluster.kill(RELAYS[1]);
        fs::rename(from, to).unwrap();
        cluster.restart(RELAYS[1]).unwrap();
        admin.me().await;
    }
    assert_eq!(
        each(&bob.call("subscriptions", json!({})).await["subscriptions"], "url"),
        [&*hook.url]
    );
    ada.say(&room, "back").await;
    bob.sees(&room, &["back"]).await;
    ada.say(&room, "@bob hello").await;
    hook.gets(&["@bob hello"]).await;
}

#[tokio::test]
async fn no_restore_revives_a_removed_webhook_and_the_key_alone_brings_back_all_else() {
    let (mut cluster, dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let removed = Receiver::webhook(&bob).await;
    let (backup, home) = (dir.path().join("backup"), bob.node.config.parent().unwrap());
    let mut command = std::process::Command::new(BINARY);
    assert!(
        command
            .arg("backup")
            .arg(&backup)
            .arg("--config")
            .arg(&bob.node.config)
            .status()
            .unwrap()
            .success()
    );
    let mut all = bob.call("subscriptions", json!({})).await;
    let (id, push_key) = (bob.id().await, bob.call("push_key", json!({})).await);
    let mut kept = Receiver::webhook(&bob).await;
    bob.call("remove_subscription", json!({ "id": all["subscriptions"][0]["id"].take() })).await;
    assert_ne!(removed.url, kept.url);

    let mut texts = Vec::new();
    for restores in [true, false] {
        cluster.wipe(RELAYS[1]).unwrap();
        for name in ["users.db", "accounts.db"] {
            fs::remove_file(home.join(name)).unwrap();
            restores.then(|| fs::copy(backup.join(name), home.join(name)).unwrap());
        }
        cluster.restart(RELAYS[1]).unwrap();
        assert_eq!(
            (bob.id().await, bob.call("push_key", json!({})).await),
            (id.clone(), push_key.clone())
        );
        assert_eq!(
            each(&bob.call("subscriptions", json!({})).await["subscriptions"], "url"),
            [&*kept.url]
        );
        assert_eq!(bob.texts(&room).await, texts);
        texts.push(if restores { "@bob one" } else { "@bob two" });
        ada.say(&room, texts.last().unwrap()).await;
        kept.gets(&texts[texts.len() - 1..]).await;
    }
}

#[tokio::test]
async fn no_file_keeps_the_key_of_an_account_that_has_moved_and_no_restore_brings_it_back() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let (id, export) = (bob.id().await, bob.call("export", json!({})).await);
    let bytes = BASE64.decode(text(&export["account"]).strip_prefix("account1.").unwrap()).unwrap();
    let (_, account): (base::NetworkId, rooms::Account) =
        base::codec::decode_prefix(&bytes).unwrap().0;
    let has_key = |file: &PathBuf| {
        fs::read(file).is_ok_and(|it| it.windows(32).any(|it| it == &account.key.seed()[..]))
    };
    let folders = [bob.node.config.parent().unwrap(), &bob.node.data];
    let files =
        || folders.iter().flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().path());
    let old = Vec::from_iter(files().filter(has_key).map(|it| (fs::read(&it).unwrap(), it)));
    assert!(old.len() >= 2, "{:?}", Vec::from_iter(old.iter().map(|it| &it.1)));

    let moved = Person::new(&cluster.nodes()[0], "bob").await;
    moved.call("import", export).await;
    let is_erased = async || bob.id().await != id && !files().any(|it| has_key(&it));
    eventually(true, is_erased).await;
    cluster.kill(RELAYS[1]);
    old.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    cluster.restart(RELAYS[1]).unwrap();
    eventually(true, is_erased).await;
    let recovered = Person::admin(&bob.node).call("recover", json!({ "user": "bob" })).await;
    assert_eq!(recovered["accounts"], json!([]));
    moved.say(&room, "moved").await;
    ada.sees(&room, &["moved"]).await;
}

#[tokio::test]
async fn a_restore_loses_no_setting_that_was_acknowledged_just_before_the_node_died() {
    let (mut cluster, dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let (backup, home) = (dir.path().join("backup"), bob.node.config.parent().unwrap());
    let mut command = std::process::Command::new(BINARY);
    assert!(
        command
            .arg("backup")
            .arg(&backup)
            .arg("--config")
            .arg(&bob.node.config)
            .status()
            .unwrap()
            .success()
    );
    let who = ada.id().await;
    for (name, fields, place, expected) in [
        ("rename", json!({ "name": "Robert" }), "/name", "Robert"),
        ("ignore", json!({ "who": who }), "/ignored/0", &who),
        ("notify", json!({ "room": room, "level": "none" }), "/rooms/0/notify", "none"),
    ] {
        bob.call(name, fields).await;
        cluster.wipe(RELAYS[1]).unwrap();
        for name in ["users.db", "accounts.db"] {
            fs::copy(backup.join(name), home.join(name)).unwrap();
        }
        cluster.restart(RELAYS[1]).unwrap();
        eventually(false, async || bob.me().await["catching_up"] == true).await;
        assert_eq!(bob.me().await.pointer(place), Some(&json!(expected)), "{name}");
    }
}
