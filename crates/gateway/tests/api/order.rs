//! One connection's publishes reach the core in the order sent, and count once.

use futures_util::SinkExt;
use serde_json::{Value, json};

use crate::fake::{Node, TOKEN};
use crate::support::{Socket, send, texts};

#[tokio::test]
async fn publishes_with_keys_stamps_or_neither_keep_their_order() {
    let node = Node::start();
    let mut socket = Socket::open(&node, "ledgerpost.v1.json").await;
    let now = socket.next().await["now"].as_u64().unwrap();
    let sent: Vec<_> = (0..300).map(|n| n.to_string()).collect();
    let mut rng = fastrand::Rng::with_seed(1);
    for (n, text) in (1..).zip(&sent) {
        let mut request = json!({"type": "publish", "tag": n, "topic": "a", "text": text});
        match rng.u8(..3) {
            0 => request["key"] = json!(text),
            1 => request["stamp"] = json!({"sent_at": now + n, "salt": 0}),
            _ => {}
        }
        socket.0.feed(request.to_string().into()).await.unwrap();
        if rng.u8(..4) == 0 {
            socket.0.flush().await.unwrap();
        }
    }
    socket.0.flush().await.unwrap();
    for _ in &sent {
        assert_eq!(socket.next().await["type"], "published");
    }
    // This core's history is in the order of arrival.
    assert_eq!(texts(&send(node.get("/v1/topics/a/messages?limit=500")).await.1), sent);
}

async fn published(node: &Node) -> u64 {
    node.endpoint(TOKEN).accounts().await.unwrap().users[0].used.publish
}

#[tokio::test]
async fn a_retry_does_not_count_again_unless_it_goes_on_and_on() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    let mut socket = Socket::connect(&node, &ada, "ledgerpost.v1.json", "").await;
    let stamp = json!({"sent_at": socket.next().await["now"], "salt": 1});
    // It counts as 1,000 bytes.
    let text = "x".repeat(744);
    let stamped = json!({"type": "publish", "tag": 1, "topic": "a", "text": text, "stamp": stamp});
    for refusal in [Some(base::Refusal::Unreachable), None, Some(base::Refusal::Unreachable), None]
    {
        node.core().refusal = refusal;
        assert_eq!(socket.ask(&stamped).await["type"] == "error", refusal.is_some());
    }
    assert_eq!(published(&node).await, 1000);

    // No acknowledgement of this one comes.
    node.core().black_hole = Some(base::Topic::new("void").unwrap().id());
    let keyed: Value =
        json!({"type": "publish", "tag": 2, "topic": "void", "text": text, "key": "k"});
    for _ in 0..3 {
        socket.send(&keyed).await;
    }
    assert_eq!(socket.ask(&stamped).await["type"], "published");
    assert_eq!(published(&node).await, 2000);

    for _ in 0..20 {
        socket.ask(&stamped).await;
    }
    assert!(published(&node).await > 10_000);
}
