//! A WebSocket's handshake and messages, in memory that is bounded or counted.
//!
//! The library's buffers grow to the longest frame and never shrink. So long messages leave
//! past it, and the longest that has come in counts against its user for as long as they stay.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::{SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_PROTOCOL};
use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use client::Refusal;
use client::wire::MAX_FRAME;
use futures_util::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::frame::{Frame, FrameHeader};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
pub use tokio_tungstenite::tungstenite::{Error, Message};

use super::head;
use crate::service::{Lease, invalid, no_buffers};

/// Every connection has one, and it is cleared before each read.
const READ_BUFFER: usize = 8 << 10;
/// Input up to this length is part of any connection's cost.
const FREE_INPUT: usize = 2 * READ_BUFFER;
/// Messages up to this length gather in the library's buffer.
const SHORT: usize = 16 << 10;
pub const FRAME_HEADER: usize = 6;
const NONCE: usize = 16;

/// The answer to a handshake, which names the first of `protocols` that the client offers.
pub fn handshake(request: &Request, protocols: &[&'static str]) -> Result<Response, String> {
    let mut response =
        create_response_with_body(request, Body::empty).map_err(|error| error.to_string())?;
    let nonce = BASE64_STANDARD.decode(&request.headers()[SEC_WEBSOCKET_KEY]);
    if !nonce.is_ok_and(|nonce| nonce.len() == NONCE) {
        return Err(format!("`Sec-WebSocket-Key` must be {NONCE} bytes in base64"));
    }
    let offers = || head::items(request.headers(), SEC_WEBSOCKET_PROTOCOL);
    if let Some(chosen) = protocols.iter().find(|it| offers().any(|offer| offer == it.as_bytes())) {
        response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(chosen));
    }
    Ok(response)
}

pub struct Framed(WebSocketStream<Metered>);

impl Framed {
    /// Long input counts in `memory`, if there is one.
    pub async fn new(upgraded: Upgraded, memory: Option<Lease>) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER)
            .write_buffer_size(SHORT)
            .max_frame_size(Some(MAX_FRAME))
            .max_message_size(Some(MAX_FRAME));
        let io = Metered { io: TokioIo::new(upgraded), memory, buffered: 0, paid: FREE_INPUT };
        Self(WebSocketStream::from_raw_socket(io, Role::Server, Some(config)).await)
    }

    /// `None` once the client has gone. Safe to cancel.
    pub async fn receive(&mut self) -> Option<Result<Message, Refusal>> {
        let message = self.0.next().await?;
        let buffered = &mut self.0.get_mut().buffered;
        *buffered = match &message {
            // One of these may come between the fragments of a message.
            Ok(control @ (Message::Ping(_) | Message::Pong(_))) => {
                buffered.saturating_sub(FRAME_HEADER + control.len())
            }
            _ => 0,
        };
        Some(message.map_err(|error| match error {
            Error::Io(error) if error.kind() == io::ErrorKind::OutOfMemory => no_buffers(),
            _ => invalid(format!(
                "expected a well-formed message of at most {MAX_FRAME} bytes: {error}"
            )),
        }))
    }

    /// Queues a message, or writes it.
    pub async fn feed(&mut self, kind: Data, message: impl Into<Bytes>) -> Result<(), Error> {
        let message = message.into();
        if message.len() > SHORT {
            return self.write(kind, message.len(), [message]).await;
        }
        self.0.feed(Message::Frame(Frame::message(message, OpCode::Data(kind), true))).await
    }

    /// Writes a message of `length` bytes, which is `pieces` end to end.
    pub async fn write(
        &mut self,
        kind: Data,
        length: usize,
        pieces: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), Error> {
        self.flush().await?;
        let mut head = Vec::new();
        let header = FrameHeader { opcode: OpCode::Data(kind), ..FrameHeader::default() };
        header.format(length as u64, &mut head)?;
        for piece in pieces {
            self.0.get_mut().write_all_buf(&mut Buf::chain(&head[..], piece.as_ref())).await?;
            head.clear();
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        self.0.flush().await
    }

    /// With no reason, this answers the client's own close.
    pub async fn close(&mut self, reason: Option<CloseFrame>) -> Result<(), Error> {
        match reason {
            Some(_) => self.0.close(reason).await,
            None => SinkExt::close(&mut self.0).await,
        }
    }
}

struct Metered {
    io: TokioIo<Upgraded>,
    memory: Option<Lease>,
    /// Read since the last whole message.
    buffered: usize,
    /// The most that has been.
    paid: usize,
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
        self.buffered += buffer.filled().len() - before;
        let growth = self.buffered.saturating_sub(self.paid);
        self.paid += growth;
        // A buffer doubles as it grows.
        if growth > 0 && self.memory.as_mut().is_some_and(|memory| !memory.take(2 * growth)) {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
