//! `ledgerpost peers`.

use anyhow::{Result, bail};
use client::{Endpoint, Peer};
use serde_json::json;

use super::print::{self, Format, short};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A neighbour's id, or its start. Says why it has its standing, and what would change that.
    peer: Option<String>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { peer, format, target }: Args) -> Result<()> {
    let endpoint = target.endpoint()?;
    match peer {
        Some(prefix) if format.json => print::json(&find(&endpoint, &prefix).await?),
        Some(prefix) => explain(&find(&endpoint, &prefix).await?),
        None if format.json => print::json(&json!({ "peers": endpoint.peers().await? })),
        None => list(endpoint.peers().await?),
    }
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
    let head =
        ["PEER", "LINK", "STANDING", "OWES US", "UNSIGNED", "SOFT", "HARD", "SLOWED", "REFUSED"];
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
        ]
    });
    print::table([head.map(String::from)].into_iter().chain(rows))
}

fn explain(peer: &Peer) -> Result<()> {
    let Peer { balance, unsigned, soft_limit, hard_limit, throttled_total, refused_total, .. } =
        peer;
    let text = |field| peer.other.get(field).and_then(|it| it.as_str()).unwrap_or("-").to_owned();
    let debt = if *balance < 0 { "we owe it" } else { "it owes us" };
    let mut rows = vec![
        ("peer", peer.id.to_string()),
        ("link", link(peer)),
        ("standing", peer.standing.clone()),
        ("why", text("reason")),
        ("remedy", text("remedy")),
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
