//! Budgets and allowances as an operator sees them.

use base::{COPIES, Instant, Lineage, Map, OperatorId, Refusal};
use serde::{Deserialize, Serialize};

use super::rule::{Kind, Room};
use super::{Allowances, Holder, Leftover, NOTICE, Payer, SLACK};
use crate::Standing;

/// Whether somebody is being refused for taking too much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limited {
    #[default]
    Ok,
    Throttled,
    CutOff,
}

impl From<Refusal> for Limited {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Throttled | Refusal::NearAllowance => Self::Throttled,
            Refusal::OverQuota | Refusal::OverAllowance => Self::CutOff,
            _ => Self::Ok,
        }
    }
}

impl From<Standing> for Limited {
    fn from(standing: Standing) -> Self {
        match standing {
            Standing::Throttled => Self::Throttled,
            Standing::CutOff => Self::CutOff,
            _ => Self::Ok,
        }
    }
}

/// What this node has to give, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budgets {
    /// `None` on a node that does not store.
    pub disk: Option<Spent>,
    /// For work in the last six days, which have a fifth of the month's.
    pub traffic: Spent,
    /// All else that was sent in those days: repair, the directory, handshakes and acknowledgements.
    #[serde(default)]
    pub upkeep_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    pub budget: u64,
    pub used: u64,
}

/// One operator's part of a budget. The limit falls as the budget fills.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Use {
    pub used: u64,
    pub limit: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorReport {
    pub id: OperatorId,
    /// What its nodes call it, if one of them is a neighbour. Nobody has checked it.
    pub name: Option<String>,
    /// Whether it runs this node.
    pub own: bool,
    pub stores: u32,
    pub standing: Limited,
    /// Units of work on this node's links to its nodes, before forgiveness.
    pub took: u64,
    pub gave: u64,
    pub disk: Use,
    /// Of the two kinds of traffic, the limit is what is used and what is left of the tighter one.
    pub traffic: Use,
    /// Requests refused since it last reached a limit.
    pub refused_total: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operators {
    pub budgets: Budgets,
    /// Heaviest first.
    pub operators: Vec<OperatorReport>,
}

/// An estimate of the bytes that an operator can publish and read in 30 days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub store_bytes: u64,
    pub read_bytes: u64,
    /// Each of them grants only its own part of that.
    #[serde(default)]
    pub stores: u32,
}

impl Allowances {
    pub fn budgets(&self, now: Instant) -> Budgets {
        let (budget, used) = self.disk;
        let traffic = self.used(now, Holder::Node, Kind::Links);
        Budgets {
            disk: (budget > 0).then_some(Spent { budget, used }),
            traffic: Spent { budget: self.traffic, used: traffic },
            upkeep_bytes: self.used(now, Holder::Upkeep, Kind::Links),
        }
    }

    /// What `own` can expect of the network, if others are half used, have this `monthly_traffic`
    /// and give to nobody else but its host's other guests, who have `left` it so much.
    pub fn estimate(
        &self,
        own: Lineage,
        monthly_traffic: u64,
        left: Leftover,
    ) -> Option<Allowance> {
        let stores = self.stakes.stores();
        let share = self.stakes.of_operator(&own.operator).share;
        let family_share = Payer::Operator(own).host().map(|it| self.stakes.of_family(&it).share);
        let reach = |kind, capacity: u64| {
            let room = Room::new(kind, stores, capacity, capacity / 2, 0);
            let each =
                room.reach(share, family_share, family_share.map_or(1.0, |_| left.part(kind)));
            each.saturating_mul(stores as u64)
        };
        (self.enforced && stores > 0).then(|| Allowance {
            store_bytes: reach(Kind::Disk, self.stakes.usable_bytes()) / stores.min(COPIES) as u64,
            read_bytes: reach(Kind::Answers, monthly_traffic),
            stores: stores as u32,
        })
    }

    /// The bytes that this node's own users have stored here.
    pub(crate) fn own_disk(&self, now: Instant) -> u64 {
        self.used(now, Holder::Node, Kind::Disk)
    }

    /// How many families of operators run stores.
    pub(crate) fn families(&self) -> usize {
        self.stakes.families()
    }

    /// How `who` stands with this node, and how often it has been refused.
    pub(crate) fn standing(&self, now: Instant, who: Lineage) -> (Limited, u64) {
        let mut standing = (Limited::Ok, 0);
        for kind in Kind::ALL {
            let holder = Holder::Operator(who.operator);
            let Some(notice) = self.notices.get(&(holder, kind)) else { continue };
            let limit = self.limit(now, Payer::Operator(who), kind, &self.room(now, kind));
            // A notice ends only when a request finds room, and the refused one may have been large.
            let lifted = self.used(now, holder, kind) + notice.bytes <= limit - limit / SLACK;
            let state = match () {
                () if lifted => Limited::Ok,
                () if now - notice.since < NOTICE => Limited::Throttled,
                () => Limited::CutOff,
            };
            standing = (standing.0.max(state), standing.1 + notice.refused);
        }
        standing
    }

    /// Every operator that has a meter here, or is among `known`, without what accounts know of it.
    pub(crate) fn reports(
        &self,
        now: Instant,
        known: impl Iterator<Item = Lineage>,
    ) -> Map<OperatorId, OperatorReport> {
        let metered = self.meters.keys().filter_map(|key| match key.0 {
            Holder::Operator(operator) => Some(Lineage { operator, family: operator }),
            _ => None,
        });
        let noticed = self.notices.values().filter_map(|notice| match notice.payer {
            Payer::Operator(who) => Some(who),
            Payer::Through(_) => None,
        });
        let all: Map<_, _> =
            metered.chain(noticed).chain(known).map(|it| (it.operator, it)).collect();
        let rooms = Kind::ALL.map(|kind| self.room(now, kind));
        let report = |who: Lineage| {
            let [disk, answers, links] = Kind::ALL.map(|kind| Use {
                used: self.used(now, Holder::Operator(who.operator), kind),
                limit: self.limit(now, Payer::Operator(who), kind, &rooms[kind as usize]),
            });
            let left = |it: Use| it.limit.saturating_sub(it.used);
            let left = if self.disk.0 > 0 { left(answers).min(left(links)) } else { left(links) };
            let used = answers.used + links.used;
            let (standing, refused_total) = self.standing(now, who);
            OperatorReport {
                id: who.operator,
                name: None,
                own: false,
                stores: self.stakes.of_operator(&who.operator).stores,
                standing,
                took: 0,
                gave: 0,
                disk,
                traffic: Use { used, limit: used + left.min(rooms[Kind::Links as usize].free()) },
                refused_total,
            }
        };
        all.into_iter().map(|(id, who)| (id, report(who))).collect()
    }
}
