//! Whom a message mentions as names change.

use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_nick_keeps_its_mentions_across_a_new_name_and_a_restart() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let texts = ["@bob then", "@Robert now", "@bob"];
    bob.call("rename", json!({ "name": "Robert" })).await;
    ada.say(&room, texts[0]).await;
    bob.call("rename", json!({ "name": "Bert" })).await;
    ada.say(&room, texts[1]).await;
    ada.say(&room, texts[2]).await;
    for _ in 0..2 {
        bob.sees(&room, &texts).await;
        let page = bob.call("messages", json!({ "room": room })).await;
        assert_eq!([0, 1, 2].map(|it| &page["messages"][it]["mentions_me"]), [true, false, true]);
        assert_eq!(bob.me().await["rooms"][0]["mentions"], 2);
        let found = bob.call("search", json!({ "mentions": true })).await;
        assert_eq!(each(&found["messages"], "text"), [texts[2], texts[0]]);
        cluster.kill(RELAYS[1]);
        cluster.restart(RELAYS[1]).unwrap();
    }
}

#[tokio::test]
async fn former_names_and_a_nick_keep_their_mentions_at_a_move_by_an_old_export_or_a_new_one() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let old = bob.call("export", json!({})).await;
    let texts = ["@Robert then", "@bob", "@Robert now"];
    bob.call("rename", json!({ "name": "Robert" })).await;
    ada.say(&room, texts[0]).await;
    bob.sees(&room, &texts[..1]).await;
    bob.call("rename", json!({ "name": "Bert" })).await;
    ada.say(&room, texts[1]).await;
    bob.sees(&room, &texts[..2]).await;
    ada.say(&room, texts[2]).await;
    let cy = Person::new(&ada.node, "cy").await;
    cy.import_copy(old).await;
    let mentions = async |it: &Person| {
        let found = it.call("search", json!({ "mentions": true })).await;
        each(&found["messages"], "text")
    };
    cy.sees(&room, &texts).await;
    eventually([texts[0]], async || mentions(&cy).await).await;
    cy.import_copy(bob.call("export", json!({})).await).await;
    bob.sees(&room, &texts).await;
    for it in [&bob, &cy] {
        assert_eq!(mentions(it).await, [texts[1], texts[0]]);
        assert_eq!(it.me().await["rooms"][0]["mentions"], 2);
    }
}

#[tokio::test]
async fn the_nick_of_an_account_that_has_moved_counts_only_in_later_messages() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    ada.say(&room, "@cy then").await;
    let cy = Person::new(&ada.node, "cy").await;
    cy.call("import", bob.call("export", json!({})).await).await;
    ada.say(&room, "@cy now").await;
    cy.sees(&room, &["@cy then", "@cy now"]).await;
    let found = cy.call("search", json!({ "mentions": true })).await;
    assert_eq!(each(&found["messages"], "text"), ["@cy now"]);
}

#[tokio::test]
async fn a_nick_counts_from_the_import_though_the_backup_is_read_later() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let (cy, dee) = (Person::new(&ada.node, "cy").await, Person::new(&bob.node, "dee").await);
    dee.call("join", ada.call("link", json!({ "room": room })).await).await;
    dee.say(&room, "@cy then").await;
    eventually(false, async || cy.me().await["catching_up"] == true).await;
    cluster.manifest().partition(&[RELAYS[0]]).unwrap();
    eventually(true, async || ada.me().await["rooms"][0]["held_up"].is_string()).await;
    cy.set_alone("import", bob.call("export", json!({})).await).await;
    dee.say(&room, "@cy now").await;
    cluster.manifest().heal().unwrap();
    eventually(false, async || cy.me().await["catching_up"] == true).await;
    cy.sees(&room, &["@cy then", "@cy now"]).await;
    let found = cy.call("search", json!({ "mentions": true })).await;
    assert_eq!(each(&found["messages"], "text"), ["@cy now"]);
}
