//! Publishing and history, one request at a time.

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use client::wire::{self, Request, Start, Tag};
use client::{Refusal, invalid};
use serde::Deserialize;
use sessions::{Outcome, Session, Time, json};

use super::error::Result;
use super::{Api, FREE_BODY, extract, pieces};

/// An HTTP request has its session to itself.
pub const ONLY: Tag = 1;
pub const USUAL_LIMIT: u32 = 50;

pub async fn publish(
    State(Api(chat)): State<Api>,
    session: Result<Session>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let answer = async { send(session?, uri, headers, body).await }.await;
    ([(wire::RUN, HeaderValue::from(chat.service.own_run()))], answer).into_response()
}

fn time(headers: &HeaderMap) -> Result<Time> {
    let Some(run) = headers.get(wire::FIRST_RUN) else { return Ok(Time::Node) };
    let run = run.to_str().ok().and_then(|it| it.parse().ok());
    Ok(Time::Retry(run.ok_or_else(|| invalid("Ledgerpost-First-Run is a Ledgerpost-Run, or 0"))?))
}

async fn send(mut session: Session, uri: Uri, headers: HeaderMap, body: Body) -> Result<Response> {
    let length = extract::most_bytes(&body, base::MAX_PAYLOAD);
    let memory = (length > FREE_BODY).then(|| session.lease(length));
    let memory = memory.transpose().map_err(Refusal::unsent)?;
    let body = extract::body(body, base::MAX_PAYLOAD).await?;
    let payload = &body;
    let topic = &extract::path_name(&uri)?;
    let mut keys = headers.get_all("idempotency-key").iter();
    match (keys.next(), keys.next()) {
        (None, _) => session.request(ONLY, Request::Publish { topic, stamp: None, payload }),
        (Some(key), None) => {
            session.await_keys(topic).await;
            session.publish_once(ONLY, topic, key.as_bytes(), time(&headers)?, payload)
        }
        (Some(_), Some(_)) => return Err(invalid("send one Idempotency-Key").into()),
    }
    drop((body, memory));
    answer(session).await
}

/// The parameters of a page, in a query or in a WebSocket's text frame.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    pub limit: Option<u32>,
    pub before: Option<String>,
    pub after: Option<String>,
    // Off by default. It gives a page where a whole one is refused, as 2.6% were in simulated
    // outages and 4.9% under churn. It is off because such a page may lack a message. Turn it on
    // after a 503, if the reader heeds `complete`. See journal/reading-four-keepers.md and
    // journal/cursors-of-incomplete-pages.md.
    #[serde(default)]
    pub partial: bool,
}

impl PageQuery {
    pub fn request<'a>(&'a self, topic: &'a str) -> std::result::Result<Request<'a>, Refusal> {
        let start = match (&self.before, &self.after) {
            (None, None) => Start::Latest,
            (Some(cursor), None) => Start::Before(cursor),
            (None, Some(cursor)) => Start::After(cursor),
            (Some(_), Some(_)) => return Err(invalid("give before or after, not both")),
        };
        let limit = self.limit.unwrap_or(USUAL_LIMIT);
        Ok(Request::History { topic, start, limit, partial: self.partial })
    }
}

pub async fn history(mut session: Session, uri: Uri) -> Result<Response> {
    let topic = extract::path_name(&uri)?;
    session.request(ONLY, extract::query::<PageQuery>(&uri)?.request(&topic)?);
    answer(session).await
}

async fn answer(mut session: Session) -> Result<Response> {
    match session.next().await?.1 {
        Outcome::Published(receipt) => {
            let body = json::encode(&json::Receipt::new(&receipt));
            Ok((StatusCode::CREATED, [(CONTENT_TYPE, "application/json")], body).into_response())
        }
        Outcome::Page(topic, page, memory) => {
            Ok(pieces::json(json::PagePieces::new("{", topic, page), vec![memory]))
        }
        Outcome::Refused(refusal) => Err(refusal.into()),
        Outcome::Subscribed(_) | Outcome::Event(_) | Outcome::Notice(_) => {
            unreachable!("nothing was subscribed to")
        }
    }
}
