//! Copies of the files beside the config, and their restores.

use std::fs::{self, File};
use std::io::Read;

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
async fn a_slow_copy_of_a_busy_nodes_accounts_restores_each_that_it_had() {
    let (mut cluster, _dir) = network(&[]).await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let (old, file) = (people(&node, "old", 40).await, node.config.with_file_name("accounts.db"));
    let mut source = File::open(&file).unwrap().take(file.metadata().unwrap().len());
    let mut backup = Vec::new();
    while source.by_ref().take(16 << 10).read_to_end(&mut backup).unwrap() > 0 {
        people(&node, &format!("new{}-", backup.len()), 10).await;
    }
    cluster.kill(RELAYS[0]);
    fs::write(&file, backup).unwrap();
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
    let [file, aside] = ["users.json", "aside"].map(|it| bob.node.config.with_file_name(it));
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
