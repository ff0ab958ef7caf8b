//! The Rust client and the command line, when their node fails and has siblings.

use client::{Client, Start};
use lab::cluster::Cluster;
use serde_json::{Value, json};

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

#[tokio::test]
async fn a_user_goes_on_when_her_node_is_killed() {
    a_user_goes_on(|cluster| cluster.kill(RELAYS[0])).await;
}

#[tokio::test]
async fn a_user_goes_on_when_her_node_is_paused() {
    a_user_goes_on(|cluster| cluster.pause(RELAYS[0])).await;
}
