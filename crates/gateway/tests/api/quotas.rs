//! What a user may use in a month.

use base::{Disk, NodeId, OperatorId, Span, Straits};
use bytesize::ByteSize;
use client::{Amounts, Client};
use reqwest::Method;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::fake::{Node, TOKEN};
use crate::support::{Events, Socket, failure, send};

const MESSAGES: &str = "/v1/topics/a/messages";
/// It counts as 1,000 bytes.
const PAYLOAD: [u8; 744] = [b'x'; 744];

async fn used(node: &Node) -> Vec<Amounts> {
    node.endpoint(TOKEN).accounts().await.unwrap().users.iter().map(|user| user.used).collect()
}

#[tokio::test]
async fn a_quota_binds_its_user_alone_across_restarts_until_the_admin_raises_it() {
    let mut node = Node::with(|config, _| config.user_quota.publish = ByteSize(3000));
    let (ada, eve) = (node.user("ada", 1000).await, node.user("eve", 1000).await);
    let publish = |node: &Node, token| {
        node.anonymous(Method::POST, MESSAGES).bearer_auth(token).body(&PAYLOAD[..])
    };
    node.core().refusal = Some(base::Refusal::Unreachable);
    assert_eq!(failure(publish(&node, &eve)).await, "503 unavailable");
    node.core().refusal = None;
    for _ in 0..3 {
        assert_eq!(send(publish(&node, &eve)).await.0, 201);
    }
    node.restart();
    assert_eq!(failure(publish(&node, &eve)).await, "429 over_quota");
    assert_eq!(send(publish(&node, &ada)).await.0, 201);
    assert_eq!(send(node.anonymous(Method::GET, MESSAGES).bearer_auth(&eve)).await.0, 200);
    assert_eq!(
        used(&node).await,
        [Amounts { publish: 1000, read: 0 }, Amounts { publish: 3000, read: 5256 }]
    );

    node.endpoint(TOKEN).set_quota("eve", Some(4000), Some(4000)).await.unwrap();
    node.restart();
    assert_eq!(send(publish(&node, &eve)).await.0, 201);
    assert_eq!(failure(publish(&node, &eve)).await, "429 over_quota");
    for path in [MESSAGES, "/v1/topics/a/events"] {
        assert_eq!(
            failure(node.anonymous(Method::GET, path).bearer_auth(&eve)).await,
            "429 over_quota"
        );
    }
}

#[tokio::test]
async fn listeners_each_count_a_live_message_and_are_told_when_they_are_past_their_quota() {
    let node = Node::with(|config, _| config.user_quota.read = ByteSize(2000));
    let mut streams = Vec::new();
    for name in ["ada", "amy"] {
        let request = node.anonymous(Method::GET, "/v1/topics/a/events");
        streams.push(Events::open(request.bearer_auth(node.user(name, 1000).await)).await);
    }
    let bob = node.user("bob", 1000).await;
    let mut irc = TcpStream::connect(node.irc.listen).await.unwrap();
    irc.write_all(format!("PASS {bob}\r\nNICK x\r\nUSER x 0 * :x\r\nJOIN #a\r\n").as_bytes())
        .await
        .unwrap();
    let mut lines = BufReader::new(irc).lines();
    while !lines.next_line().await.unwrap().unwrap().contains(" 366 ") {}

    let writer = Client::connect(node.endpoint(TOKEN)).await.unwrap();
    for is_within_quota in [true, true, false] {
        writer.publish("a", PAYLOAD).await.unwrap();
        for events in &mut streams {
            assert_eq!(events.next().await.is_some(), is_within_quota);
        }
    }
    assert_eq!(used(&node).await[..2], [Amounts { publish: 0, read: 2000 }; 2]);
    while !lines.next_line().await.unwrap().unwrap().contains("KICK #a bob :over_quota: ") {}
}

#[tokio::test]
async fn a_read_quota_caps_what_is_sent_however_many_subscriptions_share_it() {
    let node = Node::with(|config, _| config.user_quota.read = ByteSize(100_000));
    let mut socket = Socket::of(&node, &node.user("ada", 1000).await).await;
    for tag in 1..=20 {
        socket.ask(serde_json::json!({"type": "subscribe", "tag": tag, "topic": "a"})).await;
    }
    let (writer, mut open, mut events) = (node.client().await, 20, 0);
    while open > 0 {
        writer.publish("a", PAYLOAD).await.unwrap();
        let due = open;
        for _ in 0..due {
            if socket.next().await["type"] == "event" { events += 1 } else { open -= 1 }
        }
    }
    assert_eq!((events, used(&node).await[0].read), (100, 100_000));
}

