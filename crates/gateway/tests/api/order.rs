//! One connection's publishes reach the core in the order sent, and count once.

use std::time::{Duration, SystemTime};

use futures_util::SinkExt;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use crate::fake::{IDENTITY, Node, TOKEN};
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

/// Stores a message from a clock that is so many seconds fast, and returns its time.
fn from_ahead(node: &Node, topic: &str, seconds: u64) -> SystemTime {
    let time = SystemTime::now() + Duration::from_secs(seconds);
    let sent_at = base::Stamp(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap();
    let draft = base::Draft { origin: IDENTITY.id(), sent_at, salt: 0, sender: "x", payload: b"?" };
    node.core().store(base::Topic::new(topic).unwrap().seal(draft, &IDENTITY).unwrap());
    SystemTime::UNIX_EPOCH + Duration::from_micros(sent_at.0)
}

/// The times of a message with a number, of one with a key, and of one with neither.
async fn reply_times(node: &Node, client: &client::Client, topic: &str) -> Vec<SystemTime> {
    let stamped = client.publish(topic, "stamped").await.unwrap().sent_at;
    let mut times = vec![SystemTime::UNIX_EPOCH + Duration::from_micros(stamped)];
    let post = || node.post(&format!("/v1/topics/{topic}/messages"), "!");
    for request in [post().header("idempotency-key", fastrand::u64(..)), post()] {
        let time = send(request).await.1["sent_at"].take();
        times.push(humantime::parse_rfc3339(time.as_str().unwrap()).unwrap());
    }
    times
}

#[tokio::test]
async fn a_reply_follows_a_question_from_a_clock_that_is_ahead_whether_heard_or_read() {
    let node = Node::start();
    let client = node.client().await;
    let mut subscription = client.subscribe("heard", None).await.unwrap();
    let asked = ["heard", "read"].map(|topic| (topic, from_ahead(&node, topic, 7)));
    subscription.next().await.unwrap();
    client.history("read", client::Start::Latest, 1).await.unwrap();
    for (topic, asked) in asked {
        let times = [vec![asked], reply_times(&node, &client, topic).await].concat();
        assert!(times.is_sorted_by(|a, b| a < b), "{topic}: {times:?}");
    }
}

#[tokio::test]
async fn a_fast_clock_moves_no_stamp_of_another_topic_and_a_wild_one_none() {
    let node = Node::start();
    let client = node.client().await;
    for (topic, seconds) in [("fast", 7), ("wild", 600)] {
        from_ahead(&node, topic, seconds);
        client.history(topic, client::Start::Latest, 1).await.unwrap();
    }
    for topic in ["other", "wild"] {
        let times = reply_times(&node, &client, topic).await;
        assert!(times.iter().all(|it| *it <= SystemTime::now()), "{topic}");
    }
}

/// A node that has shown a message from a fast clock in topic `a`, and the time of its user's last reply.
async fn replied_ahead() -> (Node, SystemTime) {
    let node = Node::start();
    let client = node.client().await;
    from_ahead(&node, "a", 7);
    client.history("a", client::Start::Latest, 1).await.unwrap();
    let replied = reply_times(&node, &client, "a").await[2];
    (node, replied)
}

async fn next_time(node: &Node, topic: &str) -> SystemTime {
    let receipt = send(node.post(&format!("/v1/topics/{topic}/messages"), "next")).await.1;
    humantime::parse_rfc3339(receipt["sent_at"].as_str().unwrap()).unwrap()
}

#[tokio::test]
async fn a_sender_keeps_its_order_over_a_restart_while_the_topics_time_is_ahead() {
    let (mut node, replied) = replied_ahead().await;
    node.restart();
    node.restart();
    assert!(next_time(&node, "a").await > replied, "the later message stands first");
    assert!(next_time(&node, "other").await <= SystemTime::now());
}

#[tokio::test]
async fn a_retry_that_is_stamped_by_the_topics_time_is_taken_after_a_restart() {
    let (mut node, replied) = replied_ahead().await;
    let sent_at = replied.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as u64 + 1;
    let stamp = json!({"sent_at": sent_at, "salt": 1});
    let request = json!({"type": "publish", "tag": 1, "topic": "a", "text": "!", "stamp": stamp});
    let first = Socket::of(&node, TOKEN).await.ask(&request).await;
    assert_eq!(first["type"], "published");
    node.restart();
    assert_eq!(Socket::of(&node, TOKEN).await.ask(&request).await, first);
}

fn crash_and_restart(node: &mut Node) {
    let file = node.home.path().join("data/topic-times");
    let before_the_stop = std::fs::read(&file).unwrap_or_default();
    node.stop();
    std::fs::write(file, before_the_stop).unwrap();
    node.restart();
}

#[tokio::test]
async fn a_reply_follows_a_question_from_a_clock_that_is_ahead_though_its_node_crashes_between() {
    let mut node = Node::start();
    let client = node.client().await;
    let asked = from_ahead(&node, "a", 9);
    client.history("a", client::Start::Latest, 1).await.unwrap();
    crash_and_restart(&mut node);
    assert!(next_time(&node, "a").await > asked, "the reply stands first");
}

#[tokio::test]
async fn a_sender_keeps_its_order_over_a_crash_while_the_topics_time_is_ahead() {
    let (mut node, replied) = replied_ahead().await;
    crash_and_restart(&mut node);
    assert!(next_time(&node, "a").await > replied, "the later message stands first");
}

#[tokio::test]
async fn a_sender_keeps_its_order_through_a_client_that_has_not_read_a_topic_that_is_ahead() {
    let (node, replied) = replied_ahead().await;
    let next = reply_times(&node, &node.client().await, "a").await[0];
    assert!(next > replied, "the later message stands first");
}

#[tokio::test]
async fn a_sender_keeps_its_order_through_a_new_client_whose_first_try_gets_no_answer() {
    const TEXT: usize = 10_000;
    let (node, replied) = replied_ahead().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, address) = (format!("http://{}", listener.local_addr().unwrap()), node.config.listen);
    tokio::spawn(async move {
        // The first connection breaks in the middle of the publish.
        for limit in [TEXT as u64, u64::MAX] {
            let (asks, mut answers) = listener.accept().await.unwrap().0.into_split();
            let (mut far_answers, mut far_asks) =
                TcpStream::connect(address).await.unwrap().into_split();
            let mut asks = asks.take(limit);
            tokio::select! {
                _ = tokio::io::copy(&mut asks, &mut far_asks) => {}
                _ = tokio::io::copy(&mut far_answers, &mut answers) => {}
            }
        }
    });
    let client =
        client::Client::connect(client::Endpoint::new(&url, TOKEN).unwrap()).await.unwrap();
    let sent_at = client.publish("a", "x".repeat(TEXT)).await.unwrap().sent_at;
    let next = SystemTime::UNIX_EPOCH + Duration::from_micros(sent_at);
    assert!(next > replied, "the later message stands first");
}

