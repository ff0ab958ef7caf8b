//! What a publish has cost, should it fail.

use base::Refusal;

use crate::transfer::{Failed, Over};

#[derive(Default)]
pub struct Traces {
    sent: bool,
    proven: bool,
    /// The outcomes of an attempt are awaited.
    is_under_way: bool,
    /// The slots of the keepers that were asked, and have neither proven nor refused it.
    unanswered: u8,
    /// A way to some keeper has broken, perhaps behind the request.
    is_broken_off: bool,
}

impl Traces {
    pub fn on_attempt(&mut self) {
        self.is_under_way = true;
    }

    pub fn on_proven(&mut self) {
        self.proven = true;
    }

    pub fn on_failed(&mut self, failed: Failed) {
        match failed.reason {
            Refusal::Unreachable | Refusal::Relinking => self.is_broken_off = true,
            _ => self.unanswered &= !failed.slots,
        }
    }

    pub fn on_over(&mut self, over: Over) {
        self.is_under_way = false;
        self.sent |= over.sent;
        self.unanswered |= over.late;
    }

    pub fn may_be_kept(&self) -> bool {
        self.proven || self.awaits_answers()
    }

    pub fn awaits_answers(&self) -> bool {
        self.is_under_way || self.unanswered != 0
    }

    pub fn may_have_arrived(&self) -> bool {
        self.may_be_kept() || self.sent && self.is_broken_off
    }

    pub fn has_cost(&self) -> bool {
        self.sent || self.may_be_kept()
    }
}
