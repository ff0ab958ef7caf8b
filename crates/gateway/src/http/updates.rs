//! `POST /v1/updates`: what is new in many topics, in one request.

use axum::body::Body;
use axum::response::Response;
use client::invalid;
use client::wire::{Start, Tag};
use serde::{Deserialize, Serialize};
use sessions::{Outcome, Session, json};

use super::error::Result;
use super::messages::USUAL_LIMIT;
use super::{extract, pieces};

pub const PATH: &str = "/v1/updates";
/// Room for the most topics, with long names and cursors.
pub const MAX_BODY: usize = 512 << 10;
const MAX_TOPICS: usize = 500;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Question {
    topics: Vec<TopicCursor>,
    limit: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopicCursor {
    topic: String,
    after: Option<String>,
}

#[derive(Serialize)]
struct Refused {
    topic: String,
    #[serde(flatten)]
    refusal: client::Refusal,
}

type Pieces = Box<dyn Iterator<Item = Vec<u8>> + Send>;

pub async fn updates(mut session: Session, body: Body) -> Result<Response> {
    let mut memory = Vec::from_iter(session.lease(extract::most_bytes(&body, MAX_BODY))?);
    let Question { topics, limit } = extract::json(body, MAX_BODY).await?;
    if topics.len() > MAX_TOPICS {
        return Err(invalid(format!("ask for at most {MAX_TOPICS} topics at once")).into());
    }
    let reads = (1..).zip(&topics).map(|(tag, TopicCursor { topic, after })| {
        (tag, &**topic, after.as_deref().map_or(Start::Latest, Start::After))
    });
    session.read_many(reads.collect(), limit.unwrap_or(USUAL_LIMIT))?;
    let mut outcomes: Vec<(Tag, Outcome)> = Vec::with_capacity(topics.len());
    while outcomes.len() < topics.len() {
        outcomes.push(session.next().await?);
    }
    outcomes.sort_by_key(|(tag, _)| *tag);

    let text = |text: String| -> Pieces { Box::new([text.into_bytes()].into_iter()) };
    let mut parts = vec![text(r#"{"topics":["#.into())];
    for ((tag, outcome), TopicCursor { topic, .. }) in outcomes.into_iter().zip(topics) {
        let comma = if tag > 1 { "," } else { "" };
        parts.push(match outcome {
            Outcome::Page(opened, page, held) => {
                memory.push(held);
                let start = format!(r#"{comma}{{"topic":{},"#, json::encode(&topic));
                Box::new(json::PagePieces::new(&start, opened, page))
            }
            Outcome::Refused(refusal) => {
                text(comma.to_owned() + &json::encode(&Refused { topic, refusal }))
            }
            _ => unreachable!("only pages were asked for"),
        });
    }
    parts.push(text("]}".into()));
    Ok(pieces::json(parts.into_iter().flatten(), memory))
}
