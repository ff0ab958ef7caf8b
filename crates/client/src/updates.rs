//! What is new in many topics, in one request. It goes over HTTP, so its pages come as JSON.

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::Method;
use serde::Deserialize;
use serde_json::json;

use crate::{Endpoint, Error, Message, MessageId, NodeId, Page, Refusal};

#[derive(Deserialize)]
struct Answer {
    topics: Vec<Update>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Update {
    Page {
        messages: Vec<JsonMessage>,
        older: Option<String>,
        newer: String,
        more: bool,
        complete: bool,
        expired: bool,
    },
    Refused(Refusal),
}

#[derive(Deserialize)]
struct JsonMessage {
    id: MessageId,
    sent_at: String,
    origin: NodeId,
    sender: String,
    verified: bool,
    text: Option<String>,
    #[serde(default)]
    base64: String,
}

pub async fn ask(
    endpoint: &Endpoint,
    places: &[(&str, Option<&str>)],
    limit: u32,
) -> Result<Vec<Result<Page, Refusal>>, Error> {
    let topics: Vec<_> =
        places.iter().map(|(topic, after)| json!({"topic": topic, "after": after})).collect();
    let question = json!({"topics": topics, "limit": limit}).to_string();
    let body = endpoint.call(Method::POST, "/v1/updates", question.into()).await?;
    let Answer { topics } = serde_json::from_slice(&body).map_err(Error::protocol)?;
    topics.into_iter().map(Update::read).collect()
}

impl Update {
    fn read(self) -> Result<Result<Page, Refusal>, Error> {
        Ok(match self {
            Self::Refused(refusal) => Err(refusal),
            Self::Page { messages, older, newer, more, complete, expired } => {
                let messages =
                    messages.into_iter().map(JsonMessage::read).collect::<Result<_, _>>()?;
                Ok(Page { messages, older, newer, more, complete, expired })
            }
        })
    }
}

impl JsonMessage {
    fn read(self) -> Result<Message, Error> {
        let Self { id, sent_at, origin, sender, verified, text, base64 } = self;
        let sent_at = humantime::parse_rfc3339(&sent_at).map_err(Error::protocol)?;
        let payload = match text {
            Some(text) => text.into_bytes(),
            None => BASE64_STANDARD.decode(base64).map_err(Error::protocol)?,
        };
        Ok(Message { id, sent_at, origin, sender, payload, verified })
    }
}
