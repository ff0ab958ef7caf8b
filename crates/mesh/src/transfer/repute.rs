//! Whether to believe a neighbour that refuses this node for debt.
//!
//! Anyone can say so, and on one link a cheat and its victim each see the other in the wrong. So
//! users hear of a debt only if our own books show it, or most of our recent neighbours agree.
//!
//! A node that they agree on is served last, and its links do not last. So until a keeper is known
//! to be down, the debt is also why that keeper is silent or has no link.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, NodeId, Refusal, Set};
use ledger::Debt;

use super::{Leg, Net, Transfer};
use crate::machine::LinkId;
use crate::wire::frame::ShortId;

const LATELY: Duration = Duration::from_secs(30);
const RESPONDENTS: usize = 8;
/// A neighbour that throttles us also serves us in between.
const THROTTLING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Repute {
    /// The members that answered us last, newest last. They stay when their links go, so a
    /// partition does not leave the word to whoever is left.
    respondents: ArrayVec<(ShortId, Option<Charge>), RESPONDENTS>,
    /// The keepers of our cell that have let a dial go unanswered, and have not greeted us since.
    down: Set<ShortId>,
    /// When most of them last agreed. Others still serve in between, which must not make that flicker.
    agreed: Option<Instant>,
}

/// A refusal for debt that a respondent has not taken back.
#[derive(Clone, Copy)]
struct Charge {
    reason: Refusal,
    at: Instant,
    /// Then, or when it last explained a silence.
    felt: Instant,
}

impl Repute {
    /// `peer` has taken work from us, whatever came of it.
    pub fn on_admitted(&mut self, now: Instant, peer: ShortId) {
        let charge = self.withdraw(peer).filter(|it| now - it.at < THROTTLING);
        self.respondents.push((peer, charge));
    }

    pub fn on_greeted(&mut self, peer: &NodeId) {
        self.down.swap_remove(&ShortId::from(peer));
    }

    fn on_refused(&mut self, now: Instant, peer: ShortId, reason: Refusal) {
        self.withdraw(peer);
        self.respondents.push((peer, Some(Charge { reason, at: now, felt: now })));
    }

    /// Makes room for a new word from `peer`, and returns its last.
    fn withdraw(&mut self, peer: ShortId) -> Option<Charge> {
        match self.respondents.iter().rposition(|it| it.0 == peer) {
            Some(at) => self.respondents.remove(at).1,
            None if self.respondents.is_full() => self.respondents.remove(0).1.and(None),
            None => None,
        }
    }

    /// Whether most respondents refuse us, counting at least `expected` of them.
    fn is_agreed(&self, expected: usize) -> bool {
        let charges = self.respondents.iter().filter(|it| it.1.is_some());
        2 * charges.count() > self.respondents.len().max(expected)
    }

    /// The gravest recent charge, if they agree.
    fn verdict(&self, now: Instant, expected: usize) -> Option<Refusal> {
        let charges = self.respondents.iter().filter_map(|it| it.1);
        let recent = charges.filter(|it| now - it.felt < LATELY).map(|it| it.reason);
        let most = self.is_agreed(expected) || self.agreed.is_some_and(|at| now - at < THROTTLING);
        recent.max_by_key(|it| it.is_over_quota()).filter(|_| most)
    }
}

/// The respondents that a verdict counts on, though fewer have answered.
fn expected(net: &Net) -> usize {
    net.links.keepers().len().min(GROUP)
}

impl Transfer {
    /// A member has sent us a live message on credit.
    pub fn note_admitted(&mut self, now: Instant, peer: ShortId) {
        self.repute.on_admitted(now, peer);
    }

    /// Takes in a neighbour's refusal. Returns it if it is for a debt that we believe in.
    pub(super) fn hear_refusal(
        &mut self,
        net: &Net,
        id: LinkId,
        reason: Refusal,
    ) -> Option<Refusal> {
        let link = net.links.get(id).filter(|link| link.member)?;
        let (now, peer) = (net.now, ShortId::from(&link.peer));
        if reason.is_for_allowance() {
            return None;
        }
        if !reason.is_for_debt() {
            if !reason.is_for_load() {
                self.repute.on_admitted(now, peer);
            }
            return None;
        }
        let debt = net.ledger.our_debt(link.account);
        if debt != Debt::Never {
            self.repute.on_refused(now, peer, reason);
            if self.repute.is_agreed(expected(net)) {
                self.repute.agreed = Some(now);
            }
        }
        // A stranger can be refused before it owes anything, for an empty pool.
        (!self.member || debt == Debt::Deep || self.debt(net).is_some()).then_some(reason)
    }

    /// The debt for which most of the members that answered last refuse this node, if they do.
    pub fn debt(&self, net: &Net) -> Option<Refusal> {
        self.repute.verdict(net.now, expected(net))
    }

    /// If this node is refused for debt, that debt, and those of `legs` whose silence it explains.
    pub(super) fn explain_silence(&mut self, net: &Net, legs: &[Leg]) -> Option<(Refusal, u8)> {
        let (debt, Repute { respondents, down, .. }) = (self.debt(net)?, &mut self.repute);
        // A queue can be so long that no refusal comes in time to be heard.
        let charges = respondents.iter_mut().filter_map(|it| it.1.as_mut());
        charges.filter(|_| down.is_empty()).for_each(|it| it.felt = net.now);
        let up = legs.iter().filter(|leg| !down.contains(&leg.keeper));
        Some((debt, up.fold(0, |slots, leg| slots | 1 << leg.slot)))
    }

    /// Whether nothing bears out a relay that calls keepers unreachable: it has brought no proof, and
    /// we know of no keeper that is down. A debt leaves a node with just the relays that serve nobody.
    pub(super) fn is_excuse(&self, relay: LinkId) -> bool {
        !self.has_served(relay) && self.repute.down.is_empty()
    }

    pub fn handle_dial_failed(&mut self, net: &Net, address: SocketAddr) {
        let listed = net.links.keepers().iter().filter_map(|id| net.directory.live_store(id));
        let down = listed.filter(|it| {
            it.address == address || self.repute.down.contains(&ShortId::from(&it.id))
        });
        self.repute.down = down.map(|it| ShortId::from(&it.id)).collect();
    }

    /// The reason for which a neighbour ended a stream, as far as we believe it.
    pub fn believed(&mut self, net: &Net, id: LinkId, reason: Refusal) -> Refusal {
        self.hear_refusal(net, id, reason).unwrap_or(reason.passed_on())
    }
}
