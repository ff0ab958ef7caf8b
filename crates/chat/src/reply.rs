//! An answer on its way from the engine. Its memory counts in its user's share.

use std::sync::Arc;

use client::{Code, Refusal, invalid};
use rooms::Number;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::oneshot;
use users::{Lease, User};

use crate::call::Call;

/// An answer of this size is given whatever its user holds.
const SMALL: usize = 16 << 10;
/// Room for an answer with a message.
const USUAL: usize = 1 << 10;

pub type Answer = (Result<Json, Refusal>, Option<Lease>);

/// An answer, as text.
pub struct Json {
    pub text: String,
    /// For updates: their cursor, and whether there are more.
    pub(crate) cursor: Option<(Number, bool)>,
}

impl Json {
    pub fn new(answer: &impl Serialize) -> Self {
        let mut bytes = Vec::with_capacity(USUAL);
        serde_json::to_writer(&mut bytes, answer).expect("an answer is JSON");
        bytes.shrink_to(USUAL);
        Self { text: String::from_utf8(bytes).expect("JSON is text"), cursor: None }
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, Refusal> {
        serde_json::from_str(&self.text).map_err(invalid)
    }
}

impl From<Value> for Json {
    fn from(value: Value) -> Self {
        Self::new(&value)
    }
}

pub struct Reply {
    sender: oneshot::Sender<Answer>,
    user: Option<Arc<User>>,
    only_reads: bool,
    call_memory: Option<Arc<Lease>>,
}

impl Reply {
    pub fn new(
        user: Option<Arc<User>>,
        call: &Call,
        call_memory: Option<Arc<Lease>>,
    ) -> (Self, oneshot::Receiver<Answer>) {
        let (sender, receiver) = oneshot::channel();
        (Self { sender, user, only_reads: call.only_reads(), call_memory }, receiver)
    }

    /// Whether its client has been told that it failed, or has left.
    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    /// From now on the call counts only for as long as its client waits.
    pub fn release_call(&mut self) {
        self.call_memory = None;
    }

    /// Many calls may have been admitted while their answers took nothing, so a read is judged again.
    pub fn send(self, mut result: Result<Json, Refusal>) {
        // A protocol copies it once.
        let bytes = result.as_ref().map_or(0, |it| 2 * it.text.len());
        let mut memory = self.user.map(|it| it.in_flight.lease());
        if let Some(memory) = &mut memory {
            if !self.only_reads || bytes <= SMALL {
                memory.settle(bytes);
            } else if !memory.take(bytes) {
                let problem = "this user has left too many answers unread";
                result = Err(Refusal::new(Code::Overloaded, problem));
            }
        }
        _ = self.sender.send((result, memory));
    }
}
