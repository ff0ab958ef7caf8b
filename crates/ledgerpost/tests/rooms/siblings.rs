//! Nodes that serve the same users. `tools/check/siblings.py` has them fail under load.

use std::path::{Path, PathBuf};

use client::Code;
use futures_util::future::join_all;
use lab::cluster::{Cluster, Member};
use serde_json::json;
use tempfile::TempDir;

use crate::support::*;

/// The first has the users. The last is a store too.
const SIBLINGS: [usize; 3] = [RELAYS[0], RELAYS[1], 2];

/// What the command prints, or its complaint.
async fn run(node: &Member, words: &[&str]) -> Result<String, String> {
    let mut command = tokio::process::Command::new(BINARY);
    let output = command.args(words).arg("--config").arg(&node.config).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

async fn secret(node: &Member, file: PathBuf) -> PathBuf {
    run(node, &["sibling", "secret", file.to_str().unwrap(), "--url", &node.api]).await.unwrap();
    file
}

async fn add(node: &Member, file: &Path) -> Result<String, String> {
    run(node, &["sibling", "add", file.to_str().unwrap(), "--url", &node.api]).await
}

pub async fn siblings(settings: &[&str]) -> (Cluster, TempDir, [Member; 3]) {
    let (cluster, dir) = network(settings).await;
    let nodes = SIBLINGS.map(|it| cluster.nodes()[it].clone());
    let file = secret(&nodes[0], dir.path().join("secret")).await;
    for node in &nodes[1..] {
        add(node, &file).await.unwrap();
    }
    for node in &nodes {
        let listed = run(node, &["sibling", "list"]).await.unwrap();
        assert!(nodes.iter().all(|it| listed.contains(&it.id.to_string())), "{listed}");
    }
    (cluster, dir, nodes)
}

fn at(person: &Person, node: &Member) -> Person {
    Person { node: node.clone(), ..person.clone() }
}

async fn is_admitted(person: &Person) -> Result<(), Code> {
    code(person.endpoint().siblings().await).map_or(Ok(()), Err)
}

#[tokio::test]
async fn a_token_works_on_every_sibling_until_any_of_them_revokes_it() {
    let (_cluster, _dir, [a, b, c]) = siblings(&[]).await;
    let ada = Person::new(&a, "ada").await;
    let room = text(&ada.call("create", json!({ "name": "Garden" })).await["room"]);
    ada.say(&room, "one").await;
    let phone = at(&ada, &b).device(json!({ "name": "phone" })).await;
    at(&phone, &c).sees(&room, &["one"]).await;
    let listed = at(&phone, &c).endpoint().siblings().await.unwrap().siblings;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.url)), [&a.api, &b.api, &c.api]);
    assert_eq!(a.endpoint().siblings().await.unwrap().siblings, []);
    assert_eq!(is_admitted(&at(&Person::admin(&a), &b)).await, Err(Code::Unauthorized));

    run(&c, &["user", "revoke", "ada"]).await.unwrap();
    for node in [&a, &b, &c] {
        eventually(Err(Code::Unauthorized), async || is_admitted(&at(&phone, node)).await).await;
    }
}

#[tokio::test]
async fn a_sibling_that_is_cut_off_gives_out_no_token_and_uses_up_no_name() {
    let (cluster, _dir, [a, b, _]) = siblings(&[]).await;
    let (ada, phone) = (Person::new(&a, "ada").await, json!({ "name": "phone" }));
    let room = ada.call("create", json!({ "name": "Garden" })).await["room"].take();
    let hook = json!({ "name": "builds", "room": room });
    cluster.manifest().partition(&SIBLINGS[..1]).unwrap();
    let (device, refused_hook, user) = tokio::join!(
        ada.try_once("add_device", phone.clone()),
        ada.try_once("add_hook", hook.clone()),
        run(&a, &["user", "add", "bob"])
    );
    assert_eq!([code(device), code(refused_hook)], [Some(Code::Unavailable); 2]);
    assert!(user.is_err(), "{user:?}");
    cluster.manifest().heal().unwrap();
    ada.call("add_hook", hook).await;
    for person in [ada.device(phone).await, Person::new(&a, "bob").await] {
        at(&person, &b).me().await;
    }
}

#[tokio::test]
async fn siblings_that_make_the_push_key_at_once_make_the_same() {
    let (_cluster, _dir, nodes) = siblings(&[]).await;
    let ada = Person::new(&nodes[0], "ada").await;
    let adas = nodes.each_ref().map(|it| at(&ada, it));
    join_all(adas.iter().map(|it| it.call("me", json!({})))).await;
    let keys = join_all(adas.iter().map(|it| it.call("push_key", json!({})))).await;
    assert!(keys.iter().all(|it| *it == keys[0]), "{keys:?}");
}

