//! Accounts and rooms.

use std::borrow::Cow;
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use hyper::http::request::Builder;
use hyper::{Method, Request};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::backoff::Backoff;
use crate::failover::name;
use crate::place::{self, Place};
use crate::{Code, Endpoint, Error};

const PIECE: usize = 64_000;
const PIECES_AT_ONCE: usize = 16;
/// Another goes along only once a piece has taken less than this, which spares a slow line.
const QUICK: Duration = Duration::from_secs(2);
/// The calls that change nothing that anybody sees.
const HARMLESS: &[&str] = &[
    "me",
    "upload",
    "download",
    "preview",
    "typing",
    "messages",
    "search",
    "updates",
    "members",
    "reports",
    "push_key",
    "subscriptions",
    "devices",
    "export",
    "recover",
];
/// How often [`Endpoint::fetch_all`] goes through a room.
const MAX_PASSES: usize = 3;
/// How long a sign-up, or a file's calls, are retried while none of them succeeds.
const PATIENCE: Duration = Duration::from_secs(60);

impl Endpoint {
    /// Makes one of the calls in `docs/rooms.md`: an object with its fields, and its name as `type`.
    /// It is repeated only among siblings, and only if that is safe.
    /// After an error a write has had no effect, unless [`Error::may_have_stored`].
    pub async fn chat<T: DeserializeOwned>(&self, call: &impl Serialize) -> Result<T, Error> {
        let mut call = serde_json::to_value(call).map_err(Error::protocol)?;
        if name(&call) == "send" && call["key"].is_null() {
            call["key"] = fastrand::u128(..).to_string().into();
        }
        let is_harmless = HARMLESS.contains(&name(&call));
        // A try that was given up may arrive late, and a mark with no message would then cover newer ones.
        let is_fixed_mark = name(&call) == "mark_read" && call["message"].is_string();
        let is_portable = is_harmless || call["key"].is_string() || is_fixed_mark;
        let began = Instant::now();
        let (mut backoff, mut is_in_doubt) = (Backoff::default(), false);
        let answer = loop {
            if !is_portable {
                self.route.check().await;
            }
            let error = match self.try_chat(&self.route.current(), Request::builder(), &call).await
            {
                Ok(answer) => break answer,
                Err(error) => error,
            };
            is_in_doubt |= error.may_have_stored() && !is_harmless;
            let may_repeat =
                may_pass_within(&error, place::PATIENCE) && (is_portable || !is_in_doubt);
            if !may_repeat || !self.route.has_siblings() || began.elapsed() >= place::PATIENCE {
                let is_told = !is_in_doubt || error.may_have_stored();
                return Err(if is_told { error } else { error.unconfirmed() });
            }
            backoff.pause().await;
        };
        let strange = |error| if is_harmless { error } else { Error::unconfirmed(error) };
        serde_json::from_value(answer).map_err(Error::not_a_node).map_err(strange)
    }

    /// Returns the new `user` and their `token`. The `code` may be a whole link, and if that leads to a room, they
    /// join it. A try that may have spent the link is retried.
    pub async fn sign_up(&self, code: &str, name: &str) -> Result<Value, Error> {
        let fields = code.rsplit('#').next().unwrap_or(code).split('&');
        let field = |name| fields.clone().find_map(|it| it.strip_prefix(name));
        let code = field("signup=").or(field("reset=")).or(fields.clone().next()).unwrap_or(code);
        let call = &match field("join=") {
            Some(join) => json!({ "type": "sign_up", "code": code, "name": name, "join": join }),
            None => json!({ "type": "sign_up", "code": code, "name": name }),
        };
        // It gets all tries the same token, so it is a secret. This hasher has its key from the system.
        let id = RandomState::new().hash_one(code);
        let (start, mut backoff, mut number) = (Instant::now(), Backoff::default(), 0);
        loop {
            number += 1;
            let head = Request::builder().header("ledgerpost-try", format!("{id:016x}/{number}"));
            match self.try_chat(&self.route.first, head, call).await {
                Err(error) if error.may_have_stored() || (number > 1 && error.is_temporary()) => {
                    if start.elapsed() >= PATIENCE {
                        return Err(if error.may_have_stored() {
                            error
                        } else {
                            error.unconfirmed()
                        });
                    }
                    backoff.pause().await;
                }
                answer => return answer,
            }
        }
    }

