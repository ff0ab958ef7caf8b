//! The calls over HTTP and the WebSocket.

use client::Code;
use futures_util::stream::SplitStream;
use futures_util::{SinkExt, StreamExt};
use membership::{Credential, Invitation, mint};
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use crate::support::*;

#[tokio::test]
async fn a_page_lacks_a_deleted_message_5_s_later_and_a_removed_member_reads_no_more() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    // Her node goes on reading the room for Bob.
    let cy = Person::new(&bob.node, "cy").await;
    ada.call("invite", json!({ "room": room, "who": cy.id().await })).await;
    eventually(["Garden"], async || each(&cy.me().await["invitations"], "room_name")).await;
    cy.call("accept", json!({ "invitation": cy.me().await["invitations"][0]["id"] })).await;
    let abuse = cy.say(&room, "abuse").await;
    cy.say(&room, "stays").await;
    let after = bob.me().await["cursor"].take();

    assert_eq!(
        bob.refusal("delete", json!({ "room": room, "message": abuse })).await,
        Some(Code::Forbidden)
    );
    ada.call("delete", json!({ "room": room, "message": abuse })).await;
    ada.call("remove", json!({ "room": room, "who": cy.id().await[..8] })).await;
    tokio::time::sleep(rooms::FRESH).await;
    bob.say(&room, "secret").await;
    assert_eq!(bob.texts(&room).await, ["stays", "secret"]);
    let updates = bob.call("updates", json!({ "after": after })).await;
    assert_eq!(
        (each(&updates["deleted"], "id"), each(&updates["messages"], "text")),
        (vec![abuse], vec!["secret".into()])
    );

    assert_eq!(cy.call("updates", json!({ "after": after })).await["messages"], json!([]));
    for partial in [false, true] {
        assert_eq!(
            cy.refusal("messages", json!({ "room": room, "partial": partial })).await,
            Some(Code::Forbidden)
        );
    }
    ada.sees(&room, &["stays", "secret"]).await;
    assert!(cluster.nodes()[..3].iter().all(|store| !store.data.join("rooms.db").exists()));
}

#[tokio::test]
async fn updates_and_pages_give_each_message_of_several_rooms_once() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, first) = pair(&cluster, "public").await;
    let second = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    bob.call("direct", json!({ "who": ada.id().await })).await;
    let (mut after, mut sent) = (bob.me().await["cursor"].take(), Vec::new());
    for n in 0..120 {
        sent.push(ada.say([&first, &second][n % 2], &format!("{n:4000}")).await);
    }
    tokio::time::sleep(rooms::FRESH).await;

    for (start, room) in [first, second].iter().enumerate() {
        let paged = bob.all_ids(room).await;
        assert!(paged.iter().eq(sent[start..].iter().step_by(2)));
    }
    let (mut got, mut calls, mut more) = (Vec::new(), 0, true);
    while more {
        let mut updates = bob.call("updates", json!({ "after": after })).await;
        got.extend(each(&updates["messages"], "id"));
        (after, more, calls) = (updates["cursor"].take(), updates["more"] == true, calls + 1);
    }
    got.sort();
    sent.sort();
    assert!(got == sent && calls > 3, "{} messages in {calls} calls", got.len());
}

