//! The HTTP API, as `docs/api.md` describes it.

mod admin;
mod binary;
mod chat;
mod cors;
mod error;
mod events;
mod extract;
mod fit;
mod framing;
mod head;
mod hooks;
mod messages;
mod metrics;
mod pages;
mod pieces;
mod siblings;
mod socket;
mod text;
mod updates;
mod wake_flag;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ::chat::Chat;
use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use axum::routing::{delete, get, post, put};
use client::{Code, Refusal};
use door::{Seat, Stream};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;

use error::Failure;

/// How long a connection may take to send its next request's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Covers a slow body as well as the work.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(9700);
/// Bounds a request's head, and what is buffered for a client that does not read.
const MAX_BUFFER: usize = 32 << 10;
/// A body up to this length is part of any connection's cost.
const FREE_BODY: usize = 16 << 10;

/// What every handler is given.
#[derive(Clone)]
struct Api(Arc<Chat>);

pub fn router(chat: Arc<Chat>) -> Router {
    let messages = get(messages::history).post(messages::publish);
    pages::router()
        .route("/v1/topics/{topic}/messages", messages)
        .route("/v1/topics/{topic}/events", get(events::subscribe))
        .route(updates::PATH, post(updates::updates))
        .route("/v1/ws", get(socket::upgrade))
        .route("/v1/chat", get(chat::upgrade))
        .route("/v1/chat/sign_up", post(chat::sign_up))
        .route("/v1/chat/{call}", post(chat::call))
        .route("/v1/hooks/{secret}", post(hooks::post))
        .route("/v1/health", get(admin::health))
        .route("/v1/status", get(admin::status))
        .route("/v1/peers", get(admin::peers))
        .route("/v1/peers/{id}", get(admin::peer))
        .route("/v1/operators", get(admin::operators))
        .route("/v1/activity", get(admin::activity))
        .route("/v1/address/test", post(admin::test_address))
        .route("/v1/leave", post(admin::leave))
        .route("/v1/stores/{id}", delete(admin::give_up))
        .route("/v1/imports", post(admin::import))
        .route("/v1/revocations", post(admin::revoke_invitation))
        .route("/v1/users", get(admin::users).post(admin::create_user))
        .route("/v1/users/{name}", delete(admin::revoke_user))
        .route("/v1/users/{name}/quota", put(admin::set_quota))
        .route("/v1/users/{name}/reset", post(admin::reset_user))
        .route("/v1/siblings", get(siblings::list).post(siblings::join))
        .route("/v1/siblings/{id}", delete(siblings::remove))
        .route("/v1/siblings-secret", post(siblings::secret))
        .route("/v1/users-confirmation", post(admin::confirm_users))
        .route("/metrics", get(metrics::metrics))
        .fallback(async || Failure(Refusal::new(Code::NotFound, "no such path; see docs/api.md")))
        .method_not_allowed_fallback(async || error::wrong_method())
        .with_state(Api(chat))
}

/// A long body stalls its connection until it has been read.
fn awaited(body: Incoming, seat: &Seat) -> axum::body::Body {
    let is_long = body.size_hint().upper().is_none_or(|length| length > FREE_BODY as u64);
    let stall = is_long.then(|| seat.stall());
    axum::body::Body::new(body.map_err(move |error| {
        let _kept = &stall;
        error
    }))
}

/// Serves one connection.
pub async fn serve(router: Router, stream: Stream, seat: Arc<Seat>) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(seat.clone());
        let siblings = siblings::Header::default();
        request.extensions_mut().insert(siblings.clone());
        let is_cacheable = request.method().is_safe();
        let at_once = match head::check(&request) {
            Ok(()) => cors::preflight(&request),
            Err(refusal) => Some(Failure(refusal).into_response()),
        };
        let work = match at_once {
            Some(response) => Err(response),
            None => Ok(router.call(request.map(|body| awaited(body, &seat)))),
        };
        async move {
            let mut response = match work {
                Ok(work) => match tokio::time::timeout(REQUEST_TIMEOUT, work).await {
                    Ok(Ok(response)) => response,
                    Err(_) => error::timed_out(),
                },
                Err(response) => response,
            };
            cors::allow(&mut response);
            siblings.add_to(&mut response);
            // Left to itself, a cache may guess how long a page of history stays true.
            if is_cacheable {
                let never = HeaderValue::from_static("no-store");
                response.headers_mut().entry(CACHE_CONTROL).or_insert(never);
            }
            Ok::<_, Infallible>(response)
        }
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    if let Err(error) = connection.await {
        tracing::debug!(%error, "a client's connection failed");
    }
}