    async fn try_chat(
        &self,
        place: &Arc<Place>,
        head: Builder,
        call: &Value,
    ) -> Result<Value, Error> {
        let changes = self.route.state().failover.adapt(call, &place.url)?;
        let mut adapted = Cow::Borrowed(call);
        for (field, value) in changes {
            adapted.to_mut()[field] = value;
        }
        let lost =
            |error: Error| if HARMLESS.contains(&name(call)) { error } else { error.unconfirmed() };
        let (head, path) = (head.method(Method::POST), format!("/v1/chat/{}", name(call)));
        let body = self.call_at(place, head, &path, adapted.to_string().into(), lost).await?;
        let answer = serde_json::from_slice(&body).map_err(Error::not_a_node).map_err(lost)?;
        self.route.state().failover.note(call, &place.url, &answer);
        Ok(answer)
    }

    /// Sends a file with a `text`, and returns its message. `progress` hears how many bytes are stored.
    pub async fn send_file(
        &self,
        room: &str,
        name: &str,
        data: &[u8],
        text: &str,
        mut progress: impl FnMut(usize),
    ) -> Result<Value, Error> {
        let (size, mut pieces, answered) = (data.len(), Vec::new(), AtomicUsize::new(0));
        let upload = |start: usize| {
            let data = BASE64_STANDARD.encode(&data[start..size.min(start + PIECE)]);
            let call = json!({
                "type": "upload", "room": room, "name": name, "size": size, "offset": start, "data": data
            });
            self.insist(call, &answered)
        };
        in_order((0..size).step_by(PIECE).map(upload), |answer| {
            pieces.push(answer["piece"].clone());
            progress(size.min(pieces.len() * PIECE));
            Ok(())
        })
        .await?;
        let key = fastrand::u128(..).to_string();
        let call = json!({
            "type": "send_file", "room": room, "name": name, "pieces": pieces, "text": text, "key": key
        });
        self.insist(call, &answered).await
    }

    /// Fetches one of a room's messages, and retries as for a file.
    pub async fn fetch_message(&self, room: &str, id: &str) -> Result<Value, Error> {
        let call = json!({ "type": "messages", "room": room, "around": id, "limit": 1 });
        Ok(self.insist(call, &AtomicUsize::new(0)).await?["messages"][0].clone())
    }

    /// Fetches the page of a room's messages `after` a position, from 0 on, and retries likewise.
    pub async fn fetch_page(&self, room: &str, after: u64) -> Result<Value, Error> {
        let call = json!({ "type": "messages", "room": room, "after": after, "limit": 500 });
        self.insist(call, &AtomicUsize::new(0)).await
    }

