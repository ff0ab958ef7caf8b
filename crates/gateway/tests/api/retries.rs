//! A retry is the same message, is known to the core as a retry, or is refused.

use base::Refusal;
use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::fake::{Node, TOKEN};
use crate::support::{Socket, send, texts};

fn numbered(number: u64, floor: u64, after: Option<u64>, first_run: Option<&Value>) -> Value {
    let sequence = json!({"producer": 7, "number": number, "floor": floor, "after": after, "first_run": first_run});
    json!({"type": "publish", "tag": number, "topic": "a", "text": number.to_string(), "sequence": sequence})
}

async fn connect(node: &Node) -> (Socket, Value) {
    let mut socket = Socket::connect(node, TOKEN, "ledgerpost.v1.json", "").await;
    let run = socket.next().await["run"].take();
    (socket, run)
}

async fn history(node: &Node) -> Vec<String> {
    texts(&send(node.get("/v1/topics/a/messages?limit=500")).await.1)
        .into_iter()
        .map(Into::into)
        .collect()
}

#[tokio::test]
async fn a_numbered_publish_is_one_message_over_restarts_and_its_delayed_try_is_refused() {
    let mut node = Node::start();
    let (mut socket, run) = connect(&node).await;
    let first = socket.ask(&numbered(1, 1, None, None)).await;
    for _ in 0..2 {
        node.restart();
        socket = connect(&node).await.0;
        assert_eq!(socket.ask(&numbered(1, 1, None, Some(&run))).await, first);
    }
    // Its first try never came.
    assert_eq!(socket.ask(&numbered(2, 2, None, Some(&run))).await["type"], "published");
    node.restart();
    assert_eq!(connect(&node).await.0.ask(&numbered(1, 1, None, None)).await["error"], "invalid");
    assert_eq!(history(&node).await, ["1", "2"]);
}

#[tokio::test]
async fn a_publish_is_not_taken_before_the_one_that_it_follows() {
    let node = Node::start();
    let (mut socket, _) = connect(&node).await;
    let refusal = socket.ask(&numbered(2, 1, Some(1), None)).await;
    assert!(refusal["message"].as_str().unwrap().ends_with("(this try was not sent)"), "{refusal}");
    for request in [numbered(1, 1, None, None), numbered(2, 1, Some(1), None)] {
        assert_eq!(socket.ask(&request).await["type"], "published");
    }
    for bad in [numbered(3, 4, None, None), numbered(3, 3, Some(3), None)] {
        assert_eq!(socket.ask(&bad).await["error"], "invalid");
    }
    assert_eq!(history(&node).await, ["1", "2"]);
}

#[tokio::test]
async fn two_users_with_one_producer_do_not_meet() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    connect(&node).await.0.ask(&numbered(9, 9, None, None)).await;
    let answer = Socket::of(&node, &ada).await.ask(&numbered(1, 1, None, None)).await;
    assert_eq!(answer["type"], "published");
}

#[tokio::test]
async fn a_retry_is_refused_once_the_log_of_its_first_try_is_lost_or_restored() {
    for is_restored in [false, true] {
        let mut node = Node::start();
        let folder = node.home.path().join("data/idempotency");
        let (mut socket, run) = connect(&node).await;
        socket.ask(&numbered(1, 1, None, None)).await;
        let files = || std::fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        let backup = Vec::from_iter(files().map(|it| (std::fs::read(&it).unwrap(), it)));
        socket.ask(&numbered(2, 2, None, None)).await;
        node.stop();
        if is_restored {
            // Each file keeps its inode, as when a disk is rolled back.
            files().for_each(|it| std::fs::write(it, []).unwrap());
            backup.into_iter().for_each(|(bytes, it)| std::fs::write(it, bytes).unwrap());
        } else {
            std::fs::remove_dir_all(&folder).unwrap();
        }
        node.restart();
        let (mut socket, _) = connect(&node).await;
        assert_eq!(socket.ask(&numbered(2, 2, None, Some(&run))).await["error"], "invalid");
        assert_eq!(socket.ask(&numbered(3, 3, None, None)).await["type"], "published");
        assert_eq!(history(&node).await, ["1", "2", "3"]);
    }
}

