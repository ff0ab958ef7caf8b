//! All that a user makes the node hold is counted, and is that user's to lose.

use std::time::Duration;

use bytesize::ByteSize;
use client::wire::{self, Answer, Request};
use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};

use crate::fake::{IDENTITY, Node};
use crate::support::{Socket, eventually, send};

async fn subscribed(node: &Node, token: &str, topics: &[&str], after: Option<&Value>) -> Socket {
    let mut socket = Socket::of(node, token).await;
    for (tag, topic) in (1..).zip(topics) {
        let request = json!({"type": "subscribe", "tag": tag, "topic": topic, "after": after});
        assert_eq!(socket.ask(request).await["type"], "subscribed");
    }
    socket
}

async fn newer(node: &Node, topic: &str) -> Value {
    send(node.get(&format!("/v1/topics/{topic}/messages"))).await.1["newer"].take()
}

/// A cursor from which each stream goes on alone, since no backlog can be read whole from now on.
async fn unshared(node: &Node, topic: &str) -> Value {
    let cursor = newer(node, topic).await;
    node.core().is_thin = true;
    cursor
}

async fn publish(node: &Node, topic: &str, text: String) {
    assert_eq!(send(node.post(&format!("/v1/topics/{topic}/messages"), text)).await.0, 201);
}

async fn stalled(node: &Node, token: &str, topics: &[&str], after: Option<&Value>) -> Socket {
    let mut socket = Socket::connect(node, token, wire::PROTOCOL, "").await;
    let (mut frame, after) = (Vec::new(), after.and_then(Value::as_str));
    for (tag, topic) in (1_u64..).zip(topics) {
        wire::put(&mut frame, &(tag, Request::Subscribe { topic, after }));
    }
    socket.0.send(frame.into()).await.unwrap();
    let mut subscribed = 0;
    while subscribed < topics.len() {
        let frame = socket.0.next().await.unwrap().unwrap().into_data();
        let answers = wire::items(&frame).map(|item| item.unwrap());
        subscribed +=
            answers.filter(|it: &(u64, _)| matches!(it.1, Answer::Subscribed { .. })).count();
    }
    socket.stall().await;
    socket
}

#[tokio::test]
async fn a_refusal_quotes_little_of_what_it_refuses() {
    let node = Node::start();
    let long = "\x7f".repeat(60_000);
    let mut socket = Socket::of(&node, &node.user("ada", 1000).await).await;
    for refusal in [
        send(node.post("/v1/updates", json!({"limit": long}).to_string())).await.1,
        send(node.post("/v1/users", json!({&long: 1}).to_string())).await.1,
        socket.ask(json!({"type": long, "tag": 1})).await,
    ] {
        let message = refusal["message"].as_str().unwrap();
        assert!(message.len() < 1000 && message.contains("expected"), "{}", message.len());
    }
}

#[tokio::test]
async fn each_place_in_a_queue_counts_though_its_message_is_shared() {
    let node = Node::start();
    let ada = node.user("ada", 100_000).await;
    let _socket = stalled(&node, &ada, &["a"; 200], None).await;
    for _ in 0..20 {
        let before = node.held("unread_bytes").await;
        publish(&node, "a", "hi".into()).await;
        eventually(async || node.held("unread_bytes").await > before + 500).await;
    }
    assert!(node.held("unread_bytes").await > 19 * 200 * 32);
}

#[tokio::test]
async fn what_resumed_streams_remember_is_counted_and_limited() {
    let node = Node::with(|config, _| config.max_buffers = ByteSize::kib(800));
    let ada = node.user("ada", 100_000).await;
    let mut socket = subscribed(&node, &ada, &["a"; 100], Some(&unshared(&node, "a").await)).await;
    let mut open = 100;
    for _ in 0..200 {
        publish(&node, "a", "hi".into()).await;
        let due = open;
        for _ in 0..due {
            let answer = socket.next().await;
            if answer["type"] == "error" {
                assert_eq!(answer["error"], "overloaded");
                open -= 1;
            }
        }
    }
    assert!((1..25).contains(&open), "{open} streams are open");
    eventually(async || node.core().subscriptions() == open).await;
    assert!(node.held("buffer_bytes").await > 0);
    drop(socket);
    eventually(async || node.held("buffer_bytes").await == 0).await;
}

