//! What cursors, read marks and pages say after a start on old files.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::support::*;

/// Makes `to` a copy of `from`.
fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn what_was_read_stays_read_on_an_old_data_folder() {
    let (mut cluster, dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    bob.sees(&room, &[]).await;
    cluster.kill(RELAYS[1]);
    copy(&bob.node.data, &dir.path().join("old"));
    cluster.restart(RELAYS[1]).unwrap();
    let read = ada.say(&room, "read").await;
    ada.say(&room, "unread").await;
    bob.sees(&room, &["read", "unread"]).await;
    bob.call("mark_read", json!({ "room": room, "message": read })).await;
    // This saves the account, and its marks with it.
    bob.call("rename", json!({ "name": "Bob" })).await;
    cluster.kill(RELAYS[1]);
    copy(&dir.path().join("old"), &bob.node.data);
    cluster.restart(RELAYS[1]).unwrap();
    bob.sees(&room, &["read", "unread"]).await;
    assert_eq!(bob.me().await["rooms"][0]["unread"], 1);
}

#[tokio::test]
async fn a_cursor_skips_nothing_of_a_room_that_restored_accounts_lack() {
    let (mut cluster, dir) = network(&["impairment.rtt=100ms"]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let cy = Person::new(&bob.node, "cy").await;
    cy.me().await;
    let (file, old) = (bob.node.config.with_file_name("accounts.db"), dir.path().join("old"));
    std::fs::copy(&file, &old).unwrap();
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    let news = json!({ "after": cy.me().await["cursor"] });
    ada.say(&room, "hello").await;
    cy.sees(&room, &["hello"]).await;
    cluster.kill(RELAYS[1]);
    std::fs::copy(&old, &file).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(each(&cy.call("updates", news).await["messages"], "text"), ["hello"]);
}

/// Moves `cursor` on, and returns the new texts.
async fn poll(person: &Person, cursor: &mut serde_json::Value) -> Vec<String> {
    let mut updates = person.call("updates", json!({ "after": cursor })).await;
    *cursor = updates["cursor"].take();
    each(&updates["messages"], "text")
}

#[tokio::test]
async fn a_request_from_the_same_node_brings_its_message_once_to_every_cursor() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[RELAYS[0]];
    let (ada, bob) = (Person::new(node, "ada").await, Person::new(node, "bob").await);
    let mut idle = bob.me().await["cursor"].take();
    let mut busy = idle.clone();
    let room = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    ada.say(&room, "first").await;
    ada.sees(&room, &["first"]).await;
    eventually(true, async || bob.me().await["invitations"][0].is_object()).await;
    assert_eq!(poll(&bob, &mut busy).await, [""; 0]);
    bob.call("accept", json!({ "invitation": bob.me().await["invitations"][0]["id"] })).await;
    ada.say(&room, "second").await;
    for cursor in [&mut busy, &mut idle] {
        assert_eq!(poll(&bob, cursor).await, ["first", "second"]);
        assert_eq!(poll(&bob, cursor).await, [""; 0]);
    }
}

#[tokio::test]
async fn one_whose_removal_is_undone_gets_what_came_meanwhile() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mal = Person::new(&bob.node, "mal").await;
    mal.call("join", ada.call("link", json!({ "room": room })).await).await;
    let who = mal.id().await;
    eventually(3, async || ada.names(&room).await.len()).await;
    ada.call("set_role", json!({ "room": room, "who": who, "role": "moderator" })).await;
    eventually(true, async || mal.me().await["rooms"][0]["role"] == "moderator").await;
    let mut cursor = bob.me().await["cursor"].take();
    mal.call("remove", json!({ "room": room, "who": bob.id().await })).await;
    ada.say(&room, "meanwhile").await;
    mal.sees(&room, &["meanwhile"]).await;
    assert_eq!(poll(&bob, &mut cursor).await, [""; 0]);
    ada.call("remove", json!({ "room": room, "who": who, "undo": true })).await;
    eventually(true, async || bob.me().await["rooms"][0]["role"] == "member").await;
    assert_eq!(poll(&bob, &mut cursor).await, ["meanwhile"]);
}

#[tokio::test]
async fn one_who_left_and_is_back_hears_of_a_deletion_from_meanwhile() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let (cy, link) =
        (Person::new(&ada.node, "cy").await, ada.call("link", json!({ "room": room })).await);
    cy.call("join", link.clone()).await;
    let gone = ada.say(&room, "gone").await;
    cy.sees(&room, &["gone"]).await;
    cy.call("leave", json!({ "room": room })).await;
    ada.call("delete", json!({ "room": room, "message": gone })).await;
    let news = json!({ "after": cy.me().await["cursor"] });
    cy.call("join", link).await;
    assert_eq!(each(&cy.call("updates", news).await["deleted"], "id"), [gone]);
}

#[tokio::test]
async fn what_a_lagging_device_is_owed_comes_to_another_under_rebuilt() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    bob.sees(&room, &[]).await;
    let mut lagging = bob.me().await["cursor"].take();
    ada.say(&room, "before").await;
    bob.sees(&room, &["before"]).await;
    let news = json!({ "after": bob.me().await["cursor"] });
    ada.call("remove", json!({ "room": room, "who": bob.id().await })).await;
    eventually(true, async || bob.me().await["rooms"][0]["role"].is_null()).await;
    poll(&bob, &mut lagging).await;
    bob.call("join", ada.call("link", json!({ "room": room })).await).await;
    assert_eq!(poll(&bob, &mut lagging).await, ["before"]);
    assert_eq!(bob.call("updates", news).await["rebuilt"], true);
}

#[tokio::test]
async fn a_restart_brings_back_no_mark_from_before_a_new_join() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    ada.say(&room, "read").await;
    bob.sees(&room, &["read"]).await;
    bob.call("mark_read", json!({ "room": room })).await;
    bob.call("leave", json!({ "room": room })).await;
    ada.say(&room, "meanwhile").await;
    bob.call("join", ada.call("link", json!({ "room": room })).await).await;
    cluster.restart(RELAYS[1]).unwrap();
    bob.sees(&room, &["read", "meanwhile"]).await;
    assert_eq!(bob.me().await["rooms"][0]["unread"], 0);
}

#[tokio::test]
async fn what_came_just_before_a_leave_is_owed_to_one_who_is_back() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[RELAYS[0]];
    let (ada, bob) = (Person::new(node, "ada").await, Person::new(node, "bob").await);
    let room = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    bob.call("direct", json!({ "who": ada.id().await })).await;
    bob.sees(&room, &[]).await;
    let mut cursor = bob.me().await["cursor"].take();
    ada.say(&room, "wait").await;
    bob.call("leave", json!({ "room": room })).await;
    assert_eq!(poll(&bob, &mut cursor).await, [""; 0]);
    bob.call("direct", json!({ "who": ada.id().await })).await;
    assert_eq!(poll(&bob, &mut cursor).await, ["wait"]);
}
