//! Nodes that serve the same users. `tools/check/siblings.py` has them fail under load.

use std::path::{Path, PathBuf};

use client::Code;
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

async fn siblings(settings: &[&str]) -> (Cluster, TempDir, [Member; 3]) {
    let (cluster, dir) = network(settings).await;
    let nodes = SIBLINGS.map(|it| cluster.nodes()[it].clone());
    let file = secret(&nodes[0], dir.path().join("secret")).await;
    for node in &nodes[1..] {
        add(node, &file).await.unwrap();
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