#[tokio::test]
async fn a_bad_or_foreign_secret_is_refused_and_changes_nothing() {
    let (cluster, dir) = network(&[]).await;
    let [a, b, c] = SIBLINGS.map(|it| cluster.nodes()[it].clone());
    let (key, file) = (|it: &Member| it.config.with_file_name("users.key"), dir.path().join("bad"));
    let bob = Person::new(&b, "bob").await;
    let good = secret(&a, dir.path().join("secret")).await;
    let [before, of_b, text] =
        [&key(&c), &key(&b), &good].map(|it| std::fs::read_to_string(it).unwrap_or_default());
    let mut forged: serde_json::Value = serde_json::from_str(&text).unwrap();
    forged["secret"] = "0".repeat(64).into();
    for (text, due) in [
        ("", "no siblings' secret"),
        (&text[..90], "no siblings' secret"),
        (&forged.to_string(), "opens no"),
        (&of_b, "opens no"),
    ] {
        std::fs::write(&file, text).unwrap();
        let complaint = add(&c, &file).await.unwrap_err();
        assert!(complaint.contains(due), "{complaint}");
    }
    for url in ["ftp://c", "http://c; script-src *", "http://me:secret@c", "c:7700"] {
        let words = ["sibling", "add", good.to_str().unwrap(), "--url", url];
        assert!(run(&c, &words).await.unwrap_err().contains("URL is like"));
    }
    assert!(add(&b, &good).await.unwrap_err().contains("of its own"));
    assert_eq!(std::fs::read_to_string(key(&c)).unwrap_or_default(), before);
    assert_eq!(is_admitted(&bob).await, Ok(()));
    assert_eq!(a.endpoint().status().await.unwrap().siblings.len(), 1);
}

#[tokio::test]
async fn a_removal_changes_the_secret_for_all_but_the_removed() {
    let (mut cluster, dir, [a, b, c]) = siblings(&[]).await;
    let ada = Person::new(&c, "ada").await;
    cluster.kill(SIBLINGS[1]);
    run(&a, &["sibling", "remove", &c.id.to_string()[..8]]).await.unwrap();
    let bob = Person::new(&a, "bob").await;
    eventually(Err(Code::Unavailable), async || is_admitted(&ada).await).await;
    assert!(run(&c, &["user", "confirm"]).await.is_err());
    assert!(!run(&c, &["user", "list"]).await.unwrap().contains("bob"));
    assert!(
        add(&cluster.nodes()[0], &dir.path().join("secret"))
            .await
            .unwrap_err()
            .contains("has changed")
    );

    cluster.restart(SIBLINGS[1]).unwrap();
    cluster.wait_until_ready([SIBLINGS[1]].into_iter()).await.unwrap();
    for person in [&ada, &bob] {
        eventually(Ok(()), async || is_admitted(&at(person, &b)).await).await;
    }
    let file = secret(&b, dir.path().join("next")).await;
    add(&c, &file).await.unwrap();
    assert_eq!(is_admitted(&at(&bob, &c)).await, Ok(()));

    for node in [&b, &c] {
        run(&a, &["sibling", "remove", &node.id.to_string()]).await.unwrap();
    }
    assert_eq!(bob.endpoint().siblings().await.unwrap().siblings, []);
}

#[tokio::test]
async fn of_two_that_remove_each_other_at_most_one_goes_on() {
    let (_cluster, dir, [a, b, c]) = siblings(&[]).await;
    let ada = Person::new(&a, "ada").await;
    let remove = async |node, other: &Member| {
        run(node, &["sibling", "remove", &other.id.to_string()]).await.is_ok()
    };
    let removed = tokio::join!(remove(&a, &b), remove(&b, &a));
    assert_ne!(removed, (true, true));
    let (stays, other) = if removed.1 { (&b, &a) } else { (&a, &b) };
    eventually(Err(Code::Unavailable), async || is_admitted(&at(&ada, other)).await).await;

    run(stays, &["user", "confirm"]).await.unwrap();
    let file = secret(stays, dir.path().join("next")).await;
    for node in [other, &c] {
        add(node, &file).await.unwrap();
    }
    // Once `stays` knows Bob, it has all that `other` has brought.
    let bob = Person::new(other, "bob").await;
    for node in [&a, &b, &c] {
        let listed =
            async || at(&bob, node).endpoint().siblings().await.map(|it| it.siblings.len());
        eventually(Some(3), async || listed().await.ok()).await;
    }
}

