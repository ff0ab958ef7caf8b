//! What a host's other guests have left of one guest's gift. Only a keeper sees that, so it tells the guest.

use base::{Instant, Lineage, OperatorId};
use serde::{Deserialize, Serialize};

use super::rule::Kind;
use super::{Allowances, Payer};

/// A change is news once it is one part in this many.
const NEWS: u8 = 8;

/// Of the gift that a guest would have alone, in 255ths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftover {
    disk: u8,
    answers: u8,
}

impl Leftover {
    pub const ALL: Self = Self { disk: u8::MAX, answers: u8::MAX };

    /// What a guest can count on, if stores of these families have `said` so.
    pub(crate) fn usable(said: &[(OperatorId, Self)]) -> Self {
        let usable = |part: fn(Self) -> u8| {
            let parts = said.iter().map(|it| (it.0, part(it.1).into()));
            base::usable_of(parts.collect()).map_or(u8::MAX, |it| it as u8)
        };
        Self { disk: usable(|it| it.disk), answers: usable(|it| it.answers) }
    }

    pub(crate) fn is_news(self, told: Self) -> bool {
        let is_news = |new: u8, old: u8| new.abs_diff(old) > old / NEWS;
        is_news(self.disk, told.disk)
            || is_news(self.answers, told.answers)
            || self == Self::ALL && told != self
    }

    pub(super) fn part(self, kind: Kind) -> f64 {
        f64::from(if kind == Kind::Disk { self.disk } else { self.answers }) / f64::from(u8::MAX)
    }
}

impl Allowances {
    /// Whether any guest could have less than all of its gift here.
    pub(crate) fn limits_guests(&self) -> bool {
        self.enforced && self.disk.0 > 0
    }

    /// It is all, for an operator that is no guest.
    pub fn leftover(&self, now: Instant, who: Lineage) -> Leftover {
        let payer = Payer::Operator(who);
        let Some(host) = payer.host() else {
            return Leftover::ALL;
        };
        let part = |kind| {
            let (room, share) = (self.room(now, kind), self.share_of_family(host));
            let to_others = self.given_to_other_guests(now, payer, kind, &room);
            match room.gift_to_a_guest(share, 0) {
                0 => u8::MAX,
                alone => {
                    let part = room.gift_to_a_guest(share, to_others) as f64 / alone as f64;
                    (part * f64::from(u8::MAX)) as u8
                }
            }
        };
        Leftover { disk: part(Kind::Disk), answers: part(Kind::Answers) }
    }
}
