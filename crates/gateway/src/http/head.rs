//! What HTTP requires of a request's head, beyond the syntax that the library checks.

use axum::http::header::{CONTENT_ENCODING, EXPECT, HOST, TRANSFER_ENCODING};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, Request, Version};
use base::MAX_PAYLOAD;
use client::{Refusal, invalid};
use hyper::body::Body;

use super::{extract, updates};

pub fn check(request: &Request<impl Body>) -> Result<(), Refusal> {
    let headers = request.headers();
    let mut hosts = headers.get_all(HOST).iter();
    match (hosts.next(), hosts.next()) {
        (Some(host), None) if is_host(host.as_bytes()) => {}
        (None, _) if request.version() != Version::HTTP_11 => {}
        _ => return Err(invalid("a request needs one Host header, like HOST or HOST:PORT")),
    }
    // Nothing would undo a coding, so every reader would get the coded bytes as the message. The
    // library has checked that the last transfer coding is `chunked`.
    if items(headers, CONTENT_ENCODING).any(|it| !it.eq_ignore_ascii_case(b"identity"))
        || items(headers, TRANSFER_ENCODING).count() > 1
    {
        return Err(invalid("send the body as it is, or chunked; it cannot be compressed"));
    }
    // This client has asked whether to send the body at all.
    let most = if request.uri().path() == updates::PATH { updates::MAX_BODY } else { MAX_PAYLOAD };
    if headers.contains_key(EXPECT) && request.body().size_hint().lower() > most as u64 {
        return Err(extract::too_long(most));
    }
    Ok(())
}

fn is_host(text: &[u8]) -> bool {
    let is_port = |rest: &str| {
        rest.strip_prefix(':').is_some_and(|it| it.bytes().all(|b| b.is_ascii_digit()))
    };
    let is_whole = |it: Authority| {
        it.as_str().strip_prefix(it.host()).is_some_and(|rest| rest.is_empty() || is_port(rest))
    };
    text.is_empty() || Authority::try_from(text).is_ok_and(is_whole)
}

/// The items of the list under `name`.
pub fn items(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    let lists = headers.get_all(name).into_iter();
    let items = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
    items.map(<[u8]>::trim_ascii).filter(|item| !item.is_empty())
}
