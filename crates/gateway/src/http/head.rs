//! What HTTP requires of a request's head, beyond the syntax that the library checks.

use axum::http::header::{CONTENT_ENCODING, EXPECT, HOST, TRANSFER_ENCODING};
use axum::http::{HeaderMap, HeaderName, Request, Version};
use base::MAX_PAYLOAD;
use client::Refusal;
use hyper::body::Body;

use crate::service::{invalid, too_large};

pub fn check(request: &Request<impl Body>) -> Result<(), Refusal> {
    let headers = request.headers();
    let hosts = headers.get_all(HOST).iter().count();
    if hosts > 1 || (hosts == 0 && request.version() == Version::HTTP_11) {
        return Err(invalid("a request needs one Host header"));
    }
    // Nothing would undo a coding, so every reader would get the coded bytes as the message.
    if !only(headers, CONTENT_ENCODING, "identity") || !only(headers, TRANSFER_ENCODING, "chunked")
    {
        return Err(invalid("send the body as it is, or chunked; it cannot be compressed"));
    }
    // This client has asked whether to send the body at all.
    if headers.contains_key(EXPECT) && request.body().size_hint().lower() > MAX_PAYLOAD as u64 {
        return Err(too_large());
    }
    Ok(())
}

/// Whether the list under `name` is empty but for `coding`.
fn only(headers: &HeaderMap, name: HeaderName, coding: &str) -> bool {
    let lists = headers.get_all(name).into_iter();
    let mut items = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
    items.all(|item| {
        item.trim_ascii().is_empty() || item.trim_ascii().eq_ignore_ascii_case(coding.as_bytes())
    })
}
