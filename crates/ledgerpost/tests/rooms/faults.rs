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
async fn a_send_that_is_retried_after_a_failure_and_a_crash_has_the_time_of_its_first_try_everywhere()
 {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let send = json!({ "room": room, "text": "once", "key": "1" });
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
    assert_eq!(code(bob.try_once("send", send.clone()).await), Some(Code::Unavailable));
    cluster.kill(RELAYS[1]);
    cluster.manifest().heal().unwrap();
    let between = text(&ada.call("send", json!({ "room": room, "text": "x" })).await["sent_at"]);
    cluster.restart(RELAYS[1]).unwrap();
    let sent_at = text(&bob.call("send", send).await["sent_at"]);
    assert!(sent_at < between, "it is dated by its retry");
    let times =
        async || each(&ada.call("messages", json!({ "room": room })).await["messages"], "sent_at");
    eventually(true, async || times().await.contains(&sent_at)).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_does_not_deny_a_message_that_it_has_yet_to_read() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    bob.texts(&room).await;
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
    let id = ada.say(&room, "meanwhile").await;
    let mut calls = tokio::task::JoinSet::new();
    for (name, mut fields) in [
        ("edit", json!({ "message": id, "text": "x" })),
        ("react", json!({ "message": id, "emoji": "👍" })),
        ("send", json!({ "reply_to": id, "text": "x" })),
        ("mark_read", json!({ "message": id })),
        ("delete", json!({ "message": id[..8] })),
    ] {
        fields["room"] = json!(room);
        let bob = bob.clone();
        calls.spawn(async move { (name, code(bob.try_once(name, fields).await)) });
    }
    for (name, code) in calls.join_all().await {
        assert_eq!(code, Some(Code::Unavailable), "{name}");
    }
    cluster.manifest().heal().unwrap();
    let react = |id: &str| json!({ "room": room, "message": id, "emoji": "👍" });
    assert_eq!(bob.refusal("react", react(&id)).await, None);
    assert_eq!(bob.refusal("react", react(&"0".repeat(32))).await, Some(Code::NotFound));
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
async fn a_node_that_is_cut_off_does_not_deny_a_person_or_an_invitation_that_it_has_yet_to_read() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let elsewhere = Person::new(&cluster.nodes()[0], "bob").await;
    elsewhere.call("import", bob.call("export", json!({})).await).await;
    bob.texts(&room).await;
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
    let cy = Person::new(&ada.node, "cy").await;
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    cy.call("direct", json!({ "who": bob.id().await })).await;
    let invitations = async || each(&elsewhere.me().await["invitations"], "id");
    eventually(1, async || invitations().await.len()).await;
    let (who, invitation) = (cy.id().await, invitations().await.remove(0));
    let mut calls = tokio::task::JoinSet::new();
    for (name, fields) in [
        ("ignore", json!({ "who": who[..8] })),
        ("search", json!({ "from": who[..8] })),
        ("accept", json!({ "invitation": invitation })),
        ("decline", json!({ "invitation": invitation[..8] })),
    ] {
        let bob = bob.clone();
        calls.spawn(async move { (name, code(bob.try_once(name, fields).await)) });
    }
    for (name, code) in calls.join_all().await {
        assert_eq!(code, Some(Code::Unavailable), "{name}");
    }
    cluster.manifest().heal().unwrap();
    assert_eq!(bob.refusal("search", json!({ "from": who[..8] })).await, None);
    assert_eq!(bob.refusal("accept", json!({ "invitation": invitation })).await, None);
    for (name, field) in [("ignore", "who"), ("accept", "invitation")] {
        assert_eq!(bob.refusal(name, json!({ field: "00000000" })).await, Some(Code::NotFound));
    }
}

#[tokio::test]
async fn a_join_by_link_that_races_a_removal_holds_or_is_refused() {
    let (cluster, _dir) = network(&["impairment.rtt=20ms"]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let (target, mut acknowledged) = (json!({ "room": room, "who": bob.id().await }), Vec::new());
    for round in 0..20 {
        let cy = Person::new(&cluster.nodes()[0], &format!("cy{round}")).await;
        let (id, link) = (cy.id().await, ada.call("link", json!({ "room": room })).await);
        let removal = async {
            tokio::time::sleep(Duration::from_millis(round * round / 4)).await;
            ada.call("remove", target.clone()).await
        };
        match code(tokio::join!(cy.try_once("join", link), removal).0) {
            None => acknowledged.push(id),
            Some(code) => assert!(matches!(code, Code::Forbidden | Code::Unavailable), "{code:?}"),
        }
        ada.call("invite", target.clone()).await;
    }
    let members = each(&ada.call("members", json!({ "room": room })).await["members"], "account");
    let void = acknowledged.iter().filter(|it| !members.contains(it)).count();
    assert!(void == 0 && !acknowledged.is_empty(), "{void} of {} are void", acknowledged.len());
}

#[tokio::test]
async fn members_nodes_forget_a_message_once_stores_have() {
    let (cluster, _dir) = network(&["store.retention=\"12s\""]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "expires").await;
    eventually(1, async || bob.texts(&room).await.len()).await;
    for member in [ada, bob] {
        eventually(0, async || member.texts(&room).await.len()).await;
    }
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