#[tokio::test]
async fn a_revoked_operators_messages_go_and_a_blocked_message_goes_on_one_node() {
    let (mut cluster, dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let blocked = bob.say(&room, "blocked").await;
    bob.say(&room, "revoked").await;
    let setting = format!("api.blocked.messages=[\"{blocked}\"]").parse().unwrap();
    cluster.configure(RELAYS[0], &[setting]).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    ada.sees(&room, &["revoked"]).await;
    bob.sees(&room, &["blocked", "revoked"]).await;

    let credential: Credential =
        node::files::read_json(&bob.node.config.with_file_name("credential.json")).unwrap();
    let mut keys = (0..).map(|n| mint::identity(SEED, "founder", n));
    let key = keys.find(|it| it.operator_id() == credential.chain().founder()).unwrap();
    let founder =
        Invitation::founder(node::files::read_json(&dir.path().join("charter.json")).unwrap(), key);
    let revocation = founder.unwrap().revoke(credential.chain()).unwrap();
    let request = reqwest::Client::new().post(format!("{}/v1/revocations", ada.node.api));
    request
        .bearer_auth(&ada.node.token)
        .json(&revocation)
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    ada.sees(&room, &[]).await;
    assert_eq!(ada.names(&room).await, ["ada"]);
}

#[tokio::test]
async fn bad_calls_and_calls_past_a_quota_are_refused() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    for (name, fields, expected) in [
        ("nonsense", json!({}), Code::Invalid),
        ("send", json!({ "room": room, "text": "x", "txet": "x" }), Code::Invalid),
        ("send", json!({ "room": room, "text": "x".repeat(60_001) }), Code::TooLarge),
        ("send", json!({ "room": "0".repeat(32), "text": "x" }), Code::NotFound),
        ("messages", json!({ "room": room, "limit": 0 }), Code::Invalid),
        ("messages", json!({ "room": room, "before": "x" }), Code::Invalid),
        ("create", json!({ "name": "two\nlines" }), Code::Invalid),
        ("join", json!({ "link": "room1.AAAA" }), Code::Invalid),
        ("invite", json!({ "room": room, "who": "0".repeat(64) }), Code::Invalid),
        (
            "set_role",
            json!({ "room": room, "who": ada.id().await, "role": "link" }),
            Code::Forbidden,
        ),
        ("import", bob.call("export", json!({})).await, Code::Invalid),
        ("sign_up_link", json!({}), Code::Forbidden),
        ("recover", json!({ "user": "ada" }), Code::Forbidden),
        ("sign_up", json!({ "code": "guess", "name": "Mal" }), Code::Forbidden),
    ] {
        assert_eq!(ada.refusal(name, fields).await, Some(expected), "{name}");
    }
    assert_eq!(each(&ada.me().await["rooms"], "id"), [&*room]);

    ada.say(&room, &"x".repeat(60_000)).await;
    ada.node.endpoint().set_quota("ada", Some(50_000), None).await.unwrap();
    assert_eq!(
        code(ada.try_once("send", json!({ "room": room, "text": "x" })).await),
        Some(Code::OverQuota)
    );
}

type Socket = tokio_tungstenite::WebSocketStream<tokio::net::TcpStream>;

async fn connect(Person { node, token }: &Person) -> Socket {
    let mut request =
        format!("{}/v1/chat", node.api.replace("http", "ws")).into_client_request().unwrap();
    request.headers_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    let tcp =
        tokio::net::TcpStream::connect(request.uri().authority().unwrap().as_str()).await.unwrap();
    tokio_tungstenite::client_async(request, tcp).await.unwrap().0
}

async fn next_answer(stream: &mut SplitStream<Socket>) -> Value {
    loop {
        let frame = tokio::time::timeout(PATIENCE, stream.next()).await.unwrap().unwrap().unwrap();
        let frame: Value = serde_json::from_str(frame.to_text().unwrap()).unwrap();
        if frame["type"] != "hello" {
            return frame;
        }
    }
}

#[tokio::test]
async fn sends_that_are_on_their_way_when_their_user_is_revoked_get_no_lasting_refusal() {
    let (mut cluster, _dir) = network(&[]).await;
    let (_, bob, room) = pair(&cluster, "public").await;
    bob.say(&room, "hello").await;
    let (mut sink, mut stream) = connect(&bob).await.split();
    let published = async || {
        let all = json!(bob.node.endpoint().accounts().await.unwrap());
        let own = all["users"].as_array().unwrap().iter().find(|it| it["name"] == "bob").unwrap();
        own["used"]["publish"].as_u64().unwrap()
    };
    let (before, long) = (published().await, "x".repeat(10_000));
    cluster.pause(0);
    let frame = json!({ "type": "send", "tag": 1, "room": room, "text": long });
    sink.send(frame.to_string().into()).await.unwrap();
    let (answer, ()) =
        tokio::join!(bob.try_once("send", json!({ "room": room, "text": long })), async {
            eventually(true, async || published().await > before + 20_000).await;
            // It holds at once, though the network cannot store it either.
            let refusal = bob.node.endpoint().revoke_user("bob").await.unwrap_err().to_string();
            assert!(refusal.contains(client::REVOCATIONS_OWED), "{refusal}");
        });
    assert_eq!(code(answer), Some(Code::Unavailable));
    let doubt = next_answer(&mut stream).await;
    assert_eq!((&doubt["tag"], &doubt["error"]), (&json!(1), &json!("unavailable")));
    assert_eq!(next_answer(&mut stream).await["error"], "unauthorized");
}

