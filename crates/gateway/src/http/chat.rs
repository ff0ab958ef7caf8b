//! Accounts and rooms over HTTP, and over a WebSocket of their own. Both carry the same calls.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, Uri};
use axum::response::Response;
use chat::{Attempt, Call, Caller, Chat, Json as Answer};
use client::wire::{CONNECTION, HEARTBEAT, Tag};
use client::{Code, Refusal, invalid};
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde_json::{Map, Value, json};
use sessions::{Session, clock};
use tokio_tungstenite::tungstenite::protocol::frame::coding::Data;

use super::error::Result;
use super::framing::{self, Framed, Message};
use super::{Api, extract, pieces, text};

/// Holds the longest message with every byte escaped.
const MAX_BODY: usize = 1 << 20;
/// Holds the export of an account that is at all its limits, with what a merge of siblings' copies may add.
const MAX_IMPORT: usize = 4 << 20;
const MAX_SIGN_UP: usize = 4 << 10;
/// A WebSocket is not read while so many of its calls are unanswered.
const MAX_CALLS: usize = 64;

type Fields = Map<String, Value>;
type Outcome = std::result::Result<Answer, Refusal>;

/// What a WebSocket's client asks.
enum Asked {
    Hello,
    Call(Call),
    /// This call for updates, and then each that follows from the last.
    Follow(Call),
}

