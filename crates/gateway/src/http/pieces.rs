//! Answers whose memory stays counted until the client has taken them.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use client::wire::FULL_FRAME;
use futures_util::stream;
use users::Lease;

struct Piece {
    bytes: Vec<u8>,
    _memory: Arc<[Lease]>,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Joins short pieces, since each is a write.
fn gathered(pieces: impl Iterator<Item = Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    let mut pieces = pieces.fuse();
    std::iter::from_fn(move || {
        let mut whole = pieces.next()?;
        while whole.len() < FULL_FRAME
            && let Some(piece) = pieces.next()
        {
            whole.extend(piece);
        }
        Some(whole)
    })
}

/// JSON that is encoded only as fast as it is read. One piece alone goes with its length.
pub fn json(
    pieces: impl Iterator<Item = Vec<u8>> + Send + 'static,
    memory: Vec<Lease>,
) -> Response {
    let memory: Arc<[Lease]> = memory.into();
    let counted = move |bytes| Bytes::from_owner(Piece { bytes, _memory: memory.clone() });
    let mut pieces = gathered(pieces).map(counted).peekable();
    let first = pieces.next().unwrap_or_default();
    let body = match pieces.peek() {
        None => Body::from(first),
        Some(_) => Body::from_stream(stream::iter(
            [first].into_iter().chain(pieces).map(Ok::<_, Infallible>),
        )),
    };
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}
