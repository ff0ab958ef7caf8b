//! Order, unread counts, updates, search, replies, edits and reactions.

use std::time::Duration;

use client::Code;
use serde_json::{Value, json};

use crate::support::*;

impl Person {
    /// Unread messages and mentions in the account's only room.
    async fn counts(&self) -> [Value; 2] {
        let room = self.me().await["rooms"][0].take();
        [room["unread"].clone(), room["mentions"].clone()]
    }

    async fn find(&self, query: Value) -> Vec<String> {
        each(&self.call("search", query).await["messages"], "text")
    }

    async fn latest(&self, room: &str) -> Value {
        self.call("messages", json!({ "room": room, "limit": 1 })).await["messages"][0].take()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_keep_the_order_in_which_updates_gave_each_message_once_across_a_crash() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    bob.texts(&room).await;
    let (mut after, mut senders) = (bob.me().await["cursor"].take(), tokio::task::JoinSet::new());
    for (sender, person) in [&ada, &bob].into_iter().cycle().take(6).cloned().enumerate() {
        let room = room.clone();
        senders.spawn(async move {
            for n in 0..40 {
                let id = person.say(&room, &format!("{sender} {n}")).await;
                // It must bring no message again.
                person.call("react", json!({ "room": room, "message": id, "emoji": "👍" })).await;
            }
        });
    }
    let (mut told, mut has_crashed) = (Vec::new(), false);
    let follow = async {
        while told.len() < 240 {
            let mut updates = bob.call("updates", json!({ "after": after, "wait": true })).await;
            assert_eq!(updates["rebuilt"], false);
            told.extend(each(&updates["messages"], "id"));
            after = updates["cursor"].take();
            if told.len() > 60 && !std::mem::replace(&mut has_crashed, true) {
                cluster.restart(RELAYS[1]).unwrap();
            }
        }
    };
    tokio::time::timeout(PATIENCE, follow).await.unwrap();
    senders.join_all().await;
    assert_eq!(bob.all_ids(&room).await, told);
}

#[tokio::test]
async fn what_a_node_missed_while_its_room_moved_is_shown_in_the_order_of_sending() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    bob.texts(&room).await;
    cluster.kill(RELAYS[1]);
    let mut sent = Vec::new();
    for moves in 0..6 {
        // The first topic takes several pages, and so is read last.
        for n in 0..if moves == 0 { 30 } else { 2 } {
            sent.push(ada.say(&room, &format!("{moves} {n:50000}")).await);
        }
        ada.call("link", json!({ "room": room })).await;
        ada.call("close_links", json!({ "room": room })).await;
    }
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(bob.all_ids(&room).await, sent);
}

#[tokio::test]
async fn a_rebuilt_timeline_has_the_same_texts_reactions_counts_and_search_and_says_so_to_old_cursors()
 {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let first = ada.say(&room, "old words").await;
    ada.call("edit", json!({ "room": room, "message": first, "text": "new words" })).await;
    ada.call("react", json!({ "room": room, "message": first, "emoji": "👍" })).await;
    ada.say(&room, "for @bob").await;
    bob.sees(&room, &["new words", "for @bob"]).await;
    bob.call("mark_read", json!({ "room": room, "message": first })).await;
    // This saves the mark with the account, which would otherwise take a minute.
    bob.call("rename", json!({ "name": "Bob" })).await;
    let after = bob.me().await["cursor"].take();
    cluster.wipe(RELAYS[1]).unwrap();
    ada.say(&room, "missed").await;
    cluster.restart(RELAYS[1]).unwrap();

    let updates = bob.call("updates", json!({ "after": after })).await;
    assert!(
        updates["rebuilt"] == true && each(&updates["messages"], "text").contains(&"missed".into())
    );
    assert_eq!(bob.texts(&room).await, ["new words", "for @bob", "missed"]);
    assert_eq!(bob.counts().await, [2, 1]);
    let found = bob.call("search", json!({ "text": "words" })).await;
    assert_eq!(each(&found["messages"][0]["reactions"], "emoji"), ["👍"]);
    assert!(bob.find(json!({ "text": "old" })).await.is_empty());
}

