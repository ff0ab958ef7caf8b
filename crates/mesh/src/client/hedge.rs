//! What an errand does when a keeper or a path refuses, or is slow.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Evidence;

use crate::client::errand::{Errand, Obstacle, Passage, Purpose, Relay, State};
use crate::client::{Context, Errands};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::{Failed, Owner, Unanswered, blames_keeper, slots_of};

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

impl Errands {
    pub fn take_refusal(
        &mut self,
        cx: &mut Context,
        number: u64,
        via: LinkId,
        Failed { slots, reason, believed }: Failed,
    ) {
        let Some(mut errand) = self.table.lend(number) else { return };
        if believed {
            errand.bar(slots, reason);
        }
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
        let speaker = cx.net.links.get(via).map(|link| link.peer);
        let (mut hearsay, strikes) = (false, alone || direct || is_past_blaming_relays(&errand));
        let (ours, is_read) = (reason.is_for_allowance(), errand.work.is_read());
        for keeper in errand.in_slots(slots).filter(|keeper| keeper.state != State::Out) {
            // One relay's word does not rule a keeper out.
            let sure = keeper.denied || speaker.is_none_or(|peer| peer == keeper.id);
            (keeper.denied, hearsay) = (keeper.denied || lasting, hearsay || lasting && !sure);
            keeper.state = if lasting && sure { State::Out } else { State::Idle };
            keeper.strikes = keeper.strikes.saturating_add(strikes.into());
            if ours && sure {
                self.bars.on_refused(cx.net.now, (&keeper.id).into(), is_read, reason);
            } else if keeper_at_fault && !ours {
                cx.transfer.doubt(cx.net.now, &keeper.id);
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
            if let Some(relay) = errand.relay.take_if(|relay| relay.link == via).filter(|_| !ours) {
                let flat = reason == Refusal::Unreachable;
                let failure = if flat { Evidence::Refused } else { Evidence::Busy };
                self.suspect(cx, &mut errand, Relay { failure, ..relay });
            }
        }
        if reason == Refusal::StaleView
            && let Some(link) = cx.net.links.get(via)
        {
            self.stale.push(link.peer);
        }
        errand.rebuffs +=
            u8::from(!blames_keeper(reason)) << u8::from(self.is_strained(cx.net.now));
        // The best relay is tried first, so if that one has long cut us off, the rest have too.
        let spent = cx.transfer.always_fails(via);
        errand.rebuffs += 2 * u8::from(reason == Refusal::OverQuota && !direct && spent);
        // Having run out of ways to try says less than what the ways that we tried said.
        let told = errand.rebuffs > 0 || errand.reason.is_for_allowance();
        if ours {
            errand.exceed(reason);
        } else if !reason.is_for_debt() && (reason != Refusal::Unreachable || !told) {
            errand.reason = reason;
        }
        let (hopeless, quick, reason) =
            (errand.is_hopeless(), errand.attempts < QUICK_ATTEMPTS, errand.cause());
        if !hopeless && !quick {
            let pause =
                (RETRY_PAUSE * u32::from(errand.attempts - QUICK_ATTEMPTS + 1)).min(MAX_PAUSE);
            if cx.net.now + pause < errand.wake {
                self.wake_errand(cx, number, &mut errand, pause);
            }
        }
        self.table.restore(number, errand);
        if hopeless {
            self.end(cx, number, Err(reason));
        } else if quick {
            self.attempt(cx, number);
        }
    }

    /// Waits a little for a keeper that we are backing off from, and then gives up. Asking the
    /// others meanwhile would make them store what is likely to be refused.
    pub fn hold_back(
        &mut self,
        cx: &mut Context,
        number: u64,
        mut errand: Box<Errand>,
        reason: Refusal,
    ) {
        (errand.rebuffs, errand.reason) = (errand.rebuffs + 2, reason);
        let (hopeless, reason) = (errand.is_hopeless(), errand.cause());
        self.wake_errand(cx, number, &mut errand, RETRY_PAUSE);
        self.table.restore(number, errand);
        if hopeless {
            self.end(cx, number, Err(reason));
        }
    }

    /// Sends work that waits on a stalled link another way, if it is still wanted.
    pub fn on_stranded(&mut self, cx: &mut Context, link: LinkId, ask: Unanswered) {
        let Owner::Errand { number, view } = ask.owner else { return };
        let Some(mut errand) = self.table.lend(number) else { return };
        let keepers = errand.keepers.iter().enumerate();
        let pending = keepers.filter(|(_, keeper)| keeper.state == State::Pending);
        let slots = slots_of(&ask.legs) & pending.fold(0, |slots, (rank, _)| slots | 1 << rank);
        let relayed = ask.relayed.is_some();
        if slots != 0
            && errand.view == view
            && !matches!(errand.purpose, Purpose::Probe(_))
            && self.may_hedge(cx, &mut errand)
        {
            let relay = cx.transfer.go_round(&mut cx.net, link, ask, slots);
            if relayed {
                errand.relay = relay.map(Relay::new);
                let wait = self.pace.hedge_after(&errand.work, cx.net.links.cell());
                self.wake_errand(cx, number, &mut errand, wait);
            }
        }
        self.table.restore(number, errand);
    }

    /// Remembers a relay that proved nothing, if it could have finished the work alone.
    fn suspect(&self, cx: &Context, errand: &mut Errand, relay: Relay) {
        let position = errand.work.topic().prefix();
        let last_hop =
            cx.net.links.get(relay.link).is_some_and(|link| link.cell.distance(position) == 0);
        if last_hop && relay.slots.count_ones() > 1 {
            errand.suspect.get_or_insert((relay, cx.net.now));
        }
    }

    /// Whether the timer of errand `number` is still the one set for `at`.
    pub fn errand_wakes_at(&mut self, number: u64, at: Instant) -> bool {
        self.table.get_mut(number).is_some_and(|errand| errand.wake == at)
    }

    pub fn on_errand_timer(&mut self, cx: &mut Context, number: u64) {
        match self.table.get_mut(number).map(|errand| errand.passage) {
            Some(Passage::Waiting) => self.end(cx, number, Err(Refusal::Overloaded)),
            _ => self.hedge(cx, number),
        }
    }

    /// Takes another path if the relay has shown nothing, and else turns to spare keepers.
    fn hedge(&mut self, cx: &mut Context, number: u64) {
        let Some(mut errand) = self.table.lend(number) else { return };
        let now = cx.net.now;
        let (expired, age) = (now >= errand.deadline, now - errand.started);
        let slow = errand.count(|keeper| keeper.state == State::Pending) > 0;
        let stuck = age >= STUCK * u32::from(errand.attempts);
        if slow && !expired && !stuck && !self.may_hedge(cx, &mut errand) {
            self.wake_errand(cx, number, &mut errand, age.clamp(RETRY_PAUSE, MAX_PAUSE) / 2);
            return self.table.restore(number, errand);
        }
        if age >= MAX_PAUSE {
            self.stop_counting(&mut errand);
        }
        cx.net.counters.hedges += u64::from(slow && !expired);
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
            self.suspect(cx, &mut errand, relay);
            cx.transfer.note_failure(cx.net.links, relay.link);
        }
        for keeper in &mut errand.keepers {
            // Asking again over the same link would only queue behind the first request.
            let direct = keeper.id == self.id || cx.net.links.ready_to(&keeper.id).is_some();
            if keeper.state == State::Pending {
                cx.transfer.miss(now, &keeper.id);
                keeper.state = if direct { State::Slow } else { State::Idle };
                keeper.strikes = keeper.strikes.saturating_add(1);
            }
        }
        let reason = errand.cause();
        self.table.restore(number, errand);
        if expired { self.end(cx, number, Err(reason)) } else { self.attempt(cx, number) }
    }
}
