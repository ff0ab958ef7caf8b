//! Subscriptions that resume share their reads, and then a stream.

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use client::wire;
use futures_util::SinkExt;
use serde_json::json;

use crate::fake::{IDENTITY, Node, TOKEN};
use crate::support::{Events, Socket, eventually, send};

async fn publish(node: &Node, numbers: Range<usize>) {
    let client = node.client().await;
    for n in numbers {
        client.publish("a", n.to_string()).await.unwrap();
    }
}

async fn newest(node: &Node, topic: &str) -> String {
    node.client().await.history(topic, client::Start::Latest, 1).await.unwrap().newer
}

async fn resumed(node: &Node, cursor: &str) -> Events {
    Events::open(node.get(&format!("/v1/topics/a/events?after={cursor}"))).await
}

async fn expect(events: &mut Events, numbers: Range<usize>) {
    for n in numbers {
        assert_eq!(events.next().await.unwrap()["text"], n.to_string());
    }
}

#[tokio::test]
async fn a_crowd_with_one_cursor_makes_one_read_and_shares_one_stream() {
    let node = Node::start();
    let cursor = newest(&node, "a").await;
    publish(&node, 0..150).await;
    node.core().pages = 0;
    let mut crowd = futures_util::future::join_all((0..40).map(|_| resumed(&node, &cursor))).await;
    publish(&node, 150..160).await;
    for events in &mut crowd {
        expect(events, 0..160).await;
    }
    assert_eq!(node.core().pages, 1);
    assert_eq!(node.core().subscriptions(), 1);
    drop(crowd);
    eventually(async || node.core().subscriptions() == 0).await;
}

#[tokio::test]
async fn a_client_that_returns_to_a_shared_stream_is_served_from_its_tail() {
    let node = Node::start();
    let mut staying = Events::open(node.get("/v1/topics/a/events")).await;
    publish(&node, 0..300).await;
    expect(&mut staying, 0..7).await;
    let cursor = staying.cursor.clone();
    expect(&mut staying, 7..300).await;
    let mut returned = resumed(&node, &cursor).await;
    publish(&node, 300..310).await;
    expect(&mut returned, 7..310).await;
    assert_eq!(node.core().pages, 0);
    assert_eq!(node.core().subscriptions(), 1);
}

#[tokio::test]
async fn a_stream_from_before_the_tail_reads_alone_and_then_joins_the_shared_one() {
    let node = Node::start();
    let cursor = newest(&node, "a").await;
    publish(&node, 0..450).await;
    let _fresh = Events::open(node.get("/v1/topics/a/events")).await;
    let read = async {
        let mut events = resumed(&node, &cursor).await;
        expect(&mut events, 0..900).await;
        events
    };
    let ((), mut events) = tokio::join!(publish(&node, 450..900), read);
    eventually(async || node.core().subscriptions() == 1).await;
    publish(&node, 900..901).await;
    expect(&mut events, 900..901).await;
}

#[tokio::test]
async fn a_shared_stream_does_not_repeat_what_a_subscriber_read_before_it_joined() {
    let node = Node::start();
    let cursor = newest(&node, "a").await;
    node.core().plant(&IDENTITY, "a", 0, "0");
    let mut fresh = Events::open(node.get("/v1/topics/a/events")).await;
    let mut events = resumed(&node, &cursor).await;
    eventually(async || node.core().subscriptions() == 1).await;
    // A retry arrives anew, and is news to the shared stream.
    node.core().forgetful = true;
    node.core().plant(&IDENTITY, "a", 0, "0");
    publish(&node, 1..2).await;
    expect(&mut fresh, 0..2).await;
    expect(&mut events, 0..2).await;
}

#[tokio::test]
async fn a_fresh_subscriber_never_listens_to_a_stream_from_a_users_cursor() {
    let node = Node::start();
    let _resumed = resumed(&node, &newest(&node, "a").await).await;
    let _fresh = Events::open(node.get("/v1/topics/a/events")).await;
    assert_eq!(node.core().subscriptions(), 2);
}