#[tokio::test]
async fn counts_follow_deletions_edits_and_ignoring_and_devices_share_the_mark() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let (phone, who) = (bob.device(json!({ "name": "phone" })).await, ada.id().await);
    let mine = bob.say(&room, "mine, @bob").await;
    ada.sees(&room, &["mine, @bob"]).await;
    let (plain, spam) = (ada.say(&room, "plain").await, ada.say(&room, "@Bob buy").await);
    let reply = ada.call("send", json!({ "room": room, "text": "yes", "reply_to": mine })).await;
    eventually([3, 2], async || bob.counts().await).await;
    ada.call("delete", json!({ "room": room, "message": spam })).await;
    eventually([2, 1], async || bob.counts().await).await;
    ada.call("edit", json!({ "room": room, "message": plain, "text": "cc @bob" })).await;
    eventually([2, 2], async || bob.counts().await).await;
    bob.call("ignore", json!({ "who": who })).await;
    assert_eq!(bob.counts().await, [0, 0]);
    bob.call("unignore", json!({ "who": who })).await;

    let news = json!({ "after": bob.me().await["cursor"], "wait": true });
    phone.call("mark_read", json!({ "room": room, "message": plain })).await;
    phone.call("mark_read", json!({ "room": room, "message": mine })).await;
    assert_eq!(bob.call("updates", news).await["unread"][0]["unread"], 1);
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(bob.counts().await, [1, 1]);
    let rest = bob.call("messages", json!({ "room": room, "unread": true })).await;
    assert_eq!(each(&rest["messages"], "id"), [text(&reply["id"])]);
    let reader = bob.device(json!({ "name": "reader", "read_only": true })).await;
    assert_eq!(reader.refusal("mark_read", json!({ "room": room })).await, Some(Code::Forbidden));

    let cy = Person::new(&bob.node, "cy").await;
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    assert_eq!(cy.counts().await, [0, 0]);
}

#[tokio::test]
async fn a_search_finds_any_script_and_nothing_that_is_deleted_banned_or_not_the_askers() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let cy = Person::new(&bob.node, "cy").await;
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    let own = text(&bob.call("create", json!({ "name": "Diary" })).await["room"]);
    let deleted = ada.say(&room, "garden: her address").await;
    ada.say(&room, "Der GÄRTNER kommt in the garden").await;
    cy.say(&room, "garden spam").await;
    bob.say(&room, "明日は東京の庭へ").await;
    eventually(4, async || bob.texts(&room).await.len()).await;
    bob.say(&own, "gardening notes").await;
    let (german, notes) = ("Der GÄRTNER kommt in the garden", "gardening notes");
    for (query, expected) in [
        (json!({ "text": "gartner GARDEN" }), vec![german]),
        (json!({ "text": "\"garden the\"" }), vec![]),
        (json!({ "text": "東京" }), vec!["明日は東京の庭へ"]),
        (json!({ "text": "京東" }), vec![]),
        (json!({ "text": "garden", "from": bob.id().await }), vec![notes]),
        (json!({ "text": "notes", "room": room }), vec![]),
        (json!({ "text": "kommt* OR (\"NEAR" }), vec![]),
    ] {
        assert_eq!(bob.find(query.clone()).await, expected, "{query}");
    }
    let bot = bob.device(json!({ "name": "bot", "rooms": [room] })).await;
    for other in [&cy, &bot] {
        assert!(other.find(json!({ "text": "notes" })).await.is_empty());
    }
    for text in ["", "?!", &"word ".repeat(33)] {
        assert_eq!(bob.refusal("search", json!({ "text": text })).await, Some(Code::Invalid));
    }

    ada.call("delete", json!({ "room": room, "message": deleted })).await;
    ada.call("remove", json!({ "room": room, "who": cy.id().await, "ban": true, "purge": true }))
        .await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let first = bob.call("search", json!({ "text": "garden", "limit": 1 })).await;
    let second = bob.call("search", json!({ "text": "garden", "before": first["older"] })).await;
    assert_eq!([first, second].map(|it| each(&it["messages"], "text")), [[notes], [german]]);
    assert!(cy.find(json!({ "text": "garden" })).await.is_empty());
    let reply = json!({ "room": room, "text": "x", "reply_to": "00000000" });
    assert_eq!(cy.refusal("send", reply).await, Some(Code::Forbidden));
}