#[tokio::test]
async fn a_resumed_stream_that_has_long_been_quiet_is_charged_nothing() {
    let node = Node::start();
    let ada = node.user("ada", 100_000).await;
    let mut socket = subscribed(&node, &ada, &["a"], Some(&unshared(&node, "a").await)).await;
    for _ in 0..200 {
        publish(&node, "a", "hi".into()).await;
        socket.next().await;
    }
    let held = node.held("buffer_bytes").await;
    node.core().renews_cursors = true;
    publish(&node, "other", "hi".into()).await;
    eventually(async || node.held("buffer_bytes").await + 192 * 248 <= held).await;
}

#[tokio::test]
async fn a_dropped_reader_that_is_still_connected_keeps_no_stream_in_the_core() {
    let node = Node::with(|config, _| {
        (config.max_backlog, config.write_timeout) = (ByteSize::kib(100), Duration::from_secs(600))
    });
    let ada = node.user("ada", 100_000).await;
    let _socket = stalled(&node, &ada, &["a"; 20], Some(&unshared(&node, "a").await)).await;
    eventually(async || {
        publish(&node, "a", "x".repeat(1000)).await;
        node.core().subscriptions() == 0
    })
    .await;
}

#[tokio::test]
async fn the_user_who_leaves_most_unread_is_dropped_and_not_one_with_a_large_message() {
    let node = Node::with(|config, _| config.max_backlog = ByteSize::kib(250));
    let (eve, bob) = (node.user("eve", 100_000).await, node.user("bob", 1000).await);
    let (topics, mut sockets) = (["0", "1", "2", "3"], Vec::new());
    for topic in topics {
        sockets.push(stalled(&node, &eve, &[topic], None).await);
    }
    for topic in topics {
        let before = node.held("unread_bytes").await;
        publish(&node, topic, "x".repeat(55_000)).await;
        eventually(async || node.held("unread_bytes").await > before + 100_000).await;
    }
    let mut reader = subscribed(&node, &bob, &["a"], Some(&newer(&node, "a").await)).await;
    publish(&node, "a", "x".repeat(65_000)).await;
    assert_eq!(reader.next().await["type"], "event");
}

#[tokio::test]
async fn a_page_is_cut_to_fit_a_websocket_message_and_its_cursors_lead_on() {
    let node = Node::start();
    let start = newer(&node, "a").await;
    let all: Vec<_> =
        (0..40).map(|n| format!("{n:02}{}", ["x", "\x01"][n % 2].repeat(60_000))).collect();
    (1..).zip(&all).for_each(|(at, text)| node.core().plant(&IDENTITY, "a", at, text));

    let mut socket = Socket::of(&node, crate::fake::TOKEN).await;
    for (way, next, mut cursor) in [("after", "newer", start), ("before", "older", Value::Null)] {
        let mut read = Vec::new();
        loop {
            socket.send(json!({"type": "history", "tag": 1, "topic": "a", way: cursor})).await;
            let frame = socket.0.next().await.unwrap().unwrap();
            assert!(frame.len() <= wire::MAX_FRAME, "{}", frame.len());
            let mut page: Value = serde_json::from_slice(&frame.into_data()).unwrap();
            let at = if way == "after" { read.len() } else { 0 };
            read.splice(at..at, crate::support::texts(&page).into_iter().map(str::to_owned));
            cursor = page[next].take();
            if page["more"] == false {
                break;
            }
        }
        assert!(read == all, "{way}");
    }
    let page = node.client().await.history("a", client::Start::Latest, 50).await.unwrap();
    assert!(page.more && (10..=17).contains(&page.messages.len()));
}

#[tokio::test]
#[should_panic(expected = "streams are ended")]
async fn resumed_streams_of_many_users_do_not_end_each_other() {
    let node = Node::with(|config, _| config.max_buffers = ByteSize::kib(1600));
    let (topics, mut cursors) = (Vec::from_iter((0..48).map(|it| format!("t{it}"))), Vec::new());
    for topic in &topics {
        cursors.push(newer(&node, topic).await);
    }
    node.core().is_thin = true;
    for (topic, cursor) in topics.iter().zip(&cursors) {
        let token = node.user(topic, 100_000).await;
        tokio::spawn(subscribed(&node, &token, &[&**topic; 2], Some(cursor)).await.0.count());
    }
    for topic in topics.iter().cycle().take(6 * topics.len()) {
        for _ in 0..16 {
            publish(&node, topic, "hi".into()).await;
        }
        let open = node.core().subscriptions();
        assert_eq!(open, 2 * topics.len(), "streams are ended far within their users' shares");
    }
}
