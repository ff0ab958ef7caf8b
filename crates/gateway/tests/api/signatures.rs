//! What a node publishes is signed, and what nobody signed is marked in every protocol.

use base::{Draft, Stamp, Topic};
use client::Start;
use client::wire::{self, Answer, Request};

use crate::fake::{IDENTITY, Node, TOKEN};
use crate::support::{Irc, send};

#[tokio::test]
async fn pipelined_publishes_share_signatures_and_each_gets_its_own_id() {
    let node = Node::start();
    let (mut sender, mut receiver, _) =
        client::connection::open(&node.endpoint(TOKEN)).await.unwrap();
    for tag in 1..=33_u8 {
        sender.push(tag.into(), &Request::Publish { topic: "a", stamp: None, payload: &[tag] });
    }
    sender.flush().await.unwrap();
    let mut receipts = Vec::new();
    while receipts.len() < 33 {
        for answer in receiver.next().await.unwrap().answers() {
            let (tag, Answer::Published(receipt)) = answer.unwrap() else { panic!("no receipt") };
            receipts.push((tag as u8, receipt.id, true));
        }
    }
    let page = node.client().await.history("a", Start::Latest, 50).await.unwrap();
    let stored = page.messages.iter().map(|it| (it.payload[0], it.id, it.verified));
    assert_eq!(stored.collect::<Vec<_>>(), receipts);
    // Two full batches, whose paths have four steps, and one message alone.
    let lengths = node.core().record_lengths("a");
    assert_eq!(lengths[..32], [lengths[32] + 4 * 16; 32]);
}

#[tokio::test]
async fn an_unsigned_message_in_the_admins_name_is_marked_in_every_protocol() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    let client = node.client().await;
    let mut subscription = client.subscribe("a", None).await.unwrap();

    let (origin, sent_at) = (IDENTITY.id(), Stamp(1 << 50));
    let draft = Draft { origin, sent_at, salt: 0, sender: "admin", payload: b"old" };
    node.core().store(Topic::new("a").unwrap().seal_unsigned(draft).unwrap());
    client.publish("a", "new").await.unwrap();

    for verified in [false, true] {
        assert_eq!(subscription.next().await.unwrap().verified, verified);
    }
    let messages = client.history("a", Start::Latest, 50).await.unwrap().messages;
    assert_eq!(messages.iter().map(|it| it.verified).collect::<Vec<_>>(), [false, true]);
    let messages = &send(node.get("/v1/topics/a/messages")).await.1["messages"];
    assert_eq!([&messages[0]["verified"], &messages[1]["verified"]], [false, true]);
    assert_eq!(irc.next().await, ":admin|unverified!admin@unverified PRIVMSG #a :old");
    assert!(irc.next().await.starts_with(":admin!admin@"));
}

/// The id that a publish gets with a stamp for this time.
async fn id_at(node: &Node, sent_at: u64) -> [u8; 16] {
    let (mut sender, mut receiver, _) =
        client::connection::open(&node.endpoint(TOKEN)).await.unwrap();
    let stamp = Some(wire::Stamp { sent_at, salt: 7 });
    sender.push(1, &Request::Publish { topic: "a", stamp, payload: b"m" });
    sender.flush().await.unwrap();
    match receiver.next().await.unwrap().answers().next() {
        Some(Ok((_, Answer::Published(receipt)))) => receipt.id.0,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_retry_from_before_the_upgrade_is_the_same_message_and_later_ones_are_signed() {
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let (topic, origin) = (Topic::new("a").unwrap(), IDENTITY.id());
    let draft = |at| Draft { origin, sent_at: Stamp(at), salt: 7, sender: "admin", payload: b"m" };
    let (mut node, before) = (Node::start(), now());
    // The first release left a data folder, but not this file.
    let files = ["signs-since", "data/signs-since"].map(|it| node.home.path().join(it));
    files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    node.restart();
    let after = now();
    for round in 0..4 {
        assert_eq!(id_at(&node, before).await, topic.seal_unsigned(draft(before)).unwrap().id().0);
        assert_eq!(id_at(&node, after).await, topic.seal(draft(after), &IDENTITY).unwrap().id().0);
        // A restore from before the upgrade takes the one, and an emptied data folder the other.
        if round > 0 {
            std::fs::remove_file(&files[round % 2]).unwrap();
        }
        node.restart();
    }
}

#[tokio::test]
async fn what_a_start_on_a_full_disk_leaves_keeps_retries_signed() {
    let (mut node, at) =
        (Node::start(), std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    let first = id_at(&node, at).await;
    std::fs::write(node.home.path().join("signs-since"), "").unwrap();
    std::fs::remove_file(node.home.path().join("data/signs-since")).unwrap();
    node.restart();
    assert_eq!(id_at(&node, at).await, first);
}

#[tokio::test]
async fn a_stamped_publish_that_came_among_others_is_the_same_message_when_retried_alone() {
    let node = Node::start();
    let (mut sender, mut receiver, hello) =
        client::connection::open(&node.endpoint(TOKEN)).await.unwrap();
    let sent_at = |tag| hello.now - 100 + tag;
    for tag in 1..=40 {
        let stamp = (tag % 4 > 0).then(|| wire::Stamp { sent_at: sent_at(tag), salt: 7 });
        sender.push(tag, &Request::Publish { topic: "a", stamp, payload: b"m" });
    }
    sender.flush().await.unwrap();
    let mut ids = Vec::new();
    while ids.len() < 40 {
        for answer in receiver.next().await.unwrap().answers() {
            let (tag, Answer::Published(receipt)) = answer.unwrap() else { panic!("no receipt") };
            ids.push((tag, receipt.id.0));
        }
    }
    for (tag, id) in ids.into_iter().filter(|it| it.0 % 4 > 0) {
        assert_eq!(id_at(&node, sent_at(tag)).await, id, "publish {tag}");
    }
}
