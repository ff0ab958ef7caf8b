//! Server-sent events, and subscribers who fall behind.

use std::time::Duration;

use bytesize::ByteSize;

use crate::fake::{Node, TOKEN};
use crate::support::{Events, eventually, failure};

const EVENTS: &str = "/v1/topics/general/events";

#[tokio::test]
async fn fresh_subscribers_share_one_subscription_until_the_last_leaves() {
    let node = Node::start();
    let client = node.client().await;
    let mut first = Events::open(node.get(EVENTS)).await;
    client.publish("general", "one").await.unwrap();
    assert_eq!(first.next().await.unwrap()["text"], "one");
    let mut second = Events::open(node.get(EVENTS)).await;
    assert_eq!((node.core().subscriptions(), &second.cursor), (1, &first.cursor));
    drop(first);
    client.publish("general", "two\n\ndata: x").await.unwrap();
    assert_eq!(second.next().await.unwrap()["text"], "two\n\ndata: x");
    drop(second);
    eventually(async || node.core().subscriptions() == 0).await;
}

#[tokio::test]
async fn a_fresh_subscriber_joins_a_shared_stream_only_once_that_has_caught_up() {
    let node = Node::start();
    let mut first = Events::open(node.get(EVENTS)).await;
    node.core().refusal = Some(base::Refusal::Isolated);
    assert_eq!(node.get(EVENTS).send().await.unwrap().status(), 503);

    node.core().refusal = None;
    node.core().undelivered.push(("general", "old"));
    let mut second = Events::open(node.get(EVENTS)).await;
    node.client().await.publish("general", "new").await.unwrap();
    assert_eq!(second.next().await.unwrap()["text"], "new");
    assert_eq!(first.next().await.unwrap()["text"], "old");
}

#[tokio::test]
async fn a_stream_resumes_from_its_opening_id_while_messages_keep_coming() {
    let node = Node::start();
    let client = node.client().await;
    let opening = Events::open(node.get(EVENTS)).await.cursor;
    let publish = async |range: std::ops::Range<u32>| {
        for n in range {
            client.publish("general", n.to_string()).await.unwrap();
        }
    };
    publish(0..700).await;
    let read = async {
        let mut events = Events::open(node.get(&format!("{EVENTS}?after={opening}"))).await;
        for n in 0..1500 {
            assert_eq!(events.next().await.unwrap()["text"], n.to_string());
            if n % 450 == 449 {
                events =
                    Events::open(node.get(EVENTS).header("last-event-id", events.cursor)).await;
            }
        }
    };
    tokio::join!(publish(700..1500), read);
    assert_eq!(failure(node.get(EVENTS).header("last-event-id", "x")).await, "400 invalid");
    eventually(async || node.core().subscriptions() == 0).await;
}

#[tokio::test]
async fn a_long_backlog_is_read_in_wide_pages() {
    const COUNT: usize = 3000;
    let node = Node::start();
    let client = node.client().await;
    let opening = Events::open(node.get(EVENTS)).await.cursor;
    for n in 0..COUNT {
        client.publish("general", n.to_string()).await.unwrap();
    }
    let mut events = Events::open(node.get(EVENTS).header("last-event-id", opening)).await;
    for n in 0..COUNT {
        assert_eq!(events.next().await.unwrap()["text"], n.to_string());
    }
    assert_eq!(node.core().pages, 4);
}

#[tokio::test]
async fn a_stalled_reader_delays_nobody_and_is_cut_off_to_resume_with_no_gap() {
    const COUNT: usize = 1000;
    let node = Node::with(|config, _| config.max_backlog = ByteSize::mib(1));
    let client = node.client().await;
    let mut stalled = Events::open(node.get(EVENTS)).await;
    let mut prompt = client.subscribe("general", None).await.unwrap();
    let mut ids = Vec::new();
    for _ in 0..COUNT {
        let id = client.publish("general", [b'x'; 30_000]).await.unwrap().id;
        assert_eq!(prompt.next().await.unwrap().id, id);
        ids.push(id.to_string());
    }

    let mut read = Vec::new();
    while let Some(message) = stalled.next().await {
        read.push(message["id"].clone());
    }
    assert!(read.len() < COUNT);
    assert_eq!(node.endpoint(TOKEN).status().await.unwrap().counters["api_clients_dropped"], 1);

    let mut resumed = Events::open(node.get(EVENTS).header("last-event-id", stalled.cursor)).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(node.core().pages <= 2, "the backlog is read no faster than the client reads");
    while read.len() < COUNT {
        read.push(resumed.next().await.unwrap()["id"].clone());
    }
    assert_eq!(read, ids);
}

#[tokio::test]
async fn a_reader_that_never_returns_loses_its_connection() {
    let node = Node::with(|config, _| config.write_timeout = Duration::from_millis(500));
    let client = node.client().await;
    let _stalled = Events::open(node.get(EVENTS)).await;
    for _ in 0..400 {
        client.publish("general", [b'x'; 60_000]).await.unwrap();
    }
    eventually(async || node.core().subscriptions() == 0).await;
}