#[tokio::test]
async fn a_tail_that_has_met_expiry_serves_no_cursor() {
    let node = Node::start();
    let mut staying = Events::open(node.get("/v1/topics/a/events")).await;
    let cursor = staying.cursor.clone();
    node.core().notice = Some(mesh::Notice::Expired);
    publish(&node, 0..2).await;
    expect(&mut staying, 0..2).await;
    expect(&mut resumed(&node, &cursor).await, 0..2).await;
    assert_eq!(node.core().pages, 1, "only the keepers can say whether it has lost anything");
}

#[tokio::test]
async fn a_storm_of_resumes_waits_its_turn_and_leaves_publishes_their_memory() {
    let node = Node::with(|config, _| config.max_in_flight = ByteSize::mib(4));
    let mut crowd = Vec::new();
    for user in 0..30 {
        let mut requests = Vec::new();
        for tag in 1..=20 {
            let topic = format!("{user}-{tag}");
            let after = newest(&node, &topic).await;
            requests.push(json!({"type": "subscribe", "tag": tag, "topic": topic, "after": after}));
        }
        requests.push(json!({"type": "publish", "tag": 21, "topic": "b", "text": "hello"}));
        let token = node.user(&format!("u{user}"), 1000).await;
        crowd.push((Socket::of(&node, &token).await, requests));
    }
    for (socket, requests) in &mut crowd {
        for request in requests {
            socket.send(request).await;
        }
    }
    for (socket, requests) in &mut crowd {
        for _ in requests {
            let answer = socket.next().await;
            assert_ne!(answer["type"], "error", "{answer}");
        }
    }
}

#[tokio::test]
async fn resumes_that_wait_their_turn_put_no_commands_in_front_of_a_publish() {
    let node = Node::with(|config, _| config.max_in_flight = ByteSize::mib(4));
    let mut frame = Vec::new();
    for tag in 1..=60_u64 {
        let (topic, after) = (&tag.to_string(), newest(&node, &tag.to_string()).await);
        wire::put(&mut frame, &(tag, wire::Request::Subscribe { topic, after: Some(&after) }));
    }
    let earlier = node.core().pages;
    node.core().last_answered_page = Some(earlier);
    let mut socket = Socket::open(&node, wire::PROTOCOL).await;
    socket.0.send(frame.into()).await.unwrap();
    eventually(async || node.core().pages > earlier).await;
    publish(&node, 0..1).await;
    let core = node.core();
    assert!(core.pages < earlier + 60, "some must be waiting");
    assert_eq!(core.subscriptions(), 0, "the core has streams that it is not reading");
}

/// The first reads take all their time, and the others begin only then.
#[tokio::test]
async fn each_of_a_crowd_of_resumes_is_answered_within_ten_seconds() {
    let node = Node::start();
    let mut requests = Vec::new();
    for tag in 1..=200 {
        let (topic, after) = (tag.to_string(), newest(&node, &tag.to_string()).await);
        requests.push(json!({"type": "subscribe", "tag": tag, "topic": topic, "after": after}));
    }
    node.core().last_answered_page = Some(0);
    let mut socket = Socket::of(&node, TOKEN).await;
    for request in &requests {
        socket.send(request).await;
    }
    let answers = async {
        let mut tags = std::collections::HashSet::new();
        while tags.len() < requests.len() {
            tags.extend(socket.next().await["tag"].as_u64().filter(|tag| *tag > 0));
        }
    };
    let limit = Duration::from_secs(10);
    assert!(tokio::time::timeout(limit, answers).await.is_ok(), "an answer takes over 10 s");
}

