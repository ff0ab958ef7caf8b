//! The rule of forgiveness: one node-wide budget, shared by operator.

use std::collections::BTreeMap;

use base::{Instant, OperatorId};

use crate::bucket::Bucket;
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
    rate: f64,
    depth: f64,
    budget: Bucket,
}

impl Gift {
    pub fn new(now: Instant, config: &Config) -> Self {
        let (rate, depth) = (config.gift as f64, config.most_gift() as f64);
        Self { rate, depth, budget: Bucket::new(now, depth) }
    }

    /// What a claim gets without waiting for [`Gift::share`]. It comes from the top half of the
    /// budget, which fills only while every claim is met.
    pub fn advance(&mut self, now: Instant, claim: &Claim) -> u64 {
        self.budget.refill(now, self.rate, self.depth);
        let units = claim.due().min((self.budget.tokens - self.depth / 2.0) as u64);
        self.budget.tokens -= units as f64;
        units
    }

    /// Shares out the budget: among operators by the root of their proven work, so that more work
    /// earns more but crowds nobody out, and evenly among one operator's nodes.
    pub fn share(&mut self, now: Instant, claims: &[Claim]) -> Vec<(AccountId, u64)> {
        self.budget.refill(now, self.rate, self.depth);
        let mut operators = BTreeMap::<_, Vec<&Claim>>::new();
        for claim in claims {
            operators.entry(claim.operator()).or_default().push(claim);
        }
        let demand_and_weight = |claims: &Vec<&Claim>| {
            let due: f64 = claims.iter().map(|claim| claim.due() as f64).sum();
            let worked: f64 = claims.iter().map(|claim| claim.worked as f64).sum();
            (due, 1.0 + worked.sqrt().floor())
        };
        let level = fair_level(self.budget.tokens, operators.values().map(demand_and_weight));
        let mut gifts = Vec::with_capacity(claims.len());
        for claims in operators.values() {
            let budget = level * demand_and_weight(claims).1;
            let most = fair_level(budget, claims.iter().map(|claim| (claim.due() as f64, 1.0)));
            gifts.extend(claims.iter().map(|claim| (claim.account, claim.due().min(most as u64))));
        }
        self.budget.tokens -= gifts.iter().map(|&(_, units)| units as f64).sum::<f64>();
        gifts
    }
}
