//! Lets a web app on any site call the API.
//!
//! That gives a site nothing that it did not have: a token is never a cookie, so no browser adds
//! one by itself.

use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD,
};
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};

/// The answer to `request`, if it only asks whether another may follow.
pub fn preflight<B>(request: &Request<B>) -> Option<Response> {
    const HEADERS: [(axum::http::HeaderName, &str); 3] = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE"),
        // The star does not cover the token's header.
        (ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *"),
        (ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    let asks = request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD);
    (request.method() == Method::OPTIONS && asks)
        .then(|| (StatusCode::NO_CONTENT, HEADERS).into_response())
}

pub fn allow(response: &mut Response) {
    let headers = response.headers_mut();
    headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(
        ACCESS_CONTROL_EXPOSE_HEADERS,
        HeaderValue::from_static("retry-after, ledgerpost-siblings, ledgerpost-run"),
    );
}
