//! Checks that need the node to be running.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use base::NodeId;
use client::{Endpoint, Error, Status};
use node::Config;

use super::{Finding, Report, Verdict};
use crate::operator::peers::limited;
use crate::operator::status::{Store, tested};
use crate::operator::target::Target;

/// Past this, messages from different nodes are visibly out of order.
const NOTICEABLE_SKEW: Duration = Duration::from_secs(2);
/// A test of the node's addresses has ended by then, if it has neighbours.
const TEST_TIME: Duration = Duration::from_secs(6);
/// In a calm network with little to copy, a new store is ready by then.
const LISTING_TIME: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// Reports on the node with `id`, and returns its status if it runs.
pub async fn status(
    report: &mut Report,
    config: &Config,
    target: &Target,
    id: NodeId,
) -> Option<Status> {
    if config.api.tls.is_some() && !target.names_api() {
        let remedy = target.advice_for_tls(config.api.listen.port());
        report.add("node", Ok((Verdict::Warn, format!("not asked, since it uses TLS; {remedy}"))));
        return None;
    }
    let status = match ask(target, id).await {
        Ok(status) => status,
        Err(error) if matches!(error.downcast_ref(), Some(Error::Connection(_))) => {
            let mut detail = format!("{error}; start it to check its clock and address");
            if config.api.acme.is_some() {
                detail += ". If it runs, its log says why it has no certificate. TCP port 443 of each of api.acme.domains must lead to api.listen";
            }
            report.add("node", Ok((Verdict::Warn, detail)));
            return None;
        }
        Err(error) => {
            report.add("node", Err(error));
            return None;
        }
    };
    report.add("node", health(&status));
    Some(status)
}

async fn ask(target: &Target, id: NodeId) -> Result<Status> {
    let endpoint = target.endpoint()?;
    let mut status = tested(&endpoint).await?;
    ensure!(status.id.0 == id.0, "another node answers at this API; change api.listen");
    let has_address = status.store.is_some() || !status.address.given_out.is_empty();
    if has_address && status.member && status.links > 0 {
        let fresh = tokio::time::timeout(TEST_TIME, after_test(&endpoint)).await;
        status = fresh.unwrap_or(Ok(status))?;
    }
    // A store that has only now found its address has yet to be listed.
    let began = Instant::now();
    while status.not_ready.is_some()
        && status.address.reachable == Some(true)
        && began.elapsed() < LISTING_TIME
    {
        tokio::time::sleep(POLL).await;
        status = tested(&endpoint).await?;
    }
    Ok(status)
}

/// The status once neighbours have called the node back, since a port may just have been opened or closed.
async fn after_test(endpoint: &Endpoint) -> Result<Status> {
    endpoint.test_address().await?;
    let before = endpoint.status().await?.address.tests;
    loop {
        tokio::time::sleep(POLL).await;
        let status = endpoint.status().await?;
        if status.address.tests > before {
            return Ok(status);
        }
    }
}

fn health(status: &Status) -> Result<Finding> {
    let Status { links, stores, .. } = status;
    let store = Store::of(status)?;
    Ok(if let Some(reason) = &status.not_ready {
        (Verdict::Fail, format!("not ready: {reason}"))
    } else if let Some(warning) = &status.warning {
        (Verdict::Warn, format!("ready, but {warning}"))
    } else if let Some(ledger::OwnStanding { reason, remedy, .. }) = limited(status) {
        (Verdict::Warn, format!("ready, but limited. {reason} {remedy}"))
    } else if store.as_ref().is_some_and(|store| store.log.damage > 0) {
        (Verdict::Warn, "ready, but stored data was found damaged; check the disk".into())
    } else if let Some(silent) = store.and_then(|store| store.silent()) {
        (Verdict::Warn, format!("ready, but these fellow keepers are silent: {silent}"))
    } else {
        (Verdict::Ok, format!("ready, with {links} links; the network has {stores} stores"))
    })
}

pub fn users(status: &Status) -> Finding {
    match status.other.get("users_restored").and_then(|it| it.as_bool()) {
        // The node's warning has the remedy for its case.
        Some(true) => {
            (Verdict::Warn, status.warning.clone().unwrap_or(client::USERS_RESTORED.into()))
        }
        _ => (Verdict::Ok, "as this node last saved them".into()),
    }
}

pub fn clock(status: &Status) -> Finding {
    let Some(ahead) = status.clock_ahead_seconds else {
        return (Verdict::Warn, "there is no neighbour to compare it with".into());
    };
    let skew = Duration::try_from_secs_f64(ahead.abs()).unwrap_or(Duration::MAX);
    let side = if ahead < 0.0 { "behind" } else { "ahead of" };
    let seen = format!("{skew:.0?} {side} the median neighbour's");
    match skew {
        _ if skew < NOTICEABLE_SKEW => (Verdict::Ok, seen),
        _ if skew < mesh::MAX_AHEAD => (Verdict::Warn, format!("{seen}; turn on NTP")),
        _ => (Verdict::Fail, format!("{seen}, so publishes may be refused; turn on NTP")),
    }
}
