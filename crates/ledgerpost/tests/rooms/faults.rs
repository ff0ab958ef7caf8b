//! Crashes, lost and damaged disks, partitions and expiry.

use std::time::Duration;

use client::Code;
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_node_that_is_killed_or_loses_its_data_folder_has_its_rooms_again_and_its_cursors_work() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let gone = bob.say(&room, "gone").await;
    let mut expected = Vec::new();
    for words in ["killed", "wiped"] {
        let after = bob.me().await["cursor"].take();
        match words {
            "killed" => cluster.kill(RELAYS[1]),
            _ => cluster.wipe(RELAYS[1]).unwrap(),
        }
        _ = ada.refusal("delete", json!({ "room": room, "message": gone })).await;
        // Closing a link moves the room.
        ada.call("link", json!({ "room": room })).await;
        ada.call("close_links", json!({ "room": room })).await;
        ada.say(&room, words).await;
        expected.push(words);
        cluster.restart(RELAYS[1]).unwrap();
        assert_eq!(bob.texts(&room).await, expected);
        let news = each(&bob.call("updates", json!({ "after": after })).await["messages"], "text");
        assert!(news.contains(&words.into()) && !news.contains(&"gone".into()), "{news:?}");
    }
    bob.say(&room, "back").await;
    ada.sees(&room, &["killed", "wiped", "back"]).await;
}

#[tokio::test]
async fn a_damaged_timeline_stops_only_rooms_and_only_until_it_is_removed() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "hello").await;
    cluster.kill(RELAYS[1]);
    let file = bob.node.data.join("rooms.db");
    std::fs::remove_file(file.with_extension("db-wal")).unwrap();
    std::fs::write(&file, [7; 8192]).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    eventually(true, async || client::Client::connect(bob.endpoint()).await.is_ok()).await;
    assert_eq!(code(bob.try_once("me", json!({})).await), Some(Code::Unavailable));
    client::Client::connect(bob.endpoint()).await.unwrap().publish("topic", "x").await.unwrap();
    std::fs::remove_file(&file).unwrap();
    assert_eq!(bob.texts(&room).await, ["hello"]);
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_whole_pages_and_private_sends() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    bob.say(&room, "before").await;
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    tokio::time::sleep(rooms::FRESH + Duration::from_secs(2)).await;
    ada.say(&room, "meanwhile").await;
    let (page, send) = tokio::join!(
        bob.try_once("messages", json!({ "room": room })),
        bob.try_once("send", json!({ "room": room, "text": "unsent" })),
    );
    assert_eq!([code(page), code(send)], [Some(Code::Unavailable); 2]);
    let partial = bob.call("messages", json!({ "room": room, "partial": true })).await;
    assert_eq!(each(&partial["messages"], "text"), ["before"]);
    cluster.manifest().heal().unwrap();
    assert_eq!(bob.texts(&room).await, ["before", "meanwhile"]);
}

#[tokio::test]
async fn a_private_room_and_its_ban_outlive_the_stores_retention() {
    let (cluster, _dir) = network(&["store.retention=\"12s\""]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "expires").await;
    ada.call("remove", json!({ "room": room, "who": bob.id().await, "ban": true })).await;
    let link = ada.call("link", json!({ "room": room })).await;
    let client = client::Client::connect(ada.endpoint()).await.unwrap();
    for _ in 0..2 {
        client.publish("clock", "tick").await.unwrap();
        eventually(0, async || {
            client.history("clock", client::Start::Latest, 1).await.unwrap().messages.len()
        })
        .await;
    }
    let cy = Person::new(&cluster.nodes()[0], "cy").await;
    cy.call("join", link).await;
    assert_eq!(cy.texts(&room).await, [""; 0]);
    let members = cy.call("members", json!({ "room": room })).await["members"].take();
    let role = |id: String| {
        members.as_array().unwrap().iter().find(|it| it["account"] == id).unwrap()["role"].clone()
    };
    assert_eq!([role(ada.id().await), role(bob.id().await)], [json!("owner"), json!(null)]);
}
