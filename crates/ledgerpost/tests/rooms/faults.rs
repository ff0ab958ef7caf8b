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
async fn a_timeline_with_a_damaged_page_is_read_again_and_keeps_its_read_marks() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let read = ada.say(&room, "read").await;
    ada.say(&room, "unread").await;
    bob.sees(&room, &["read", "unread"]).await;
    bob.call("mark_read", json!({ "room": room, "message": read })).await;
    cluster.kill(RELAYS[1]);
    let file = bob.node.data.join("rooms.db");
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'posts'";
    let page: u32 =
        rusqlite::Connection::open(&file).unwrap().query_one(sql, [], |it| it.get(0)).unwrap();
    let mut bytes = std::fs::read(&file).unwrap();
    bytes.chunks_mut(4096).nth(page as usize - 1).unwrap().fill(0);
    std::fs::write(&file, bytes).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(bob.texts(&room).await, ["read", "unread"]);
    assert_eq!(bob.me().await["rooms"][0]["unread"], 1);

    cluster.kill(RELAYS[1]);
    std::fs::remove_file(file.with_extension("db-wal")).unwrap();
    std::fs::write(&file, [7; 8192]).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(bob.texts(&room).await, ["read", "unread"]);
    assert!(std::fs::read_to_string(&bob.node.log).unwrap().contains("rooms.db was damaged"));
}

#[tokio::test]
async fn a_later_releases_timeline_stops_only_rooms_and_only_until_it_is_removed() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "hello").await;
    cluster.kill(RELAYS[1]);
    let file = bob.node.data.join("rooms.db");
    std::fs::remove_file(file.with_extension("db-wal")).unwrap();
    rusqlite::Connection::open(&file).unwrap().pragma_update(None, "user_version", 777).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    eventually(true, async || client::Client::connect(bob.endpoint()).await.is_ok()).await;
    assert_eq!(code(bob.try_once("me", json!({})).await), Some(Code::Unavailable));
    client::Client::connect(bob.endpoint()).await.unwrap().publish("topic", "x").await.unwrap();
    let warns = async || {
        bob.node.endpoint().status().await.unwrap().warning.is_some_and(|it| it.contains("rooms"))
    };
    eventually(true, warns).await;
    std::fs::remove_file(&file).unwrap();
    assert_eq!(bob.texts(&room).await, ["hello"]);
    assert!(!warns().await);
}

#[tokio::test]
async fn a_client_hears_of_a_deletion_though_its_node_has_lost_the_message() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let gone = ada.say(&room, "gone").await;
    bob.sees(&room, &["gone"]).await;
    let news = json!({ "after": bob.me().await["cursor"] });
    cluster.wipe(RELAYS[1]).unwrap();
    ada.call("delete", json!({ "room": room, "message": gone })).await;
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(bob.texts(&room).await, [""; 0]);
    assert_eq!(each(&bob.call("updates", news).await["deleted"], "id"), [gone]);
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
    confirm(&bob.node).await;
    let is_held_up = async || bob.me().await["rooms"][0]["held_up"].is_string();
    eventually(true, is_held_up).await;
    cluster.manifest().heal().unwrap();
    eventually(false, is_held_up).await;
    assert_eq!(bob.texts(&room).await, ["before", "meanwhile"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn senders_who_retry_while_each_node_is_killed_leave_every_message_once_and_no_deleted_one() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let (is_over, mut senders) =
        (tokio::sync::watch::Sender::new(false), tokio::task::JoinSet::new());
    for (sender, person) in [&ada, &bob].into_iter().cycle().take(8).cloned().enumerate() {
        let (room, is_over) = (room.clone(), is_over.subscribe());
        senders.spawn(async move {
            let mut kept = Vec::new();
            for n in (0..).take_while(|_| !*is_over.borrow()) {
                let id = person.say(&room, &format!("{sender} {n}")).await;
                match n % 10 {
                    9 => _ = person.call("delete", json!({ "room": room, "message": id })).await,
                    _ => kept.push(id),
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            kept
        });
    }
    for node in 0..cluster.nodes().len() {
        ada.call("link", json!({ "room": room })).await;
        ada.call("close_links", json!({ "room": room })).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.restart(node).unwrap();
    }
    bob.texts(&room).await;
    is_over.send_replace(true);
    let mut kept = senders.join_all().await.concat();
    kept.sort();
    tokio::time::sleep(rooms::FRESH).await;
    for person in [ada, bob] {
        let mut shown = person.all_ids(&room).await;
        shown.sort();
        assert!(shown == kept && !kept.is_empty(), "{} shown of {}", shown.len(), kept.len());
    }
    println!("{} messages", kept.len());
}

#[tokio::test]
async fn a_restored_account_has_the_rooms_that_it_made_since_the_backup() {
    let (mut cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let (id, file) = (ada.id().await, ada.node.config.with_file_name("accounts.db"));
    let backup = std::fs::read(&file).unwrap();
    let room = ada.call("create", json!({ "name": "Garden" })).await;
    cluster.kill(RELAYS[0]);
    std::fs::write(&file, backup).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    assert_eq!(ada.id().await, id);
    assert_eq!(ada.refusal("messages", room).await, None, "the room is forgotten");
}

#[tokio::test]
async fn a_deletion_can_be_retried() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "private").await;
    let delete = json!({ "room": room, "message": ada.say(&room, "gone").await });
    ada.call("delete", delete.clone()).await;
    assert_eq!(ada.refusal("delete", delete).await, None);
}

#[tokio::test]
async fn a_room_is_held_up_though_its_node_was_cut_off_before_it_could_follow_it() {
    let (mut cluster, _dir) = network(&[]).await;
    let (_, bob, _) = pair(&cluster, "public").await;
    cluster.kill(RELAYS[1]);
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    confirm(&bob.node).await;
    let is_held_up = async || bob.me().await["rooms"][0]["held_up"].is_string();
    eventually(true, is_held_up).await;
    cluster.manifest().heal().unwrap();
    eventually(false, is_held_up).await;
}
