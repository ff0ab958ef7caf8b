//! Both forms of the WebSocket.

use client::wire::{self, Answer, Request, Stamp, Start};
use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;

use crate::fake::{Node, TOKEN};
use crate::support::{Socket, eventually, texts};

const JSON: &str = "ledgerpost.v1.json";

#[tokio::test]
async fn text_frames_publish_subscribe_and_read() {
    let node = Node::start();
    let mut socket = Socket::open(&node, JSON).await;
    let hello = socket.next().await;
    assert_eq!((&hello["type"], &hello["user"]), (&json!("hello"), &json!("admin")));
    let subscribed = socket.ask(json!({"type": "subscribe", "tag": 1, "topic": "t"})).await;
    assert_eq!(subscribed["type"], "subscribed");

    let stamp = json!({"sent_at": hello["now"], "salt": 9});
    let publish = json!({"type": "publish", "tag": 2, "topic": "t", "text": "hi", "stamp": stamp});
    let mut answers = [socket.ask(&publish).await, socket.next().await];
    answers.sort_by_key(|answer| answer["tag"].as_u64());
    let [event, receipt] = answers;
    assert_eq!((&event["type"], &event["message"]["id"]), (&json!("event"), &receipt["id"]));
    assert_eq!(socket.ask(&publish).await, receipt);

    socket.send(json!({"type": "unsubscribe", "tag": 1})).await;
    let keyed = json!({"type": "publish", "tag": 3, "topic": "t", "base64": "eW8=", "key": "k"});
    assert_eq!(socket.ask(&keyed).await, socket.ask(&keyed).await);
    let after = &subscribed["cursor"];
    let page = socket.ask(json!({"type": "history", "tag": 4, "topic": "t", "after": after})).await;
    assert_eq!((texts(&page), node.core().subscriptions()), (vec!["hi", "yo"], 0));
}

#[tokio::test]
async fn a_bad_text_frame_is_refused_and_the_connection_goes_on() {
    let node = Node::start();
    let mut socket = Socket::open(&node, JSON).await;
    let now = socket.next().await["now"].as_u64().unwrap();
    let stamped = |at| json!({"type": "publish", "tag": 5, "topic": "t", "text": "", "stamp": {"sent_at": at, "salt": 0}});
    for frame in [
        json!({"type": "dance", "tag": 5}),
        json!({"type": "publish", "tag": 5, "topic": "t"}),
        json!({"type": "publish", "tag": 5, "topic": "t", "text": "", "sender": "eve"}),
        json!({"type": "publish", "tag": 5, "topic": "t", "base64": "!"}),
        json!({"type": "subscribe", "tag": 5}),
        json!({"type": "history", "tag": 5, "topic": "t", "limit": -1}),
        stamped(now - 601_000_000),
        stamped(now + 300_000_000),
        stamped(u64::MAX),
    ] {
        let answer = socket.ask(&frame).await;
        assert_eq!((&answer["tag"], &answer["error"]), (&json!(5), &json!("invalid")), "{frame}");
    }
    assert_eq!(socket.ask("not json").await["tag"], 0);
    assert_eq!(socket.ask(stamped(now - 500_000_000)).await["type"], "published");
}

#[tokio::test]
async fn one_connection_holds_many_subscriptions_and_pipelined_publishes() {
    const COUNT: u64 = 20_000;
    let node = Node::start();
    let (mut sender, mut receiver, _) =
        client::connection::open(&node.endpoint(TOKEN)).await.unwrap();
    for n in 1..=COUNT {
        sender.push(n, &Request::Subscribe { topic: &n.to_string(), after: None });
    }
    for n in 1..=COUNT {
        let topic = &n.to_string();
        sender.push(COUNT + n, &Request::Publish { topic, stamp: None, payload: topic.as_bytes() });
    }
    let read = async {
        let (mut subscribed, mut events, mut times) = (0, 0, Vec::new());
        while [subscribed, events, times.len()] != [COUNT as usize; 3] {
            for item in receiver.next().await.unwrap().answers() {
                match item.unwrap() {
                    (_, Answer::Subscribed { .. }) => subscribed += 1,
                    (_, Answer::Published(receipt)) => times.push(receipt.sent_at),
                    (tag, Answer::Event { message, .. }) => {
                        assert_eq!(message.payload, tag.to_string().as_bytes());
                        events += 1;
                    }
                    (_, other) => assert!(matches!(other, Answer::Hello(_)), "{other:?}"),
                }
            }
        }
        assert!(times.is_sorted_by(|a, b| a < b));
    };
    tokio::join!(sender.flush(), read).0.unwrap();
    drop((sender, receiver));
    eventually(async || node.core().subscriptions() == 0).await;
}

#[tokio::test]
async fn damaged_binary_frames_do_no_harm_and_leave_nothing_behind() {
    let node = Node::start();
    let mut rng = fastrand::Rng::with_seed(2);
    let cursor = node.client().await.history("t", Start::Latest, 1).await.unwrap().newer;
    let requests = [
        Request::Publish { topic: "t", stamp: None, payload: b"hello" },
        Request::Publish { topic: "t", stamp: Some(Stamp { sent_at: 1, salt: 2 }), payload: b"" },
        Request::History { topic: "t", start: Start::Before(&cursor), limit: 5, partial: true },
        Request::Subscribe { topic: "t", after: None },
        Request::Subscribe { topic: "t", after: Some(&cursor) },
        Request::Unsubscribe,
    ];
    for _ in 0..200 {
        let mut socket = Socket::open(&node, wire::PROTOCOL).await.0;
        for round in 0..4 {
            let mut frame = Vec::new();
            for _ in 0..20 {
                wire::put(&mut frame, &(rng.u64(1..5), rng.choice(requests).unwrap()));
            }
            if round == 3 {
                let at = rng.usize(..frame.len());
                frame[at] = rng.u8(..);
                frame.extend([0xff; 11]);
            }
            socket.send(Message::binary(frame)).await.unwrap();
        }
        // The last item of a damaged frame may swallow its tail, so the client closes too.
        let _ = socket.close(None).await;
        while let Some(Ok(message)) = socket.next().await {
            if let Message::Binary(frame) = message {
                assert!(wire::items::<Answer>(&frame).all(|item| item.is_ok()));
            }
        }
    }
    let idle = json!({
        "connections": 1, "sessions": 0, "subscriptions": 0, "idempotency_keys": 0,
        "in_flight_bytes": 0, "buffer_bytes": 0, "unread_bytes": 0,
    });
    eventually(async || {
        let status = node.endpoint(TOKEN).status().await.unwrap();
        status.other["api"] == idle && status.subscriptions == 0
    })
    .await;
}
