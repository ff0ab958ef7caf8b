//! `ledgerpost peers`.

use anyhow::{Context, Result, bail};
use client::{Endpoint, Peer, Status};
use ledger::{Limited, Operators, OwnStanding, Use};
use serde::Deserialize;
use serde_json::json;

use super::print::{self, Format, bytes, safe, say, short};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A neighbour's id, or its start. Says why it has its standing, and what would change that.
    peer: Option<String>,
    /// Lists operators instead, with what each has used of this node's disk and traffic.
    // Off by default. It shows who uses up the allowances; no gain was measured. It is off because
    // it replaces the neighbours' table. Turn it on to explain an `over_quota`. See
    // journal/allowances.md.
    #[arg(long, conflicts_with = "peer")]
    operators: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { peer, operators, format, target }: Args) -> Result<()> {
    let endpoint = target.endpoint()?;
    if !format.json
        && let Some(OwnStanding { reason, remedy, .. }) = limited(&endpoint.status().await?)
    {
        say!("{}\n", safe(&format!("{reason} {remedy}")))?;
    }
    match peer {
        None if operators && format.json => print::json(&endpoint.operators().await?),
        None if operators => list_operators(&endpoint).await,
        Some(prefix) if format.json => print::json(&find(&endpoint, &prefix).await?),
        Some(prefix) => explain(&find(&endpoint, &prefix).await?),
        None if format.json => print::json(&json!({ "peers": endpoint.peers().await? })),
        None => list(endpoint.peers().await?),
    }
}

/// Why other nodes refuse this one, if they do.
pub fn limited(status: &Status) -> Option<OwnStanding> {
    OwnStanding::deserialize(status.other.get("standing")?)
        .ok()
        .filter(|it| it.state != Limited::Ok)
}

/// The one neighbour whose id starts with `prefix`.
pub async fn find(endpoint: &Endpoint, prefix: &str) -> Result<Peer> {
    let mut peers = endpoint.peers().await?;
    peers.retain(|peer| peer.id.to_string().starts_with(&prefix.to_ascii_lowercase()));
    match peers.len() {
        0 => bail!("no neighbour's id starts with {prefix:?}; `ledgerpost peers` lists them"),
        1 => Ok(peers.remove(0)),
        count => bail!("{count} neighbours' ids start with {prefix:?}; give more digits"),
    }
}

fn list(mut peers: Vec<Peer>) -> Result<()> {
    peers.sort_by_key(|peer| (!peer.connected, std::cmp::Reverse(peer.balance), peer.id));
    let head = [
        "PEER",
        "LINK",
        "STANDING",
        "OWES US",
        "UNSIGNED",
        "SOFT",
        "HARD",
        "SLOWED",
        "REFUSED",
        "TOOK",
        "GAVE",
        "REFUSES US",
        "OPERATOR",
        "VERSION",
    ];
    let rows = peers.iter().map(|peer| {
        [
            short(&peer.id),
            link(peer),
            peer.standing.clone(),
            peer.balance.to_string(),
            peer.unsigned.to_string(),
            peer.soft_limit.to_string(),
            peer.hard_limit.to_string(),
            peer.throttled_total.to_string(),
            peer.refused_total.to_string(),
            units(peer, "took"),
            units(peer, "gave"),
            text(peer, "refuses_us"),
            operator(peer),
            text(peer, "version"),
        ]
    });
    print::table([head.map(String::from)].into_iter().chain(rows))
}

async fn list_operators(endpoint: &Endpoint) -> Result<()> {
    let Operators { operators, .. } = serde_json::from_value(endpoint.operators().await?)
        .context("the answer has another form; use the same version as the node")?;
    let head = ["OPERATOR", "STORES", "STANDING", "TOOK", "GAVE", "DISK", "TRAFFIC IN 6 DAYS"];
    let part = |it: Use| format!("{} of {}", bytes(it.used), bytes(it.limit));
    let rows = operators.iter().map(|it| {
        [
            named(it.name.as_deref(), &it.id) + if it.own { ", this node's" } else { "" },
            it.stores.to_string(),
            json!(it.standing).as_str().unwrap_or_default().to_owned(),
            it.took.to_string(),
            it.gave.to_string(),
            part(it.disk),
            part(it.traffic),
        ]
    });
    print::table([head.map(String::from)].into_iter().chain(rows))
}

/// A name is only its owner's word, so the id goes with it.
fn named(name: Option<&str>, id: &impl ToString) -> String {
    name.map_or_else(|| short(id), |name| format!("{name} ({})", short(id)))
}

fn operator(peer: &Peer) -> String {
    let text = |field| peer.other.get(field)?.as_str();
    text("operator").map_or("-".into(), |id| named(text("operator_name"), &id))
}

fn text(peer: &Peer, field: &str) -> String {
    peer.other.get(field).and_then(|it| it.as_str()).unwrap_or("-").to_owned()
}

fn units(peer: &Peer, field: &str) -> String {
    peer.other.get(field).map_or("-".into(), ToString::to_string)
}

fn explain(peer: &Peer) -> Result<()> {
    let Peer { balance, unsigned, soft_limit, hard_limit, throttled_total, refused_total, .. } =
        peer;
    let debt = if *balance < 0 { "we owe it" } else { "it owes us" };
    let mut rows = vec![
        ("peer", peer.id.to_string()),
        ("operator", operator(peer)),
        ("link", link(peer)),
        ("version", text(peer, "version")),
        ("standing", peer.standing.clone()),
        ("why", text(peer, "reason")),
        ("remedy", text(peer, "remedy")),
        ("signed balance", format!("{debt} {} units", balance.unsigned_abs())),
        ("unsigned", format!("{unsigned} units of our work")),
        ("limits", format!("slowed past {soft_limit}, refused past {hard_limit}")),
        ("its requests", format!("{throttled_total} slowed, {refused_total} refused")),
    ];
    for (id, owed) in peer.checkpoint.iter().flat_map(|signed| &signed.owed_by_kind) {
        let kinds: Vec<_> = owed.iter().map(|(kind, units)| format!("{kind} {units}")).collect();
        rows.push((if *id == peer.id { "it took" } else { "we took" }, kinds.join(", ")));
    }
    for (id, units) in peer.checkpoint.iter().flat_map(|signed| &signed.forgiven) {
        rows.push((if *id == peer.id { "it forgave" } else { "we forgave" }, units.to_string()));
    }
    print::fields(rows)
}

fn link(peer: &Peer) -> String {
    if peer.connected { "up" } else { "down" }.to_owned()
}
