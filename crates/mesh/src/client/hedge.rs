//! What an errand does when a keeper or a path refuses, or is slow.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Evidence;

use crate::client::errand::{Errand, Obstacle, Passage, Relay, State};
use crate::core::Core;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::forward::{Failed, blames_keeper};

/// Attempts that follow a refusal at once. Later ones wait.
pub const QUICK_ATTEMPTS: u8 = 4;
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
pub const MAX_PAUSE: Duration = Duration::from_secs(1);
/// An errand that has taken this long for each attempt is hedged whatever the allowance.
const STUCK: Duration = Duration::from_secs(2);

/// Whether keepers that fail together should give way to others. Two dead ones fail so on every path.
fn is_past_blaming_relays(errand: &Errand) -> bool {
    errand.attempts >= QUICK_ATTEMPTS || errand.count(|keeper| keeper.proven.is_some()) > 0
}

impl Core {
    pub(crate) fn take_refusal(
        &mut self,
        number: u64,
        via: LinkId,
        Failed { slots, reason }: Failed,
    ) {
        let Some(mut errand) = self.errands.lend(number) else { return };
        // A relay that turns down several keepers at once is more likely at fault than they are.
        let alone = slots.count_ones() == 1 || via == LOCAL;
        let keeper_at_fault = blames_keeper(reason) && alone;
        let direct = errand.relay.is_none_or(|relay| relay.link != via);
        match reason {
            Refusal::Unreachable if via == LOCAL => errand.meet(slots, Obstacle::NoLink),
            Refusal::CatchingUp | Refusal::StaleView => errand.meet(slots, Obstacle::NotReady),
            _ => {}
        }
        let lasting = reason.is_lasting();
        let speaker = self.links.open.get(&via).map(|link| link.peer);
        let (mut hearsay, strikes) = (false, alone || direct || is_past_blaming_relays(&errand));
        for keeper in errand.in_slots(slots).filter(|keeper| keeper.state != State::Out) {
            // One relay's word does not rule a keeper out.
            let sure = keeper.denied || speaker.is_none_or(|peer| peer == keeper.id);
            (keeper.denied, hearsay) = (keeper.denied || lasting, hearsay || lasting && !sure);
            keeper.state = if lasting && sure { State::Out } else { State::Idle };
            keeper.strikes = keeper.strikes.saturating_add(strikes.into());
            if keeper_at_fault {
                self.pace.doubt(self.now.instant, keeper.id);
            }
        }
        // A detour to an overloaded keeper would only spend the relay's standing with it.
        let any_way_fails = keeper_at_fault || (direct && reason == Refusal::Overloaded);
        if hearsay {
            errand.shun(via);
        }
        // A relay may be blaming one keeper after another for its own idleness.
        if !any_way_fails || (!direct && errand.attempts > 1) {
            errand.shun(via);
            if let Some(relay) = errand.relay.take_if(|relay| relay.link == via) {
                let flat = reason == Refusal::Unreachable;
                let failure = if flat { Evidence::Refused } else { Evidence::Busy };
                self.suspect(&mut errand, Relay { failure, ..relay });
            }
        }
        if reason == Refusal::StaleView
            && let Some(link) = self.links.open.get(&via)
        {
            self.gossip.reconcile(self.now.instant, link.peer);
        }
        errand.rebuffs += u8::from(!blames_keeper(reason)) << u8::from(self.is_strained());
        // The best relay is tried first, so if that one has long cut us off, the rest have too.
        let spent = self.links.open.get(&via).is_some_and(|link| link.score.always_fails());
        errand.rebuffs += 2 * u8::from(reason == Refusal::OverQuota && !direct && spent);
        // Having run out of ways to try says less than what the ways that we tried said.
        if !reason.is_for_debt() && (reason != Refusal::Unreachable || errand.rebuffs == 0) {
            errand.reason = reason;
        }
        let (hopeless, quick, reason) =
            (errand.is_hopeless(), errand.attempts < QUICK_ATTEMPTS, errand.cause());
        if !hopeless && !quick {
            let pause =
                (RETRY_PAUSE * u32::from(errand.attempts - QUICK_ATTEMPTS + 1)).min(MAX_PAUSE);
            if self.now.instant + pause < errand.wake {
                self.wake_errand(number, &mut errand, pause);
            }
        }
        self.errands.restore(number, errand);
        if hopeless {
            self.end(number, Err(reason));
        } else if quick {
            self.attempt(number);
        }
    }

