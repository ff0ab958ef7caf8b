//! Counts the bytes of this process's TCP connections, beneath any TLS, for the operator's bill.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::net::TcpStream;
use tokio_util::io::{InspectReader, InspectWriter};

static SENT: AtomicU64 = AtomicU64::new(0);
static RECEIVED: AtomicU64 = AtomicU64::new(0);

pub type Metered = InspectReader<InspectWriter<TcpStream, fn(&[u8])>, fn(&[u8])>;

pub fn metered(tcp: TcpStream) -> Metered {
    let sent: fn(&[u8]) = |bytes| _ = SENT.fetch_add(bytes.len() as u64, Relaxed);
    let received: fn(&[u8]) = |bytes| _ = RECEIVED.fetch_add(bytes.len() as u64, Relaxed);
    InspectReader::new(InspectWriter::new(tcp, sent), received)
}

/// Since the process started.
pub fn sent() -> u64 {
    SENT.load(Relaxed)
}

/// Since the process started.
pub fn received() -> u64 {
    RECEIVED.load(Relaxed)
}
