//! An answer on its way from the engine. Its memory counts in its user's share.

use std::sync::Arc;

use client::{Code, Refusal};
use serde_json::Value;
use tokio::sync::oneshot;
use users::{Lease, User};

use crate::call::Call;

/// Roughly the memory of a JSON value in an object, beside its text.
const A_VALUE: usize = 96;
/// An answer of this size is given whatever its user holds.
const SMALL: usize = 16 << 10;

pub type Answer = (Result<Value, Refusal>, Option<Lease>);

pub struct Reply {
    sender: oneshot::Sender<Answer>,
    user: Option<Arc<User>>,
    only_reads: bool,
    _call_memory: Option<Arc<Lease>>,
}

impl Reply {
    pub fn new(
        user: Option<Arc<User>>,
        call: &Call,
        call_memory: Option<Arc<Lease>>,
    ) -> (Self, oneshot::Receiver<Answer>) {
        let (sender, receiver) = oneshot::channel();
        (Self { sender, user, only_reads: call.only_reads(), _call_memory: call_memory }, receiver)
    }

    /// Whether its client has been told that it failed, or has left.
    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    /// Many calls may have been admitted while their answers took nothing, so a read is judged again.
    pub fn send(self, mut result: Result<Value, Refusal>) {
        let (mut memory, bytes) =
            (self.user.map(|it| it.in_flight.lease()), result.as_ref().map_or(0, weight));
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

/// Enough for it as it is, and as text.
fn weight(value: &Value) -> usize {
    let escaped = |byte| if byte < b' ' { 6 } else { 1 + usize::from(b"\"\\".contains(&byte)) };
    A_VALUE
        + match value {
            Value::String(text) => text.bytes().map(escaped).sum(),
            Value::Array(all) => all.iter().map(weight).sum(),
            Value::Object(all) => all.values().map(weight).sum(),
            _ => 0,
        }
}
