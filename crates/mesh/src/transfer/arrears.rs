//! What an honest node does when a neighbour holds it for not signing, or for not serving.
//!
//! Only this node knows whether it cannot or will not. If it cannot, it stops asking. So the
//! neighbour may blame a peer that goes on.

use std::time::Duration;

use base::{Instant, Party, Refusal};

/// One request goes this often even so, in case two nodes each wait for the other to serve.
const RETRY: Duration = ledger::LULL.saturating_add(Duration::from_secs(10));

/// A new hold has so many round trips to end, since an honest signature takes two and a packet may be
/// lost. That covers only so many requests, or a busy cheat would hear of its debt too late.
const GRACE_TRIPS: u32 = 4;
const GRACE_REQUESTS: u8 = 128;

/// Work or a signature that left so long before a request may not have counted yet. A failing peer
/// must pass four rounds, and a signature can wait behind later requests.
const LATELY: Duration = Duration::from_secs(5);

/// How we stand with one neighbour, by its word and by our own knowledge.
#[derive(Default)]
pub struct Arrears {
    unsigned: bool,
    /// It said that we do not serve, and is not to be asked before then.
    unserved: Option<Instant>,
    failed_its_last: bool,
    /// We refused that for the neighbour's own standing, which is no excuse.
    by_choice: bool,
    /// When we last served it, and last sent it our part of a checkpoint.
    served_at: Instant,
    pub signed_at: Instant,
    /// When the grace of its present hold ends, and the requests that it may yet refuse within that.
    grace: Option<(Instant, u8)>,
}

impl Arrears {
    /// Takes in the neighbour's refusal of what was `asked` then, and returns what it means for the
    /// work itself. A hold is a refusal for quota only if we neither do what it is for, nor know why not.
    pub fn on_refused(
        &mut self,
        (now, asked): (Instant, Instant),
        reason: Refusal,
        saving: bool,
    ) -> Refusal {
        let cause = match reason {
            Refusal::NotSigning => {
                self.unsigned = true;
                let is_unread = asked - self.signed_at < LATELY;
                saving.then_some(reason).or(is_unread.then_some(Refusal::Unsettled))
            }
            Refusal::NotServing => {
                self.unserved = Some(now + RETRY);
                let has_tried = self.failed_its_last || asked - self.served_at < LATELY;
                (has_tried && !self.by_choice).then_some(reason)
            }
            other => return other,
        };
        cause.unwrap_or(Refusal::OverQuota)
    }

    /// It holds a request that was `asked` then. Whether the signature or the work that it waits for
    /// may just be on its way.
    pub fn is_in_grace(&mut self, now: Instant, asked: Instant) -> bool {
        let new = (now + GRACE_TRIPS * (now - asked), GRACE_REQUESTS);
        let (ends, requests) = self.grace.get_or_insert(new);
        *requests = requests.saturating_sub(1);
        now < *ends && *requests > 0
    }

    pub fn on_proof(&mut self) {
        (self.unsigned, self.unserved, self.grace) = (false, None, None);
    }

    /// We have finished a request of the neighbour's, or refused it.
    pub fn on_answered(&mut self, now: Instant, served: bool) {
        if served {
            self.served_at = now;
        }
        (self.failed_its_last, self.by_choice) = (!served, false);
        self.unserved = self.unserved.filter(|_| !served);
    }

    /// We have not admitted a request of the neighbour's.
    pub fn on_turned_down(&mut self, reason: Refusal) {
        (self.failed_its_last, self.by_choice) = (true, reason.party() == Party::Asker);
    }

    /// Whether we have served it since then, which it cannot have known when it answered a request of that time.
    pub fn has_served_since(&self, asked: Instant) -> bool {
        self.served_at > asked
    }

    /// Whether we have stopped asking only because each of us holds the other.
    pub fn is_standoff(&self) -> bool {
        self.unserved.is_some() && self.by_choice
    }

    /// Whether to send it a request. While we are `saving`, a signature may be waiting for our disk.
    pub fn may_ask(&mut self, now: Instant, saving: impl Fn() -> bool) -> Result<(), Refusal> {
        match &mut self.unserved {
            _ if self.unsigned && saving() => return Err(Refusal::NotSigning),
            Some(until) if self.failed_its_last && now < *until => return Err(Refusal::NotServing),
            Some(until) if self.failed_its_last => *until = now + RETRY,
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holding_a_neighbour_is_no_excuse_for_not_serving_it() {
        let heard = [Refusal::Overloaded, Refusal::NotSigning].map(|ours| {
            let mut arrears = Arrears::default();
            arrears.on_turned_down(ours);
            (
                arrears.on_refused(Default::default(), Refusal::NotServing, false),
                arrears.is_standoff(),
            )
        });
        assert_eq!(heard, [(Refusal::NotServing, false), (Refusal::OverQuota, true)]);
    }
}
