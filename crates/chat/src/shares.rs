//! One thread serves all rooms, so an account's long reads may take only a share of its time.

use std::collections::HashMap;
use std::time::Duration;

use base::Instant;
use client::{Code, Refusal};
use rooms::AccountId;

/// The user's rate bounds the reads that are shorter.
const FREE: Duration = Duration::from_millis(5);
/// An account may take this much at once, and then one part in [`SHARES`].
const BURST: Duration = Duration::from_secs(2);
const SHARES: u32 = 8;

/// When each account will have paid for what it has taken.
#[derive(Default)]
pub struct Shares(HashMap<AccountId, Instant>);

impl Shares {
    pub fn check(&self, account: AccountId, now: Instant) -> Result<(), Refusal> {
        let is_spent = self.0.get(&account).is_some_and(|paid_at| *paid_at > now + BURST * SHARES);
        let problem = "your reads have taken their share of the node's time; retry shortly";
        if is_spent { Err(Refusal::new(Code::Throttled, problem)) } else { Ok(()) }
    }

    pub fn charge(&mut self, account: AccountId, start: Instant, taken: Duration) {
        if taken > FREE {
            self.0.retain(|_, paid_at| *paid_at > start);
            let paid_at = self.0.entry(account).or_insert(start);
            *paid_at = *paid_at + (taken - FREE) * SHARES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_that_reads_without_end_gets_its_share_and_holds_up_no_other() {
        let [greedy, other] = [1, 2].map(|it| AccountId(base::NodeId([it; 32])));
        let (mut shares, start, step) = (Shares::default(), Instant(0), 20 * FREE);
        let mut served = 0;
        for now in (0..1000).map(|it| start + it * step) {
            if shares.check(greedy, now).is_ok() {
                shares.charge(greedy, now, step);
                served += 1;
            }
            assert!(shares.check(other, now).is_ok());
        }
        assert!((140..160).contains(&served), "{served}");
    }
}
