//! A client's connection, which closes in stages (RFC 9112, sections 9.6 and 9.8).
//!
//! Closing a socket with input unread resets it. A client that is still sending would then see
//! that reset instead of the refusal which says what it did wrong.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use meter::Metered;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use crate::door::{Seat, Stall};
use crate::workers::Placement;

/// How long a client has to finish sending and close its own end.
const LINGER: Duration = Duration::from_secs(2);

pub type Tcp = Either<Metered, Box<TlsStream<Metered>>>;

/// `None` only while it is dropped.
pub struct Socket(Option<Open>);

struct Open {
    tcp: Tcp,
    placement: Placement,
    seat: Arc<Seat>,
    /// While the client has yet to take what was written.
    stall: Option<Stall>,
}

impl Socket {
    /// The connection keeps its `seat` until it is fully closed.
    pub fn new(tcp: Tcp, placement: Placement, seat: Arc<Seat>) -> Self {
        Self(Some(Open { tcp, placement, seat, stall: None }))
    }

    fn tcp(&mut self) -> Pin<&mut Tcp> {
        Pin::new(&mut self.0.as_mut().expect("it is not being dropped").tcp)
    }

    fn output<T>(&mut self, write: impl FnOnce(Pin<&mut Tcp>) -> Poll<T>) -> Poll<T> {
        let outcome = write(self.tcp());
        if let Some(open) = &mut self.0 {
            open.stall = outcome.is_pending().then(|| open.seat.stall());
        }
        outcome
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(open) = self.0.take() {
            let (runtime, seat) = (open.placement.runtime.clone(), open.seat.clone());
            runtime.spawn(async move {
                seat.keep_for(tokio::time::timeout(LINGER, open.close())).await
            });
        }
    }
}

impl Open {
    /// Under TLS, the shutdown sends the closure alert.
    async fn close(mut self) -> io::Result<u64> {
        self.tcp.shutdown().await?;
        tokio::io::copy(&mut self.tcp, &mut tokio::io::sink()).await
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.tcp().poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.output(|tcp| tcp.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.output(|tcp| tcp.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        // A plain socket's flush is done at once, even while a write waits.
        let outcome = self.tcp().poll_flush(cx);
        match self.0.as_ref().map(|open| &open.tcp) {
            Some(Either::Right(_)) => self.output(|_| outcome),
            _ => outcome,
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.tcp().poll_shutdown(cx)
    }
}
