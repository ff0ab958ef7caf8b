//! What 0.1.0 wrote still opens. Its sample is the folders of two stores of three.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use client::{Checkpoint, Client, Endpoint, NodeId, Start};
use node::{Config, files};
use redb::{ReadableDatabase, ReadableTable};
use serde::Deserialize;

use crate::releases::{EXPECTED, copy_of};
use crate::{TOKEN, client, endpoint, start};

/// The saved directory names the ports, so they cannot be chosen afresh.
const ABSENT_PORT: u16 = 7793;
static PORTS_IN_USE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
const TOPIC: &str = "general";

/// What the run saw through the first store.
#[derive(Deserialize)]
struct Expected {
    user_token: String,
    /// Id, sender and text.
    messages: Vec<(String, String, String)>,
    /// From just after the first message.
    cursor: String,
    /// The store that is left out, and the last checkpoint with it.
    absent: NodeId,
    checkpoint: Checkpoint,
}

async fn messages(client: &Client, start: Start<'_>) -> Vec<(String, String, String)> {
    let page = client.history(TOPIC, start, 50).await.unwrap();
    let facts =
        |it: &client::Message| (it.id.to_string(), it.sender.clone(), it.text().unwrap().into());
    page.messages.iter().map(facts).collect()
}

/// What a store says of its health once it waits for `absent` alone.
async fn reason_for_waiting(store: Endpoint, absent: NodeId) -> String {
    for _ in 0..600 {
        let reason = store.status().await.unwrap().not_ready;
        if let Some(reason) =
            reason.filter(|it| it.contains(&format!("[{}]", &absent.to_string()[..8])))
        {
            return reason;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("the two stores never met");
}

/// With the third store away, its directory entry and checkpoint can come from nowhere else. The
/// gateway's own tests read the idempotency keys, which a running node would drop for their age.
#[tokio::test]
async fn the_folders_of_the_first_release_open_whole() {
    let _ports = PORTS_IN_USE.lock().await;
    let folder = copy_of("0.1.0");
    let expected: Expected = files::read_json(&folder.path().join(EXPECTED)).unwrap();
    let _absent = UdpSocket::bind((Ipv4Addr::LOCALHOST, ABSENT_PORT)).unwrap();
    let start_both = |dead: &[NodeId]| {
        ["0", "1"].map(|name| {
            let mut config = Config::load(&folder.path().join(name).join("node.toml")).unwrap();
            let store = config.store.as_mut().unwrap();
            store.retention = Duration::from_secs(100 * 365 * 24 * 3600);
            store.dead = dead.iter().map(|id| id.to_string().parse().unwrap()).collect();
            start(&config).unwrap()
        })
    };
    let nodes = start_both(&[]);
    for (number, node) in nodes.iter().enumerate() {
        let token =
            users::token_with_pass(TOKEN.into(), &folder.path().join(format!("{number}/data")));
        let reason = reason_for_waiting(endpoint(node, &token), expected.absent).await;
        assert!(!reason.contains("empty, old or damaged"), "{reason}");
    }
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    let nodes = start_both(&[expected.absent]);

    let user = client(&nodes[0], &expected.user_token).await;
    assert_eq!(messages(&user, Start::Latest).await, expected.messages);
    assert_eq!(messages(&user, Start::After(&expected.cursor)).await, expected.messages[1..]);
    let old = user.history(TOPIC, Start::Latest, 50).await.unwrap().messages;
    assert!(old.iter().all(|it| !it.verified));
    let peer = endpoint(&nodes[0], TOKEN).peer(expected.absent).await.unwrap();
    assert_eq!(peer.checkpoint, Some(expected.checkpoint));
    for node in &nodes {
        let status = endpoint(node, TOKEN).status().await.unwrap();
        let store = status.store.unwrap();
        assert_eq!(status.stores, 3);
        assert_eq!(
            (&store["log"]["damage"], &store["replica"]["copied_messages"]),
            (&0.into(), &0.into())
        );
    }
}

/// 0.1.0 takes a record of format 2 for a torn tail, and cuts the log there. It refuses a folder
/// whose state or manifest says another format than 1.
#[tokio::test]
async fn no_earlier_release_opens_a_folder_that_this_one_has_run_on() {
    let _ports = PORTS_IN_USE.lock().await;
    let folder = copy_of("0.1.0");
    let home = folder.path().join("0");
    start(&Config::load(&home.join("node.toml")).unwrap()).unwrap().stop().unwrap();

    let state = redb::Database::open(home.join("data/state.redb")).unwrap();
    let meta = redb::TableDefinition::<&str, u32>::new("meta");
    let meta = state.begin_read().unwrap().open_table(meta).unwrap();
    assert!(meta.get("format").unwrap().unwrap().value() > 1);
    let format = |copy| std::fs::read(home.join(format!("data/log/{copy}.manifest"))).unwrap()[4];
    assert!(format(0) > 1 || format(1) > 1);
}
