//! An account as its operator sees it: the figures, why they stand so, and what would change them.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use base::{Instant, NetworkId, NodeId, OperatorId, Refusal, Signature};
use serde::{Deserialize, Serialize};

use crate::account::{Account, State};
use crate::book::{Book, balance};
use crate::exchange::Signer;
use crate::terms::Hold;
use crate::{Checkpoint, Limited, Price, Standing, Tally, Use, signed_bytes};

pub(crate) const DAMAGED: &str = "The saved account is damaged, or is of a later release; the peer's checkpoint will restore it.";

/// Refusals this close together are one incident.
const LULL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerReport {
    pub id: NodeId,
    pub connected: bool,
    /// The release that it says it runs, while it is connected. The ledger leaves it to its caller.
    pub version: Option<String>,
    pub standing: Standing,
    /// What the peer owes by the checkpoint. Negative if this node owes.
    pub balance: i64,
    /// Proven work that the peer has not signed for.
    pub unsigned: u64,
    pub soft_limit: u64,
    pub hard_limit: u64,
    pub throttled_total: u64,
    pub refused_total: u64,
    /// Requests refused as overloaded, because it had to wait for no fault of its own.
    pub deferred_total: u64,
    pub checkpoint: Option<CheckpointReport>,
    pub reason: String,
    pub remedy: String,
    /// How the account stood when its latest run of refusals began.
    pub last_refusal: Option<String>,
    /// Whether it has shown a valid chain of invitations.
    pub member: bool,
    pub trusted: bool,
    /// Whether it has done what slowness and loss do not explain.
    pub blamed: bool,
    pub live: LiveTotals,
    /// `None` for a stranger.
    pub operator: Option<OperatorId>,
    /// What it calls its operator. Nobody has checked that.
    pub operator_name: Option<String>,
    /// Units of work that it has had and done in all, before forgiveness.
    pub took: u64,
    pub gave: u64,
    /// Whether it is refusing this node for taking too much.
    pub refuses_us: Option<Limited>,
}

/// A link's work in all, by its checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Work {
    pub gave: Price,
    pub took: Price,
    /// Requests of the peer that were throttled or over quota.
    pub refused: u64,
}

impl Work {
    pub(crate) fn of(account: &Account) -> Self {
        let State { throttled_total, refused_total, .. } = account.state;
        let checkpoint = account.exchange.durable();
        let (ours, theirs) = checkpoint.map(|it| account.exchange.sides(&it)).unwrap_or_default();
        let refused = throttled_total.saturating_add(refused_total);
        Self { gave: theirs.owed, took: ours.owed, refused }
    }
}

/// The figures as they stand now, signed or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveTotals {
    /// What this node has owed the peer, and forgiven it, in all.
    pub owed: Price,
    pub forgiven: u64,
    /// Work admitted and not finished.
    pub reserved: u64,
    /// The part of `unsigned` that a crash or a broken link left behind.
    pub stale: u64,
    /// The cost of failed attempts.
    pub wasted: u64,
    /// What this node would lose if the peer left. Negative if the peer is in credit.
    pub exposure: i64,
}

/// A checkpoint with its totals by node, and the bytes that both nodes signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointReport {
    pub owed: BTreeMap<NodeId, u64>,
    pub forgiven: BTreeMap<NodeId, u64>,
    pub owed_by_kind: BTreeMap<NodeId, Price>,
    /// In hex.
    pub signed_bytes: String,
    pub signatures: BTreeMap<NodeId, Signature>,
}

impl CheckpointReport {
    fn new(network: NetworkId, a: NodeId, b: NodeId, checkpoint: &Checkpoint) -> Self {
        let ids = [a.min(b), a.max(b)];
        let sides = || ids.into_iter().zip(checkpoint.totals);
        Self {
            owed: sides().map(|(id, tally)| (id, tally.owed.total())).collect(),
            forgiven: sides().map(|(id, tally)| (id, tally.forgiven)).collect(),
            owed_by_kind: sides().map(|(id, tally)| (id, tally.owed)).collect(),
            signed_bytes: hex::encode(signed_bytes(network, a, b, &checkpoint.totals)),
            signatures: ids.into_iter().zip(checkpoint.signatures).collect(),
        }
    }

    /// Checks, offline, that both nodes signed exactly these figures. Returns the network that they
    /// signed them for.
    pub fn verify(&self) -> Option<NetworkId> {
        let network = crate::checkpoint::network_of(&hex::decode(&self.signed_bytes).ok()?)?;
        let (&a, &first) = self.signatures.first_key_value()?;
        let (&b, &second) = self.signatures.last_key_value()?;
        let tally = |id| {
            Some(Tally { owed: *self.owed_by_kind.get(id)?, forgiven: *self.forgiven.get(id)? })
        };
        let checkpoint =
            Checkpoint { totals: [tally(&a)?, tally(&b)?], signatures: [first, second] };
        let valid = a != b && checkpoint.verify(network, a, b);
        (valid && *self == Self::new(network, a, b, &checkpoint)).then_some(network)
    }
}

