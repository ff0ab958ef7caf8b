//! What a node may do only because something is late: ask again, ask another, move or dial.
//!
//! Such work mends a dead path, and only adds to a full one. So it is earned by work that gets done:
//! there is plenty when one node fails, and little when all are slow. See `journal/lateness-makes-no-work.md`.

use std::time::Duration;

use crate::{Instant, Rate};

/// Tokens above the floor fade in about this time, so that they follow the work of late.
const MEMORY: Duration = Duration::from_secs(2);
/// A family may have taken so many times what is left: three quarters of all, if it is alone.
const SHARE: f64 = 3.0;
/// A family that has taken less is forgotten.
const TRIFLE: f64 = 0.1;

/// Tokens, of which each pays for one piece of extra work. It starts with those of its floor.
/// `F` names a family of operators.
#[derive(Clone, Debug)]
pub struct Budget<F> {
    floor: Rate,
    per_work: f64,
    tokens: f64,
    at: Instant,
    /// What was spent on each family's account, and has not come back.
    taken: Vec<(F, f64)>,
    /// The tokens that have come in since `taken` was last lowered by them.
    income: f64,
}

impl<F: PartialEq> Budget<F> {
    /// An idle node gets the `floor`, and each piece of completed work earns `per_work` more.
    pub const fn new(floor: Rate, per_work: f64) -> Self {
        Self {
            floor,
            per_work,
            tokens: floor.burst,
            at: Instant(0),
            taken: Vec::new(),
            income: 0.0,
        }
    }

    /// So many pieces of `work` have been completed.
    pub fn earn(&mut self, now: Instant, work: f64) {
        self.refund(now, work * self.per_work);
    }

    /// Gives back tokens whose work has cost nobody anything.
    pub fn refund(&mut self, now: Instant, tokens: f64) {
        self.advance(now);
        self.tokens += tokens;
        self.income += tokens;
    }

    /// Takes a token for work that a peer of `family` is the cause of, if that family's share has one.
    /// A share is a multiple of what is left, so no one family can take the last.
    pub fn spend(&mut self, now: Instant, family: F) -> bool {
        self.advance(now);
        if self.tokens < 1.0 {
            return false;
        }
        self.settle(1.0);
        match self.taken.iter_mut().find(|it| it.0 == family) {
            Some((_, taken)) if *taken >= SHARE * self.tokens => return false,
            Some((_, taken)) => *taken += 1.0,
            None => self.taken.push((family, 1.0)),
        }
        self.tokens -= 1.0;
        true
    }

    /// Takes a token whatever the shares, at a node that has no other family to keep any for.
    pub fn spend_unshared(&mut self, now: Instant) -> bool {
        self.advance(now);
        let allowed = self.tokens >= 1.0;
        self.tokens -= f64::from(allowed);
        allowed
    }

    fn advance(&mut self, now: Instant) {
        let (elapsed, above) = (now - self.at, self.tokens - self.floor.burst);
        self.at = self.at.max(now);
        let gained = self.floor.per_second * elapsed.as_secs_f64();
        if above <= 0.0 {
            self.tokens += gained.min(-above);
        } else if !elapsed.is_zero() {
            let left = self.floor.burst + above * (-elapsed.div_duration_f64(MEMORY)).exp();
            self.settle(left / self.tokens);
            self.tokens = left;
        }
        self.income += gained;
    }

    /// Sets the income against what the families have taken, and keeps this `part` of the rest.
    fn settle(&mut self, part: f64) {
        let total: f64 = self.taken.iter().map(|it| it.1).sum();
        let owed = total - std::mem::take(&mut self.income);
        self.taken.retain_mut(|(_, taken)| {
            *taken *= part * owed / total;
            *taken >= TRIFLE
        });
    }
}

/// Pauses that double with each try in vain.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff(u8);

impl Backoff {
    /// Counts a try, and returns the pause before the next.
    pub fn next(&mut self, first: Duration, longest: Duration) -> Duration {
        let pause = first.saturating_mul(1 << self.0);
        self.0 += u8::from(pause < longest && self.0 < 31);
        pause.min(longest)
    }

    /// A try has succeeded. That halves the pause, since one success does not show that the trouble is over.
    pub fn ease(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn budget() -> Budget<u8> {
        Budget::new(Rate::new(1.0, 12.0), 0.1)
    }

    /// All that the family can spend at that second.
    fn drain(budget: &mut Budget<u8>, second: u32, family: u8) -> usize {
        let now = Instant(0) + second * SECOND;
        (0..).take_while(|_| budget.spend(now, family)).count()
    }

    #[test]
    fn all_families_together_get_no_more_than_the_floor_of_an_idle_node() {
        let mut budget = budget();
        let mut all = |second| (0..50).map(|it| drain(&mut budget, second, it)).sum::<usize>();
        assert_eq!([all(0), all(0), all(3), all(1000)], [12, 0, 3, 12]);
    }

    #[test]
    fn a_family_that_takes_all_it_can_leaves_tokens_for_another() {
        let mut budget = budget();
        assert_eq!(drain(&mut budget, 0, 1), 9);
        assert_eq!((1..=100).map(|second| drain(&mut budget, second, 1)).sum::<usize>(), 100);
        assert_eq!(drain(&mut budget, 100, 2), 3);
    }

    #[test]
    fn completed_work_earns_tokens_that_fade_and_leave_no_debt() {
        let mut busy = budget();
        busy.earn(Instant(0), 4000.0);
        assert_eq!(drain(&mut busy.clone(), 100, 1), 9);
        assert_eq!([0, 100].map(|second| drain(&mut busy, second, 1)), [309, 9]);
    }

    #[test]
    fn pauses_double_up_to_the_longest_and_a_success_only_halves_them() {
        let mut backoff = Backoff::default();
        let pauses = [(); 6].map(|()| backoff.next(SECOND, 8 * SECOND).as_secs());
        assert_eq!(pauses, [1, 2, 4, 8, 8, 8]);
        backoff.ease();
        assert_eq!(backoff.next(SECOND, 8 * SECOND), 4 * SECOND);
    }
}
