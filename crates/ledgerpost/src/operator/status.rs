//! `ledgerpost status`.

use anyhow::{Context, Result, ensure};
use client::{Endpoint, Error, NodeId, Status};
use ledger::Budgets;
use serde::Deserialize;

use super::peers::limited;
use super::print::{self, Format, bytes, short};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

/// The part of a store's status that the commands read.
#[derive(Deserialize)]
pub struct Store {
    pub leaving: bool,
    pub log: Log,
    pub replica: Replica,
}

#[derive(Deserialize)]
pub struct Log {
    pub messages: u64,
    pub bytes: u64,
    pub max_bytes: u64,
    pub damage: u64,
}

#[derive(Deserialize)]
pub struct Replica {
    pub not_ready: Option<String>,
    spans: usize,
    ready_spans: usize,
    backlog: u64,
    copied_messages: u64,
    #[serde(default)]
    pub missing: Vec<NodeId>,
    silent: Vec<NodeId>,
    pub handed_over: bool,
}

impl Store {
    pub fn of(status: &Status) -> Result<Option<Self>> {
        let store = status.store.as_ref().map(Self::deserialize).transpose();
        store.context("the node's status has another form; use the same version as the node")
    }

    /// How far a store that is leaving has come.
    pub fn handover(&self) -> String {
        let stage = match self.replica {
            Replica { handed_over: true, .. } => "handed over".to_owned(),
            Replica { spans: 0, .. } => "out of the directory; the new keepers are copying".into(),
            _ => "waiting until three other keepers hold each message".into(),
        };
        self.silent().map_or(stage.clone(), |silent| format!("{stage}; silent: {silent}"))
    }

    /// The fellow keepers that do not answer, if any.
    pub fn silent(&self) -> Option<String> {
        let ids: Vec<_> = self.replica.silent.iter().map(short).collect();
        (!ids.is_empty()).then(|| ids.join(" "))
    }

    fn rows(&self) -> impl Iterator<Item = (&'static str, String)> {
        let Log { messages, bytes: used, max_bytes, .. } = self.log;
        let Replica { spans, ready_spans, backlog, copied_messages, .. } = self.replica;
        [
            ("disk", format!("{messages} messages, {} of {}", bytes(used), bytes(max_bytes))),
            ("spans", format!("{ready_spans} of {spans} served")),
            ("repair", format!("{copied_messages} messages copied in, {backlog} to go")),
        ]
        .into_iter()
        .chain(self.silent().map(|silent| ("silent keepers", silent)))
        .chain(self.leaving.then(|| ("leaving", self.handover())))
    }
}

/// The node's release, its peers', and how many stores have each ability.
fn versions(status: &Status) -> Option<String> {
    let all = status.other.get("versions")?;
    let peers = all["peers"]
        .as_object()?
        .iter()
        .map(|(it, count)| format!("; {count} of its peers run {it}"));
    let able = all["abilities"]
        .as_object()?
        .iter()
        .map(|(it, count)| format!("; {count} of {} stores have ability {it}", status.stores));
    Some(all["own"].as_str()?.to_owned() + &peers.chain(able).collect::<String>())
}

