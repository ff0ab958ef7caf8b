//! A WebSocket's handshake and messages, in memory that is bounded or counted.
//!
//! The library's buffers grow to the longest frame and never shrink. So messages leave past it,
//! and a long one that comes in counts against its user until the library has been started afresh.
//! The buffers that save system calls are here, and an idle connection has none.

use std::io::{self, Cursor, IoSlice};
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
use client::wire::MAX_FRAME;
use client::{Refusal, invalid};
use door::{Seat, Stall};
use futures_util::{FutureExt, SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use sessions::no_buffers;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
pub use tokio_tungstenite::tungstenite::{Error, Message};
use users::Lease;

use super::wake_flag::WakeFlag;
use super::{extract, head};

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
    /// `None` only while it is replaced.
    stream: Option<WebSocketStream<Metered>>,
    input: Arc<WakeFlag>,
    /// Whole frames.
    unsent: Vec<u8>,
    /// The library may have written only part of a pong.
    was_pinged: bool,
}

fn start_library(io: Metered) -> WebSocketStream<Metered> {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER)
        .write_buffer_size(SHORT)
        .max_frame_size(Some(MAX_FRAME))
        .max_message_size(Some(MAX_FRAME));
    let stream = WebSocketStream::from_raw_socket(io, Role::Server, Some(config));
    stream.now_or_never().expect("there is no handshake to wait for")
}

/// Runs `protocol` in a task of its own, once `request` has had its [`handshake`]. Long input counts
/// in `memory`, if there is one.
pub fn serve<F: Future<Output = ()> + Send>(
    request: Request,
    memory: Option<Lease>,
    protocol: impl FnOnce(Framed) -> F + Send + 'static,
) {
    let seat = extract::seat(request.extensions()).clone();
    let upgrade = hyper::upgrade::on(request);
    tokio::spawn(async move {
        let Ok(upgraded) = upgrade.await else { return };
        let input = WakeFlag::new().await;
        let io = Metered {
            io: TokioIo::new(upgraded),
            seat: seat.clone(),
            stall: None,
            unread: Bytes::new(),
            rest_of_frame: 0,
            memory,
            buffered: 0,
            paid: FREE_INPUT,
        };
        let stream = Some(start_library(io));
        let work =
            Box::pin(protocol(Framed { stream, input, unsent: Vec::new(), was_pinged: false }));
        seat.keep_for(work).await;
    });
}

impl Framed {
    fn stream(&mut self) -> &mut WebSocketStream<Metered> {
        self.stream.as_mut().expect("it is not being replaced")
    }

    /// Nothing is read or written before this, so pongs neither pile up nor are cut in two.
    async fn finish_pong(&mut self) -> Result<(), Error> {
        if self.was_pinged {
            self.stream().flush().await?;
            self.was_pinged = false;
        }
        Ok(())
    }

    /// Between two messages the library holds nothing but its buffers.
    fn shrink(&mut self) {
        let is_swollen = |io: &Metered| io.buffered == 0 && io.paid > FREE_INPUT;
        if let Some(stream) = self.stream.take_if(|it| is_swollen(it.get_ref())) {
            let mut io = Metered { paid: FREE_INPUT, stall: None, ..stream.into_inner() };
            io.memory.iter_mut().for_each(|memory| memory.settle(0));
            self.stream = Some(start_library(io));
        }
    }

    /// `None` once the client has gone. The last message counts until this is called. Safe to cancel.
    pub async fn receive(&mut self) -> Option<Result<Message, Refusal>> {
        self.finish_pong().await.ok()?;
        self.shrink();
        let stream = self.stream.as_mut()?;
        let message = self.input.wait(|cx| stream.poll_next_unpin(cx)).await?;
        self.was_pinged |= matches!(message, Ok(Message::Ping(_)));
        let buffered = &mut stream.get_mut().buffered;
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
        self.finish_pong().await?;
        let (unsent, io) = (mem::take(&mut self.unsent), self.stream().get_mut());
        match more {
            // A plain write is the cheaper system call.
            [] => Ok(io.write_all(&unsent).await?),
            _ => Ok(io.write_all_buf(&mut Buf::chain(&unsent[..], more)).await?),
        }
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        self.send(&[]).await?;
        Ok(self.stream().get_mut().flush().await?)
    }

    /// With no reason, this answers the client's own close.
    pub async fn close(&mut self, reason: Option<CloseFrame>) -> Result<(), Error> {
        self.send(&[]).await?;
        match reason {
            Some(_) => self.stream().close(reason).await,
            None => SinkExt::close(self.stream()).await,
        }
    }
}

struct Metered {
    io: TokioIo<Upgraded>,
    seat: Arc<Seat>,
    /// While a long message comes.
    stall: Option<Stall>,
    /// What the library has yet to take of the last read.
    unread: Bytes,
    /// The library is given nothing past a frame's end, so that it can be replaced there.
    rest_of_frame: usize,
    memory: Option<Lease>,
    /// Read since the last whole message.
    buffered: usize,
    /// The most that has been.
    paid: usize,
}

/// That of the frame at the start of `bytes`, once its header is whole.
fn frame_length(bytes: &[u8]) -> Option<usize> {
    let mut cursor = Cursor::new(bytes);
    // The library will find the same fault.
    let payload = FrameHeader::parse(&mut cursor).transpose()?.map_or(u64::MAX, |it| it.1);
    Some(payload.saturating_add(cursor.position()).try_into().unwrap_or(usize::MAX))
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            if self.rest_of_frame == 0 {
                self.rest_of_frame = frame_length(&self.unread).unwrap_or(0);
            }
            if self.rest_of_frame > 0 && !self.unread.is_empty() {
                break;
            }
            let mut room = [MaybeUninit::uninit(); READ];
            let mut read = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut self.io).poll_read(cx, &mut read))?;
            if read.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.unread = [&self.unread, read.filled()].concat().into();
        }
        let mut unread = mem::take(&mut self.unread);
        let count = unread.len().min(buffer.remaining()).min(self.rest_of_frame);
        self.rest_of_frame -= count;
        buffer.put_slice(&unread[..count]);
        if count < unread.len() {
            unread.advance(count);
            self.unread = unread;
        }
        self.buffered += count;
        let growth = self.buffered.saturating_sub(self.paid);
        self.paid += growth;
        if growth > 0 && self.stall.is_none() {
            self.stall = Some(self.seat.stall());
        }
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
