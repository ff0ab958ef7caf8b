//! The operator's calls.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use base::{MAX_PAYLOAD, NodeId};
use client::{Code, Refusal};
use serde_json::{Value, json};

use super::error::Result;
use super::extract::{self, Admin};
use crate::service::{Profile, Quota, Service, Users, invalid};

pub async fn health(State(service): State<Arc<Service>>) -> Result<Json<Value>> {
    let status = service.status().await?;
    match (status.not_ready, status.warning) {
        (None, None) => Ok(Json(json!({ "ready": true }))),
        (None, Some(warning)) => Ok(Json(json!({ "ready": true, "warning": warning }))),
        (Some(reason), _) => Err(Refusal::new(Code::Unavailable, reason).into()),
    }
}

pub async fn status(Admin(service): Admin) -> Result<Json<Value>> {
    Ok(Json(service.report().await?))
}

pub async fn peers(Admin(service): Admin) -> Result<Json<Value>> {
    Ok(Json(json!({ "peers": service.peers().await? })))
}

pub async fn peer(Admin(service): Admin, uri: Uri) -> Result<Json<ledger::PeerReport>> {
    let id: NodeId = extract::path_name(&uri)?.parse().map_err(invalid)?;
    let peer = service.peers().await?.into_iter().find(|peer| peer.id == id);
    Ok(Json(peer.ok_or_else(|| Refusal::new(Code::NotFound, "this node has no such peer"))?))
}

pub async fn operators(Admin(service): Admin) -> Result<Json<ledger::Operators>> {
    Ok(Json(service.operators().await?))
}

pub async fn activity(Admin(service): Admin) -> Json<Value> {
    Json(json!(*service.activity.lock()))
}

pub async fn leave(Admin(service): Admin) -> Result<(StatusCode, Json<Value>)> {
    service.leave().await?;
    Ok((StatusCode::ACCEPTED, Json(json!({ "leaving": true }))))
}

pub async fn give_up(Admin(service): Admin, uri: Uri) -> Result<StatusCode> {
    service.give_up(extract::path_name(&uri)?.parse().map_err(invalid)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn revoke_invitation(Admin(service): Admin, body: Body) -> Result<StatusCode> {
    service.revoke(extract::json(body, MAX_PAYLOAD).await?).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn users(admin: Admin) -> Json<Value> {
    Json(on_disk(admin, Users::report).await)
}

pub async fn create_user(admin: Admin, body: Body) -> Result<(StatusCode, Json<Value>)> {
    let profile: Profile = extract::json(body, MAX_PAYLOAD).await?;
    let (profile, token) = on_disk(admin, |users| users.create(profile)).await?;
    let mut user = json!(profile);
    user["token"] = json!(token);
    Ok((StatusCode::CREATED, Json(user)))
}

pub async fn revoke_user(admin: Admin, uri: Uri) -> Result<StatusCode> {
    let name = extract::path_name(&uri)?;
    on_disk(admin, move |users| users.revoke(&name)).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn set_quota(admin: Admin, uri: Uri, body: Body) -> Result<StatusCode> {
    let name = extract::path_name(&uri)?;
    let quota: Quota = extract::json(body, MAX_PAYLOAD).await?;
    on_disk(admin, move |users| users.set_quota(&name, quota)).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn confirm_users(admin: Admin) -> Result<StatusCode> {
    on_disk(admin, Users::confirm).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Runs `work` where waiting for the disk holds up no connection.
async fn on_disk<T: Send + 'static>(
    Admin(service): Admin,
    work: impl FnOnce(&Users) -> T + Send + 'static,
) -> T {
    let task = tokio::task::spawn_blocking(move || work(&service.users));
    task.await.expect("the task is not cancelled while its runtime runs")
}
