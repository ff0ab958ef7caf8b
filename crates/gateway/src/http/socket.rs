//! The WebSocket: many requests at once on one connection, as [`text`] or in [`binary`].

use std::convert::Infallible;
use std::mem;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use axum::extract::Request;
use axum::http::header::{SEC_WEBSOCKET_PROTOCOL, SEC_WEBSOCKET_VERSION};
use axum::response::{IntoResponse, Response};
use client::wire::{self, CONNECTION, FULL_FRAME, HEARTBEAT, Tag};
use client::{Refusal, invalid};
use futures_util::{FutureExt, StreamExt, TryFutureExt, stream};
use serde::Deserialize;
use sessions::{Outcome, Session, clock};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data};

use super::error::{Failure, Result as Answer};
use super::framing::{self, Error, FRAME_HEADER, Framed, Message};
use super::wake_flag::WakeFlag;
use super::{binary, extract, fit, text};

/// With this many requests under way, each waits longer than a [`REST`] anyway.
const CROWDED: usize = 256;
/// Lets requests and answers gather, which saves most of a busy connection's wakes.
const REST: Duration = Duration::from_millis(1);
/// Room for a few answers, so that a frame need not grow from nothing.
const USUAL_FRAME: usize = 4 << 10;

type Received = Option<Result<Message, Refusal>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    /// The client knows what a notice is.
    #[serde(default)]
    notices: bool,
    /// It takes `subscribed` again, with a later cursor.
    #[serde(default)]
    cursors: bool,
}

pub async fn upgrade(mut session: Session, request: Request) -> Answer<Response> {
    let Options { notices, cursors } = extract::query(request.uri())?;
    let mut response = match framing::handshake(&request, &[wire::PROTOCOL, text::PROTOCOL]) {
        Ok(response) => response,
        Err(problem) => {
            let failure = Failure(invalid(format!("this path takes a WebSocket: {problem}")));
            return Ok(([(SEC_WEBSOCKET_VERSION, "13")], failure).into_response());
        }
    };
    response.headers_mut().insert(wire::RUN, session.run().into());
    if cursors {
        session.renew_cursors();
    }
    let is_binary =
        response.headers().get(SEC_WEBSOCKET_PROTOCOL).is_some_and(|it| it == wire::PROTOCOL);
    session.ask_for_pages_of(fit::ROOM);
    framing::serve(request, session.buffer_lease(), move |socket| {
        let (frame, steps) = (Vec::new(), session.steps().watch());
        let connection = Connection { socket, session, is_binary, notices, frame, steps };
        connection
            .run()
            .unwrap_or_else(|error| tracing::debug!(%error, "a client's WebSocket failed"))
    });
    Ok(response)
}

struct Connection {
    socket: Framed,
    session: Session,
    is_binary: bool,
    notices: bool,
    /// Binary answers that are not sent yet.
    frame: Vec<u8>,
    /// Changed if the client knows an earlier setting of the clock.
    steps: watch::Receiver<base::Now>,
}

enum End {
    /// By the client.
    Closed,
    Refused(Refusal),
    Broken(Error),
}

impl From<Refusal> for End {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Error> for End {
    fn from(error: Error) -> Self {
        Self::Broken(error)
    }
}

impl Connection {
    async fn run(mut self) -> Result<(), Error> {
        let Err(end) = self.converse().await;
        let refusal = match end {
            // This sends the answer to its close.
            End::Closed => return self.socket.close(None).await,
            End::Broken(error) => return Err(error),
            End::Refused(refusal) => refusal,
        };
        let code = if refusal.code.is_temporary() { CloseCode::Again } else { CloseCode::Policy };
        let close = CloseFrame { code, reason: refusal.code.to_string().into() };
        self.write(CONNECTION, Outcome::Refused(refusal)).await?;
        self.flush().await?;
        self.socket.close(Some(close)).await
    }

    /// Nothing is read while a write waits, so a client that does not read cannot pile up work.
    async fn converse(&mut self) -> Result<Infallible, End> {
        self.greet(CONNECTION).await?;
        let mut heartbeat = tokio::time::interval(HEARTBEAT);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        heartbeat.reset();
        let next_step = |mut it: watch::Receiver<_>| async { Some((it.changed().await, it)) };
        let mut steps = pin!(stream::unfold(self.steps.clone(), next_step));
        let timers = WakeFlag::new().await;
        loop {
            let mut is_drained = false;
            tokio::select! {
                message = self.socket.receive() => is_drained = self.read_batch(message).await?,
                first = self.session.next() => {
                    let (tag, outcome) = first?;
                    self.write(tag, outcome).await?;
                }
                is_due = timers.wait(|cx| match heartbeat.poll_tick(cx) {
                    Poll::Ready(_) => Poll::Ready(true),
                    // What is written next begins with a greeting then.
                    Poll::Pending => steps.poll_next_unpin(cx).map(|_| false),
                }) => if is_due {
                    self.greet(CONNECTION).await?;
                },
            }
            self.write_ready().await?;
            let crowded = self.session.unanswered() >= CROWDED;
            if let Some(rest) =
                self.session.pause().or(crowded.then_some(REST)).filter(|_| is_drained)
            {
                if let Some((tag, outcome)) = self.session.next().now_or_never().transpose()? {
                    self.write(tag, outcome).await?;
                    self.write_ready().await?;
                }
                tokio::time::sleep(rest).await;
            }
        }
    }

