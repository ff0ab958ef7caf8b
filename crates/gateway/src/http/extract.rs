//! Reads the parts of a request, and says what is wrong with them.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::FromRequestParts;
use axum::http::header::{AUTHORIZATION, SEC_WEBSOCKET_PROTOCOL};
use axum::http::request::Parts;
use axum::http::{Extensions, HeaderMap, Method, Uri};
use base::MAX_PAYLOAD;
use chat::Chat;
use client::{Code, Refusal, invalid};
use door::Seat;
use http_body_util::{BodyExt, Limited};
use serde::de::DeserializeOwned;
use sessions::{Service, Session, too_large};
use users::User;

use super::Api;
use super::error::{Failure, Result};

/// A browser cannot set a WebSocket's headers, so it offers its token as a subprotocol.
const TOKEN_PROTOCOL: &str = "bearer.";
/// An oversize body is read this far and this long, since many clients read no answer until they
/// have sent all.
const MAX_DISCARDED: usize = 32 << 20;
const DISCARD_TIME: Duration = Duration::from_secs(1);

impl FromRequestParts<Api> for Session {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let service = &api.0.service;
        let header = parts.extensions.get::<super::siblings::Header>();
        let header = header.expect("every request is given one");
        let unsent = |it: Refusal| if parts.method.is_safe() { it } else { it.unsent() };
        let user = user(&parts.headers, service).await.map_err(|Failure(refusal)| {
            if refusal.code == Code::Unauthorized {
                header.set(service.other_siblings());
            }
            unsent(refusal)
        })?;
        header.set(service.siblings_of(&user));
        seat(&parts.extensions).claim(&user).map_err(unsent)?;
        check_query(&parts.method, &parts.uri)?;
        Ok(Session::open(service.clone(), user).map_err(unsent)?)
    }
}

/// The service, for the holder of the admin token, and only while it is that.
#[derive(Clone)]
pub struct Admin {
    chat: Arc<Chat>,
    user: Arc<User>,
}

impl Admin {
    pub fn service(&self) -> Result<&Arc<Service>> {
        Ok(&self.chat()?.service)
    }

    pub fn chat(&self) -> Result<&Arc<Chat>> {
        Ok(self.user.check().map(|()| &self.chat)?)
    }

    /// The token may be replaced while a body comes.
    pub async fn json<T: DeserializeOwned>(&self, body: Body) -> Result<T> {
        let value = json(body, MAX_PAYLOAD).await;
        self.service().and(value)
    }
}

impl FromRequestParts<Api> for Admin {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let service = &api.0.service;
        let user = user(&parts.headers, service).await?;
        // A guest is served too, so the operator can always look.
        _ = seat(&parts.extensions).claim(&user);
        if !user.is_admin {
            return Err(Refusal::new(Code::Forbidden, "this call needs the admin token").into());
        }
        check_query(&parts.method, &parts.uri)?;
        Ok(Self { chat: api.0.clone(), user })
    }
}

/// The chat and its service, for the holder of the metrics token or the admin token.
pub struct Monitor(pub Arc<Chat>);

impl FromRequestParts<Api> for Monitor {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let service = &api.0.service;
        if service.users.admit_to_metrics(bearer(&parts.headers).unwrap_or_default()).await? {
            check_query(&parts.method, &parts.uri)?;
        } else {
            Admin::from_request_parts(parts, api).await?;
        }
        Ok(Self(api.0.clone()))
    }
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    if let Some(token) = headers.get(client::TOKEN_HEADER) {
        return token.to_str().ok();
    }
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

pub fn seat(extensions: &Extensions) -> &Arc<Seat> {
    extensions.get::<Arc<Seat>>().expect("every request is given its connection's")
}

async fn user(headers: &HeaderMap, service: &Service) -> Result<Arc<User>> {
    let subprotocol = || {
        let lists = headers.get_all(SEC_WEBSOCKET_PROTOCOL).iter().flat_map(|list| list.to_str());
        lists.flat_map(|list| list.split(',')).find_map(|p| p.trim().strip_prefix(TOKEN_PROTOCOL))
    };
    let token = bearer(headers).or_else(subprotocol).ok_or_else(|| {
        Refusal::new(Code::Unauthorized, "send a token as 'Authorization: Bearer TOKEN'")
    })?;
    Ok(service.users.admit(token).await?)
}

/// The `x` of `/v1/collection/x`, decoded. Unlike axum's, it refuses a `%` that escapes nothing.
pub fn path_name(uri: &Uri) -> Result<String> {
    let raw = uri.path().split('/').nth(3).unwrap_or_default();
    let starts_with_escape =
        |rest: &str| rest.get(..2).is_some_and(|two| two.bytes().all(|b| b.is_ascii_hexdigit()));
    if !raw.split('%').skip(1).all(starts_with_escape) {
        return Err(invalid("in a path, '%' needs two hex digits; write '%' itself as %25").into());
    }
    let name = percent_encoding::percent_decode_str(raw).decode_utf8();
    Ok(name.map_err(|_| invalid("a name in a path must be percent-encoded UTF-8"))?.into_owned())
}

/// Refuses the parameters of a call that has none. The others read theirs with [`query`].
pub fn check_query(method: &Method, uri: &Uri) -> Result<()> {
    let is_read =
        uri.path().starts_with("/v1/topics/") || ["/v1/ws", "/v1/users"].contains(&uri.path());
    match uri.query().filter(|it| !(it.is_empty() || is_read && method.is_safe())) {
        Some(query) => Err(invalid(format!("this call takes no parameter; leave out ?{query}")))?,
        None => Ok(()),
    }
}

pub fn query<T: DeserializeOwned>(uri: &Uri) -> Result<T> {
    Ok(axum::extract::Query::try_from_uri(uri).map_err(|error| invalid(error.body_text()))?.0)
}

pub async fn json<T: DeserializeOwned>(body: Body, most: usize) -> Result<T> {
    Ok(serde_json::from_slice(&self::body(body, most).await?).map_err(invalid)?)
}

/// A body of at most `most` bytes.
pub async fn body(mut body: Body, most: usize) -> Result<Vec<u8>> {
    let (mut bytes, announced) = (Vec::new(), body.size_hint().lower());
    while announced <= most as u64 && bytes.len() <= most {
        let Some(frame) = body.frame().await else { return Ok(bytes) };
        let frame = frame.map_err(|error| invalid(format!("the body is broken: {error}")))?;
        bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
    }
    if announced <= MAX_DISCARDED as u64 {
        let mut rest = Limited::new(body, MAX_DISCARDED);
        let discard = async { while rest.frame().await.is_some_and(|frame| frame.is_ok()) {} };
        _ = tokio::time::timeout(DISCARD_TIME, discard).await;
    }
    Err(too_long(most).into())
}

/// How much of `body` may be kept.
pub fn most_bytes(body: &Body, most: usize) -> usize {
    body.size_hint().upper().map_or(most, |length| length.min(most as u64) as usize)
}

pub fn too_long(most: usize) -> Refusal {
    match most {
        MAX_PAYLOAD => too_large(),
        _ => {
            Refusal::new(Code::TooLarge, format!("this body is at most {most} bytes; ask for less"))
        }
    }
}
