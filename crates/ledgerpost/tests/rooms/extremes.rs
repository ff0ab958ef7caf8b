//! Well-formed calls with extreme values.

use client::Code;
use serde_json::json;
use tokio::io::AsyncWriteExt;

use crate::support::*;

#[tokio::test]
async fn a_lifetime_that_overflows_is_refused() {
    let (cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    for life in ["18446744073709551615s 1000ms", "18446744073709551615s", "10001years"] {
        for (call, fields) in [
            ("add_device", json!({ "name": "x", "expires_in": life })),
            ("sign_up_link", json!({ "expires_in": life })),
        ] {
            assert_eq!(admin.refusal(call, fields).await, Some(Code::Invalid), "{call} {life}");
        }
    }
    admin.call("sign_up_link", json!({ "expires_in": "10000years" })).await;
}

#[tokio::test]
async fn a_device_has_each_room_once_and_long_lists_and_queries_are_refused() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let device = |times| json!({ "name": "bot", "rooms": vec![&room[..8]; times] });
    assert_eq!(ada.refusal("add_device", device(1001)).await, Some(Code::Invalid));
    assert_eq!(ada.device(device(1000)).await.me().await["device"]["rooms"], json!([room]));
    let query = |bytes| json!({ "text": "x".repeat(bytes) });
    assert_eq!(ada.refusal("search", query(8000)).await, None);
    assert_eq!(ada.refusal("search", query(8001)).await, Some(Code::Invalid));
}

#[tokio::test]
async fn unread_answers_use_up_their_own_users_memory_until_their_connections_end() {
    let (cluster, _dir) = network(&["api.max_in_flight=8MiB"]).await;
    let node = &cluster.nodes()[RELAYS[0]];
    let (ada, eve) = (Person::new(node, "ada").await, Person::new(node, "eve").await);
    let room = text(&eve.call("create", json!({ "name": "Garden" })).await["room"]);
    for last in ["a", "b"] {
        eve.say(&room, &("\u{1}".repeat(59_000) + last)).await;
    }
    let body = json!({ "room": room, "partial": true }).to_string();
    let (token, length, mut links) = (&eve.token, body.len(), Vec::new());
    let request = format!(
        "POST /v1/chat/messages HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\
        Content-Length: {length}\r\n\r\n{body}"
    );
    while code(eve.try_once("me", json!({})).await) != Some(Code::Overloaded) {
        assert!(links.len() < 100, "70 MB of answers count for nothing");
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(2048).unwrap();
        let address = node.api.trim_start_matches("http://").parse().unwrap();
        let mut link = socket.connect(address).await.unwrap();
        link.write_all(request.as_bytes()).await.unwrap();
        links.push(link);
    }
    ada.try_once("me", json!({})).await.unwrap();
    drop(links);
    assert_eq!(eve.texts(&room).await.len(), 2);
}

/// Sends so many messages, each of about so many `bytes`.
async fn flood(person: &Person, room: &str, count: usize, bytes: usize) {
    let lane = async |lane| {
        for number in (lane..count).step_by(16) {
            person.say(room, &format!("spam {number:bytes$}")).await;
        }
    };
    futures_util::future::join_all((0..16).map(lane)).await;
}

#[tokio::test]
async fn a_page_waits_for_all_of_a_backlog_that_takes_many_turns() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    bob.sees(&room, &[]).await;
    cluster.kill(RELAYS[1]);
    flood(&ada, &room, 1600, 1).await;
    let last = ada.say(&room, "last").await;
    cluster.restart(RELAYS[1]).unwrap();
    let ids = bob.all_ids(&room).await;
    assert_eq!((ids.len(), ids.last()), (1601, Some(&last)));
}

#[tokio::test]
async fn nobody_sees_half_of_a_purge_that_takes_many_turns() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    flood(&bob, &room, 900, 2000).await;
    let unread = async || ada.me().await["rooms"][0]["unread"].as_u64().unwrap();
    eventually(900, unread).await;
    let purge = async {
        ada.call("purge", json!({ "room": room, "who": bob.id().await })).await;
        assert_eq!(unread().await, 0);
    };
    let watch = async {
        while let count @ 1.. = unread().await {
            assert_eq!(count, 900);
        }
    };
    tokio::join!(purge, watch);
    assert_eq!(ada.call("search", json!({ "text": "spam" })).await["messages"], json!([]));
    bob.sees(&room, &[]).await;
}