#[tokio::test]
async fn only_an_author_edits_and_a_purge_takes_reactions_and_a_deletion_takes_quotes() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let id = ada.say(&room, "her address").await;
    bob.sees(&room, &["her address"]).await;
    let about = |field: &str, value: &str| json!({ "room": room, "message": id, field: value });
    assert_eq!(bob.refusal("edit", about("text", "forged")).await, Some(Code::Forbidden));
    assert_eq!(bob.refusal("react", about("emoji", "buy now")).await, Some(Code::Invalid));
    assert_eq!(ada.refusal("edit", about("text", &"x".repeat(60_001))).await, Some(Code::TooLarge));
    for (call, emoji) in [("react", "❤"), ("react", "heart"), ("react", "👍"), ("unreact", "+1")]
    {
        bob.call(call, about("emoji", emoji)).await;
    }
    ada.call("react", about("emoji", "❤️")).await;
    let reactions = async || ada.latest(&room).await["reactions"].take();
    let counts = async || json!([reactions().await[0]["count"], reactions().await[1]]);
    eventually(json!([2, null]), counts).await;

    let after = ada.me().await["cursor"].take();
    ada.call("purge", json!({ "room": room, "who": bob.id().await })).await;
    let left = json!([{ "emoji": "❤️", "count": 1, "mine": true, "names": ["ada"] }]);
    assert_eq!(reactions().await, left);
    assert_eq!(
        ada.call("updates", json!({ "after": after })).await["reactions"][0]["reactions"],
        left
    );

    let reply = ada.call("send", json!({ "room": room, "text": "look", "reply_to": id })).await;
    assert_eq!(reply["reply_to"]["text"], "her address");
    ada.call("delete", json!({ "room": room, "message": id })).await;
    let quote = async || bob.latest(&room).await["reply_to"].take();
    eventually(json!({ "id": id, "name": null, "text": null }), quote).await;
    assert_eq!(bob.refusal("react", about("emoji", "👍")).await, Some(Code::NotFound));
}

#[tokio::test]
async fn a_page_around_a_link_leads_both_ways_to_all_the_rest() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let mut sent = Vec::new();
    for n in 0..20 {
        sent.push(ada.say(&room, &n.to_string()).await);
    }
    let link = format!("https://other.example/chat/#message={room}.{}", sent[9]);
    let page = ada.call("messages", json!({ "room": link, "limit": 4 })).await;
    assert_eq!(each(&page["messages"], "id"), sent[7..11]);
    let older = ada.call("messages", json!({ "room": room, "before": page["older"] })).await;
    let newer = ada.call("messages", json!({ "room": room, "after": page["newer"] })).await;
    assert!(older["older"].is_null() && newer["newer"].is_null());
    assert_eq!([older, page, newer].map(|it| each(&it["messages"], "id")).concat(), sent);
    let both = json!({ "room": room, "before": 1, "after": 1 });
    assert_eq!(ada.refusal("messages", both).await, Some(Code::Invalid));
}

#[tokio::test]
async fn what_came_in_a_catch_up_and_was_not_read_is_still_unread_on_another_node() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    bob.texts(&room).await;
    cluster.kill(RELAYS[1]);
    let first = ada.say(&room, "read").await;
    ada.say(&room, "unread").await;
    cluster.restart(RELAYS[1]).unwrap();
    bob.sees(&room, &["read", "unread"]).await;
    bob.call("mark_read", json!({ "room": room, "message": first })).await;
    let moved = Person::new(&cluster.nodes()[0], "bob").await;
    moved.call("import", bob.call("export", json!({})).await).await;
    moved.sees(&room, &["read", "unread"]).await;
    assert_eq!(moved.counts().await, [1, 0]);
}

#[tokio::test]
async fn one_who_leaves_and_returns_gets_the_room_in_order_and_is_told_that_it_repeats() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "before").await;
    bob.sees(&room, &["before"]).await;
    bob.call("leave", json!({ "room": room })).await;
    let after = bob.me().await["cursor"].take();
    tokio::time::sleep(rooms::FRESH).await;
    ada.say(&room, "meanwhile").await;
    bob.call("join", ada.call("link", json!({ "room": room })).await).await;
    bob.sees(&room, &["before", "meanwhile"]).await;
    let updates = bob.call("updates", json!({ "after": after })).await;
    assert_eq!(each(&updates["messages"], "text"), ["before", "meanwhile"]);
    assert_eq!(updates["rebuilt"], true);
}

#[tokio::test]
async fn what_came_with_a_request_is_unread_and_an_unread_page_starts_after_ones_own_messages() {
    let (cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let bob = Person::new(&cluster.nodes()[RELAYS[1]], "bob").await;
    let room = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    ada.say(&room, "urgent").await;
    bob.call("direct", json!({ "who": ada.id().await })).await;
    bob.sees(&room, &["urgent"]).await;
    assert_eq!(bob.counts().await, [1, 0]);
    bob.say(&room, "answer").await;
    ada.sees(&room, &["urgent", "answer"]).await;
    let page = ada.call("messages", json!({ "room": room, "unread": true })).await;
    assert_eq!(each(&page["messages"], "text"), ["answer"]);
}