    /// Waits a little for a keeper that we are backing off from, and then gives up. Asking the
    /// others meanwhile would make them store what is likely to be refused.
    pub(crate) fn hold_back(&mut self, number: u64, mut errand: Box<Errand>, reason: Refusal) {
        (errand.rebuffs, errand.reason) = (errand.rebuffs + 2, reason);
        let (hopeless, reason) = (errand.is_hopeless(), errand.cause());
        self.wake_errand(number, &mut errand, RETRY_PAUSE);
        self.errands.restore(number, errand);
        if hopeless {
            self.end(number, Err(reason));
        }
    }

    /// Remembers a relay that proved nothing, if it could have finished the work alone.
    fn suspect(&self, errand: &mut Errand, relay: Relay) {
        let position = errand.work.topic().prefix();
        let last_hop =
            self.links.open.get(&relay.link).is_some_and(|link| link.cell.distance(position) == 0);
        if last_hop && relay.slots.count_ones() > 1 {
            errand.suspect.get_or_insert((relay, self.now.instant));
        }
    }

    /// Whether the timer of errand `number` is still the one set for `at`.
    pub(crate) fn errand_wakes_at(&mut self, number: u64, at: Instant) -> bool {
        self.errands.get_mut(number).is_some_and(|errand| errand.wake == at)
    }

    pub(crate) fn on_errand_timer(&mut self, number: u64) {
        match self.errands.get_mut(number).map(|errand| errand.passage) {
            Some(Passage::Waiting) => self.end(number, Err(Refusal::Overloaded)),
            _ => self.hedge(number),
        }
    }

    /// Takes another path if the relay has shown nothing, and else turns to spare keepers.
    fn hedge(&mut self, number: u64) {
        let Some(mut errand) = self.errands.lend(number) else { return };
        let now = self.now.instant;
        let (expired, age) = (now >= errand.deadline, now - errand.started);
        let slow = errand.count(|keeper| keeper.state == State::Pending) > 0;
        let stuck = age >= STUCK * u32::from(errand.attempts);
        if slow && !expired && !stuck && !self.may_hedge(&mut errand) {
            self.wake_errand(number, &mut errand, age.clamp(RETRY_PAUSE, MAX_PAUSE) / 2);
            return self.errands.restore(number, errand);
        }
        if age >= MAX_PAUSE {
            self.stop_counting(&mut errand);
        }
        self.counters.hedges += u64::from(slow && !expired);
        // Several silent keepers point to a relay beyond the first, so that way is left too.
        if let Some(relay) = errand.half_way.take()
            && errand.in_slots(relay.slots).filter(|it| it.state == State::Pending).count() > 1
        {
            errand.shun(relay.link);
        }
        if let Some(relay) = errand.relay.take() {
            let strikes = relay.slots.count_ones() == 1 || is_past_blaming_relays(&errand);
            for keeper in
                errand.in_slots(relay.slots).filter(|keeper| keeper.state == State::Pending)
            {
                keeper.state = State::Idle;
                keeper.strikes = keeper.strikes.saturating_add(strikes.into());
            }
            errand.lost = relay.slots.count_ones() > 1;
            errand.shun(relay.link);
            self.suspect(&mut errand, relay);
            if let Some(link) = self.links.open.get_mut(&relay.link) {
                link.score.failed();
            }
        }
        for keeper in &mut errand.keepers {
            // Asking again over the same link would only queue behind the first request.
            let direct = keeper.id == self.id || self.links.ready_to(&keeper.id).is_some();
            if keeper.state == State::Pending {
                self.pace.miss(now, &keeper.id);
                keeper.state = if direct { State::Slow } else { State::Idle };
                keeper.strikes = keeper.strikes.saturating_add(1);
            }
        }
        let reason = errand.cause();
        self.errands.restore(number, errand);
        if expired { self.end(number, Err(reason)) } else { self.attempt(number) }
    }
}
