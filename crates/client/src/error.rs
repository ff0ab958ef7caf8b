//! What can go wrong.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use hyper::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use hyper::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};

/// Ends a refusal's message. The binary form has no room for another field.
const UNSENT: &str = " (this try was not sent)";

/// The kinds of refusal. The binary form numbers them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Invalid,
    Unauthorized,
    Forbidden,
    NotFound,
    TooLarge,
    Throttled,
    OverQuota,
    Overloaded,
    Unavailable,
}

impl Code {
    /// Whether the same request may succeed later.
    pub fn is_temporary(self) -> bool {
        matches!(self, Self::Throttled | Self::OverQuota | Self::Overloaded | Self::Unavailable)
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A node's reason for not doing what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Refusal {
    #[serde(rename = "error")]
    pub code: Code,
    /// The cause and the remedy.
    pub message: Cow<'static, str>,
    #[serde(skip)]
    retry_after: Option<Duration>,
    #[serde(skip)]
    topic_time: Option<u64>,
}

impl Refusal {
    pub fn new(code: Code, message: impl Into<Cow<'static, str>>) -> Self {
        Self { code, message: message.into(), retry_after: None, topic_time: None }
    }

    pub fn with_retry_after(self, wait: Duration) -> Self {
        Self { retry_after: Some(wait), ..self }
    }

    pub fn with_topic_time(self, time: u64) -> Self {
        Self { topic_time: Some(time), ..self }
    }

    /// For a [first try](crate::wire::Request::FirstTry) whose stamp is behind: the time to stamp after.
    pub fn topic_time(&self) -> Option<u64> {
        self.topic_time
    }

    /// Says of a write that this try never left the node, which a lasting refusal says anyway.
    pub fn unsent(mut self) -> Self {
        if self.may_have_stored() {
            self.message.to_mut().push_str(UNSENT);
        }
        self
    }

    /// Whether the try at a publish that got this refusal may have stored the message.
    pub fn may_have_stored(&self) -> bool {
        self.code.is_temporary() && !self.message.ends_with(UNSENT)
    }

    /// How long to wait before trying again, if that could help. Only a node knows more than the code says.
    pub fn retry_after(&self) -> Option<Duration> {
        let usual = Duration::from_secs(if self.code == Code::OverQuota { 10 } else { 1 });
        self.code.is_temporary().then(|| self.retry_after.unwrap_or(usual))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("cannot reach the node: {0}")]
    Connection(String),
    #[error("the node's answer makes no sense: {0}")]
    Protocol(String),
    #[error("bad address or token: {0}")]
    Endpoint(String),
}

impl Error {
    /// Whether the same request may succeed later.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Refused(refusal) => refusal.code.is_temporary(),
            Self::Connection(_) => true,
            Self::Protocol(_) | Self::Endpoint(_) => false,
        }
    }

    /// Whether the publish, or the write in a room, that failed so may have taken effect.
    pub fn may_have_stored(&self) -> bool {
        matches!(self, Self::Refused(refusal) if refusal.may_have_stored())
    }

    /// The end of a write that may have taken effect, and whose last try failed so.
    pub(crate) fn unconfirmed(self) -> Self {
        let code = match &self {
            Self::Refused(refusal) if refusal.code.is_temporary() => refusal.code,
            _ => Code::Unavailable,
        };
        let last = self.to_string().replace(UNSENT, "");
        Refusal::new(code, format!("it may have been stored; the last try got {last}")).into()
    }

    pub(crate) fn connection(cause: impl fmt::Display) -> Self {
        Self::Connection(cause.to_string())
    }

    pub(crate) fn protocol(cause: impl fmt::Display) -> Self {
        Self::Protocol(cause.to_string())
    }

    /// Something has answered in the node's place, as a proxy or a network's sign-in page does for a while.
    pub(crate) fn not_a_node(answer: impl fmt::Display) -> Self {
        Self::Connection(format!("something other than a node answered: {answer}"))
    }

    /// Reads an answer that is no node's success. Its head decides if the body is a proxy's, or is cut
    /// short, as that of a refused WebSocket may be.
    pub(crate) fn from_response(status: StatusCode, headers: &HeaderMap, body: &[u8]) -> Self {
        let wants_token = headers.get(WWW_AUTHENTICATE).is_some_and(|it| it == "Bearer");
        let seconds = headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        let retry_after = seconds.map(Duration::from_secs);
        let refused = |it| Self::Refused(Refusal { retry_after, ..it });
        serde_json::from_slice(body).map(refused).unwrap_or_else(|_| match status.as_u16() {
            401 if wants_token => {
                Refusal::new(Code::Unauthorized, "the token was not accepted").into()
            }
            401 => Self::not_a_node(format!(
                "{status}; a proxy's password goes in the URL, as USER:PASSWORD@HOST"
            )),
            413 => {
                Refusal::new(Code::TooLarge, "that is too large for the node or its proxy").into()
            }
            _ => Self::not_a_node(status),
        })
    }
}

/// A node's refusal of bad input. A parser's error may quote all of its input, so only
/// the two ends of a long `cause` are kept.
#[doc(hidden)]
pub fn invalid(cause: impl ToString) -> Refusal {
    const END: usize = 250;
    let mut cause = cause.to_string();
    if cause.len() > 2 * END {
        let (head, tail) =
            (cause.floor_char_boundary(END), cause.ceil_char_boundary(cause.len() - END));
        cause = [&cause[..head], "...", &cause[tail..]].concat();
    }
    Refusal::new(Code::Invalid, cause)
}
