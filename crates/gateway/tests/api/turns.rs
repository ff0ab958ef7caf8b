//! A page's turn and memory come back, whatever the core does.

use base::Topic;
use reqwest::Method;
use serde_json::json;

use crate::fake::Node;
use crate::support::{Socket, eventually, send};

#[tokio::test]
async fn pages_that_the_core_never_answers_cost_their_user_nothing_for_good() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    let page = |topic| {
        let path = format!("/v1/topics/{topic}/messages");
        send(node.anonymous(Method::GET, &path).bearer_auth(&ada))
    };
    let cursor = page("void").await.1["newer"].take();
    node.core().black_hole = Some(Topic::new("void").unwrap().id());
    let mut socket = Socket::of(&node, &ada).await;
    for tag in 1..=40 {
        socket
            .send(json!({"type": "subscribe", "tag": tag, "topic": "void", "after": cursor}))
            .await;
        // Equal pages would share a read.
        let limit = 50 + tag;
        socket
            .send(json!({"type": "history", "tag": 100 + tag, "topic": "void", "limit": limit}))
            .await;
    }
    eventually(async || node.core().pages > 32).await;
    drop(socket);

    eventually(async || node.held("in_flight_bytes").await == 0).await;
    assert_eq!(page("other").await.0, 200);
}

#[tokio::test]
async fn a_crowd_shares_a_latest_page_but_never_one_that_began_before_they_asked() {
    let node = Node::start();
    let client = node.client().await;
    let latest = || client.history("a", client::Start::Latest, 5);
    node.core().black_hole = Some(base::Topic::new("a").unwrap().id());
    let crowd = async {
        crate::support::eventually(async || node.core().pages == 4).await;
        node.core().black_hole = None;
        client.publish("a", "new").await.unwrap();
        futures_util::future::try_join_all((0..20).map(|_| latest())).await.unwrap()
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..4).map(|_| latest())) => panic!("these hang"),
        pages = crowd => assert!(pages.iter().all(|page| page.messages.len() == 1)),
    }
    assert!(node.core().pages < 4 + 20);
}
