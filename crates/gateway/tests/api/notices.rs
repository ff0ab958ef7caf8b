//! A stream whose messages are held up says so, in every protocol.

use base::Refusal;
use futures_util::FutureExt;
use mesh::Notice;
use serde_json::json;

use crate::fake::Node;
use crate::support::{Events, Irc, Socket, eventually, send};

const EVENTS: &str = "/v1/topics/a/events";

async fn tell(node: &Node, notice: Notice) {
    node.core().notice = Some(notice);
    send(node.post("/v1/topics/other/messages", "x")).await;
}

async fn listener(node: &Node, query: &str) -> Socket {
    let mut socket = Socket::open_with(node, "ledgerpost.v1.json", query).await;
    assert_eq!(socket.next().await["type"], "hello");
    let answer = socket.ask(json!({"type": "subscribe", "tag": 7, "topic": "a"})).await;
    assert_eq!(answer["type"], "subscribed");
    socket
}

async fn next_line(events: &mut Events) -> Option<String> {
    loop {
        match events.line().await? {
            line if line.is_empty() => {}
            line => return Some(line),
        }
    }
}

#[tokio::test]
async fn an_interruption_is_told_in_a_form_that_the_client_knows_and_the_stream_goes_on() {
    let node = Node::start();
    let mut plain = Events::open(node.get(EVENTS)).await;
    let mut named = Events::open(node.get(&format!("{EVENTS}?notices=true"))).await;
    let (mut old, mut new) = (listener(&node, "").await, listener(&node, "?notices=true").await);

    tell(&node, Notice::Interrupted(Refusal::Unreachable)).await;
    let interrupted = r#"{"notice":"interrupted","error":"unavailable","message":"#;
    assert!(next_line(&mut plain).await.unwrap().starts_with(&format!(": {interrupted}")));
    assert_eq!(next_line(&mut named).await.unwrap(), "event: notice");
    assert!(next_line(&mut named).await.unwrap().starts_with(&format!("data: {interrupted}")));
    assert_eq!(new.next().await["error"], "unavailable");
    assert_eq!(listener(&node, "?notices=true").await.next().await["notice"], "interrupted");

    tell(&node, Notice::Live).await;
    assert_eq!(new.next().await, json!({"type": "notice", "tag": 7, "notice": "live"}));
    send(node.post("/v1/topics/a/messages", "later")).await;
    assert_eq!(old.next().await["message"]["text"], "later");
    assert_eq!(plain.next().await.unwrap()["text"], "later");
}

#[tokio::test]
async fn the_hard_limit_is_a_refusal_in_every_protocol() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    let mut events = Events::open(node.get(EVENTS)).await;
    let mut socket = listener(&node, "").await;

    tell(&node, Notice::Interrupted(Refusal::OverQuota)).await;
    assert!(next_line(&mut events).await.unwrap().starts_with(r#": {"error":"over_quota""#));
    assert_eq!(next_line(&mut events).await, None);
    let error = socket.next().await;
    assert_eq!((&error["type"], &error["error"]), (&json!("error"), &json!("over_quota")));
    assert!(irc.next().await.contains("NOTICE #a :Messages are held up: over_quota"));

    tell(&node, Notice::Live).await;
    assert!(irc.next().await.ends_with("NOTICE #a :Live again"));
}

#[tokio::test]
async fn a_quiet_streams_new_cursor_goes_to_each_client_that_can_take_it() {
    let node = Node::start();
    let mut events = Events::open(node.get(EVENTS)).await;
    let (mut old, mut new) =
        (listener(&node, "?notices=true").await, listener(&node, "?cursors=true").await);
    let client = client::Client::connect(node.endpoint(crate::fake::TOKEN)).await.unwrap();
    let mut subscription = client.subscribe("a", None).await.unwrap();
    let first = subscription.cursor().to_owned();

    node.core().renews_cursors = true;
    send(node.post("/v1/topics/other/messages", "x")).await;
    let renewed = new.next().await;
    let cursor = renewed["cursor"].as_str().unwrap();
    assert!(renewed["type"] == "subscribed" && cursor != first);
    assert_eq!(next_line(&mut events).await.unwrap(), format!("id: {cursor}"));
    eventually(async || {
        assert!(subscription.next_event().now_or_never().is_none());
        subscription.cursor() == cursor
    })
    .await;
    send(node.post("/v1/topics/a/messages", "later")).await;
    assert_eq!(old.next().await["message"]["text"], "later");
}
