//! What a neighbour's request uses of this node's disk and traffic, and whose allowance pays.
//!
//! Only a proof shows that a relayed request came from the origin that it names. So work that proves
//! nothing is charged to the neighbour.

use base::{Instant, TopicId};
use ledger::{AccountId, Ledger, Payer, Usage};

use crate::wire::frame::Work;

/// About what a record takes on disk beside itself, and a frame on the wire beside its records.
const RECORD_OVERHEAD: u64 = 64;
const FRAME_OVERHEAD: u64 = 160;

pub struct Tab {
    pub payer: Payer,
    first_hand: bool,
    /// The disk is charged in advance, and what is passed on at the end.
    pub expected: Usage,
}

impl Tab {
    /// `kept`: this node is one of the keepers asked. `others` are the rest.
    pub fn new(payer: Payer, first_hand: bool, work: &Work, kept: bool, others: usize) -> Self {
        let (disk, answers, bytes) = match work {
            Work::Store(bundle) => {
                let bytes = bundle.bytes() as u64;
                // Only fellows may write pointers, and a full store needs them most.
                let is_free = bundle.iter().all(|it| it.topic().is_contents());
                (if is_free { 0 } else { bytes + RECORD_OVERHEAD * bundle.len() as u64 }, 0, bytes)
            }
            Work::Read(_) => (0, FRAME_OVERHEAD, 0),
        };
        let (disk, answers) = if kept { (disk, answers) } else { (0, 0) };
        let links = others as u64 * (bytes + FRAME_OVERHEAD);
        Self { payer, first_hand, expected: Usage { disk, answers, links } }
    }

    pub fn open(&self, now: Instant, ledger: &mut Ledger) {
        let usage = Usage { disk: self.expected.disk, ..Usage::default() };
        ledger.allowances_mut().charge(now, self.payer, usage);
    }

    /// A keeper, which may be our `own` store, has done its part and answers with `body` bytes.
    pub fn on_proof(&mut self, now: Instant, ledger: &mut Ledger, own: bool, body: usize) {
        let usage = if own {
            self.expected.disk = 0;
            Usage { answers: self.expected.answers + body as u64, ..Usage::default() }
        } else {
            Usage { links: body as u64, ..Usage::default() }
        };
        ledger.allowances_mut().charge(now, self.payer, usage);
    }

    /// A topic of `work`, which our own store has kept, that should go on in chapters of some size.
    pub fn outgrown(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        work: &Work,
    ) -> Option<(TopicId, u64)> {
        let Work::Store(bundle) = work else { return None };
        let records =
            bundle.iter().map(|it| (it.topic(), it.bytes().len() as u64 + RECORD_OVERHEAD));
        ledger.allowances_mut().on_stored(now, self.payer, records)
    }

    pub fn close(&self, now: Instant, ledger: &mut Ledger, account: AccountId, proven: bool) {
        let neighbour = ledger.lineage(account);
        if proven && !self.first_hand {
            ledger.on_passed_on(now, account, self.payer);
        }
        let Usage { disk, links, .. } = self.expected;
        if disk > 0 {
            ledger.allowances_mut().refund_disk(now, self.payer, disk);
        }
        let payer = if proven || self.first_hand { self.payer } else { Payer::Through(neighbour) };
        ledger.allowances_mut().charge(now, payer, Usage { links, ..Usage::default() });
    }
}