#[tokio::test]
async fn a_retry_with_a_key_is_refused_once_the_log_of_its_first_try_is_lost() {
    let mut node = Node::start();
    let post = |node: &Node, key: &'static str| {
        node.post("/v1/topics/a/messages", key).header("idempotency-key", key)
    };
    let retry = async |node: &Node, key, run: &str| {
        send(post(node, key).header("ledgerpost-first-run", run)).await.0
    };
    let first = post(&node, "1").send().await.unwrap();
    let run = first.headers()["ledgerpost-run"].to_str().unwrap();
    node.restart();
    assert_eq!(retry(&node, "1", "0").await, 201);
    assert_eq!(retry(&node, "2", run).await, 201);
    node.stop();
    std::fs::remove_dir_all(node.home.path().join("data/idempotency")).unwrap();
    node.restart();
    for run in [run, "0", "none"] {
        assert_eq!(retry(&node, "2", run).await, 400);
    }
    assert_eq!(send(post(&node, "3")).await.0, 201);
    assert_eq!(history(&node).await, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_plain_retry_finds_its_message_in_history_once_its_key_is_lost() {
    let mut node = Node::start();
    let post = async |node: &Node, key: &str| {
        let (status, answer) =
            send(node.post("/v1/topics/a/messages", "!").header("idempotency-key", key)).await;
        assert_eq!(status, 201, "{answer}");
        answer["id"].clone()
    };
    let firsts = [post(&node, "1").await, post(&node, "2").await];
    node.stop();
    std::fs::remove_dir_all(node.home.path().join("data/idempotency")).unwrap();
    (0..2).for_each(|_| node.restart());
    assert_eq!([post(&node, "1").await, post(&node, "2").await], firsts);
    post(&node, "3").await;
    assert_eq!(history(&node).await, ["!"; 3]);
}

#[tokio::test]
async fn a_full_table_takes_a_publish_whose_floor_frees_it() {
    let node = Node::with(|config, _| config.max_keys = 3);
    let (mut socket, _) = connect(&node).await;
    for number in [1, 2] {
        assert_eq!(socket.ask(&numbered(number, 1, None, None)).await["type"], "published");
    }
    assert_eq!(socket.ask(&numbered(3, 1, None, None)).await["error"], "overloaded");
    assert_eq!(socket.ask(&numbered(3, 3, None, None)).await["type"], "published");
}

#[tokio::test]
async fn no_numbered_publish_leaves_until_it_and_those_before_it_are_saved() {
    let mut node = Node::start();
    let [folder, aside] = ["idempotency", "aside"].map(|it| node.home.path().join("data").join(it));
    let (mut socket, run) = connect(&node).await;
    std::fs::rename(&folder, &aside).unwrap();
    assert_eq!(socket.ask(&numbered(1, 1, None, None)).await["error"], "unavailable");
    assert_eq!(node.core().publishes, 0);
    std::fs::rename(&aside, &folder).unwrap();
    let second = socket.ask(&numbered(2, 1, Some(1), None)).await;
    node.restart();
    let first = connect(&node).await.0.ask(&numbered(1, 1, None, Some(&run))).await;
    assert!(first["sent_at"].as_str().unwrap() < second["sent_at"].as_str().unwrap());
}

/// It sees by itself that a client's stamp is from before its start, unless that lay ahead.
#[tokio::test]
async fn the_core_hears_of_every_retry_that_it_is_one_after_a_restart_too() {
    let mut node = Node::start();
    let mut socket = Socket::connect(&node, TOKEN, "ledgerpost.v1.json", "").await;
    let plain = json!({"type": "publish", "tag": 1, "topic": "a", "text": "!"});
    let (mut keyed, mut stamped) = (plain.clone(), plain);
    keyed["key"] = "k".into();
    let ahead = socket.next().await["now"].as_u64().unwrap() + 2_000_000;
    stamped["stamp"] = json!({"sent_at": ahead, "salt": 1});
    for expected in [[0, 3], [6, 9]] {
        (node.core().refusal, node.core().tried) = (Some(Refusal::Unreachable), Some(true));
        for retries in expected {
            for request in [&keyed, &stamped, &numbered(1, 1, None, None)] {
                assert_eq!(socket.ask(request).await["error"], "unavailable");
            }
            let has_passed = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() > ahead.into();
            let heard = node.core().retries;
            assert!(
                heard == retries || has_passed && expected[0] > 0 && heard == retries - 1,
                "{heard}"
            );
        }
        node.restart();
        socket = connect(&node).await.0;
    }
}

#[tokio::test]
async fn a_greeting_for_a_topic_gives_rising_times_that_the_node_takes() {
    let node = Node::start();
    let mut socket = Socket::of(&node, TOKEN).await;
    let ask = json!({"type": "hello", "tag": 1, "topic": "a"});
    let times = [socket.ask(&ask).await["now"].take(), socket.ask(&ask).await["now"].take()];
    assert!(times[0].as_u64() < times[1].as_u64());
    let stamp = json!({"sent_at": times[1], "salt": 1});
    let request = json!({"type": "publish", "tag": 1, "topic": "a", "text": "!", "stamp": stamp});
    assert_eq!(socket.ask(&request).await["type"], "published");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_many_tasks_share_is_never_refused_for_its_order() {
    let node = Node::start();
    let client = node.client().await.retry_for(Default::default());
    let publish = |number: usize| {
        let client = client.clone();
        tokio::spawn(async move { client.publish("a", number.to_string()).await })
    };
    for outcome in join_all((0..2000).map(publish)).await {
        outcome.unwrap().unwrap();
    }
    assert!(send(node.get("/v1/status")).await.1["api"]["idempotency_keys"].as_u64() <= Some(2001));
    client.publish("a", "last").await.unwrap();
    assert_eq!(send(node.get("/v1/status")).await.1["api"]["idempotency_keys"], 2);
}
