//! A WebSocket's handshake and messages, in memory that is bounded or counted.
//!
//! The library's buffers grow to the longest frame and never shrink. So messages leave past it,
//! and the longest that has come in counts against its user for as long as they stay. The buffers
//! that save system calls are here, and an idle connection has none.

use std::io::{self, IoSlice};
use std::mem::{self, MaybeUninit};
use std::pin::Pin;
use std::sync::Arc;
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
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
pub use tokio_tungstenite::tungstenite::{Error, Message};

use super::head;
use super::wake_flag::WakeFlag;
use crate::service::{Lease, invalid, no_buffers};

/// The library's. Every connection has one, and it is cleared before each read.
const READ_BUFFER: usize = 512;
/// The most that is read from the socket at once.
const READ: usize = 8 << 10;
/// Input up to this length is part of any connection's cost.
const FREE_INPUT: usize = 2 * READ;
/// Messages up to this length gather for one write.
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

pub struct Framed {
    stream: WebSocketStream<Metered>,
    input: Arc<WakeFlag>,
    /// Whole frames.
    unsent: Vec<u8>,
    /// The library may have written only part of a pong.
    was_pinged: bool,
}

impl Framed {
    /// Long input counts in `memory`, if there is one. It must stay in the task that made it.
    pub async fn new(upgraded: Upgraded, memory: Option<Lease>) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER)
            .write_buffer_size(SHORT)
            .max_frame_size(Some(MAX_FRAME))
            .max_message_size(Some(MAX_FRAME));
        let (io, unread) = (TokioIo::new(upgraded), Bytes::new());
        let io = Metered { io, unread, memory, buffered: 0, paid: FREE_INPUT };
        let stream = WebSocketStream::from_raw_socket(io, Role::Server, Some(config)).await;
        Self { stream, input: WakeFlag::new().await, unsent: Vec::new(), was_pinged: false }
    }

    /// `None` once the client has gone. Safe to cancel.
    pub async fn receive(&mut self) -> Option<Result<Message, Refusal>> {
        let message = self.input.wait(|cx| self.stream.poll_next_unpin(cx)).await?;
        self.was_pinged |= matches!(message, Ok(Message::Ping(_)));
        let buffered = &mut self.stream.get_mut().buffered;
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
    pub async fn feed(&mut self, kind: Data, message: impl AsRef<[u8]>) -> Result<(), Error> {
        let message = message.as_ref();
        if message.len() > SHORT {
            return self.write(kind, message.len(), [message]).await;
        }
        self.unsent.reserve(FRAME_HEADER + message.len());
        self.begin(kind, message.len())?;
        self.unsent.extend_from_slice(message);
        if self.unsent.len() > SHORT { self.send(&[]).await } else { Ok(()) }
    }

    /// Writes a message of `length` bytes, which is `pieces` end to end.
    pub async fn write(
        &mut self,
        kind: Data,
        length: usize,
        pieces: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), Error> {
        self.begin(kind, length)?;
        for piece in pieces {
            self.send(piece.as_ref()).await?;
        }
        Ok(())
    }

    fn begin(&mut self, kind: Data, length: usize) -> Result<(), Error> {
        let header = FrameHeader { opcode: OpCode::Data(kind), ..FrameHeader::default() };
        header.format(length as u64, &mut self.unsent)
    }

    /// Writes what is queued, and then `more`.
    async fn send(&mut self, more: &[u8]) -> Result<(), Error> {
        if mem::take(&mut self.was_pinged) {
            self.stream.flush().await?;
        }
        let (unsent, io) = (mem::take(&mut self.unsent), self.stream.get_mut());
        match more {
            // A plain write is the cheaper system call.
            [] => Ok(io.write_all(&unsent).await?),
            _ => Ok(io.write_all_buf(&mut Buf::chain(&unsent[..], more)).await?),
        }
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        self.send(&[]).await?;
        Ok(self.stream.get_mut().flush().await?)
    }

    /// With no reason, this answers the client's own close.
    pub async fn close(&mut self, reason: Option<CloseFrame>) -> Result<(), Error> {
        self.send(&[]).await?;
        match reason {
            Some(_) => self.stream.close(reason).await,
            None => SinkExt::close(&mut self.stream).await,
        }
    }
}

struct Metered {
    io: TokioIo<Upgraded>,
    /// What the library has yet to take of the last read.
    unread: Bytes,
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
        let mut unread = mem::take(&mut self.unread);
        if unread.is_empty() {
            let mut room = [MaybeUninit::uninit(); READ];
            let mut read = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut self.io).poll_read(cx, &mut read))?;
            unread = Bytes::copy_from_slice(read.filled());
        }
        let count = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..count]);
        if count < unread.len() {
            unread.advance(count);
            self.unread = unread;
        }
        self.buffered += count;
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