#[tokio::test]
async fn a_link_that_is_closed_while_its_sibling_is_out_stays_closed() {
    let (_cluster, dir, [a, _, c]) = siblings(&[]).await;
    let link = Person::admin(&c).call("sign_up_link", json!({})).await;
    run(&a, &["sibling", "remove", &c.id.to_string()]).await.unwrap();
    Person::admin(&a).call("close_sign_ups", json!({})).await;
    add(&c, &secret(&a, dir.path().join("next")).await).await.unwrap();
    let fields = json!({ "code": link["code"], "name": "Eve" });
    assert_eq!(Person::admin(&c).refusal("sign_up", fields).await, Some(Code::Forbidden));
}

#[tokio::test]
async fn sign_ups_that_cross_do_not_all_hear_that_the_link_is_used_up() {
    let (_cluster, _dir, nodes) = siblings(&[]).await;
    for _ in 0..3 {
        let link = Person::admin(&nodes[0]).call("sign_up_link", json!({})).await;
        // So that all know the link, and none has a head start.
        for node in &nodes {
            let nameless = json!({ "code": link["code"], "name": "" });
            assert_eq!(Person::admin(node).refusal("sign_up", nameless).await, Some(Code::Invalid));
        }
        let fields = json!({ "code": link["code"], "name": "Bob" });
        let sign_up = async |node| Person::admin(node).refusal("sign_up", fields.clone()).await;
        let refusals = join_all(nodes.iter().map(sign_up)).await;
        assert_eq!(refusals.iter().filter(|it| it.is_none()).count(), 1, "{refusals:?}");
    }
}

#[tokio::test]
async fn a_reset_ends_her_tokens_on_every_sibling_and_its_link_leads_once_to_her_account() {
    let (_cluster, _dir, [a, b, c]) = siblings(&[]).await;
    let mut ada = Person::new(&a, "ada").await;
    ada.call("rename", json!({ "name": "Ada Lovelace" })).await;
    let (account, room) = (ada.id().await, ada.call("create", json!({ "name": "Garden" })).await);
    for _ in 0..2 {
        let phone = at(&ada, &c).device(json!({ "name": "phone" })).await;
        let unused = run(&b, &["user", "reset", "ada"]).await.unwrap();
        let code = run(&b, &["user", "reset", "ada"]).await.unwrap();
        for person in [&ada, &phone, &at(&ada, &b)] {
            eventually(Err(Code::Unauthorized), async || is_admitted(person).await).await;
        }
        let guest = Person::admin(&c);
        assert_eq!(
            guest.refusal("sign_up", json!({ "code": unused })).await,
            Some(Code::Forbidden)
        );
        ada.token =
            text(&guest.call("sign_up", json!({ "code": code, "name": "Eve" })).await["token"]);
        assert_eq!(
            Person::admin(&a).refusal("sign_up", json!({ "code": code })).await,
            Some(Code::Forbidden)
        );
        let me = ada.me().await;
        assert_eq!([&me["account"], &me["name"]], [&account, "Ada Lovelace"]);
        assert_eq!(me["rooms"][0]["id"], room["room"]);
    }
}

#[tokio::test]
async fn a_reset_holds_on_a_node_that_has_only_its_key() {
    let (mut cluster, _dir) = network(&[]).await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let ada = Person::new(&node, "ada").await;
    let account = ada.id().await;
    let code = run(&node, &["user", "reset", "ada"]).await.unwrap();
    cluster.kill(RELAYS[0]);
    std::fs::remove_file(node.config.with_file_name("users.db")).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    cluster.wait_until_ready([RELAYS[0]].into_iter()).await.unwrap();
    let token = run(&node, &["room", "sign-up", &code, "--json"]).await.unwrap();
    let token = text(&serde_json::from_str::<serde_json::Value>(&token).unwrap()["token"]);
    assert_eq!(ada.refusal("me", json!({})).await, Some(Code::Unauthorized));
    assert_eq!(Person { token, ..ada }.id().await, account);
}

#[tokio::test]
async fn what_is_done_through_all_siblings_at_once_is_done_once() {
    let (_cluster, _dir, nodes) = siblings(&[]).await;
    let ada = Person::new(&nodes[0], "ada").await;
    let accounts = join_all(nodes.iter().map(async |it| at(&ada, it).id().await)).await;
    assert!(accounts.iter().all(|it| *it == accounts[0]), "{accounts:?}");

    let link = Person::admin(&nodes[1]).call("sign_up_link", json!({ "uses": 2 })).await;
    let fields = json!({ "code": link["code"], "name": "Bob" });
    let sign_up =
        async |node| Person::admin(node).try_once("sign_up", fields.clone()).await.is_ok();
    let mut made = join_all(nodes.iter().map(sign_up)).await;
    // Tries that have crossed may all fail, and give their uses back.
    for node in &nodes {
        made.push(sign_up(node).await);
    }
    assert_eq!(made.iter().filter(|it| **it).count(), 2, "{made:?}");

    let link = Person::admin(&nodes[1]).call("sign_up_link", json!({})).await;
    Person::admin(&nodes[2]).call("close_sign_ups", json!({})).await;
    let fields = json!({ "code": link["code"], "name": "Eve" });
    assert_eq!(Person::admin(&nodes[1]).refusal("sign_up", fields).await, Some(Code::Forbidden));
}

