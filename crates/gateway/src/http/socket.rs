//! The WebSocket: many requests at once on one connection, as [`text`] or in [`binary`].

use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::http::header::{SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION};
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use client::Refusal;
use client::wire::{self, CONNECTION, FULL_FRAME, HEARTBEAT, MAX_FRAME, Tag};
use futures_util::{FutureExt, SinkExt};
use serde::Deserialize;
use tokio::time::MissedTickBehavior;

use super::error::Failure;
use super::{binary, extract, text};
use crate::service::{Outcome, Session, clock, invalid};

/// Every connection has one, and it is cleared before each read.
const READ_BUFFER: usize = 8 << 10;
const FRAME_HEADER: usize = 6;
const NONCE: usize = 16;
/// With this many requests under way, each waits longer than a [`REST`] anyway.
const CROWDED: usize = 256;
/// Lets requests and answers gather, which saves most of a busy connection's wakes.
const REST: Duration = Duration::from_millis(1);

type Received = Option<Result<Message, axum::Error>>;

#[derive(Deserialize)]
struct Options {
    /// The client knows what a notice is.
    #[serde(default)]
    notices: bool,
}

pub async fn upgrade(
    session: Session,
    uri: Uri,
    headers: HeaderMap,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Response {
    let nonce = headers.get(SEC_WEBSOCKET_KEY).and_then(|key| BASE64_STANDARD.decode(key).ok());
    let problem = match upgrade {
        Ok(upgrade) if nonce.is_some_and(|it| it.len() == NONCE) => {
            return extract::query(&uri).map(|it| accept(session, upgrade, it)).into_response();
        }
        Ok(_) => format!("`Sec-WebSocket-Key` must be {NONCE} bytes in base64"),
        Err(error) => error.body_text(),
    };
    let failure = Failure(invalid(format!("this path takes a WebSocket: {problem}")));
    ([(SEC_WEBSOCKET_VERSION, "13")], failure).into_response()
}

fn accept(session: Session, upgrade: WebSocketUpgrade, Options { notices }: Options) -> Response {
    let upgrade = upgrade
        .protocols([wire::PROTOCOL, text::PROTOCOL])
        .read_buffer_size(READ_BUFFER)
        .write_buffer_size(FULL_FRAME)
        .max_frame_size(MAX_FRAME)
        .max_message_size(MAX_FRAME);
    upgrade.on_upgrade(async move |socket| {
        let is_binary = socket.protocol().is_some_and(|protocol| protocol == wire::PROTOCOL);
        let (frame, greeted) = (Vec::new(), clock::now());
        let connection = Connection { socket, session, is_binary, notices, frame, greeted };
        if let Err(error) = connection.run().await {
            tracing::debug!(%error, "a client's WebSocket failed");
        }
    })
}

struct Connection {
    socket: WebSocket,
    session: Session,
    is_binary: bool,
    notices: bool,
    /// Binary answers that are not sent yet.
    frame: Vec<u8>,
    /// The clock as the client knows it.
    greeted: base::Now,
}

enum End {
    /// By the client.
    Closed,
    Refused(Refusal),
    Broken(axum::Error),
}

impl From<Refusal> for End {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<axum::Error> for End {
    fn from(error: axum::Error) -> Self {
        Self::Broken(error)
    }
}

impl Connection {
    async fn run(mut self) -> Result<(), axum::Error> {
        let Err(end) = self.converse().await;
        let refusal = match end {
            // This sends the answer to its close.
            End::Closed => return self.socket.close().await,
            End::Broken(error) => return Err(error),
            End::Refused(refusal) => refusal,
        };
        let code = if refusal.code.is_temporary() { close_code::AGAIN } else { close_code::POLICY };
        let close = CloseFrame { code, reason: refusal.code.to_string().into() };
        self.write(CONNECTION, Outcome::Refused(refusal)).await?;
        self.flush().await?;
        self.socket.send(Message::Close(Some(close))).await
    }

    /// Nothing is read while a write waits, so a client that does not read cannot pile up work.
    async fn converse(&mut self) -> Result<Infallible, End> {
        self.greet().await?;
        let mut heartbeat = tokio::time::interval(HEARTBEAT);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        heartbeat.reset();
        loop {
            let mut is_drained = false;
            tokio::select! {
                message = self.socket.recv() => is_drained = self.read_batch(message)?,
                first = self.session.next() => {
                    let (tag, outcome) = first?;
                    self.write(tag, outcome).await?;
                }
                _ = heartbeat.tick() => self.greet().await?,
            }
            // A client whose stamp is refused must already know the time.
            if clock::has_stepped(self.greeted, clock::now()) {
                self.greet().await?;
            }
            self.write_ready().await?;
            if is_drained && self.session.unanswered() >= CROWDED {
                if let Some((tag, outcome)) = self.session.next().now_or_never().transpose()? {
                    self.write(tag, outcome).await?;
                    self.write_ready().await?;
                }
                tokio::time::sleep(REST).await;
            }
        }
    }

    async fn write_ready(&mut self) -> Result<(), axum::Error> {
        while let Some((tag, outcome)) = self.session.next_ready() {
            self.write(tag, outcome).await?;
        }
        self.flush().await
    }

    /// Reads `first` and whatever else has arrived, and hands it all to the core at once. False if
    /// there may be more.
    fn read_batch(&mut self, first: Received) -> Result<bool, End> {
        let mut length = self.read(first)?;
        while length < FULL_FRAME
            && let Some(message) = self.socket.recv().now_or_never()
        {
            length += self.read(message)?;
        }
        self.session.flush();
        Ok(length < FULL_FRAME)
    }

    /// Returns roughly how many bytes the message took.
    fn read(&mut self, message: Received) -> Result<usize, End> {
        let message = message.ok_or(End::Closed)?.map_err(|error| {
            invalid(format!("expected a well-formed message of at most {MAX_FRAME} bytes: {error}"))
        })?;
        match &message {
            Message::Binary(frame) if self.is_binary => binary::read(frame, &mut self.session)?,
            Message::Text(frame) if !self.is_binary => text::read(frame, &mut self.session),
            Message::Binary(_) | Message::Text(_) => {
                let message = format!("{} takes binary messages, all else text", wire::PROTOCOL);
                return Err(invalid(message).into());
            }
            Message::Close(_) => return Err(End::Closed),
            // The library answers pings.
            Message::Ping(_) | Message::Pong(_) => {}
        }
        Ok(FRAME_HEADER + message.into_data().len())
    }

    async fn greet(&mut self) -> Result<(), axum::Error> {
        self.greeted = clock::now();
        let hello = self.session.hello(self.greeted.wall);
        if self.is_binary {
            wire::put(&mut self.frame, &(CONNECTION, wire::Answer::Hello(hello)));
        } else {
            self.socket.feed(Message::text(text::hello(&hello))).await?;
        }
        self.flush().await
    }

    async fn write(&mut self, tag: Tag, outcome: Outcome) -> Result<(), axum::Error> {
        if matches!(outcome, Outcome::Notice(_)) && !self.notices {
            return Ok(());
        }
        if !self.is_binary {
            return self.socket.feed(Message::text(text::answer(tag, &outcome))).await;
        }
        // The layout of a binary page is fixed, so a notice goes before it.
        if self.notices && matches!(&outcome, Outcome::Page(_, page) if page.expired) {
            binary::write(&mut self.frame, tag, Outcome::Notice(wire::Notice::Expired));
        }
        binary::write(&mut self.frame, tag, outcome);
        if self.frame.len() >= FULL_FRAME {
            self.flush().await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), axum::Error> {
        if !self.frame.is_empty() {
            self.socket.feed(Message::binary(mem::take(&mut self.frame))).await?;
        }
        self.socket.flush().await
    }
}
