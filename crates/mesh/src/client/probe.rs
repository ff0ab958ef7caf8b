//! Probes give a neighbour work to do where real traffic gives it none.
//!
//! Most are a read of nothing by one keeper, which only shows that the neighbour relays. Evidence
//! against it takes a decoy publish, tried again by another way if it fails.
//!
//! A relay can finish a probe only if some keeper will take it on credit, which none does for a
//! peer that is cut off or held, or a stranger in a flood. A keeper therefore sends such a peer a probe
//! for a topic of its own, and takes it back whatever the peer's limits. So it does before a member
//! fails the check, since that may reach no other keeper.

use std::ops::Range;
use std::time::Duration;

use base::{COPIES, Record, Span, TopicId};
use ledger::Standing;

use super::Context;
use super::quorum::Whom;
use crate::machine::LinkId;
use crate::wire::frame::{Question, Read, Work};

const PATIENCE: Duration = Duration::from_secs(4);
/// Decoys are as long as the middle of real messages.
const DECOY_BYTES: Range<usize> = 125..665;

/// In a large network, a stranger that leaves sooner than this has cost no probe.
const STAY: Duration = Duration::from_secs(3);

/// Work for keepers that neighbour `id` should be linked to, and how long to try other ways.
pub fn plan(
    cx: &mut Context,
    rng: &mut fastrand::Rng,
    id: LinkId,
    strained: bool,
) -> Option<(Work, Whom, Duration)> {
    let (link, ledger) = (cx.net.links.get(id).filter(|link| link.is_ready())?, &*cx.net.ledger);
    let (cell, untried) = (link.cell.span(), !link.member && !cx.transfer.has_served(id));
    if untried && (strained || ledger.is_large() && cx.net.now - link.since < STAY) {
        return None;
    }
    let limited = matches!(ledger.standing(link.account), Standing::Throttled | Standing::CutOff);
    // A new member's own work may use up all that it has on probation, while the probe is on its way.
    let held = match ledger.is_large() {
        true => ledger.is_held(cx.net.now, link.account),
        false => ledger.is_on_probation(link.account),
    };
    let lacks_credit = untried || limited || held || !ledger.trusted(link.account);
    let needs_evidence = untried || ledger.needs_evidence(link.account);
    // A failure is held against a peer only if the decoy then succeeds another way. Those copies
    // are not spent on a flood of strangers, on a peer that is already blamed, or while our own
    // strain would void the evidence.
    let nothing_to_lose = untried || strained || ledger.blamed(link.account) || !needs_evidence;
    let may_be_cut_off = link.member && needs_evidence && ledger.is_slipping(link.account);
    let own = if lacks_credit || may_be_cut_off { own_position_in(cx, rng, cell) } else { None };
    cx.transfer.expect_probe(id, own.is_some());

    let position = own.unwrap_or_else(|| cell.pick(rng.u64(..)));
    let topic = TopicId((u128::from(position) << 64 | u128::from(rng.u64(..))).to_be_bytes());
    if own.is_none() && !needs_evidence {
        let keepers = cx.net.directory.group(position).keepers.iter();
        let keeper =
            keepers.filter(|it| ![cx.id, link.peer].contains(it)).min_by_key(|it| cx.doubts(it))?;
        let question = Question::Locate(Vec::new());
        let read = Read {
            origin: cx.id,
            topic,
            question,
            max_bytes: 0,
            only: None,
            have: Vec::new(),
            rest: <_>::default(),
        };
        return Some((Work::Read(Box::new(read)), Whom::Exactly(vec![*keeper]), Duration::ZERO));
    }
    let mut noise = vec![0; rng.usize(DECOY_BYTES)];
    rng.fill(&mut noise);
    let decoy = Record::decoy(topic, cx.id, cx.wall, rng.u32(..), &noise);
    // The first try waits that much longer, and there is no evidence without a second.
    let slowness = cx.transfer.slowness(cx.net.now, id);
    let patience = if nothing_to_lose { Duration::ZERO } else { PATIENCE + slowness };
    Some((Work::Store(decoy.into()), Whom::Any, patience))
}

/// A random position in `cell` for which this node is a home, if there is one.
fn own_position_in(cx: &Context, rng: &mut fastrand::Rng, cell: Span) -> Option<u64> {
    let groups = cx.net.directory.groups_of(&cx.id);
    let homes = groups.filter(|group| group.keepers.iter().take(COPIES).any(|&it| it == cx.id));
    let positions = homes.map(|group| group.span.pick(rng.u64(..)));
    let inside: Vec<u64> = positions.filter(|&position| cell.contains(position)).collect();
    rng.choice(inside)
}
