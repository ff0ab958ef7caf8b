//! Whether to believe a neighbour that refuses this node for debt.
//!
//! Anyone can say so, and on one link a cheat and its victim each see the other in the wrong. So
//! users hear of a debt only if our own books show it, or most of our recent neighbours agree.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Refusal};
use ledger::Debt;

use super::{Net, Transfer};
use crate::machine::LinkId;
use crate::wire::frame::ShortId;

const LATELY: Duration = Duration::from_secs(30);
const WITNESSES: usize = 8;
/// A neighbour that throttles us also serves us in between.
const THROTTLING: Duration = Duration::from_secs(2);

/// The members that answered us last, newest last, and when each refused us if it still does.
/// They stay when their links go, so a partition does not leave the word to whoever is left.
#[derive(Default)]
pub struct Repute(ArrayVec<(ShortId, Option<Instant>), WITNESSES>);

impl Repute {
    /// `peer` has taken work from us, whatever came of it.
    pub fn on_admitted(&mut self, now: Instant, peer: ShortId) {
        let refused = self.withdraw(peer).filter(|&at| now - at < THROTTLING);
        self.0.push((peer, refused));
    }

    fn on_refused(&mut self, now: Instant, peer: ShortId) {
        self.withdraw(peer);
        self.0.push((peer, Some(now)));
    }

    /// Makes room for a new word from `peer`, and returns its last refusal.
    fn withdraw(&mut self, peer: ShortId) -> Option<Instant> {
        match self.0.iter().rposition(|it| it.0 == peer) {
            Some(at) => self.0.remove(at).1,
            None if self.0.is_full() => self.0.remove(0).1.and(None),
            None => None,
        }
    }

    /// Whether most witnesses refuse us, counting at least `expected` of them.
    fn is_bad(&self, expected: usize) -> bool {
        2 * self.0.iter().filter(|it| it.1.is_some()).count() > self.0.len().max(expected)
    }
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
            self.repute.on_refused(now, peer);
        }
        // A stranger can be refused before it owes anything, for an empty pool.
        let agreed = || self.repute.is_bad(net.links.keepers().len().min(GROUP));
        (!self.member || debt == Debt::Deep || agreed()).then_some(reason)
    }

    /// Whether most of the members that answered last refuse this node for debt, and one just has.
    pub fn is_cut_off(&self, net: &Net) -> bool {
        let lately = self.repute.0.iter().any(|it| it.1.is_some_and(|at| net.now - at < LATELY));
        lately && self.repute.is_bad(net.links.keepers().len().min(GROUP))
    }

    /// The reason for which a neighbour ended a stream, as far as we believe it.
    pub fn believed(&mut self, net: &Net, id: LinkId, reason: Refusal) -> Refusal {
        self.hear_refusal(net, id, reason).unwrap_or(reason.passed_on())
    }
}
