//! Driving each link's checkpoint exchange.

use std::time::Duration;

use base::{Instant, NodeId};

use super::Ledger;
use crate::account::Account;
use crate::dunning::FIRST_DEMAND;
use crate::exchange::{Step, Want};
use crate::{AccountId, Action, Checkpoint, Note, Violation};

/// A signature costs CPU and a sync, so a peer gets one only after this long or this much work.
const SIGNING_GAP: Duration = Duration::from_millis(200);
const SIGNING_UNITS: u64 = 128;
/// A node signs for small amounts about this often in all, however many links it has; but it lets no
/// link wait for less than a minute, nor for more than `checkpoint_interval`.
const QUIET_GAP: Duration = Duration::from_secs(10);
const LEAST_WAIT: Duration = Duration::from_secs(60);
/// The longest that a sound link with a note under way can be dead before it is closed.
const UNNOTICED: Duration = Duration::from_secs(10);

impl Ledger {
    pub fn on_note(&mut self, now: Instant, id: AccountId, note: Note) -> Result<(), Violation> {
        let Account { exchange, state, heard, .. } = &mut self.accounts[id];
        if let Note::Leftover { number, left } = note {
            *heard = if number > heard.0 { (number, left) } else { *heard };
            return Ok(());
        }
        if let Some(checkpoint) = exchange.on_note(&self.signer, note, state.book.ours)? {
            self.complete(now, id, &checkpoint);
        }
        self.advance_exchange(now, id);
        Ok(())
    }

    /// Whether `peer` may show a newer checkpoint than we do. Only a link to it can tell.
    pub fn may_be_behind(&self, peer: &NodeId) -> bool {
        let behind = |it: &Account| it.damaged || it.exchange.may_be_behind();
        self.accounts.find(peer).is_some_and(|id| behind(&self.accounts[id]))
    }

    /// How pressing it is to meet `peer` again, least first: not at all, because our
    /// countersignature may not have reached it, or because we [may be behind](Self::may_be_behind).
    pub fn doubt(&self, peer: &NodeId) -> u8 {
        let Some(account) = self.accounts.find(peer).map(|id| &self.accounts[id]) else { return 0 };
        if self.may_be_behind(peer) { 2 } else { self.may_be_ahead(peer, account.since).into() }
    }

    /// Whether our countersignature may not have reached `peer`, if their link `ended` then.
    pub fn may_be_ahead(&self, peer: &NodeId, ended: Instant) -> bool {
        let signed_at = self.accounts.find(peer).and_then(|id| self.accounts[id].signed_at);
        self.signer.id > *peer && signed_at.is_some_and(|at| ended - at < UNNOTICED)
    }

    /// Picks up from the valid checkpoint that a peer showed on connecting, and the forks of both.
    pub(super) fn resume_signing(
        &mut self,
        now: Instant,
        id: AccountId,
        shown: Option<Checkpoint>,
        forks: &[Checkpoint],
    ) {
        let Account { exchange, state, .. } = &mut self.accounts[id];
        let adopted = exchange.on_open(shown, forks);
        state.book.fall_back_to(exchange.known());
        forks.iter().for_each(|fork| self.apply(now, id, fork, false));
        let Account { exchange, state, .. } = &mut self.accounts[id];
        if let Some(checkpoint) = shown {
            if adopted {
                state.book.begin_adoption(exchange.sides(&checkpoint).0);
            }
            self.apply(now, id, &checkpoint, adopted);
        }
        if adopted {
            self.save(id);
        }
        let account = &mut self.accounts[id];
        // Links that broke together come back together, so a few units go on waiting.
        if account.state.book.at_stake() >= FIRST_DEMAND || account.is_late() {
            account.exchange.want(Want::BothTotals);
        }
        self.advance_exchange(now, id);
    }

    pub(super) fn demand_checkpoint(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        account.checkpoint_due = Instant::MAX;
        account.state.dunning.demand(now);
        account.exchange.want(Want::BothTotals);
        self.advance_exchange(now, id);
    }