/// All the bytes of this month, sent and received. A node of 0.4.0 does not say.
fn bill(status: &Status) -> Option<[(&'static str, String); 2]> {
    let bill = status.other.get("bill")?;
    let line = |way: &str| {
        let parts = |of: &str| {
            let part = |whom: &str| Some(bill[of][format!("{way}_{whom}")].as_u64()? as f64 / 1e9);
            part("nodes").zip(part("users"))
        };
        let (nodes, users) = parts("so_far")?;
        let projected = parts("projected").map_or_else(
            || "a projection needs an hour's run".into(),
            |(nodes, users)| format!("{:.1} GB by its end", nodes + users),
        );
        let (all, month) = (nodes + users, bill["month"].as_str()?);
        Some(format!("{all:.3} GB in {month} (nodes {nodes:.3}, users {users:.3}); {projected}"))
    };
    Some([("sent", line("given_to")?), ("received", line("taken_from")?)])
}

/// The health check makes an idle node find out whether it is cut off.
pub async fn tested(endpoint: &Endpoint) -> Result<Status> {
    match endpoint.health().await {
        Err(error @ Error::Connection(_)) => Err(error.into()),
        _ => Ok(endpoint.status().await?),
    }
}

pub async fn run(args: Args) -> Result<()> {
    let status = tested(&args.target.endpoint()?).await?;
    if args.format.json {
        return print::json(&status);
    }
    let store = Store::of(&status)?;
    let count = |name: &str| status.counters.get(name).copied().unwrap_or_default();
    let counts = |labels: &[(&str, &str)]| {
        let part = |(name, label): &(&str, &str)| {
            format!("{} {label}{}", count(name), causes(&status, name))
        };
        let parts = labels.iter().map(part);
        parts.collect::<Vec<_>>().join(", ")
    };
    let role = match (&store, status.member) {
        (Some(_), _) => "store and relay",
        (None, true) => "relay",
        (None, false) => "relay, as a stranger",
    };
    let Status { id, cell, cells, links, inbound_links, stores, subscriptions, .. } = &status;
    let node = [
        ("node", id.to_string()),
        (
            "state",
            match (&status.not_ready, &status.warning) {
                (Some(reason), _) => format!("not ready: {reason}"),
                (None, Some(warning)) => format!("ready, but {warning}"),
                (None, None) => "ready".into(),
            },
        ),
        ("role", role.to_owned()),
        ("version", versions(&status).unwrap_or_else(|| "before 0.3.0".into())),
        ("network", format!("{stores} stores; this node is in cell {cell} of {cells}")),
        ("links", format!("{links}, of which {inbound_links} inbound")),
        ("address", address(&status)),
        ("subscriptions", subscriptions.to_string()),
    ];
    let (sent, received) = (bytes(count("wire_bytes_sent")), bytes(count("wire_bytes_received")));
    let publishes = [("publishes_acknowledged", "acknowledged"), ("publishes_refused", "refused")];
    let work = [
        ("requests_relayed", "relayed"),
        ("copies_stored", "stored"),
        ("deliveries_sent", "delivered"),
        ("refusals_sent", "refused"),
    ];
    let totals = [
        ("publishes", counts(&publishes)),
        ("history pages", counts(&[("pages_answered", "answered"), ("pages_refused", "refused")])),
        ("work", counts(&work)),
        ("traffic", format!("{sent} sent to nodes, {received} received")),
    ];
    let budgets = status.other.get("budgets").and_then(|it| Budgets::deserialize(it).ok());
    let budget = budgets.map(|Budgets { traffic, upkeep_bytes, .. }| {
        (
            "traffic budget",
            format!(
                "{} of {} for six days, and {} of upkeep",
                bytes(traffic.used),
                bytes(traffic.budget),
                bytes(upkeep_bytes)
            ),
        )
    });
    let refused = limited(&status).map(|it| [("limited", it.reason), ("remedy", it.remedy)]);
    let (node, totals) =
        (node.into_iter().chain(refused.into_iter().flatten()), totals.into_iter().chain(budget));
    let totals = totals.chain(bill(&status).into_iter().flatten());
    print::fields(node.chain(store.iter().flat_map(Store::rows)).chain(totals))?;
    ensure!(status.not_ready.is_none(), "the node is not ready");
    Ok(())
}

/// What a count of refusals is made of, the commonest cause first.
fn causes(status: &Status, total: &str) -> String {
    let prefix = format!("{total}_as_");
    let of_total =
        status.counters.iter().filter_map(|(name, n)| Some((n, name.strip_prefix(&prefix)?)));
    let mut causes = Vec::from_iter(of_total);
    causes.sort_by(|a, b| b.0.cmp(a.0));
    let words = causes.iter().map(|(count, cause)| format!("{count} {}", cause.replace('_', " ")));
    if causes.is_empty() {
        String::new()
    } else {
        format!(" ({})", Vec::from_iter(words).join(", "))
    }
}

fn address(status: &Status) -> String {
    let client::AddressStatus { given_out, reachable, .. } = &status.address;
    let all = given_out.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match reachable {
        _ if all.is_empty() => "none".into(),
        Some(true) => format!("{all}; neighbours' calls arrive"),
        Some(false) => format!("{all}; neighbours' calls do not arrive"),
        None => format!("{all}; not tested yet"),
    }
}