pub async fn call(
    State(Api(chat)): State<Api>,
    session: Session,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response> {
    let most = if extract::path_name(&uri)? == "import" { MAX_IMPORT } else { MAX_BODY };
    let _memory = session.lease(extract::most_bytes(&body, most)).map_err(Refusal::unsent)?;
    let call = read_call(&uri, body, most).await?;
    let answer = Caller::new(&chat, &session).attempt(call, attempt(&headers)?).await?;
    let mut answer = answer.text.into_bytes();
    answer.shrink_to_fit();
    let memory = Caller::new(&chat, &session).hold(answer.len());
    Ok(pieces::json([answer].into_iter(), vec![memory]))
}

/// The one call that needs no token.
pub async fn sign_up(
    State(Api(chat)): State<Api>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>> {
    let Call::SignUp { code, name, join } = read_call(&uri, body, MAX_SIGN_UP).await? else {
        unreachable!("the path names the call")
    };
    let attempt = attempt(&headers)?;
    // A client that leaves must not leave half a user.
    let task =
        tokio::spawn(async move { chat.sign_up(code.trim().into(), name, join, attempt).await });
    Ok(Json(task.await.expect("the task is not cancelled while its runtime runs")?))
}

fn attempt(headers: &HeaderMap) -> Result<Option<Attempt>> {
    let header = headers.get("ledgerpost-try");
    Ok(header.map(|it| it.to_str().unwrap_or_default().parse()).transpose()?)
}

async fn read_call(uri: &Uri, body: Body, most: usize) -> Result<Call> {
    extract::check_query(&Method::POST, uri)?;
    let body = extract::body(body, most).await?;
    let mut fields = if body.is_empty() {
        Fields::new()
    } else {
        serde_json::from_slice(&body).map_err(invalid)?
    };
    fields.insert("type".into(), extract::path_name(uri)?.into());
    Ok(serde_json::from_value(fields.into()).map_err(invalid)?)
}

pub async fn upgrade(
    State(Api(chat)): State<Api>,
    mut session: Session,
    request: Request,
) -> Result<Response> {
    let response = framing::handshake(&request, &[text::PROTOCOL])
        .map_err(|problem| invalid(format!("this path takes a WebSocket: {problem}")))?;
    framing::serve(request, session.buffer_lease(), |mut socket| async move {
        let mut writes = Vec::new();
        if let Ok(Some(refusal)) =
            Box::pin(converse(&mut socket, &chat, &mut session, &mut writes)).await
        {
            let message = format!("it may have taken effect, but {}", refusal.message);
            for tag in writes {
                let doubt = Refusal::new(Code::Unavailable, message.clone());
                _ = socket.feed(Data::Text, text::frame("error", tag, doubt)).await;
            }
            _ = socket.feed(Data::Text, text::frame("error", CONNECTION, refusal)).await;
        }
        _ = socket.close(None).await;
    });
    Ok(response)
}

/// Returns why the node ends the connection, unless the client has. It leaves the tags of the `writes`
/// that are under way, for which a lasting refusal would be untrue.
async fn converse(
    socket: &mut Framed,
    chat: &Arc<Chat>,
    session: &mut Session,
    writes: &mut Vec<Tag>,
) -> std::result::Result<Option<Refusal>, framing::Error> {
    let (mut calls, mut heartbeat) = (FuturesUnordered::new(), tokio::time::interval(HEARTBEAT));
    heartbeat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    heartbeat.reset();
    let hello = |session: &Session, tag| text::hello(tag, session, clock::wall_clock());
    let (mut next, caller) = (Some(hello(session, CONNECTION)), Caller::new(chat, session));
    // The next updates are asked for once the last are written, so nothing waits here for a slow client.
    let (mut updates, mut updates_tag) = (None::<BoxFuture<Outcome>>, CONNECTION);
    loop {
        if let Some(frame) = next {
            let _memory = caller.hold(frame.capacity());
            socket.feed(Data::Text, frame).await?;
            socket.flush().await?;
        }
        next = tokio::select! {
            biased;
            // The session has no requests, so all that it can bring is the end of its token.
            Err(refusal) = session.next() => return Ok(Some(refusal)),
            _ = heartbeat.tick() => Some(hello(session, CONNECTION)),
            Some((tag, answer)) = calls.next() => {
                writes.extract_if(.., |it| *it == tag).next();
                Some(frame_of("answer", tag, answer))
            }
            message = socket.receive(), if calls.len() < MAX_CALLS => match message {
                None | Some(Ok(Message::Close(_))) => return Ok(None),
                Some(Err(refusal)) => return Ok(Some(refusal)),
                Some(Ok(Message::Binary(_))) => return Ok(Some(invalid("this path takes only text"))),
                Some(Ok(Message::Text(frame))) => match parse(&frame) {
                    (tag, Ok(Asked::Hello)) => Some(hello(session, tag)),
                    (tag, Ok(Asked::Follow(call))) => {
                        (updates, updates_tag) = (Some(caller.clone().call(call).boxed()), tag);
                        None
                    }
                    (tag, Ok(Asked::Call(call))) => {
                        writes.extend((!call.only_reads()).then_some(tag));
                        let answer = caller.clone().call(call);
                        calls.push(async move { (tag, answer.await) });
                        None
                    }
                    (tag, Err(refusal)) => Some(text::frame("error", tag, refusal)),
                },
                Some(Ok(_)) => None,
            },
            Some(answer) = OptionFuture::from(updates.as_mut()) => {
                updates = answer.as_ref().ok().map(|last| caller.clone().next_updates(last).boxed());
                Some(frame_of("updates", updates_tag, answer))
            }
        };
    }
}

fn parse(frame: &str) -> (Tag, std::result::Result<Asked, Refusal>) {
    let mut fields: Fields = serde_json::from_str(frame).unwrap_or_default();
    let tag = fields.remove("tag").and_then(|tag| serde_json::from_value(tag).ok());
    let Some(tag) = tag.filter(|it| *it != CONNECTION) else {
        return (CONNECTION, Err(invalid("send a JSON object with a tag from 1 up")));
    };
    let call = |fields: Fields| serde_json::from_value(fields.into()).map_err(invalid);
    let has = |field| fields.get(field).is_some_and(|it: &Value| !it.is_null());
    let asked = match fields.get("type").and_then(Value::as_str) {
        Some("hello") => Ok(Asked::Hello),
        Some("follow") if has("wait") || has("after") == has("resume") => {
            Err(invalid("follow takes either after or resume, and nothing else"))
        }
        Some("follow") => {
            fields.insert("type".into(), "updates".into());
            call(fields).map(Asked::Follow)
        }
        _ => call(fields).map(Asked::Call),
    };
    (tag, asked)
}

/// An answer is an object, whose fields follow those of the frame.
fn frame_of(kind: &str, tag: Tag, answer: Outcome) -> String {
    match answer.as_ref().map(|it| &it.text[1..]) {
        Err(refusal) => {
            let mut fields = json!(refusal);
            // A second goes without saying.
            if let Some(wait) = refusal.retry_after().map(|it| it.as_secs()).filter(|it| *it > 1) {
                fields["retry_after"] = wait.into();
            }
            text::frame("error", tag, fields)
        }
        Ok(rest) => {
            let comma = if rest == "}" { "" } else { "," };
            [r#"{"type":""#, kind, r#"","tag":"#, &tag.to_string(), comma, rest].concat()
        }
    }
}
