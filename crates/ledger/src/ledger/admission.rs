//! The path of each request: whether it is served, and what it costs.

use std::time::Duration;

use base::{Instant, Refusal};

use super::Ledger;
use crate::account::State;
use crate::exchange::Want;
use crate::limits::Limits;
use crate::newcomers::Server;
use crate::overload::{TOKEN_SERVICE, patience};
use crate::own::SERVED_AGAIN;
use crate::report::Refused;
use crate::terms::Hold;
use crate::{AccountId, Lane, Price, Standing};

impl Ledger {
    /// Reserves `price` for a peer's request. Each reserved unit is later earned or released.
    pub fn admit(&mut self, now: Instant, id: AccountId, price: Price) -> Result<(), Refusal> {
        let (hold, saving) = (self.accounts[id].hold(now), self.is_saving(id));
        match self.admit_under(now, id, price, hold) {
            Err(Refusal::Unsettled) if hold.is_some() => Err(self.name_arrears(now, id, saving)),
            outcome => outcome,
        }
    }

    /// The same for a live message. Refusing one ends its stream, which costs a slow peer more.
    pub fn admit_delivery(
        &mut self,
        now: Instant,
        id: AccountId,
        price: Price,
    ) -> Result<(), Refusal> {
        let hold =
            self.accounts[id].hold(now).filter(|it| matches!(it, Hold::Failing | Hold::Probation));
        self.admit_under(now, id, price, hold)
    }

    /// Reserves `price`, whatever the peer's limits, for work of our own that it is passing back.
    pub fn admit_own(&mut self, id: AccountId, price: Price) {
        self.accounts[id].state.book.reserved += price.total();
    }

    /// We have proven reserved work to the peer.
    pub fn earn(&mut self, now: Instant, id: AccountId, price: Price) {
        let (account, units) = (&mut self.accounts[id], price.total());
        if !account.is_stranger() {
            self.newcomers.on_work(units);
        }
        let state = &mut account.state;
        state.book.earn(units);
        state.check.on_earned(price, self.strict);
        state.settled_by_us.add(units);
        if state.dunning.on_earned(units, &state.book, state.limits.soft) {
            self.demand_checkpoint(now, id);
        }
        if !self.may_be_excused(id) {
            self.accounts[id].state.check.end_excuse();
        }
        self.on_work(now, id, units);
    }

    /// Gives back `units` of a reservation. `wasted` is what a failed attempt cost us.
    pub fn release(&mut self, now: Instant, id: AccountId, units: u64, wasted: u64) {
        let account = &mut self.accounts[id];
        account.state.book.release(units, wasted);
        account.state.limits.refund(now, units);
        if account.state.starter > 0 {
            let spare = account.uncovered(0).min(0).unsigned_abs().min(account.state.starter);
            account.state.starter -= spare;
            self.newcomers.repay(now, spare, account.machine);
        }
        if wasted > 0 {
            account.state.check.on_taken(wasted);
            self.accounts.wake_by(id, now);
        }
    }

    /// We have checked the peer's proof of work that we asked for.
    pub fn owe(&mut self, now: Instant, id: AccountId, price: Price) {
        let late = self.accounts[id].is_late();
        self.accounts[id].refused_us.take_if(|it| now - it.1 > SERVED_AGAIN);
        let state = &mut self.accounts[id].state;
        state.book.owe(price);
        // Or a peer could go on trading work for work, and never sign.
        state.settled.add(if late { 0 } else { price.total() });
        state.check.served = true;
        self.on_work(now, id, price.total());
    }

    /// The standing queue that a peer's work may meet and still be served.
    pub fn patience(&self, id: AccountId) -> Duration {
        patience(self.config.overload_wait, self.accounts[id].standing(), Lane::Ordinary)
    }

    /// Whether to do work for `asker` that meets a standing queue of `delay`. `None` is this node's
    /// own users, who rank as a contributor.
    pub fn bears(
        &mut self,
        now: Instant,
        asker: Option<AccountId>,
        lane: Lane,
        delay: Duration,
    ) -> Result<(), Refusal> {
        match self.tolerates(now, asker, lane, delay) {
            true => Ok(()),
            false => Err(asker.map_or(Refusal::Overloaded, |id| self.shed(now, id, delay))),
        }
    }

    /// The same for a queue on the way onward, of which the asker hears only that we are busy.
    pub fn tolerates(
        &mut self,
        now: Instant,
        asker: Option<AccountId>,
        lane: Lane,
        delay: Duration,
    ) -> bool {
        if delay.is_zero() {
            return true;
        }
        let standing = asker.map_or(Standing::Contributor, |id| self.accounts[id].standing());
        if delay <= patience(self.config.overload_wait, standing, lane) {
            return true;
        }
        if let Some(account) = asker.map(|id| &mut self.accounts[id])
            && account.trusted()
            && !account.is_stranger()
            && now >= account.next_token
        {
            account.next_token = now + TOKEN_SERVICE;
            return true;
        }
        self.counters.shed += 1;
        false
    }