impl PeerReport {
    pub(crate) fn new(signer: &Signer, now: Instant, account: &Account, operator: Limited) -> Self {
        let State { book, limits, throttled_total, refused_total, .. } = &account.state;
        let checkpoint = account.exchange.durable();
        let (ours, theirs) = checkpoint.map(|it| account.exchange.sides(&it)).unwrap_or_default();
        let balance = balance(ours, theirs);
        let (took, gave) = book.took_and_gave();
        let (standing, (reason, remedy)) = match (operator, account.standing()) {
            (Limited::CutOff, own) if own != Standing::CutOff => {
                (Standing::CutOff, over_allowance())
            }
            (Limited::Throttled, own) if Limited::from(own) == Limited::Ok => {
                (Standing::Throttled, over_allowance())
            }
            // It has that class for the sake of those whose work it passes on.
            (_, Standing::Contributor) if gave == 0 => (Standing::Newcomer, explain(now, account)),
            (_, own) => (own, explain(now, account)),
        };
        Self {
            id: account.peer,
            connected: account.connected,
            version: None,
            standing,
            balance,
            unsigned: book.unsigned + book.stale,
            soft_limit: limits.soft,
            // The limit follows the live figures down, which the checkpoint has yet to show.
            hard_limit: limits.hard.max(balance.max(0) as u64),
            throttled_total: *throttled_total,
            refused_total: *refused_total,
            deferred_total: account.state.deferred_total,
            checkpoint: checkpoint
                .map(|it| CheckpointReport::new(signer.network, signer.id, account.peer, &it)),
            reason,
            remedy,
            last_refusal: account.incident.as_ref().map(|it| it.cause.clone()),
            member: !account.is_stranger(),
            trusted: account.trusted(),
            blamed: account.blamed(),
            live: LiveTotals {
                owed: book.ours.owed,
                forgiven: book.ours.forgiven,
                reserved: book.reserved,
                stale: book.stale,
                wasted: book.wasted,
                exposure: book.exposure(),
            },
            operator: (!account.is_stranger()).then(|| account.lineage().operator),
            operator_name: account.name.as_deref().map(Into::into),
            took,
            gave,
            refuses_us: account.refused_us.map(|it| it.0),
        }
    }
}

/// A run of refusals of one kind. The account has usually recovered before anyone looks at it.
pub(crate) struct Incident {
    refusal: Refusal,
    latest: Instant,
    cause: String,
}

/// What a refused request ran into.
pub(crate) enum Refused {
    /// The account's limits, at this price.
    Units(u64),
    /// A standing queue, which its standing does not bear.
    Queue(Duration),
    /// Its operator's allowance of something.
    Allowance(&'static str, Use),
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Units(units) => write!(f, "{units} units"),
            Self::Queue(delay) => write!(f, "behind a queue of {delay:.0?}"),
            Self::Allowance(of, Use { used, limit }) => {
                write!(f, "its operator has used {used} of its {limit} bytes of {of} here")
            }
        }
    }
}

impl Account {
    pub(crate) fn on_refused(&mut self, now: Instant, refusal: Refusal, what: Refused) {
        if let Some(incident) = &mut self.incident
            && now - incident.latest < LULL
            && refusal.is_for_debt() <= incident.refusal.is_for_debt()
        {
            incident.latest = now;
            return;
        }
        let State { book, limits, .. } = &self.state;
        let cause = format!(
            "{refusal:?}: {what}, with a debt of {}, {} in flight, {} unsigned, {} stale and \
             {} wasted, a soft limit of {}, and the link {:.1?} old. {}",
            book.debt(),
            book.reserved,
            book.unsigned,
            book.stale,
            book.wasted,
            limits.soft,
            now - self.since,
            conduct(now, self).0
        );
        // Strangers come in floods, and every new member is held for a moment.
        if refusal.is_for_debt() && !self.is_stranger() {
            tracing::info!(peer = %self.peer, "refusing a neighbour: {cause}");
        }
        self.incident = Some(Box::new(Incident { refusal, latest: now, cause }));
    }
}

fn over_allowance() -> (String, String) {
    let reason = "Its operator has used its allowance of this node's disk or traffic.";
    (reason.into(), "Its operator must run more stores, or wait for earlier use to expire.".into())
}

