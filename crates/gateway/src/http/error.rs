//! Every failure as JSON.

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use client::{Code, Refusal, invalid};
use sessions::too_late;

pub type Result<T> = std::result::Result<T, Failure>;

pub struct Failure(pub Refusal);

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self(refusal)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            Code::Invalid => StatusCode::BAD_REQUEST,
            Code::Unauthorized => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::Throttled | Code::OverQuota => StatusCode::TOO_MANY_REQUESTS,
            Code::Overloaded | Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let challenge =
            (self.0.code == Code::Unauthorized).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        let wait = self
            .0
            .retry_after()
            .map(|wait| [(RETRY_AFTER, HeaderValue::from(wait.as_secs().max(1)))]);
        (status, challenge, wait, Json(self.0)).into_response()
    }
}

pub fn wrong_method() -> Response {
    let refusal = invalid("this path does not take that method; see the Allow header");
    (StatusCode::METHOD_NOT_ALLOWED, Json(refusal)).into_response()
}

pub fn timed_out() -> Response {
    Failure(too_late()).into_response()
}