    /// Why a peer is refused under overload. If it is at its limit it hears of that instead, since
    /// waiting would not help.
    fn shed(&mut self, now: Instant, id: AccountId, delay: Duration) -> Refusal {
        let account = &self.accounts[id];
        let refusal = match account.standing() {
            Standing::CutOff => Refusal::OverQuota,
            Standing::Throttled => Refusal::Throttled,
            _ if account.blamed() => Refusal::OverQuota,
            _ if account.is_held(account.hold(now), &self.config) => {
                return self.name_arrears(now, id, self.is_saving(id));
            }
            _ => return Refusal::Overloaded,
        };
        self.count_refusal(now, id, refusal, Refused::Queue(delay));
        refusal
    }

    fn admit_under(
        &mut self,
        now: Instant,
        id: AccountId,
        price: Price,
        hold: Option<Hold>,
    ) -> Result<(), Refusal> {
        let was_cut_off = self.accounts[id].state.limits.cut_off;
        let outcome = self.reserve(now, id, price, hold);
        if let Err(refusal) = outcome {
            self.count_refusal(now, id, refusal, Refused::Units(price.total()));
        }
        if self.accounts[id].state.limits.cut_off && !was_cut_off {
            self.save_standing(id);
            self.review(now, id);
        }
        if matches!(outcome, Ok(()) | Err(Refusal::Unsettled)) {
            self.introduce(now, id);
            self.remind(now, id);
        }
        self.consider_probe(now, id, outcome);
        outcome
    }

    fn reserve(
        &mut self,
        now: Instant,
        id: AccountId,
        price: Price,
        hold: Option<Hold>,
    ) -> Result<(), Refusal> {
        let (account, units) = (&mut self.accounts[id], price.total());
        let pressure = account.update_limits(&self.config);
        let Limits { soft, hard, .. } = account.state.limits;
        if account.is_liable() {
            account.state.limits.admit(now, pressure, units)?;
        } else if units > 2 * soft {
            return Err(Refusal::OverQuota);
        }
        if account.is_held(hold, &self.config) || pressure.saturating_add(units) > hard {
            return Err(Refusal::Unsettled);
        }
        if account.is_stranger()
            && let Ok(loan @ 1..) = u64::try_from(account.uncovered(units))
        {
            let server = Server { borrowed: account.state.starter, machine: account.machine };
            if !self.newcomers.lend(now, loan, account.state.check.served.then_some(server)) {
                return Err(Refusal::OverQuota);
            }
            account.state.starter += loan;
        }
        account.state.book.reserved += units;
        Ok(())
    }

    /// Tells a peer that is held what it has left undone, and holds further asking against it.
    /// While we are `saving`, our own disk may be what holds a checkpoint up.
    fn name_arrears(&mut self, now: Instant, id: AccountId, saving: bool) -> Refusal {
        let account = &mut self.accounts[id];
        let (blamed, late) = (account.blamed(), account.is_late());
        let (linked, has_signed) = (account.since, account.exchange.has_checkpoint());
        let State { check, dunning, limits, .. } = &mut account.state;
        let (refusal, defiant) = match () {
            () if check.failing() => (Refusal::NotServing, check.on_refused(now)),
            () if late => (
                Refusal::NotSigning,
                !saving && !blamed && dunning.on_refused(now, linked, has_signed),
            ),
            () if check.has_only_failed() => (Refusal::NotServing, false),
            () => (Refusal::Unsettled, false),
        };
        if defiant && !blamed {
            // It has had its notice.
            limits.cut_off = true;
            self.review(now, id);
        }
        refusal
    }

    /// The only way into an account's totals of refusals, so that none lacks its cause.
    pub(super) fn count_refusal(
        &mut self,
        now: Instant,
        id: AccountId,
        refusal: Refusal,
        what: Refused,
    ) {
        let state = &mut self.accounts[id].state;
        match refusal {
            Refusal::Throttled | Refusal::NearAllowance => {
                state.throttled_total += 1;
                self.counters.throttled += 1;
            }
            Refusal::OverQuota | Refusal::OverAllowance => {
                state.refused_total += 1;
                self.counters.refused += 1;
            }
            Refusal::Unsettled => {
                state.deferred_total += 1;
                state.check.on_taken(0);
                self.counters.deferred += 1;
            }
            _ => return self.counters.shed += 1,
        }
        self.accounts[id].on_refused(now, refusal, what);
    }

    /// Asks again for an overdue signature, unless our own disk is what holds it up.
    fn remind(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        if account.saving.is_none() && account.state.dunning.remind(now) {
            account.exchange.want(Want::BothTotals);
            self.advance_exchange(now, id);
            self.save_standing(id);
            self.review(now, id);
        }
    }

    fn consider_probe(&mut self, now: Instant, id: AccountId, outcome: Result<(), Refusal>) {
        let account = &self.accounts[id];
        let check = &account.state.check;
        let needs_work = match outcome {
            // Work would not mend a missing signature.
            _ if account.is_late() => false,
            Err(Refusal::Throttled | Refusal::OverQuota | Refusal::Unsettled) => true,
            _ => account.is_stranger() && !check.proven(),
        };
        if check.wants_probe(now, needs_work) && !account.listens_only {
            self.probe(now, id);
        }
    }

    /// Starts the timers that work in either direction calls for.
    fn on_work(&mut self, now: Instant, id: AccountId, units: u64) {
        let account = &mut self.accounts[id];
        account.traffic = account.traffic.saturating_add(units);
        if account.checkpoint_due == Instant::MAX {
            self.review(now, id);
        } else if account.wake > now && account.needs_fading() {
            self.accounts.wake_by(id, now);
        }
    }
}