    /// Gives `take` each of a room's messages once, oldest first, or fails. If the node reads the room anew
    /// meanwhile, and so changes its positions, those that a page has missed for that come last.
    pub async fn fetch_all<E: From<Error>>(
        &self,
        room: &str,
        mut take: impl FnMut(&Value) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut seen, answered) = (HashSet::new(), AtomicUsize::new(0));
        for _ in 0..MAX_PASSES {
            // The cursor must stand for all that the room has by now.
            self.insist(json!({ "type": "messages", "room": room, "limit": 1 }), &answered).await?;
            let cursor =
                self.insist(json!({ "type": "updates" }), &answered).await?["cursor"].take();
            let mut after = Some(0);
            while let Some(position) = after {
                let page = self.fetch_page(room, position).await?;
                let messages = page["messages"].as_array().into_iter().flatten();
                messages.filter(|it| seen.insert(it["id"].to_string())).try_for_each(&mut take)?;
                after = page["newer"].as_u64();
            }
            if !self.is_rebuilt_since(cursor).await? {
                return Ok(());
            }
        }
        let problem = "the node keeps reading the room anew, so messages may be missing; try again";
        Err(Error::from(crate::Refusal::new(Code::Unavailable, problem)).into())
    }

    async fn is_rebuilt_since(&self, mut cursor: Value) -> Result<bool, Error> {
        loop {
            let call = json!({ "type": "updates", "after": cursor });
            let mut updates = self.insist(call, &AtomicUsize::new(0)).await?;
            if updates["rebuilt"] == true || updates["more"] != true {
                return Ok(updates["rebuilt"] == true);
            }
            cursor = updates["cursor"].take();
        }
    }

    /// Fetches the file of a `message`, as a page has it. `progress` hears how many bytes have come.
    pub async fn fetch_file(
        &self,
        message: &Value,
        mut progress: impl FnMut(usize),
    ) -> Result<Vec<u8>, Error> {
        let (room, id, mut data) = (&message["room"], &message["id"], Vec::new());
        let none = crate::Refusal::new(Code::NotFound, "that message has no file");
        let count = message["file"]["pieces"].as_u64().ok_or(none)?;
        let answered = AtomicUsize::new(0);
        let download = |piece: u64| {
            let call = json!({ "type": "download", "room": room, "message": id, "piece": piece });
            self.insist(call, &answered)
        };
        in_order((0..count).map(download), |answer| {
            let piece = answer["data"].as_str().ok_or(Error::protocol("a piece has no data"))?;
            BASE64_STANDARD.decode_vec(piece, &mut data).map_err(Error::protocol)?;
            progress(data.len());
            Ok(())
        })
        .await?;
        Ok(data)
    }

    /// Retries what is refused for now. A file's calls share `answered`.
    async fn insist(&self, call: Value, answered: &AtomicUsize) -> Result<Value, Error> {
        let (mut start, mut seen, mut backoff) = (Instant::now(), 0, Backoff::default());
        let mut is_in_doubt = false;
        loop {
            if std::mem::replace(&mut seen, answered.load(Relaxed)) < seen {
                start = Instant::now();
            }
            let error = match self.chat(&call).await {
                Err(error) => error,
                answer => return answer.inspect(|_| _ = answered.fetch_add(1, Relaxed)),
            };
            if !may_pass_within(&error, PATIENCE.saturating_sub(start.elapsed()))
                || start.elapsed() >= PATIENCE
            {
                return Err(if is_in_doubt && !error.may_have_stored() {
                    error.unconfirmed()
                } else {
                    error
                });
            }
            is_in_doubt |= error.may_have_stored();
            backoff.pause().await;
        }
    }
}

/// A quota does not, nor what the node says will last longer.
fn may_pass_within(error: &Error, time: Duration) -> bool {
    let lasts = |it: &crate::Refusal| it.code == Code::OverQuota || it.retry_after() > Some(time);
    error.is_temporary() && !matches!(error, Error::Refused(it) if lasts(it))
}

/// Makes the `calls` for a file's pieces, as many at once as the line carries quickly.
async fn in_order(
    mut calls: impl Iterator<Item: Future<Output = Result<Value, Error>>>,
    mut take: impl FnMut(Value) -> Result<(), Error>,
) -> Result<(), Error> {
    let (mut running, mut width) = (FuturesOrdered::new(), 1);
    loop {
        while running.len() < width
            && let Some(call) = calls.next()
        {
            let start = Instant::now();
            running.push_back(async move { (call.await, start.elapsed()) });
        }
        let Some((answer, took)) = running.next().await else { return Ok(()) };
        width = if took < QUICK { width + 1 } else { width - 1 }.clamp(1, PIECES_AT_ONCE);
        take(answer?)?;
    }
}