#[tokio::test]
async fn a_client_that_moves_on_finds_its_message_its_place_and_what_it_has_declined() {
    let (mut cluster, _dir, [a, b, _]) = siblings(&[]).await;
    let (ada, bob) = (Person::new(&a, "ada").await, Person::new(&cluster.nodes()[0], "bob").await);
    let room = text(&bob.call("create", json!({ "name": "Garden" })).await["room"]);
    ada.call("join", bob.call("link", json!({ "room": room })).await).await;
    bob.call("direct", json!({ "who": ada.id().await })).await;
    let invitations = async |it: &Person| each(&it.me().await["invitations"], "id");
    eventually(1, async || {
        invitations(&at(&ada, &b)).await.len().min(invitations(&ada).await.len())
    })
    .await;
    ada.call("decline", json!({ "invitation": invitations(&ada).await[0] })).await;
    eventually(0, async || invitations(&at(&ada, &b)).await.len()).await;

    let (resume, first) = (ada.me().await["resume"].take(), ada.say(&room, "once").await);
    cluster.kill(SIBLINGS[0]);
    bob.say(&room, "meanwhile").await;
    let (ada, send) =
        (at(&ada, &b), |it| json!({ "room": room, "text": "once", "key": "1", "failovers": it }));
    assert_eq!(ada.call("send", send(1)).await["id"], first);
    assert_eq!(ada.refusal("send", send(17)).await, Some(Code::Invalid));
    let news = ada.call("updates", json!({ "resume": resume })).await;
    assert_eq!(each(&news["messages"], "text"), ["once", "meanwhile"]);
    assert_eq!([&news["rebuilt"], &news["me"]], [true; 2]);
    bob.sees(&room, &["once", "meanwhile"]).await;
}

#[tokio::test]
async fn a_sibling_finds_a_message_in_a_room_that_it_has_yet_to_hear_of() {
    let (mut cluster, _dir, [a, b, _]) = siblings(&[]).await;
    let ada = Person::new(&a, "ada").await;
    for kind in ["private", "public"] {
        at(&ada, &b).me().await;
        cluster.pause(SIBLINGS[1]);
        let room = text(&ada.call("create", json!({ "name": kind, "kind": kind })).await["room"]);
        let edit = json!({ "room": room, "message": ada.say(&room, "one").await, "text": "two" });
        cluster.resume(SIBLINGS[1]);
        assert_eq!(at(&ada, &b).refusal("edit", edit).await, None);
    }
}

#[tokio::test]
async fn the_secret_alone_rebuilds_the_first_node_while_the_others_are_down() {
    let (mut cluster, dir, [a, ..]) = siblings(&[]).await;
    let (ada, eve) = (Person::new(&a, "ada").await, Person::new(&a, "eve").await);
    let room = text(&ada.call("create", json!({ "name": "Garden" })).await["room"]);
    ada.say(&room, "before").await;
    run(&a, &["user", "revoke", "eve"]).await.unwrap();
    run(&a, &["sibling", "remove", &cluster.nodes()[SIBLINGS[2]].id.to_string()]).await.unwrap();
    let file = secret(&a, dir.path().join("next")).await;
    cluster.kill(SIBLINGS[1]);
    cluster.kill(SIBLINGS[0]);
    std::fs::remove_dir_all(&a.data).unwrap();
    for name in ["users.key", "users.db", "accounts.db", "room-records", "admin.token"] {
        _ = std::fs::remove_file(a.config.with_file_name(name));
    }
    cluster.restart(SIBLINGS[0]).unwrap();
    let is_in_doubt =
        async || run(&a, &["status"]).await.is_ok_and(|it| it.contains("does not open"));
    eventually(true, is_in_doubt).await;
    assert_eq!(is_admitted(&ada).await, Err(Code::Unavailable));
    add(&a, &file).await.unwrap();
    ada.sees(&room, &["before"]).await;
    assert_eq!(is_admitted(&eve).await, Err(Code::Unauthorized));
}
