//! A cluster, and people on it.

use std::fmt::Debug;
use std::path::Path;
use std::time::Duration;

use client::{Code, Endpoint, Error, User};
use lab::cluster::{Cluster, Member, Setting, Shape};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerpost");
/// Nodes before these are stores.
pub const RELAYS: [usize; 2] = [3, 4];
/// Only so that a broken test ends.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const SEED: u64 = 1;

pub async fn network(settings: &[&str]) -> (Cluster, TempDir) {
    let (shape, dir) = (Shape { seed: SEED, ..Shape::new(5, 3) }, TempDir::new().unwrap());
    let settings: Vec<Setting> = settings.iter().map(|text| text.parse().unwrap()).collect();
    let mut cluster = Cluster::open(Path::new(BINARY), dir.path(), &shape, &settings).unwrap();
    cluster.start().await.unwrap();
    (cluster, dir)
}

/// Ada owns the room and Bob is in it, each on a relay.
pub async fn pair(cluster: &Cluster, kind: &str) -> (Person, Person, String) {
    let [ada, bob] = [(RELAYS[0], "ada"), (RELAYS[1], "bob")]
        .map(|(node, name)| Person::new(&cluster.nodes()[node], name));
    let (ada, bob) = tokio::join!(ada, bob);
    let room = text(&ada.call("create", json!({ "name": "Garden", "kind": kind })).await["room"]);
    bob.call("join", ada.call("link", json!({ "room": room })).await).await;
    (ada, bob, room)
}

/// Lets users into a node that has started while it is cut off.
pub async fn confirm(node: &Member) {
    eventually(true, async || node.endpoint().confirm_users().await.is_ok()).await;
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

/// The `field` of each object in `list`.
pub fn each(list: &Value, field: &str) -> Vec<String> {
    list.as_array().unwrap().iter().filter_map(|it| it[field].as_str().map(Into::into)).collect()
}

pub async fn eventually<T: PartialEq<U> + Debug, U: Debug>(expected: U, look: impl AsyncFn() -> T) {
    let deadline = tokio::time::Instant::now() + PATIENCE;
    while look().await != expected && tokio::time::Instant::now() < deadline {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(look().await, expected);
}

#[derive(Clone)]
pub struct Person {
    pub node: Member,
    pub token: String,
}

impl Person {
    pub async fn new(node: &Member, name: &str) -> Self {
        let user = User { name: name.into(), rate: Some(10_000), burst: None };
        Self { node: node.clone(), token: node.endpoint().create_user(&user).await.unwrap() }
    }

    pub fn admin(node: &Member) -> Self {
        Self { node: node.clone(), token: node.token.clone() }
    }

    pub async fn device(&self, fields: Value) -> Self {
        Self { token: text(&self.call("add_device", fields).await["token"]), ..self.clone() }
    }

    pub fn endpoint(&self) -> Endpoint {
        Member { token: self.token.clone(), ..self.node.clone() }.endpoint()
    }

    pub async fn try_once(&self, name: &str, mut fields: Value) -> Result<Value, Error> {
        fields["type"] = name.into();
        self.endpoint().chat(&fields).await
    }

    /// Retries what is refused for now.
    async fn try_to(&self, name: &str, fields: Value) -> Result<Value, Error> {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            match self.try_once(name, fields.clone()).await {
                Err(error) if error.is_temporary() && tokio::time::Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                answer => return answer,
            }
        }
    }

    pub async fn call(&self, name: &str, fields: Value) -> Value {
        self.try_to(name, fields).await.unwrap_or_else(|error| panic!("{name}: {error}"))
    }

    pub async fn refusal(&self, name: &str, fields: Value) -> Option<Code> {
        code(self.try_to(name, fields).await)
    }

    /// Makes a setting while the node is cut off, so that it holds only there.
    pub async fn set_alone(&self, name: &str, fields: Value) {
        let refusal = self.try_once(name, fields).await.unwrap_err();
        assert!(
            refusal.may_have_stored() && refusal.to_string().contains("holds on this node"),
            "{refusal}"
        );
    }

    pub async fn me(&self) -> Value {
        self.call("me", json!({})).await
    }

    pub async fn id(&self) -> String {
        text(&self.me().await["account"])
    }

    /// Imports that export, and leaves the account where it came from too.
    pub async fn import_copy(&self, mut export: Value) {
        export["keep"] = true.into();
        self.call("import", export).await;
    }

    /// Returns the message's id.
    pub async fn say(&self, room: &str, words: &str) -> String {
        text(&self.call("send", json!({ "room": room, "text": words, "key": "1" })).await["id"])
    }

    pub async fn texts(&self, room: &str) -> Vec<String> {
        each(&self.call("messages", json!({ "room": room })).await["messages"], "text")
    }

    /// Those of all pages, oldest first.
    pub async fn all_ids(&self, room: &str) -> Vec<String> {
        let (mut page, mut ids) = (json!({}), Vec::new());
        while page.get("older").is_none_or(Value::is_number) {
            page = self.call("messages", json!({ "room": room, "before": page["older"] })).await;
            ids.splice(..0, each(&page["messages"], "id"));
        }
        ids
    }

    pub async fn sees(&self, room: &str, texts: &[&str]) {
        eventually(texts, async || self.texts(room).await).await;
    }

    pub async fn names(&self, room: &str) -> Vec<String> {
        let mut names =
            each(&self.call("members", json!({ "room": room })).await["members"], "name");
        names.sort();
        names
    }
}

pub fn code<T>(result: Result<T, Error>) -> Option<Code> {
    match result.err()? {
        Error::Refused(refusal) => Some(refusal.code),
        error => panic!("{error}"),
    }
}