    /// Sets the time by which work that is too little to call for a checkpoint gets one.
    pub(super) fn schedule_checkpoint(&mut self, now: Instant, id: AccountId) {
        let spread = (QUIET_GAP * self.connected).max(LEAST_WAIT);
        let account = &mut self.accounts[id];
        if account.state.book.settled() {
            return;
        }
        // Each link has its own period, or those that start work together would all sign at once.
        let early = (self.signer.id.prefix() ^ account.peer.prefix()) as u8;
        let period = self.config.checkpoint_interval.min(spread) / 512 * (512 - u32::from(early));
        // The side that need not ask for the other's totals goes first, which saves a note or two.
        let book = &account.state.book;
        let first = book.has_news() && (!account.exchange.is_lower() || book.unsigned == 0);
        let wait = if first { period - period / 8 } else { period };
        account.checkpoint_due = account.checkpoint_due.min(now + wait);
    }

    pub(super) fn on_checkpoint_due(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        if account.state.book.unsigned > 0 {
            return self.demand_checkpoint(now, id);
        }
        account.checkpoint_due = Instant::MAX;
        account.exchange.want(Want::OurTotals);
    }

    pub(super) fn advance_exchange(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        let rested = account.signed_at.map_or(now, |at| at + SIGNING_GAP);
        let may_sign = now >= rested || account.traffic >= SIGNING_UNITS;
        match account.exchange.step(&self.signer, account.state.book.ours, may_sign) {
            Step::Wait => {}
            Step::Later => self.accounts.wake_by(id, rested),
            Step::Send(note) => self.actions.push_back(Action::Send { account: id, note }),
            Step::Proposed => {
                (account.signed_at, account.traffic) = (Some(now), 0);
                self.save(id);
            }
            Step::Countersigned(checkpoint) => {
                (account.signed_at, account.traffic) = (Some(now), 0);
                let (ours, _) = account.exchange.sides(&checkpoint);
                if !account.state.book.ours.covers(ours) {
                    account.state.book.begin_adoption(ours);
                }
                self.complete(now, id, &checkpoint);
            }
        }
    }

    pub(super) fn on_synced(&mut self, id: AccountId) {
        let Account { peer, exchange, state, .. } = &mut self.accounts[id];
        state.book.on_synced();
        self.signed.extend((exchange.newest() != exchange.durable()).then_some(*peer));
        if let Some(note) = self.accounts[id].exchange.on_synced() {
            self.actions.push_back(Action::Send { account: id, note });
            // An old time can only put a signature off until the next tick.
            self.advance_exchange(self.ticked, id);
        }
    }

    fn complete(&mut self, now: Instant, id: AccountId, checkpoint: &Checkpoint) {
        self.counters.checkpoints += 1;
        self.apply(now, id, checkpoint, true);
        self.review(now, id);
        self.save(id);
    }

    /// Only a `new` checkpoint answers a demand, or showing the old one again would.
    pub(super) fn apply(
        &mut self,
        now: Instant,
        id: AccountId,
        checkpoint: &Checkpoint,
        new: bool,
    ) {
        let account = &mut self.accounts[id];
        let (ours, theirs) = account.exchange.sides(checkpoint);
        let state = &mut account.state;
        state.settled_by_us.add(theirs.forgiven.saturating_sub(state.book.theirs.forgiven));
        let left_out = state.book.has_news() && !state.book.is_news(ours);
        let signed = state.book.on_checkpoint(now, ours, theirs);
        // On an empty disk, this is how we learn that the peer is a contributor.
        state.check.served |= ours.owed.total() > 0;
        if new || signed > 0 {
            state.dunning.on_signed(signed, state.book.unsigned);
        }
        // A peer that signs often for its own totals must not put ours off for ever.
        if !left_out {
            account.checkpoint_due = Instant::MAX;
        }
    }
}
