//! Copies of the files beside the config, and their restores.

use std::fs;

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
