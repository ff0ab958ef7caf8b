//! Forgiving debt. Allowances bound what is taken, so by default all of it is forgiven. An operator
//! may cap the rate, which is then shared.

use std::collections::BTreeMap;

use base::{Bucket, Instant, OperatorId, Rate};

use crate::share::fair_level;
use crate::{AccountId, Admission, Config};

/// A trusted peer's case for a gift.
pub(crate) struct Claim {
    pub account: AccountId,
    pub admission: Admission,
    /// Whether it has ever done what we asked.
    pub served: bool,
    /// Units that it has worked for us, and that we have given it, in all.
    pub worked: u64,
    pub given: u64,
    /// Failed attempts and excused stale work.
    pub losses: u64,
    pub debt: u64,
}

impl Claim {
    /// What it would get from a budget without end.
    pub fn due(&self) -> u64 {
        match self.admission {
            Admission::Member { .. } if self.served => self.losses + self.debt,
            Admission::Member { .. } => self.losses,
            Admission::Stranger => {
                (self.losses + self.debt).min(self.worked.saturating_sub(self.given))
            }
        }
    }

    /// All strangers together count as one operator.
    fn operator(&self) -> Option<OperatorId> {
        match self.admission {
            Admission::Member { operator } => Some(operator),
            Admission::Stranger => None,
        }
    }
}

pub(crate) struct Gift {
    rate: Rate,
    budget: Bucket,
}

impl Gift {
    pub fn new(config: &Config) -> Self {
        let rate = Rate::new(config.gift as f64, config.most_gift() as f64);
        Self { rate, budget: Bucket::default() }
    }

    /// What a claim gets without waiting for [`Gift::share`]. It comes from the top half of the
    /// budget, which fills only while every claim is met.
    pub fn advance(&mut self, now: Instant, claim: &Claim) -> u64 {
        let spare = self.budget.left(now, self.rate) - self.rate.burst / 2.0;
        let units = claim.due().min(spare as u64);
        self.budget.spend(now, self.rate, units as f64);
        units
    }

    /// Shares out the budget: among operators by the root of their proven work, so that more work
    /// earns more but crowds nobody out, and evenly among one operator's nodes.
    pub fn share(&mut self, now: Instant, claims: &[Claim]) -> Vec<(AccountId, u64)> {
        let mut operators = BTreeMap::<_, Vec<&Claim>>::new();
        for claim in claims {
            operators.entry(claim.operator()).or_default().push(claim);
        }
        let demand_and_weight = |claims: &Vec<&Claim>| {
            let due: f64 = claims.iter().map(|claim| claim.due() as f64).sum();
            let worked: f64 = claims.iter().map(|claim| claim.worked as f64).sum();
            (due, 1.0 + worked.sqrt().floor())
        };
        let level =
            fair_level(self.budget.left(now, self.rate), operators.values().map(demand_and_weight));
        let mut gifts = Vec::with_capacity(claims.len());
        for claims in operators.values() {
            let budget = level * demand_and_weight(claims).1;
            let most = fair_level(budget, claims.iter().map(|claim| (claim.due() as f64, 1.0)));
            gifts.extend(claims.iter().map(|claim| (claim.account, claim.due().min(most as u64))));
        }
        self.budget.spend(now, self.rate, gifts.iter().map(|&(_, units)| units as f64).sum());
        gifts
    }
}
