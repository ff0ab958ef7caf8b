//! The nodes that serve the same users.

use std::sync::{Arc, OnceLock};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::Response;
use client::{Id, Refusal, Siblings, invalid};
use serde::Deserialize;
use serde_json::{Value, json};
use sessions::Session;

use super::Api;
use super::error::Result;
use super::extract::{self, Admin};

/// The header by which any answer to a user names the other siblings. It is known once the token is.
///
/// On a `401` it shows that the node has not merely lost its users. The pages name the same addresses to anybody.
#[derive(Clone, Default)]
pub struct Header(Arc<OnceLock<HeaderValue>>);

impl Header {
    pub fn set(&self, others: Vec<client::Sibling>) {
        let urls = Vec::from_iter(others.into_iter().map(|it| it.url)).join(" ");
        if let Some(value) = HeaderValue::try_from(urls).ok().filter(|it| !it.is_empty()) {
            _ = self.0.set(value);
        }
    }

    pub fn add_to(&self, response: &mut Response) {
        self.0
            .get()
            .into_iter()
            .for_each(|it| _ = response.headers_mut().insert(client::SIBLINGS_HEADER, it.clone()));
    }
}

/// Where else the caller's token works. It is also the probe by which clients choose among those.
pub async fn list(State(Api(chat)): State<Api>, session: Session) -> Result<Json<Siblings>> {
    let (service, mut siblings) = (&chat.service, Vec::new());
    if session.user.is_admin {
        // The status then lists one that has just been added. If the log is out of reach, it lists those known.
        _ = service.users.await_news().await;
    } else {
        service.check_fitness().await?;
        siblings = service.users.siblings().addresses();
        if let Some(outage) = chat.outage().filter(|_| !siblings.is_empty()) {
            return Err(sessions::unfit(&outage).into());
        }
    }
    Ok(Json(Siblings { node: Id(service.id.0), siblings }))
}

/// The secret itself is only in the node's files.
pub async fn secret(admin: Admin, body: Body) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {
        url: Option<String>,
        #[serde(default)]
        proof: String,
    }
    let Fields { url, proof } = admin.json(body).await?;
    admin.service()?.users.prover.check(&proof, url.as_deref(), None)?;
    Ok(Json(json!({ "id": admin.service()?.offer_secret(url).await? })))
}

pub async fn join(admin: Admin, body: Body) -> Result<StatusCode> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {
        secret: String,
        url: String,
        #[serde(default)]
        proof: String,
    }
    let Fields { secret, url, proof } = admin.json(body).await?;
    admin.service()?.users.prover.check(&proof, Some(&url), Some(&secret))?;
    // A parser's error could quote the secret.
    let key = serde_json::from_str(&secret).map_err(|_| {
        invalid("that is no siblings' secret; make one with `ledgerpost sibling secret`")
    })?;
    let service = admin.service()?.clone();
    detached(async move { service.join_siblings(key, url).await }).await
}

pub async fn remove(admin: Admin, uri: Uri) -> Result<StatusCode> {
    let (node, service) =
        (extract::path_name(&uri)?.parse().map_err(invalid)?, admin.service()?.clone());
    detached(async move { service.remove_sibling(node).await }).await
}

async fn detached(
    work: impl Future<Output = std::result::Result<(), Refusal>> + Send + 'static,
) -> Result<StatusCode> {
    tokio::spawn(work).await.expect("the task is not cancelled while its runtime runs")?;
    Ok(StatusCode::NO_CONTENT)
}
