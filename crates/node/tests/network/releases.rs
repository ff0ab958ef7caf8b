//! Every release must open what each earlier one wrote. `tests/releases` holds the folders from a
//! real run of each, which are never changed again. `tools/sample.py` makes such a sample.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use client::{Checkpoint, Client, Event, Message, NodeId, Start};
use node::{Config, Node, files};
use serde::Deserialize;
use tempfile::TempDir;

use crate::{TOKEN, client, endpoint, start};

pub const EXPECTED: &str = "expected.json";
const STORES: usize = 7;
const PATIENCE: Duration = Duration::from_secs(90);

/// Id, sender and text.
type Facts = (String, String, String);

/// What the run saw through the first store.
#[derive(Deserialize)]
struct Expected {
    user_token: String,
    revoked_token: String,
    topics: BTreeMap<String, Vec<Facts>>,
    cursors: Vec<Cursors>,
    /// One store was voted out, and another's operator revoked.
    gone: Vec<NodeId>,
    checkpoints: BTreeMap<NodeId, Checkpoint>,
}

/// Those of a page of the latest message, and of a stream, when the topic had `read` messages.
#[derive(Deserialize)]
struct Cursors {
    topic: String,
    read: usize,
    older: Option<String>,
    newer: Vec<String>,
}

pub fn copy_of(release: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases");
    copy_folder(&releases.join(release), folder.path());
    folder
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

fn start_store(folder: &Path, number: usize) -> Node {
    let mut config = Config::load(&folder.join(format!("{number}/node.toml"))).unwrap();
    let store = config.store.as_mut().unwrap();
    // However old the sample has grown, and however slow the machine is.
    store.retention = Duration::from_secs(100 * 365 * 24 * 3600);
    store.vote_out_after = PATIENCE;
    start(&config).unwrap()
}

fn facts(message: &Message) -> Facts {
    assert!(message.verified);
    (message.id.to_string(), message.sender.clone(), message.text().unwrap().into())
}

async fn read_back(user: &Client, topic: &str, mut older: Option<String>) -> Vec<Facts> {
    let mut all = Vec::new();
    loop {
        let from = older.as_deref().map_or(Start::Latest, Start::Before);
        let page = user.history(topic, from, 60).await.unwrap();
        all.splice(..0, page.messages.iter().map(facts));
        older = page.older;
        if older.is_none() {
            return all;
        }
    }
}

async fn read_on(user: &Client, topic: &str, mut newer: String) -> Vec<Facts> {
    let mut all = Vec::new();
    loop {
        let page = user.history(topic, Start::After(&newer), 60).await.unwrap();
        assert!(!page.expired, "{topic} after {newer}");
        all.extend(page.messages.iter().map(facts));
        newer = page.newer;
        if !page.more {
            return all;
        }
    }
}

async fn check_cursors(user: &Client, cursors: &Cursors, sent: &[Facts]) {
    let Cursors { topic, read, older, newer } = cursors;
    if older.is_some() {
        assert_eq!(read_back(user, topic, older.clone()).await, sent[..read - 1]);
    }
    for cursor in newer {
        let later = read_on(user, topic, cursor.clone()).await;
        assert!(sent[*read..].iter().all(|it| later.contains(it)), "{topic} after {read}");
        let mut stream = user.subscribe(topic, Some(cursor)).await.unwrap();
        let mut due = sent[*read..].to_vec();
        while !due.is_empty() {
            let event = tokio::time::timeout(PATIENCE, stream.next_event()).await;
            if let Event::Message(message) = event.expect("the stream lacks messages").unwrap() {
                due.retain(|it| *it != facts(&message));
            }
        }
    }
}

async fn goes_on(folder: &Path) {
    let mut expected: Expected = files::read_json(&folder.join(EXPECTED)).unwrap();
    // While it is alone, its directory and its checkpoints can come from nowhere else.
    let mut nodes = vec![start_store(folder, 0)];
    let admin = endpoint(&nodes[0], &users::token_with_pass(TOKEN.into(), &folder.join("0/data")));
    assert_eq!(admin.status().await.unwrap().stores, STORES);
    assert!(expected.gone.iter().any(|id| expected.checkpoints.contains_key(id)));
    for (id, checkpoint) in &expected.checkpoints {
        assert_eq!(admin.peer(*id).await.unwrap().checkpoint.as_ref(), Some(checkpoint));
    }
    // To the node, the sample is a restored backup.
    admin.confirm_users().await.unwrap();
    let users = admin.accounts().await.unwrap().users;
    let users = Vec::from_iter(users.iter().map(|it| (&*it.user.name, it.quota.publish)));
    assert_eq!(users, [("ada", 5_000_000_000)]);
    assert!(Client::connect(endpoint(&nodes[0], &expected.revoked_token)).await.is_err());

    nodes.extend((1..STORES).map(|number| start_store(folder, number)));
    for (number, node) in nodes.iter().enumerate().skip(1) {
        let token = users::token_with_pass(TOKEN.into(), &folder.join(format!("{number}/data")));
        endpoint(node, &token).confirm_users().await.unwrap();
    }
    let user = client(&nodes[0], &expected.user_token).await;
    let afar = client(&nodes[STORES - 1], TOKEN).await;
    for (topic, sent) in &mut expected.topics {
        assert_eq!(read_back(&afar, topic, None).await, *sent);
        let id = user.publish(topic, "upgraded").await.unwrap().id;
        sent.push((id.to_string(), "ada".into(), "upgraded".into()));
        assert_eq!(read_back(&user, topic, None).await, *sent);
    }
    for cursors in &expected.cursors {
        check_cursors(&user, cursors, &expected.topics[&cursors.topic]).await;
    }
    for node in &nodes {
        let status = endpoint(node, TOKEN).status().await.unwrap();
        assert_eq!((status.stores, &status.store.unwrap()["log"]["damage"]), (STORES, &0.into()));
    }
}

/// One test, since the saved directory fixes the ports.
#[tokio::test]
async fn a_network_that_an_earlier_release_ran_goes_on_after_a_stop_or_a_power_cut() {
    for release in ["4ed7657", "04958a8", "3d626c98", "97f9fa98", "15e1cbd8"] {
        goes_on(copy_of(release).path()).await;

        let folder = copy_of(release);
        for number in 0..STORES {
            std::fs::remove_file(folder.path().join(format!("{number}/data/stopped"))).unwrap();
        }
        goes_on(folder.path()).await;
    }
}