#[tokio::test]
async fn the_websocket_answers_calls_while_updates_wait_and_ends_with_its_token() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let phone = bob.device(json!({ "name": "phone" })).await;
    let (mut sink, mut stream) = connect(&phone).await.split();
    let mut next = async || next_answer(&mut stream).await;
    let waiting =
        json!({ "type": "updates", "tag": 1, "after": bob.me().await["cursor"], "wait": true });
    for frame in [waiting, json!({ "type": "members", "tag": 2 })] {
        sink.send(frame.to_string().into()).await.unwrap();
    }
    let refusal = next().await;
    assert_eq!((&refusal["tag"], &refusal["error"]), (&json!(2), &json!("invalid")));
    ada.say(&room, "hello").await;
    assert_eq!(each(&next().await["messages"], "text"), ["hello"]);
    bob.call("revoke_device", json!({ "name": "phone" })).await;
    assert_eq!(next().await["error"], "unauthorized");
}

#[tokio::test]
async fn a_follower_is_pushed_each_message_once_whatever_its_accounts_other_tokens_see() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let (own, mut cursor) =
        (bob.call("create", json!({ "name": "Own" })).await, bob.me().await["cursor"].take());
    let limited = bob.device(json!({ "name": "bot", "rooms": [own["room"]] })).await;
    limited.call("updates", json!({ "after": cursor })).await;
    // They fill several frames.
    let mut texts = Vec::from_iter(["a", "b", "c", "d", "e"].map(|it| it.repeat(50_000)));
    for text in &texts {
        ada.say(&room, text).await;
    }
    let (mut sink, mut stream) = connect(&bob).await.split();
    for bad in [
        json!({}),
        json!({ "after": 1, "resume": 1 }),
        json!({ "after": 1, "wait": true }),
        json!({ "after": "x" }),
    ] {
        let mut frame = bad;
        (frame["type"], frame["tag"]) = (json!("follow"), json!(9));
        sink.send(frame.to_string().into()).await.unwrap();
        assert_eq!(next_answer(&mut stream).await["error"], "invalid");
    }
    let mut heard = Vec::new();
    // The second takes the place of the first.
    for (tag, text) in [(1, "one"), (2, "two")] {
        sink.send(json!({ "type": "follow", "tag": tag, "after": cursor }).to_string().into())
            .await
            .unwrap();
        let mut has_begun = false;
        while heard.last().is_none_or(|it| it != text) {
            let mut frame = next_answer(&mut stream).await;
            assert!(frame["type"] == "updates" && (frame["tag"] == tag || !has_begun), "{frame}");
            if frame["tag"] != tag {
                continue;
            }
            heard.extend(each(&frame["messages"], "text"));
            cursor = frame["cursor"].take();
            if heard == texts && !std::mem::replace(&mut has_begun, true) {
                ada.call("describe", json!({ "room": room, "name": text })).await;
                eventually(true, async || {
                    each(&bob.me().await["rooms"], "name").contains(&text.into())
                })
                .await;
                ada.say(&room, text).await;
            }
            assert!(heard.len() <= texts.len() + 1, "a message has come twice");
        }
        texts.push(text.into());
        assert!(heard == texts);
    }
}

#[tokio::test]
async fn an_account_moves_back_with_what_its_other_node_could_not_publish() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let away = Person::new(&bob.node, "ada").await;
    away.call("import", ada.call("export", json!({})).await).await;
    away.say(&room, "moved").await;
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    eventually(true, async || away.me().await["rooms"][0]["held_up"].is_string()).await;
    away.set_alone("rename", json!({ "name": "Countess" })).await;
    assert_eq!(ada.call("import", away.call("export", json!({})).await).await, json!({}));
    assert_eq!(ada.me().await["name"], "Countess");
}

#[tokio::test]
async fn the_answer_to_an_invitation_can_be_repeated_and_not_reversed() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, _) = pair(&cluster, "private").await;
    for (answer, opposite) in [("accept", "decline"), ("decline", "accept")] {
        let room = ada.call("create", json!({ "name": answer })).await["room"].take();
        ada.call("invite", json!({ "room": room, "who": bob.id().await })).await;
        eventually([answer], async || each(&bob.me().await["invitations"], "room_name")).await;
        let which = json!({ "invitation": bob.me().await["invitations"][0]["id"] });
        let first = bob.call(answer, which.clone()).await;
        assert_eq!(bob.call(answer, which.clone()).await, first);
        assert_eq!(bob.refusal(opposite, which).await, Some(Code::NotFound));
    }
}
