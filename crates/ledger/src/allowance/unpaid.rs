//! What neighbours may have this node send without paying for it.
//!
//! It never counts against the budget for work, so each family has a small budget for it instead.
//! Strangers share one, of which each key and each machine may use only a part.

use base::{Bucket, Instant, Map, NodeId, Rate};
use hashlink::LruCache;

use super::{Allowances, Holder, Payer};

/// A family may have this part of the traffic in the long run, and this part of a window's at once.
const STEADY: f64 = 16.0;
const AT_ONCE: f64 = 64.0;
/// However small the budget. Each covers the directory of a large network.
const LEAST_FOR_MEMBERS: Rate = Rate::new((64 << 10) as f64, (64 << 20) as f64);
const LEAST_FOR_STRANGERS: Rate = Rate::new((4 << 10) as f64, (8 << 20) as f64);
/// However large the budget, since no class puts this behind members' work. It is little even on a slow line.
const ONWARD_FOR_STRANGERS: Rate = Rate::new((64 << 10) as f64, (1 << 20) as f64);
/// The parts of the strangers' budget.
const OF_A_KEY: Rate = Rate::new(0.25, 0.75);
const OF_A_MACHINE: Rate = Rate::new(0.5, 0.875);
const MAX_PARTS: usize = 2048;

/// Where unpaid bytes go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Unpaid {
    /// To the asker: the directory, and the starts of streams.
    Back,
    /// To other neighbours, on its behalf.
    Onward,
}

#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Member(Payer),
    Stranger { key: NodeId, machine: u128 },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Purse {
    Family(Holder),
    Strangers(Unpaid),
    Machine(Unpaid, u128),
    Key(Unpaid, NodeId),
}

pub(super) struct Purses {
    /// Only founders make families, so there are few.
    whole: Map<Purse, Bucket>,
    parts: LruCache<Purse, Bucket>,
}

impl Default for Purses {
    fn default() -> Self {
        Self { whole: Map::default(), parts: LruCache::new(MAX_PARTS) }
    }
}

impl Purses {
    fn get(&self, purse: &Purse) -> Bucket {
        self.whole.get(purse).or_else(|| self.parts.peek(purse)).copied().unwrap_or_default()
    }

    fn set(&mut self, purse: Purse, bucket: Bucket) {
        match purse {
            Purse::Family(_) | Purse::Strangers(_) => self.whole.insert(purse, bucket),
            Purse::Machine(..) | Purse::Key(..) => self.parts.insert(purse, bucket),
        };
    }
}

impl Allowances {
    pub(crate) fn affords_unpaid(&self, now: Instant, asker: Asker, way: Unpaid) -> bool {
        self.purses(asker, way).all(|(purse, rate)| self.unpaid.get(&purse).left(now, rate) > 0.0)
    }

    /// Negative `bytes` are given back.
    pub(crate) fn on_unpaid(&mut self, now: Instant, asker: Asker, way: Unpaid, bytes: i64) {
        for (purse, rate) in self.purses(asker, way) {
            let mut bucket = self.unpaid.get(&purse);
            bucket.spend(now, rate, bytes as f64);
            self.unpaid.set(purse, bucket);
        }
    }

    /// All that must have something left, and that pay.
    fn purses(&self, asker: Asker, way: Unpaid) -> impl Iterator<Item = (Purse, Rate)> + use<> {
        let purses = match asker {
            Asker::Member(payer) => {
                let holder = match payer {
                    Payer::Operator(who) => Holder::Guests(who.family),
                    Payer::Through(_) => payer.holder(),
                };
                [Some((Purse::Family(holder), self.unpaid_rate(LEAST_FOR_MEMBERS))), None, None]
            }
            Asker::Stranger { key, machine } => {
                let all = match way {
                    Unpaid::Back => self.unpaid_rate(LEAST_FOR_STRANGERS),
                    Unpaid::Onward => ONWARD_FOR_STRANGERS,
                };
                let part =
                    |of: Rate| Rate::new(all.per_second * of.per_second, all.burst * of.burst);
                [
                    (Purse::Strangers(way), all),
                    (Purse::Machine(way, machine), part(OF_A_MACHINE)),
                    (Purse::Key(way, key), part(OF_A_KEY)),
                ]
                .map(Some)
            }
        };
        purses.into_iter().flatten()
    }

    fn unpaid_rate(&self, least: Rate) -> Rate {
        let steady = self.traffic as f64 / self.traffic_window.as_secs_f64() / STEADY;
        let at_once = self.traffic as f64 / AT_ONCE;
        Rate::new(steady.max(least.per_second), at_once.max(least.burst))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    /// Nothing tells them from as many honest strangers.
    #[test]
    #[should_panic(expected = "they use it up")]
    fn strangers_at_many_machines_leave_some_to_another() {
        let stranger =
            |number: u8| Asker::Stranger { key: NodeId([number; 32]), machine: number.into() };
        let (mut allowances, now) = (Allowances::new(&Config::default(), Instant(0)), Instant(0));
        for taker in (1..=8).map(stranger) {
            while allowances.affords_unpaid(now, taker, Unpaid::Onward) {
                allowances.on_unpaid(now, taker, Unpaid::Onward, 10_000);
            }
        }
        assert!(allowances.affords_unpaid(now, stranger(0), Unpaid::Onward), "they use it up");
    }

    #[test]
    fn strangers_that_take_all_they_may_leave_some_to_another_key_and_another_machine() {
        let stranger = |key, machine| Asker::Stranger { key: NodeId([key; 32]), machine };
        for way in [Unpaid::Back, Unpaid::Onward] {
            // The takers' keys, which are all at one machine, and the other's machine.
            for (keys, machine) in [(1, 1), (200, 2)] {
                let mut allowances = Allowances::new(&Config::default(), Instant(0));
                for now in (0..100).map(|second| Instant(second * 1_000_000)) {
                    for taker in (1..=keys).map(|key| stranger(key, 1)) {
                        while allowances.affords_unpaid(now, taker, way) {
                            allowances.on_unpaid(now, taker, way, 10_000);
                        }
                    }
                    assert!(allowances.affords_unpaid(now, stranger(0, machine), way));
                }
            }
        }
    }
}
