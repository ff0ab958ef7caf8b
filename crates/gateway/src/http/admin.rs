//! The operator's calls.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Method, StatusCode, Uri};
use axum::response::IntoResponse;
use base::NodeId;
use client::{Code, Refusal, invalid};
use serde_json::{Value, json};
use users::{Profile, Quota, Users};

use super::Api;
use super::error::Result;
use super::extract::{self, Admin};

pub async fn health(State(Api(chat)): State<Api>, uri: Uri) -> Result<Json<Value>> {
    extract::check_query(&Method::GET, &uri)?;
    let status = chat.service.tested_status(|| chat.fault()).await?;
    match (status.not_ready, status.warning) {
        (None, None) => Ok(Json(json!({ "ready": true }))),
        (None, Some(warning)) => Ok(Json(json!({ "ready": true, "warning": warning }))),
        (Some(reason), _) => Err(Refusal::new(Code::Unavailable, reason).into()),
    }
}

pub async fn status(admin: Admin) -> Result<Json<Value>> {
    let chat = admin.chat()?;
    Ok(Json(chat.service.report(|| chat.fault()).await?))
}

pub async fn peers(admin: Admin) -> Result<impl IntoResponse> {
    Ok(Json(BTreeMap::from([("peers", admin.service()?.peers().await?)])))
}

pub async fn peer(admin: Admin, uri: Uri) -> Result<Json<ledger::PeerReport>> {
    let id: NodeId = extract::path_name(&uri)?.parse().map_err(invalid)?;
    let peer = admin.service()?.peers().await?.into_iter().find(|peer| peer.id == id);
    Ok(Json(peer.ok_or_else(|| Refusal::new(Code::NotFound, "this node has no such peer"))?))
}

pub async fn operators(admin: Admin) -> Result<Json<ledger::Operators>> {
    Ok(Json(admin.service()?.operators().await?))
}

pub async fn activity(admin: Admin) -> Result<Json<Value>> {
    let service = admin.service()?;
    let mut activity = json!(*service.activity.lock());
    activity["days"] = json!(service.bill.days(sessions::clock::wall_clock()));
    Ok(Json(activity))
}

pub async fn leave(admin: Admin) -> Result<(StatusCode, Json<Value>)> {
    admin.service()?.leave().await?;
    Ok((StatusCode::ACCEPTED, Json(json!({ "leaving": true }))))
}

pub async fn test_address(admin: Admin) -> Result<StatusCode> {
    admin.service()?.test_address();
    Ok(StatusCode::NO_CONTENT)
}

pub async fn give_up(admin: Admin, uri: Uri) -> Result<StatusCode> {
    admin.service()?.give_up(extract::path_name(&uri)?.parse().map_err(invalid)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn revoke_invitation(admin: Admin, body: Body) -> Result<StatusCode> {
    let revocation = admin.json(body).await?;
    admin.service()?.revoke(revocation).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn import(admin: Admin, body: Body) -> Result<Json<mesh::Imported>> {
    let records = base::codec::decode(&extract::body(body, 1 << 20).await?).map_err(invalid)?;
    Ok(Json(admin.service()?.import(records).await?))
}

pub async fn users(admin: Admin, uri: Uri) -> Result<Json<client::Accounts>> {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Options {
        #[serde(default)]
        after: String,
    }
    let Options { after } = extract::query(&uri)?;
    let mut report = on_disk(admin.clone(), move |users| Ok(users.report(&after))).await?;
    let accounts = report.users.iter_mut().filter_map(|it| it.account.as_mut());
    admin.chat()?.name_accounts(accounts.collect()).await;
    Ok(Json(report))
}

pub async fn create_user(admin: Admin, body: Body) -> Result<(StatusCode, Json<Value>)> {
    let profile: Profile = admin.json(body).await?;
    // A sibling may have given that name away.
    _ = admin.service()?.users.await_news().await;
    let (profile, token) = on_disk(admin.clone(), |users| users.create(profile)).await?;
    if !profile.unstored || admin.service()?.users.progress().has_siblings {
        admin.service()?.share_user(users::hash(&token.0)).await?;
    }
    let mut user = json!(profile);
    user["token"] = json!(token);
    Ok((StatusCode::CREATED, Json(user)))
}

pub async fn revoke_user(admin: Admin, uri: Uri) -> Result<StatusCode> {
    let name = extract::path_name(&uri)?;
    // No user is admitted meanwhile.
    _ = admin.service()?.users.await_trust().await;
    let news = admin.service()?.users.await_news().await;
    let revoked = on_disk(admin.clone(), move |users| users.revoke(&name)).await;
    news?;
    revoked?;
    admin.service()?.users.await_stored().await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn reset_user(admin: Admin, uri: Uri, body: Body) -> Result<Json<client::Reset>> {
    #[derive(Default, serde::Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Fields {
        unstored: bool,
    }
    let name = extract::path_name(&uri)?;
    let Fields { unstored } = optional_json(body).await?;
    admin.service()?.users.await_trust().await?;
    admin.service()?.users.await_news().await?;
    let mut reset = on_disk(admin.clone(), move |users| users.reset(&name)).await?;
    if !unstored || admin.service()?.users.progress().has_siblings {
        admin.service()?.users.await_stored().await?;
    }
    admin.chat()?.name_accounts(Vec::from_iter(&mut reset.account)).await;
    Ok(Json(reset))
}

pub async fn set_quota(admin: Admin, uri: Uri, body: Body) -> Result<StatusCode> {
    let name = extract::path_name(&uri)?;
    let quota: Quota = admin.json(body).await?;
    // A sibling may have added her, or changed her quota.
    _ = admin.service()?.users.await_news().await;
    on_disk(admin.clone(), move |users| users.set_quota(&name, quota)).await?;
    admin.service()?.users.share().await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn confirm_users(admin: Admin, body: Body) -> Result<StatusCode> {
    #[derive(Default, serde::Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Fields {
        alone: bool,
    }
    let Fields { alone } = optional_json(body).await?;
    admin.service()?.confirm_users(alone).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn optional_json<T: Default + serde::de::DeserializeOwned>(body: Body) -> Result<T> {
    let body = extract::body(body, 1 << 10).await?;
    let fields = (!body.is_empty()).then(|| serde_json::from_slice(&body));
    Ok(fields.transpose().map_err(invalid)?.unwrap_or_default())
}

/// Runs `work` where waiting for the disk holds up no connection.
async fn on_disk<T: Send + 'static>(
    admin: Admin,
    work: impl FnOnce(&Users) -> std::result::Result<T, Refusal> + Send + 'static,
) -> Result<T> {
    let task = tokio::task::spawn_blocking(move || Ok(work(&admin.service()?.users)?));
    task.await.expect("the task is not cancelled while its runtime runs")
}