#[tokio::test]
async fn one_user_gets_half_of_what_a_topics_keepers_allow_the_node_even_across_a_restart() {
    let mut node = Node::with(|_, _| {});
    let (heavy, light) = (node.user("heavy", 1000).await, node.user("light", 1000).await);
    // Each store grants 30,000 bytes of its disk, and 200,000 of reads in six days.
    let allowance = ledger::Allowance { store_bytes: 90_000, read_bytes: 9_000_000, stores: 9 };
    let ask = |node: &Node, method: &Method, token| {
        let body = if method == Method::POST { &PAYLOAD[..] } else { &[] };
        node.anonymous(method.clone(), MESSAGES).bearer_auth(token).body(body)
    };
    for (method, served) in [(Method::POST, 15), (Method::GET, 6)] {
        let mut count = 0;
        for _ in 0..2 {
            node.core().allowance = Some(allowance);
            send(node.anonymous(Method::GET, "/v1/status").bearer_auth(TOKEN)).await;
            while send(ask(&node, &method, &heavy)).await.0 < 300 {
                count += 1;
            }
            assert_eq!(failure(ask(&node, &method, &heavy)).await, "429 over_quota");
            assert!(send(ask(&node, &method, &light)).await.0 < 300);
            node.restart();
        }
        assert_eq!(count, served, "{method}");
    }
}

/// How many of 40 publishes `token` makes before it is over its quota.
async fn publishes_until_stopped(node: &Node, token: &str) -> usize {
    send(node.anonymous(Method::GET, "/v1/status").bearer_auth(TOKEN)).await;
    let publish = || node.anonymous(Method::POST, MESSAGES).bearer_auth(token).body(&PAYLOAD[..]);
    let mut count = 0;
    while count < 40 && send(publish()).await.0 != 429 {
        count += 1;
    }
    count
}

#[tokio::test]
async fn one_user_leaves_the_others_some_of_the_nodes_own_traffic() {
    let node = Node::with(|_, _| {});
    let (heavy, light) = (node.user("heavy", 1000).await, node.user("light", 1000).await);
    node.core().traffic = Some(60_000);
    // The fake core reports no use, so a status in between can give back some of the other half.
    assert!((10..=20).contains(&publishes_until_stopped(&node, &heavy).await));
    assert!(publishes_until_stopped(&node, &light).await > 0);
}

/// Of a user whose publishes are all refused after they were `tried`, on a node that is `set` up so.
async fn failures_until_stopped(tried: Option<bool>, set: impl Fn(&Node)) -> usize {
    let node = Node::with(|_, _| {});
    let heavy = node.user("heavy", 1000).await;
    set(&node);
    node.core().refusal = Some(base::Refusal::Unreachable);
    node.core().tried = tried;
    publishes_until_stopped(&node, &heavy).await
}

/// The keepers that were in reach have stored each of them, and charged the operator.
#[tokio::test]
async fn publishes_that_fail_in_an_outage_count_in_their_users_part() {
    let allowance = ledger::Allowance { store_bytes: 20_000, read_bytes: 0, stores: 3 };
    let set = |node: &Node| node.core().allowance = Some(allowance);
    let sent = failures_until_stopped(Some(true), set).await;
    assert!(sent < 20, "{sent} kB of an allowance of 20");
    assert_eq!(failures_until_stopped(Some(false), set).await, 40);
}

#[tokio::test]
async fn failed_publishes_that_no_keeper_holds_count_in_the_nodes_traffic_if_they_were_sent() {
    let set = |node: &Node| node.core().traffic = Some(60_000);
    assert!((10..=20).contains(&failures_until_stopped(Some(false), set).await));
    assert_eq!(failures_until_stopped(None, set).await, 40);
}

#[tokio::test]
async fn retries_of_a_message_that_a_keeper_holds_count_as_one_however_many_fail() {
    let node = Node::with(|_, _| {});
    let ada = node.user("ada", 1000).await;
    let publish = || {
        let request = node.anonymous(Method::POST, MESSAGES).bearer_auth(&ada);
        request.header("Idempotency-Key", "k").body(&PAYLOAD[..])
    };
    node.core().refusal = Some(base::Refusal::Unreachable);
    for tried in [Some(true), None].repeat(10) {
        node.core().tried = tried;
        assert_eq!(failure(publish()).await, "503 unavailable");
        assert_eq!(used(&node).await[0].publish, 1000);
    }
    node.core().refusal = None;
    assert_eq!(send(publish()).await.0, 201);
    assert_eq!(used(&node).await[0].publish, 1000);
}

