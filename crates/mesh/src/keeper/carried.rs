//! Messages that were too late for their chapter, and are [carried](Bundle::carried) to their home.
//!
//! History shows them already, so a full home takes a few in the room that it keeps for copies. Like a
//! copy, one that is held already does not arrive anew.

use base::{Now, Rate, Refusal};

use super::{Host, Keeper};
use crate::api::MAX_AHEAD;
use crate::wire::bundle::Bundle;

impl Keeper {
    /// The bytes that it takes so while it is full, and those that it carries for other origins.
    /// Anybody can make a message late, so over a retention each is under 1% of its disk.
    pub fn carrying_rate(&self) -> Rate {
        let daily = (self.condition.max_bytes / 4096).max(128 << 10) as f64;
        Rate::new(daily / (24.0 * 3600.0), daily)
    }

    pub(super) fn admit_carried(
        &mut self,
        now: Now,
        host: &impl Host,
        bundle: &Bundle,
    ) -> Result<(), Refusal> {
        let [record] = &bundle[..] else { return Err(Refusal::Invalid) };
        let (topic, is_own) = (record.topic(), bundle.sender() == record.origin());
        let may_carry = is_own && bundle.date().is_none() || host.is_store(&bundle.sender());
        if topic.is_chapter() || topic.is_contents() || !may_carry {
            return Err(Refusal::Invalid);
        }
        if !is_own && record.sent_at() > now.wall + MAX_AHEAD {
            return Err(Refusal::BadClock);
        }
        let is_full = self.condition.full || self.condition.crowding == Some(topic);
        let (rate, bytes) = (self.carrying_rate(), record.bytes().len() as f64);
        if is_full && !self.carried.take(now.instant, rate, bytes) {
            return Err(Refusal::Full);
        }
        Ok(())
    }
}
