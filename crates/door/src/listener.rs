//! Accepts TCP connections for any protocol, with TLS if it is configured.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::either::Either;

use crate::door::{Door, Seat};
use crate::tcp::Socket;
use crate::tls::Certificate;
use crate::workers::{Placement, Workers};

/// Lets thousands of clients reconnect at once.
const ACCEPT_QUEUE: u32 = 4096;
/// Browsers open connections well before they need them.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// What the kernel keeps for a client that does not read. Left to itself, it keeps megabytes.
#[cfg(target_os = "linux")]
const MAX_UNSENT: u32 = 128 << 10;
/// Accepting fails when files run out, and would then fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// A write fails once the client has read nothing for [`Entrance::write_timeout`].
pub type Stream = Pin<Box<TimeoutWriter<Socket>>>;

/// What all of a node's ports share.
#[derive(Clone)]
pub struct Entrance {
    pub workers: Arc<Workers>,
    pub door: Arc<Door>,
    pub write_timeout: Duration,
}

pub struct Listener {
    workers: Arc<Workers>,
    door: Arc<Door>,
    socket: TcpSocket,
    transport: Transport,
}

#[derive(Clone)]
struct Transport {
    tls: Option<Certificate>,
    write_timeout: Duration,
}

impl Listener {
    pub fn bind(
        address: SocketAddr,
        entrance: &Entrance,
        tls: Option<Certificate>,
    ) -> anyhow::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
        if tls.is_none() && !address.ip().is_loopback() {
            tracing::warn!(%address, "tokens will cross the network in the clear; set api.tls or api.acme");
        }
        let Entrance { workers, door, write_timeout } = entrance.clone();
        Ok(Self { workers, door, socket, transport: Transport { tls, write_timeout } })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Starts to run `protocol` on each connection, on one of the workers' threads.
    pub fn serve<P, F>(self, protocol: P) -> io::Result<()>
    where
        P: Fn(Stream, Arc<Seat>) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = ()> + Send,
    {
        let Self { workers, door, socket, transport } = self;
        let _runtime = workers.first().enter();
        let listener = socket.listen(ACCEPT_QUEUE)?;
        workers.clone().spawn(async move {
            loop {
                let (tcp, from, placement) = accept(&listener, &workers).await;
                let seat = door.enter(from.ip()).await;
                let (transport, protocol) = (transport.clone(), protocol.clone());
                placement.runtime.clone().spawn(async move {
                    let open = transport.open(tcp, placement, seat.clone());
                    match seat.keep_for(open).await {
                        Some(Ok(stream)) => {
                            seat.keep_for(Box::pin(protocol(stream, seat.clone()))).await;
                        }
                        Some(Err(error)) => tracing::debug!(%error, "a client's handshake failed"),
                        None => {}
                    }
                });
            }
        });
        Ok(())
    }
}

async fn accept(
    listener: &TcpListener,
    workers: &Workers,
) -> (std::net::TcpStream, SocketAddr, Placement) {
    loop {
        let accepted = listener.accept().await;
        match accepted.and_then(|(tcp, from)| Ok((tcp.into_std()?, from, workers.place()?))) {
            Ok(placed) => return placed,
            Err(error) => tracing::warn!(%error, "cannot accept a client"),
        }
        tokio::time::sleep(PAUSE_AFTER_ERROR).await;
    }
}

impl Transport {
    async fn open(
        self,
        tcp: std::net::TcpStream,
        placement: Placement,
        seat: Arc<Seat>,
    ) -> io::Result<Stream> {
        let tcp = TcpStream::from_std(tcp)?;
        tcp.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(MAX_UNSENT)?;
        // In every protocol the client speaks first. Until then it needs no buffers.
        tokio::time::timeout(SILENCE_TIMEOUT, tcp.readable()).await??;
        Box::pin(seat.await_hearing()).await;
        let tcp = meter::metered(tcp);
        let tcp = match self.tls {
            None => Either::Left(tcp),
            Some(tls) => {
                // Boxed, or the handshake's state would enlarge every connection's task.
                let handshake =
                    Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.acceptor().accept(tcp)));
                Either::Right(Box::new(handshake.await??))
            }
        };
        let mut stream = TimeoutWriter::new(Socket::new(tcp, placement, seat));
        stream.set_timeout(Some(self.write_timeout));
        Ok(Box::pin(stream))
    }
}