#[tokio::test]
async fn a_crowd_whose_shared_read_is_incomplete_does_not_try_it_again_one_by_one() {
    let node = Node::start();
    let (after, mut frame) = (newest(&node, "a").await, Vec::new());
    node.core().is_thin = true;
    node.core().pages = 0;
    let request = wire::Request::Subscribe { topic: "a", after: Some(&after) };
    (1..=20_u64).for_each(|tag| wire::put(&mut frame, &(tag, &request)));
    let mut socket = Socket::open(&node, wire::PROTOCOL).await;
    socket.0.send(frame.into()).await.unwrap();
    eventually(async || node.core().subscriptions() == 20).await;
    eventually(async || node.core().pages >= 21).await;
    assert_eq!(node.core().pages, 21);
}

/// Each read may take most of the time in which a request is answered.
#[tokio::test]
async fn a_resume_whose_shared_read_is_incomplete_is_answered_before_its_own_read_ends() {
    let node = Node::start();
    let after = newest(&node, "a").await;
    publish(&node, 0..1).await;
    let mut socket = Socket::open(&node, "ledgerpost.v1.json").await;
    assert_eq!(socket.next().await["type"], "hello");
    node.core().is_thin = true;
    node.core().pages = 0;
    node.core().last_answered_page = Some(1);
    let request = json!({"type": "subscribe", "tag": 1, "topic": "a", "after": after});
    let answer = socket.ask(request).await;
    assert_eq!(answer["type"], "subscribed", "{answer}");
}

/// A publish fails, a subscriber comes, and the retry is acknowledged.
async fn hears_a_retry(is_shared: bool, resumes: bool) -> bool {
    let node = Node::start();
    let fresh = || Events::open(node.get("/v1/topics/a/events"));
    let post = || send(node.post("/v1/topics/a/messages", "0").header("idempotency-key", "k"));
    let mut earlier = fresh().await;
    node.core().keeps_one_copy = true;
    node.core().refusal = Some(base::Refusal::Unreachable);
    assert_eq!(post().await.0, 503);
    node.core().keeps_one_copy = false;
    node.core().refusal = None;
    publish(&node, 1..2).await;
    expect(&mut earlier, 0..2).await;
    let earlier = is_shared.then_some(earlier);
    if !is_shared {
        eventually(async || node.core().subscriptions() == 0).await;
    }
    let page = node.client().await.history("a", client::Start::Latest, 9).await.unwrap();
    assert_eq!(page.messages.len(), 1, "history has the failed publish");
    let mut later = if resumes { resumed(&node, &page.newer).await } else { fresh().await };
    assert!(post().await.1["id"].is_string());
    publish(&node, 2..3).await;
    if let Some(mut earlier) = earlier {
        expect(&mut earlier, 2..3).await;
    }
    later.next().await.unwrap()["text"] == "0"
}

#[tokio::test]
async fn a_lone_subscriber_gets_the_retry_of_a_publish_that_failed_before_it_came() {
    assert!(hears_a_retry(false, false).await && hears_a_retry(false, true).await);
}

#[tokio::test]
async fn one_who_joins_a_shared_stream_gets_the_retry_of_a_failed_publish_that_it_has_shown() {
    assert!(hears_a_retry(true, false).await, "the retry is skipped");
}

#[tokio::test]
async fn one_who_resumes_into_a_shared_stream_gets_the_retry_of_a_failed_publish_it_never_read() {
    assert!(hears_a_retry(true, true).await, "the retry is skipped");
}

#[tokio::test]
async fn a_resume_is_answered_after_its_first_page_though_the_next_is_slow() {
    let node = Node::start();
    let after = newest(&node, "a").await;
    publish(&node, 0..201).await;
    let mut socket = Socket::open(&node, "ledgerpost.v1.json").await;
    assert_eq!(socket.next().await["type"], "hello");
    node.core().pages = 0;
    node.core().last_answered_page = Some(1);
    let request = json!({"type": "subscribe", "tag": 1, "topic": "a", "after": after});
    let answer = socket.ask(request).await;
    assert_eq!(answer["type"], "subscribed", "{answer}");
}
