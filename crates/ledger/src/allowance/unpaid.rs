//! What neighbours may ask for without paying: the directory, and the starts of streams.
//!
//! It never counts against the budget for work, so each family has a small budget for it instead.

use base::{Bucket, Instant, Map, Rate};

use super::{Allowances, Holder, Payer};

/// A family may have this part of the traffic in the long run, and this part of a window's at once.
const STEADY: f64 = 16.0;
const AT_ONCE: f64 = 64.0;
/// However small the budget. Each covers the directory of a large network.
const LEAST_FOR_MEMBERS: Rate = Rate::new((64 << 10) as f64, (64 << 20) as f64);
const LEAST_FOR_STRANGERS: Rate = Rate::new((4 << 10) as f64, (8 << 20) as f64);

/// Only founders make families, so there are few.
pub(super) type Unpaid = Map<Holder, Bucket>;

impl Allowances {
    pub(crate) fn affords_unpaid(&self, now: Instant, payer: Payer) -> bool {
        let (holder, rate) = self.unpaid_terms(payer);
        self.unpaid.get(&holder).is_none_or(|bucket| bucket.left(now, rate) > 0.0)
    }

    pub(crate) fn on_unpaid(&mut self, now: Instant, payer: Payer, bytes: u64) {
        let (holder, rate) = self.unpaid_terms(payer);
        self.unpaid.entry(holder).or_default().spend(now, rate, bytes as f64);
    }

    fn unpaid_terms(&self, payer: Payer) -> (Holder, Rate) {
        let (holder, who) = match payer {
            Payer::Operator(who) if who == Payer::STRANGERS => (payer.holder(), who),
            Payer::Operator(who) => (Holder::Guests(who.family), who),
            Payer::Through(who) => (payer.holder(), who),
        };
        let least = if who == Payer::STRANGERS { LEAST_FOR_STRANGERS } else { LEAST_FOR_MEMBERS };
        let steady = self.traffic as f64 / self.traffic_window.as_secs_f64() / STEADY;
        let at_once = self.traffic as f64 / AT_ONCE;
        (holder, Rate::new(steady.max(least.per_second), at_once.max(least.burst)))
    }
}
