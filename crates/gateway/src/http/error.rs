//! Every failure as JSON.

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use client::{Code, Refusal};

use crate::service::{invalid, too_late};

pub type Result<T> = std::result::Result<T, Failure>;

pub struct Failure(pub Refusal);

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self(refusal)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let header = |name, value| Some([(name, HeaderValue::from_static(value))]);
        let (status, header) = match self.0.code {
            Code::Invalid => (StatusCode::BAD_REQUEST, None),
            Code::Unauthorized => (StatusCode::UNAUTHORIZED, header(WWW_AUTHENTICATE, "Bearer")),
            Code::Forbidden => (StatusCode::FORBIDDEN, None),
            Code::NotFound => (StatusCode::NOT_FOUND, None),
            Code::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, None),
            Code::Throttled => (StatusCode::TOO_MANY_REQUESTS, header(RETRY_AFTER, "1")),
            Code::OverQuota => (StatusCode::TOO_MANY_REQUESTS, header(RETRY_AFTER, "10")),
            Code::Overloaded | Code::Unavailable => {
                (StatusCode::SERVICE_UNAVAILABLE, header(RETRY_AFTER, "1"))
            }
        };
        (status, header, Json(self.0)).into_response()
    }
}

pub fn wrong_method() -> Response {
    let refusal = invalid("this path does not take that method; see the Allow header");
    (StatusCode::METHOD_NOT_ALLOWED, Json(refusal)).into_response()
}

pub fn timed_out() -> Response {
    Failure(too_late()).into_response()
}
