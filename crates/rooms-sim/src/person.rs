//! A user, who makes calls as JSON.

use std::sync::Arc;

use chat::{Call, Errand};
use client::{Code, Refusal};
use serde_json::{Value, json};
use sessions::{DEADLINE, too_late};
use sim::Node;
use tokio::sync::oneshot::error::TryRecvError;
use users::{Profile, User};

use crate::town::{PATIENCE, RETRY_PAUSE, Town};

#[derive(Clone)]
pub struct Person {
    pub node: Node,
    pub(crate) town: Town,
    pub user: Arc<User>,
}

impl Person {
    pub fn new(town: &Town, node: Node, name: &str) -> Self {
        let users = town.machine(node).users.clone();
        let profile = Profile { name: name.into(), ..Profile::default() };
        let user = users.create(profile).and_then(|(_, token)| users.find(&token.0));
        Self { node, town: town.clone(), user: user.expect("the name is free") }
    }

    /// The same user on a [sibling](Town::add_sibling).
    pub fn through(&self, node: Node) -> Self {
        Self { node, ..self.clone() }
    }

    /// Only for the calls that the engine answers by itself.
    pub async fn try_once(&self, name: &str, mut fields: Value) -> Result<Value, Refusal> {
        fields["type"] = name.into();
        let call: Call = serde_json::from_value(fields).expect("a script's calls are well formed");
        self.ask(call).await
    }

    /// The same, also for the calls that JSON cannot make.
    pub async fn ask(&self, call: Call) -> Result<Value, Refusal> {
        let errand = Errand::new(Some(self.user.clone()), call, None);
        let mut answer = self.town.machine(self.node).ask(errand);
        let deadline = self.town.now() + DEADLINE;
        let look = || match answer.try_recv() {
            Ok(answer) => Some(answer),
            Err(TryRecvError::Closed) => {
                Some(Err(Refusal::new(Code::Unavailable, "the node is down")))
            }
            Err(TryRecvError::Empty) => (self.town.now() >= deadline).then(|| Err(too_late())),
        };
        self.town.until(look).await
    }

    /// Retries what is refused for now.
    pub async fn insist(&self, name: &str, fields: Value) -> Result<Value, Refusal> {
        let deadline = self.town.now() + PATIENCE;
        loop {
            match self.try_once(name, fields.clone()).await {
                Err(it) if it.code.is_temporary() && self.town.now() < deadline => {
                    self.town.sleep(RETRY_PAUSE).await
                }
                answer => return answer,
            }
        }
    }

    /// # Panics
    /// If it is refused.
    pub async fn call(&self, name: &str, fields: Value) -> Value {
        self.insist(name, fields).await.unwrap_or_else(|refusal| panic!("{name}: {refusal}"))
    }

    pub async fn refusal(&self, name: &str, fields: Value) -> Option<Code> {
        code(self.insist(name, fields).await)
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

    /// Those of the latest page.
    pub async fn texts(&self, room: &str) -> Vec<String> {
        each(&self.call("messages", json!({ "room": room })).await["messages"], "text")
    }

    pub async fn sees(&self, room: &str, texts: &[&str]) {
        self.town.eventually(texts, async || self.texts(room).await).await;
    }

    pub async fn names(&self, room: &str) -> Vec<String> {
        let mut names =
            each(&self.call("members", json!({ "room": room })).await["members"], "name");
        names.sort();
        names
    }
}

pub fn code<T>(result: Result<T, Refusal>) -> Option<Code> {
    result.err().map(|it| it.code)
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is no text")).into()
}

/// The `field` of each object in `list`.
pub fn each(list: &Value, field: &str) -> Vec<String> {
    let objects = list.as_array().into_iter().flatten();
    objects.filter_map(|it| it[field].as_str().map(Into::into)).collect()
}
