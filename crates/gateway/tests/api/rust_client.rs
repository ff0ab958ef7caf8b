//! The client crate's retries and resumption.

use base::Refusal;
use client::{Client, Code, Error, Start};

use crate::fake::Node;
use crate::support::eventually;

#[tokio::test]
async fn a_publish_is_stored_once_however_it_is_retried() {
    let mut node = Node::start();
    let client = node.client().await;
    node.core().refusal = Some(Refusal::Unreachable);
    let faults = async {
        eventually(async || node.core().publishes >= 2).await;
        node.restart();
        node.core().refusal = None;
    };
    let (receipt, ()) = tokio::join!(client.publish("a", "once"), faults);
    let page = client.history("a", Start::Latest, 50).await.unwrap();
    assert_eq!(page.messages.iter().map(|m| m.id).collect::<Vec<_>>(), [receipt.unwrap().id]);
}

#[tokio::test]
async fn a_subscription_survives_restarts_and_a_slow_reader_with_no_gap_or_repeat() {
    let mut node = Node::start();
    let client = node.client().await;
    let mut subscription = client.subscribe("a", None).await.unwrap();
    let mut published = 0..0;
    for (count, restart) in [(3000, false), (10, true), (10, true)] {
        published = published.end..published.end + count;
        if restart {
            node.restart();
        }
        for n in published.clone() {
            client.publish("a", n.to_string()).await.unwrap();
        }
        for n in published.clone() {
            assert_eq!(subscription.next().await.unwrap().text(), Some(&*n.to_string()));
        }
    }
    drop(subscription);
    eventually(async || node.core().subscriptions() == 0).await;
}

#[tokio::test]
async fn a_message_that_the_node_repeats_is_returned_once() {
    let node = Node::start();
    node.core().forgetful = true;
    let client = node.client().await;
    let mut subscription = client.subscribe("a", None).await.unwrap();
    node.core().refusal = Some(Refusal::Unreachable);
    let heal = async {
        eventually(async || node.core().publishes >= 2).await;
        node.core().refusal = None;
    };
    tokio::join!(client.publish("a", "repeated"), heal).0.unwrap();
    client.publish("a", "next").await.unwrap();
    for expected in ["repeated", "next"] {
        assert_eq!(subscription.next().await.unwrap().text(), Some(expected));
    }
}

#[tokio::test]
async fn lasting_failures_are_not_retried() {
    let node = Node::start();
    let client = node.client().await;
    let code = |error| match error {
        Some(Error::Refused(refusal)) => refusal.code,
        other => panic!("{other:?}"),
    };
    assert_eq!(code(Client::connect(node.endpoint("wrong")).await.err()), Code::Unauthorized);
    assert_eq!(code(client.publish("a", vec![0; 2 << 20]).await.err()), Code::TooLarge);
    assert_eq!(code(client.history("a", Start::After("x"), 1).await.err()), Code::Invalid);
}