    async fn write_ready(&mut self) -> Result<(), Error> {
        // A client whose stamp is refused must already know the time.
        self.session.steps().look();
        if self.steps.has_changed().unwrap_or_default() {
            self.greet(CONNECTION).await?;
        }
        while let Some((tag, outcome)) = self.session.next_ready() {
            self.write(tag, outcome).await?;
        }
        self.flush().await
    }

    /// Reads `first` and whatever else has arrived, and hands it all to the core at once. False if
    /// there may be more.
    async fn read_batch(&mut self, first: Received) -> Result<bool, End> {
        let mut length = self.read(first).await?;
        while length < FULL_FRAME
            && let Some(message) = self.socket.receive().now_or_never()
        {
            length += self.read(message).await?;
        }
        self.session.flush();
        Ok(length < FULL_FRAME)
    }

    /// Returns roughly how many bytes the message took.
    async fn read(&mut self, message: Received) -> Result<usize, End> {
        let message = message.ok_or(End::Closed)??;
        match &message {
            Message::Binary(frame) if self.is_binary => {
                for request in binary::read(frame) {
                    let (tag, request) = request?;
                    self.session.request(tag, request);
                    self.make_room().await?;
                }
            }
            Message::Text(frame) if !self.is_binary => {
                match text::read(frame, &mut self.session) {
                    Some((tag, Some(time))) => {
                        let hello = text::hello(tag, &self.session, time);
                        Box::pin(self.socket.feed(Data::Text, hello)).await?;
                    }
                    Some((tag, None)) => Box::pin(self.greet(tag)).await?,
                    None => {}
                }
                self.make_room().await?;
            }
            Message::Binary(_) | Message::Text(_) => {
                let message = format!("{} takes binary messages, all else text", wire::PROTOCOL);
                return Err(invalid(message).into());
            }
            Message::Close(_) => return Err(End::Closed),
            Message::Ping(payload)
                if let Some(tag) = payload.strip_prefix(wire::ASK_TIME)
                    && let Some(Ok((tag, ()))) = wire::items(tag).next()
                    && self.is_binary =>
            {
                Box::pin(self.greet(tag)).await?;
            }
            // The library answers pings.
            Message::Ping(_) | Message::Pong(_) | Message::Frame(_) => {}
        }
        Ok(FRAME_HEADER + message.len())
    }

    /// A request of six bytes may get a refusal of hundreds, so these must not gather.
    async fn make_room(&mut self) -> Result<(), Error> {
        if self.session.is_full() {
            self.session.flush();
            Box::pin(self.write_ready()).await?;
        }
        Ok(())
    }

    async fn greet(&mut self, tag: Tag) -> Result<(), Error> {
        self.session.steps().look();
        self.steps.mark_unchanged();
        let now = clock::wall_clock();
        if self.is_binary {
            wire::put(&mut self.frame, &(tag, wire::Answer::Hello(self.session.hello(now))));
        } else {
            self.socket.feed(Data::Text, text::hello(tag, &self.session, now)).await?;
        }
        self.flush().await
    }

    async fn write(&mut self, tag: Tag, mut outcome: Outcome) -> Result<(), Error> {
        if let Outcome::Page(topic, page, _) = &mut outcome {
            fit::cut(topic, page, self.is_binary);
        }
        if matches!(outcome, Outcome::Notice(_)) && !self.notices {
            return Ok(());
        }
        if !self.is_binary {
            return self.write_text(tag, &outcome).await;
        }
        self.frame.reserve(USUAL_FRAME.saturating_sub(self.frame.len()));
        if self.notices {
            binary::write_marks(&mut self.frame, tag, &outcome);
        }
        binary::write(&mut self.frame, tag, &outcome);
        if self.frame.len() >= FULL_FRAME {
            self.flush().await?;
        }
        Ok(())
    }

    async fn write_text(&mut self, tag: Tag, outcome: &Outcome) -> Result<(), Error> {
        let Outcome::Page(topic, page, _) = outcome else {
            return self.socket.feed(Data::Text, text::answer(tag, outcome)).await;
        };
        let mut pieces = text::page(tag, topic, page);
        let first = pieces.next().unwrap_or_default();
        if pieces.is_done() {
            return self.socket.feed(Data::Text, first).await;
        }
        // The length goes first, so a long page is encoded twice, and never held whole.
        let length = [first].into_iter().chain(pieces).map(|piece| piece.len()).sum();
        self.socket.write(Data::Text, length, text::page(tag, topic, page)).await
    }

    async fn flush(&mut self) -> Result<(), Error> {
        if !self.frame.is_empty() {
            self.socket.feed(Data::Binary, mem::take(&mut self.frame)).await?;
        }
        self.socket.flush().await
    }
}
