//! The Rust client and the command line, when their node fails and has siblings.

use client::{Client, Endpoint, Start};
use lab::cluster::Cluster;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::siblings::siblings;
use crate::support::*;

async fn a_user_goes_on(fault: impl FnOnce(&mut Cluster)) {
    let (mut cluster, dir, [first, ..]) = siblings(&[]).await;
    let ada = Person::new(&first, "ada").await;
    let room = text(&ada.call("create", json!({ "name": "Garden" })).await["room"]);
    let command = async |words: &str| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["room", "send", &room, words, "--api", &first.api]);
        command.env("LEDGERPOST_TOKEN", &ada.token).env("XDG_CACHE_HOME", dir.path());
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    command("before").await;
    let (rooms, client) = (ada.endpoint(), Client::connect(ada.endpoint()).await.unwrap());
    let client = client.retry_for(PATIENCE);
    let mut stream = client.subscribe("lobby", None).await.unwrap();
    let updates: Value = rooms.chat(&json!({ "type": "updates" })).await.unwrap();

    fault(&mut cluster);
    // A process goes on until one of its threads gets the CPU to take the signal.
    let (node, second) = (first.endpoint(), std::time::Duration::from_secs(1));
    while let Ok(Ok(())) = tokio::time::timeout(second, node.health()).await {}
    let other = Client::connect(cluster.nodes()[0].endpoint()).await.unwrap().retry_for(PATIENCE);
    other.publish("lobby", "theirs").await.unwrap();
    assert_eq!(stream.next().await.unwrap().payload, b"theirs");
    client.publish("lobby", "ours").await.unwrap();
    assert_ne!(stream.next().await.unwrap().origin.0, first.id.0);
    assert_eq!(client.history("lobby", Start::Latest, 9).await.unwrap().messages.len(), 2);

    command("from the cache").await;
    let send = json!({ "type": "send", "room": room, "text": "in doubt" });
    rooms.chat::<Value>(&send).await.unwrap();
    let texts = async |call: Value| {
        each(&rooms.chat(&call).await.unwrap_or(json!({ "messages": [] }))["messages"], "text")
    };
    let all = ["before", "from the cache", "in doubt"];
    eventually(all, async || texts(json!({ "type": "messages", "room": room })).await).await;
    let news = texts(json!({ "type": "updates", "after": updates["cursor"] })).await;
    assert!(news.ends_with(&all.map(String::from)[1..]), "{news:?}");
}

/// As a sibling that was just rebuilt: it passes every probe, and refuses a call until it has the account.
#[tokio::test]
async fn a_call_is_repeated_while_a_sibling_that_answers_is_still_loading() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let sibling = [format!("{url}/sibling")];
    let serve = async {
        let mut refusals = 2;
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let (mut head, mut body) = (String::new(), "{}");
            while !head.ends_with("\r\n\r\n") && socket.read_line(&mut head).await.unwrap() > 0 {}
            if head.starts_with("POST") {
                socket.read_until(b'}', &mut Vec::new()).await.unwrap();
                if refusals > 0 {
                    (refusals, body) =
                        (refusals - 1, r#"{"error":"unavailable","message":"loading"}"#);
                }
            }
            let (status, length) = (if body == "{}" { 200 } else { 503 }, body.len());
            let head = format!("HTTP/1.1 {status} X\r\ncontent-length: {length}\r\n");
            let head = head + "content-type: application/json\r\n\r\n";
            _ = socket.write_all((head + body).as_bytes()).await;
        }
    };
    let ask = async {
        let (alone, call) = (Endpoint::new(&url, "token").unwrap(), json!({ "type": "me" }));
        alone.chat::<Value>(&call).await.unwrap_err();
        alone.with_siblings(&sibling, |_| {}).chat::<Value>(&call).await.unwrap();
    };
    tokio::select! { () = serve => {}, () = ask => {} }
}

#[tokio::test]
async fn a_user_goes_on_when_her_node_is_killed() {
    a_user_goes_on(|cluster| cluster.kill(RELAYS[0])).await;
}

#[tokio::test]
async fn a_user_goes_on_when_her_node_is_paused() {
    a_user_goes_on(|cluster| cluster.pause(RELAYS[0])).await;
}