/// The reason for the account's standing, and its remedy.
fn explain(now: Instant, account: &Account) -> (String, String) {
    if account.damaged {
        return (DAMAGED.into(), "It must connect again. Check this node's disk.".into());
    }
    let State { book, limits, .. } = &account.state;
    let (pressure, soft) = (book.pressure(), limits.soft);
    let (conduct, amends) = conduct(now, account);
    let (position, settle) = match account.standing() {
        Standing::CutOff => (
            format!("It reached its hard limit of {}, and stands at {pressure}.", limits.hard),
            settlement(book, soft),
        ),
        Standing::Throttled => (
            format!("It stands at {pressure}, past its soft limit of {soft}."),
            settlement(book, soft),
        ),
        Standing::InCredit => (format!("This node owes it {} units.", -book.net()), String::new()),
        _ => (format!("It owes {} units, within its limits.", book.net()), String::new()),
    };
    let (ours, own_amends) = match account.refused_us {
        Some(_) => {
            (" It refuses this node for taking too much.", "This node must use less or give more.")
        }
        None => ("", ""),
    };
    let remedies = [&settle, &amends, own_amends].into_iter().filter(|it| !it.is_empty());
    let remedy = match &*remedies.collect::<Vec<_>>().join(" ") {
        "" => "None is needed.".to_owned(),
        remedy => remedy.to_owned(),
    };
    (format!("{position} {conduct}{ours}"), remedy)
}

/// What brings a peer back under its `soft` limit. Signing does not lessen a debt, and working does
/// not lessen what is unsigned.
fn settlement(book: &Book, soft: u64) -> String {
    let unsigned = book.unsigned + book.stale;
    let to_sign = (unsigned + book.reserved).saturating_sub(soft).min(unsigned);
    let to_work = (book.exposure().max(0) as u64).saturating_sub(soft);
    match (to_work, to_sign) {
        (0, 0) => String::new(),
        (_, 0) => format!("It must work off {to_work} units."),
        (0, _) => format!("It must sign for {to_sign} units."),
        _ => format!("It must work off {to_work} units, and sign for {to_sign}."),
    }
}

/// What the peer's conduct has earned it, and how it can do better.
fn conduct(now: Instant, account: &Account) -> (&'static str, String) {
    let State { book, check, dunning, .. } = &account.state;
    if dunning.defaulted() {
        let reason = "It keeps asking for work without signing for it, so it has the least limits.";
        (reason, "It must countersign a checkpoint for that work.".into())
    } else if check.blamed() {
        let reason =
            "It refused, dropped or forged the work asked of it, so it is forgiven nothing.";
        (reason, format!("It must serve our requests for {} s.", check.rounds_to_acquittal()))
    } else if check.failed_audit() {
        let reason = "It could not produce a message that it had acknowledged.";
        (reason, format!("It must pass {} audits.", check.audits_to_pass()))
    } else if let Some(hold) = account.hold(now) {
        match hold {
            Hold::Failing => (
                "It has not done the work asked of it, perhaps for overload or loss, so it must wait.",
                format!("It must serve our requests for {} s.", check.rounds_to_acquittal()),
            ),
            Hold::Suspect => (
                "It has yet to do the first work asked of it, so it must wait.",
                "It must serve one request.".into(),
            ),
            Hold::Late => (
                "Its signature is overdue, so it must wait.",
                "It must countersign a checkpoint.".into(),
            ),
            Hold::Probation => (
                "It is a new neighbour, so it may have only a few requests outstanding.",
                "Signing a checkpoint and serving one request earn it the opening limits.".into(),
            ),
        }
    } else if account.is_stranger() {
        let reason = "As a stranger it has only the shared newcomer pool and what it earns.";
        (reason, "Serving our requests earns it credit; an invitation earns it more.".into())
    } else if check.served && book.took_and_gave().1 == 0 {
        let reason = "It has done no work for this node, but passes on other members' work, so it is served as a contributor is.";
        (reason, String::new())
    } else if check.served {
        ("It does the work asked of it, so it shares in any gift.", String::new())
    } else {
        let reason = "It has done no work for this node yet, so it has only its opening limits.";
        (reason, "Serving one request makes it a contributor.".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_told_to_sign_only_for_what_is_unsigned() {
        let mut book = Book::default();
        book.theirs.owed.store = 1500;
        assert_eq!(settlement(&book, 1000), "It must work off 500 units.");
        book.unsigned = 1200;
        assert_eq!(settlement(&book, 1000), "It must work off 1700 units, and sign for 200.");
        book.ours.owed.store = 9000;
        assert_eq!(settlement(&book, 1000), "It must sign for 200 units.");
    }
}
