//! The few times that a silent link is asked whether it is still there.

use std::time::Duration;

use base::{COPIES, GROUP, Instant, NodeId};

use super::Context;
use super::signers::Signers;
use crate::link::{Link, Links};
use crate::machine::LinkId;

pub const SWEEP_EVERY: Duration = Duration::from_secs(2);
/// Frees the place of a peer that has gone for good.
const LONG_SILENCE: Duration = Duration::from_secs(6 * 3600);
/// Nobody keeps a stranger's address, so it finds out by itself that a partner has restarted.
const STRANGERS_SILENCE: Duration = Duration::from_secs(4);
/// A peer that has taken our proposal, and then says nothing for this long, may have died.
const UNANSWERED: Duration = Duration::from_secs(1);
/// A link that dies has been silent this long.
const DYING: Duration = Duration::from_secs(2);

/// The links to ping in this sweep, by a node that its partners have `remembered` or may not have.
pub fn due(cx: &Context, remembered: bool, signers: &Signers) -> Vec<LinkId> {
    let silence = |link: &Link| cx.now.instant - link.last_heard;
    let awaited = signers.all().filter(|peer| cx.ledger.may_be_behind(peer));
    let mut due: Vec<_> = awaited.filter_map(|peer| cx.links.to(&peer)).collect();
    due.retain(|(_, it)| silence(it) > UNANSWERED);
    if cx.gossip.directory().len() < COPIES {
        // It waits to be told of the network, and would not dial a peer that had restarted.
        due.extend(cx.links.iter().filter(|(_, it)| silence(it) > STRANGERS_SILENCE && it.dialed));
    } else if remembered {
        due.extend(cx.links.iter().find(|(_, it)| silence(it) > LONG_SILENCE));
    } else {
        let signed = |link: &Link| cx.ledger.last_checkpoint(&link.peer).is_some();
        due.extend(cx.links.iter().filter(|(_, it)| silence(it) > STRANGERS_SILENCE && signed(it)));
    }
    due.into_iter().map(|(id, _)| id).collect()
}

/// The links to ping after a neighbour was lost, to tell whether it is we who are cut off.
pub fn after_loss(cx: &Context, rng: &mut fastrand::Rng) -> Vec<LinkId> {
    let count = match cx.links.unanswered_losses() {
        _ if cx.links.is_cut_off() => 0,
        // Only an answer ends the belief that we are, even if those that left said goodbye.
        Links::ISOLATING_LOSSES.. => 1,
        1 if cx.now.instant - cx.links.last_heard() >= DYING => Links::ISOLATING_LOSSES - 1,
        _ => 0,
    };
    if count == 0 { Vec::new() } else { any(cx, rng, count) }
}

/// The links to ping for an operator who asks whether the node is well.
pub fn on_request(cx: &Context, rng: &mut fastrand::Rng, last: &mut Instant) -> Vec<LinkId> {
    if cx.now.instant - cx.links.last_heard() < DYING / 2 || cx.now.instant - *last < DYING {
        return Vec::new();
    }
    *last = cx.now.instant;
    any(cx, rng, Links::ISOLATING_LOSSES)
}

fn any(cx: &Context, rng: &mut fastrand::Rng, count: usize) -> Vec<LinkId> {
    rng.choose_multiple(cx.links.iter().filter(|(_, it)| it.is_ready()).map(|(id, _)| id), count)
}

/// The neighbours to tell that `lost` has left store `me` too few others for any publish. Their own
/// links to it are silent, so their health would be good, and their next publish would wait in vain.
pub fn to_warn(cx: &Context, me: &NodeId, lost: &NodeId) -> Vec<LinkId> {
    let is_store = |id: &NodeId| cx.gossip.directory().live_store(id).is_some();
    let stores = || cx.links.all().filter(|link| is_store(&link.peer));
    if !is_store(me) || !is_store(lost) || stores().nth(COPIES - 2).is_some() {
        return Vec::new();
    }
    cx.links.iter().filter(|(_, link)| link.is_ready()).map(|(id, _)| id).collect()
}

/// The links to ping on such a warning.
pub fn quiet_stores(cx: &Context) -> Vec<LinkId> {
    let links = cx.links.keepers().iter().filter_map(|store| cx.links.to(store));
    let quiet = links.filter(|(_, link)| cx.now.instant - link.last_heard > DYING);
    quiet.map(|(id, _)| id).take(2 * GROUP).collect()
}
