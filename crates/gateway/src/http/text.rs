//! The WebSocket's text form: one JSON object in each message.

use base::Topic;
use base64::prelude::{BASE64_STANDARD, Engine};
use client::wire::{CONNECTION, Hello, Request, Sequence, Stamp, Tag};
use client::{Refusal, invalid};
use mesh::Page;
use serde::{Deserialize, Serialize};
use sessions::{Outcome, Session, Time, json};

use super::messages::PageQuery;

pub const PROTOCOL: &str = "ledgerpost.v1.json";

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Publish,
    History,
    Subscribe,
    Unsubscribe,
    Hello,
}

/// The fields of all kinds in one struct, which serde reads in one pass.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Incoming {
    #[serde(rename = "type")]
    kind: Kind,
    tag: Tag,
    #[serde(default)]
    topic: String,
    text: Option<String>,
    base64: Option<String>,
    key: Option<String>,
    stamp: Option<Stamp>,
    #[serde(default)]
    first_try: bool,
    sequence: Option<Sequence>,
    limit: Option<u32>,
    before: Option<String>,
    after: Option<String>,
    // Off by default. It is the switch `PageQuery::partial`, which says what it gains and when to
    // turn it on. See journal/reading-four-keepers.md.
    #[serde(default)]
    partial: bool,
}

/// A tag, and the time for a new message if a topic's was asked for.
pub type Greeting = (Tag, Option<base::Stamp>);

/// A bad request is refused under its tag, if it has one, and the connection goes on. Returns a request for
/// a greeting, which is the connection's to answer.
pub fn read(frame: &str, session: &mut Session) -> Option<Greeting> {
    #[derive(Deserialize)]
    struct Tagged {
        tag: Tag,
    }
    let parsed = serde_json::from_str(frame).map_err(invalid);
    parsed.and_then(|incoming| start(incoming, session)).unwrap_or_else(|refusal| {
        let tag = serde_json::from_str(frame).map_or(CONNECTION, |Tagged { tag }| tag);
        session.refuse(tag, refusal);
        None
    })
}

fn start(incoming: Incoming, session: &mut Session) -> Result<Option<Greeting>, Refusal> {
    let Incoming {
        kind,
        tag,
        ref topic,
        text,
        base64,
        key,
        stamp,
        first_try,
        sequence,
        limit,
        before,
        after,
        partial,
    } = incoming;
    if tag == CONNECTION {
        return Err(invalid("tags start at 1"));
    }
    match kind {
        Kind::Publish => {
            let payload = &payload(text, base64)?;
            match (key, stamp) {
                (_, Some(_)) if sequence.is_some() => {
                    return Err(invalid("a publish has a stamp or a sequence, not both"));
                }
                (None, None) if let Some(sequence) = sequence => {
                    session.request(tag, Request::Numbered { topic, sequence, payload })
                }
                (None, Some(stamp)) if first_try => {
                    session.request(tag, Request::FirstTry { topic, stamp, payload })
                }
                (None, stamp) => session.request(tag, Request::Publish { topic, stamp, payload }),
                (Some(key), stamp) => {
                    let time = stamp.map(if first_try { Time::FirstTry } else { Time::Stamp });
                    let time = time.or(sequence.map(Time::Numbered)).unwrap_or(Time::Node);
                    session.publish_once(tag, topic, key.as_bytes(), time, payload)
                }
            }
        }
        Kind::History => {
            session.request(tag, PageQuery { limit, before, after, partial }.request(topic)?);
        }
        Kind::Subscribe => {
            session.request(tag, Request::Subscribe { topic, after: after.as_deref() })
        }
        Kind::Unsubscribe => session.request(tag, Request::Unsubscribe),
        Kind::Hello if topic.is_empty() => return Ok(Some((tag, None))),
        Kind::Hello => return Ok(Some((tag, Some(session.stamp(topic)?)))),
    }
    Ok(None)
}

fn payload(text: Option<String>, base64: Option<String>) -> Result<Vec<u8>, Refusal> {
    match (text, base64) {
        (Some(text), None) => Ok(text.into_bytes()),
        (None, Some(base64)) => {
            BASE64_STANDARD.decode(base64).map_err(|error| invalid(format!("base64: {error}")))
        }
        _ => Err(invalid("a publish has either text or base64")),
    }
}

pub fn hello(tag: Tag, session: &Session, now: base::Stamp) -> String {
    #[derive(Serialize)]
    struct Fields {
        #[serde(flatten)]
        hello: Hello,
        run: u64,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        siblings: Vec<client::Sibling>,
    }
    let siblings = session.siblings();
    frame("hello", tag, Fields { hello: session.hello(now), run: session.run(), siblings })
}

pub fn page<'a>(tag: Tag, topic: &Topic, page: &'a Page) -> json::PagePieces<&'a Page> {
    json::PagePieces::new(&format!(r#"{{"type":"page","tag":{tag},"#), topic.clone(), page)
}

/// Any answer but a page.
pub fn answer(tag: Tag, outcome: &Outcome) -> String {
    match outcome {
        Outcome::Published(receipt) => frame("published", tag, json::Receipt::new(receipt)),
        Outcome::Page(..) => unreachable!("a page is written in pieces"),
        Outcome::Subscribed(cursor) => {
            frame("subscribed", tag, serde_json::json!({ "cursor": cursor }))
        }
        // Spliced, so that all subscribers share one encoding. A cursor needs no escaping.
        Outcome::Event(event) => {
            let (cursor, message) = (&event.cursor, event.json());
            format!(r#"{{"type":"event","tag":{tag},"cursor":"{cursor}","message":{message}}}"#)
        }
        Outcome::Notice(notice) => frame("notice", tag, json::Notice::new(notice)),
        Outcome::Refused(refusal) if let Some(time) = refusal.topic_time() => {
            let mut fields = serde_json::json!(refusal);
            fields["topic_time"] = time.into();
            frame("error", tag, fields)
        }
        Outcome::Refused(refusal) => frame("error", tag, refusal),
    }
}

pub fn frame(kind: &str, tag: Tag, fields: impl Serialize) -> String {
    #[derive(Serialize)]
    struct Outgoing<'a, T> {
        #[serde(rename = "type")]
        kind: &'a str,
        tag: Tag,
        #[serde(flatten)]
        fields: T,
    }
    json::encode(&Outgoing { kind, tag, fields })
}