#[tokio::test]
async fn a_burst_through_a_client_that_has_not_read_keeps_its_order_after_a_restart() {
    let (mut node, replied) = replied_ahead().await;
    node.restart();
    let client = node.client().await;
    let receipts = join_all((0..50).map(|n| client.publish("a", n.to_string()))).await;
    let time = |sent_at| SystemTime::UNIX_EPOCH + Duration::from_micros(sent_at);
    let times = receipts.into_iter().map(|it| time(it.unwrap().sent_at));
    assert!([replied].into_iter().chain(times).is_sorted_by(|a, b| a < b));
}

#[tokio::test]
async fn no_first_try_passes_one_that_was_behind() {
    let (node, replied) = replied_ahead().await;
    let replied = replied.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as u64;
    let mut socket = Socket::of(&node, TOKEN).await;
    let mut ask = async |sent_at: u64, first_try: bool, key: Option<&str>| {
        let stamp = json!({"sent_at": sent_at, "salt": 1});
        let mut request = json!({"type": "publish", "tag": 1, "topic": "a", "text": "!"});
        (request["stamp"], request["first_try"]) = (stamp, first_try.into());
        request["key"] = key.into();
        socket.ask(&request).await
    };
    assert_eq!(ask(replied, true, Some("k")).await["topic_time"], replied);
    assert_eq!(ask(replied + 2, true, None).await["topic_time"], replied);
    assert_eq!(ask(replied + 1, false, Some("k")).await["type"], "published");
    assert_eq!(ask(replied + 2, true, None).await["type"], "published");
}

#[tokio::test]
async fn a_first_try_stands_before_no_receipt_of_its_connection_unless_it_was_refused_earlier() {
    let node = Node::start();
    let mut socket = Socket::connect(&node, TOKEN, "ledgerpost.v1.json", "").await;
    let now = socket.next().await["now"].as_u64().unwrap();
    let mut ask = async |ago_s: u64| {
        let mut request = json!({"type": "publish", "tag": 1, "topic": "a", "text": "!"});
        request["stamp"] = json!({"sent_at": now - ago_s * 1_000_000, "salt": 1});
        request["first_try"] = true.into();
        socket.ask(&request).await
    };
    node.core().refusal = Some(base::Refusal::Unreachable);
    assert_eq!(ask(3).await["error"], "unavailable");
    node.core().refusal = None;
    for ago_s in [1, 3] {
        assert_eq!(ask(ago_s).await["type"], "published");
    }
    assert!(ask(2).await["topic_time"].as_u64() >= Some(now));
}

#[tokio::test]
async fn a_receipt_whose_time_cannot_be_saved_waits_until_that_has_passed() {
    let node = Node::start();
    std::fs::create_dir(node.home.path().join("data/topic-times")).unwrap();
    from_ahead(&node, "a", 1);
    node.client().await.history("a", client::Start::Latest, 1).await.unwrap();
    assert!(next_time(&node, "a").await <= SystemTime::now());
}
