//! Every release must open what each earlier one wrote. `tests/releases` holds the folders of two
//! stores from a real run of each, which are never changed again.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use client::{Checkpoint, Client, Endpoint, NodeId, Start, User};
use node::{Config, files};
use serde::{Deserialize, Serialize};

use crate::{TOKEN, client, endpoint, provision, start};

/// The saved directory names these, so they cannot be chosen afresh.
const PORTS: [u16; 3] = [7791, 7792, 7793];
const TOPIC: &str = "general";
const EXPECTED: &str = "expected.json";

/// What the run saw through the first store.
#[derive(Serialize, Deserialize)]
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

fn releases() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

/// Git keeps no file modes, so this makes every file private again.
fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in from.read_dir().unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() {
            copy_folder(&from, &to);
        } else {
            files::write_private(&to, &std::fs::read(from).unwrap()).unwrap();
        }
    }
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
async fn the_folders_of_every_release_open_whole() {
    for release in releases().read_dir().unwrap() {
        let (release, folder) = (release.unwrap(), tempfile::tempdir().unwrap());
        copy_folder(&release.path(), folder.path());
        let expected: Expected = files::read_json(&folder.path().join(EXPECTED)).unwrap();
        let _absent = UdpSocket::bind((Ipv4Addr::LOCALHOST, PORTS[2])).unwrap();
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
        for node in &nodes {
            let reason = reason_for_waiting(endpoint(node, TOKEN), expected.absent).await;
            assert!(!reason.contains("empty, old or damaged"), "{reason}");
        }
        nodes.into_iter().for_each(|node| node.stop().unwrap());
        let nodes = start_both(&[expected.absent]);

        let user = client(&nodes[0], &expected.user_token).await;
        assert_eq!(messages(&user, Start::Latest).await, expected.messages);
        assert_eq!(messages(&user, Start::After(&expected.cursor)).await, expected.messages[1..]);
        let old = user.history(TOPIC, Start::Latest, 50).await.unwrap().messages;
        let signed = release.file_name() != "0.1.0";
        assert!(old.iter().all(|it| it.verified == signed));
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
}

#[tokio::test]
#[ignore = "run once for each release, and commit what it writes"]
async fn keep_the_folders_of_this_release() {
    let kept = releases().join(env!("CARGO_PKG_VERSION"));
    assert!(!kept.exists(), "a release's folders are never changed");
    let folder = tempfile::tempdir().unwrap();
    let mut configs = provision(folder.path(), PORTS);
    for config in &mut configs {
        // So that a segment is soon closed and given its index.
        config.store.as_mut().unwrap().retention = Duration::from_secs(80);
        config.ledger.checkpoint_interval = Duration::from_secs(1);
        config.save(&config.home.join("node.toml")).unwrap();
    }
    let mut nodes: Vec<_> = configs.iter().map(|config| start(config).unwrap()).collect();

    let admin = endpoint(&nodes[0], TOKEN);
    let ada = User { name: "ada".into(), rate: None, burst: None };
    let user_token = admin.create_user(&ada).await.unwrap();
    let user = client(&nodes[0], &user_token).await;
    user.publish(TOPIC, "first").await.unwrap();
    let cursor = user.history(TOPIC, Start::Latest, 1).await.unwrap().newer;
    client(&nodes[2], TOKEN).await.publish(TOPIC, "from afar").await.unwrap();
    tokio::time::sleep(Duration::from_secs(7)).await;
    publish_with_key(nodes[0].api_address.unwrap(), &user_token);
    let messages = messages(&user, Start::Latest).await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    let absent = endpoint(&nodes[2], TOKEN).status().await.unwrap().id;
    nodes.pop().unwrap().stop().unwrap();
    let checkpoint = admin.peer(absent).await.unwrap().checkpoint.unwrap();
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    for name in ["0", "1"] {
        copy_folder(&folder.path().join(name), &kept.join(name));
    }
    let expected = Expected { user_token, messages, cursor, absent, checkpoint };
    files::write_json(&kept.join(EXPECTED), &expected).unwrap();
}

/// The Rust client has stamps, and so no need of keys.
fn publish_with_key(api: SocketAddr, token: &str) {
    let (mut tcp, mut answer) = (TcpStream::connect(api).unwrap(), String::new());
    write!(
        tcp,
        "POST /v1/topics/{TOPIC}/messages HTTP/1.0\r\nauthorization: Bearer {token}\r\n\
         idempotency-key: k1\r\ncontent-length: 4\r\n\r\nonce"
    )
    .unwrap();
    tcp.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("201 Created"), "{answer}");
}