#[tokio::test]
async fn one_users_empty_pages_and_subscriptions_leave_the_others_some_of_the_nodes_traffic() {
    for path in [MESSAGES, "/v1/topics/a/events"] {
        let node = Node::with(|_, _| {});
        let (heavy, light) = (node.user("heavy", 1000).await, node.user("light", 1000).await);
        node.core().traffic = Some(20 * 3 * 256);
        send(node.anonymous(Method::GET, "/v1/status").bearer_auth(TOKEN)).await;
        let ask = async |token| {
            node.anonymous(Method::GET, path).bearer_auth(token).send().await.unwrap().status()
        };
        let mut count = 0;
        while count < 40 && ask(&heavy).await == 200 {
            count += 1;
        }
        assert!((10..=20).contains(&count), "{count} of {path}");
        assert_eq!(ask(&light).await, 200);
    }
}

#[tokio::test]
async fn one_user_gets_half_of_what_three_small_keepers_allow_the_node() {
    let node = Node::with(|_, _| {});
    let (heavy, light) = (node.user("heavy", 1000).await, node.user("light", 1000).await);
    // A usual store grants 30,000 bytes, and these a third of that.
    node.core().allowance =
        Some(ledger::Allowance { store_bytes: 90_000, read_bytes: 0, stores: 9 });
    let (store, family) = (|it| NodeId([it; 32]), |it| OperatorId([it; 32]));
    let disks = (0..5).map(|it| Disk { store: store(it), family: family(it), bytes: 100 });
    node.core().straits = Straits::new(300, [(Span::ALL, disks.collect())].into_iter()).into();
    assert_eq!(publishes_until_stopped(&node, &heavy).await, 5);
    assert!(publishes_until_stopped(&node, &light).await > 0);
}

#[tokio::test]
async fn a_publish_whose_key_cannot_be_saved_does_not_count() {
    let node = Node::with(|_, _| {});
    let ada = node.user("ada", 1000).await;
    std::fs::remove_dir_all(node.home.path().join("data/idempotency")).unwrap();
    let request = node.anonymous(Method::POST, MESSAGES).bearer_auth(&ada);
    assert_eq!(failure(request.header("Idempotency-Key", "k").body("m")).await, "503 unavailable");
    assert_eq!(used(&node).await[0].publish, 0);
}

#[tokio::test]
async fn a_blocked_origins_live_messages_cost_nothing_and_move_the_cursor() {
    let spammer = base::Identity::from_seed([9; 32]);
    let node = Node::with(|config, _| config.blocked.origins = [spammer.id()].into());
    let ada = node.user("ada", 1000).await;
    let stream = || node.anonymous(Method::GET, "/v1/topics/a/events").bearer_auth(&ada);
    let mut events = Events::open(stream()).await;
    (0..100).for_each(|at| node.core().plant(&spammer, "a", at, "spam"));
    send(node.post(MESSAGES, &PAYLOAD[..])).await;
    let mut cursors = Vec::new();
    while let Some(line) = events.line().await.filter(|line| !line.starts_with("data")) {
        cursors.extend(line.strip_prefix("id: ").map(str::to_owned));
    }
    assert_eq!(used(&node).await[0].read, 1000);
    let last_of_spam = cursors.iter().nth_back(1).expect("only the message had a cursor");
    Events::open(stream().header("last-event-id", last_of_spam)).await.next().await.unwrap();
    assert!(used(&node).await[0].read < 3000);
}

#[tokio::test]
async fn a_new_user_of_an_old_name_inherits_no_use_at_a_crash() {
    let mut node = Node::start();
    let ada = node.user("ada", 1000).await;
    send(node.anonymous(Method::POST, MESSAGES).bearer_auth(ada).body(&PAYLOAD[..])).await;
    node.restart();
    let path = node.home.path().join("data/usage.json");
    let saved = std::fs::read(&path).unwrap();
    node.endpoint(TOKEN).revoke_user("ada").await.unwrap();
    node.user("ada", 1000).await;
    node.stop();
    std::fs::write(path, saved).unwrap();
    node.restart();
    assert_eq!(used(&node).await[0].publish, 0);
}
