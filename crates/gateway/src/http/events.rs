//! Server-sent events.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderName, Uri};
use axum::response::{IntoResponse, Response};
use client::wire::{FULL_FRAME, HEARTBEAT, Request};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use sessions::{Outcome, Session, json};

use super::error::Result;
use super::extract;
use super::messages::ONLY;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    after: Option<String>,
    /// Notices come as events, and not as comments.
    #[serde(default)]
    notices: bool,
}

pub async fn subscribe(mut session: Session, uri: Uri, headers: HeaderMap) -> Result<Response> {
    let topic = &extract::path_name(&uri)?;
    // A client that reconnects repeats its first URL, so the header is the later of the two.
    let last_event = headers.get("last-event-id").filter(|id| !id.is_empty());
    let last_event = last_event.map(|id| String::from_utf8_lossy(id.as_bytes()).into_owned());
    let Options { after, notices } = extract::query(&uri)?;
    let after = last_event.or(after);
    session.renew_cursors();
    session.request(ONLY, Request::Subscribe { topic, after: after.as_deref() });
    let opening = match session.next().await?.1 {
        Outcome::Subscribed(cursor) => format!("id: {cursor}\n\n"),
        Outcome::Refused(refusal) => return Err(refusal.into()),
        _ => unreachable!("a subscription is announced first"),
    };
    let rest = stream::unfold(Some(session), move |session| next_chunk(session, notices));
    let chunks = stream::iter([opening]).chain(rest);
    let headers =
        [(CONTENT_TYPE, "text/event-stream"), (HeaderName::from_static("x-accel-buffering"), "no")];
    Ok((headers, Body::from_stream(chunks.map(Ok::<_, Infallible>))).into_response())
}

/// The events that are ready. A stream ends with a comment that says why.
async fn next_chunk(session: Option<Session>, notices: bool) -> Option<(String, Option<Session>)> {
    let mut session = session?;
    let Ok(first) = tokio::time::timeout(HEARTBEAT, session.next()).await else {
        return Some((":\n\n".into(), Some(session)));
    };
    let mut next = Some(first.map_or_else(Outcome::Refused, |(_, outcome)| outcome));
    let mut chunk = String::new();
    while let Some(outcome) = next.take() {
        match outcome {
            Outcome::Event(event) => {
                chunk.extend(["id: ", &event.cursor, "\ndata: ", event.json(), "\n\n"]);
            }
            Outcome::Subscribed(cursor) => chunk.extend(["id: ", &cursor, "\n\n"]),
            Outcome::Notice(notice) => {
                let field = if notices { "event: notice\ndata: " } else { ": " };
                chunk.extend([field, &json::encode(&json::Notice::new(&notice)), "\n\n"]);
            }
            Outcome::Refused(refusal) => {
                chunk.extend([": ", &json::encode(&refusal), "\n\n"]);
                return Some((chunk, None));
            }
            _ => unreachable!("only events follow the announcement"),
        }
        if chunk.len() < FULL_FRAME {
            next = session.next_ready().map(|(_, outcome)| outcome);
        }
    }
    Some((chunk, Some(session)))
}
