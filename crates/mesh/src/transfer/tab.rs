//! What a neighbour's request uses of this node's disk and traffic, and whose allowance pays.
//!
//! Anybody can name an origin, and add keepers with locks of its own making. So an origin that is not
//! the neighbour pays only for what our own store has done behind its lock. The neighbour pays for
//! what we pass on.

use std::collections::VecDeque;
use std::time::Duration;

use base::{COPIES, Instant, Lineage, Map, Refusal, Stamp, TopicId, codec};
use ledger::{AccountId, Ledger, Payer, Unpaid, Usage};
use store::{Added, Direction};

use super::Wrote;
use crate::wire::frame::{Question, Work};

/// About what a record takes on disk beside itself, and a frame on the wire beside its records.
const RECORD_OVERHEAD: u64 = 64;
const FRAME_OVERHEAD: u64 = 160;
/// What a request to one keeper takes beside its work.
const ENVELOPE: u64 = 40;
/// What the price of relaying a read covers.
const PRICED_READ: u64 = 1024;
/// How long a record's payer is remembered, and for how many. Keepers know within 15 s who else took it.
const RECENT: Duration = Duration::from_secs(60);
const MAX_RECENT: usize = 1 << 14;
/// Reading on from so recent a place stands in for live messages that were missed.
const LATELY: Duration = Duration::from_secs(3600);

/// Whether `work` reads on from where a stream or a cursor lately stood. An operator's allowance of
/// history is spread over all stores, so at one of thousands it is less than a busy topic's gap.
pub fn is_catching_up(work: &Work, wall: Stamp) -> bool {
    let Work::Read(read) = work else { return false };
    let Question::Scan { direction: Direction::Newer, from, late, .. } = &read.question else {
        return false;
    };
    wall - late.as_ref().map_or(from.sent_at, |it| it.marks.newest()) < LATELY
}

/// About what one request for `work` takes on the wire.
pub fn wire_bytes(work: &Work) -> u64 {
    let records = if let Work::Store(bundle) = work { bundle.bytes() as u64 } else { 0 };
    (FRAME_OVERHEAD + records).max(ENVELOPE + codec::encoded_len(work) as u64)
}

pub struct Tab {
    /// Whose work it is said to be.
    pub payer: Payer,
    neighbour: Lineage,
    first_hand: bool,
    /// Our store's answer is charged as live messages are.
    is_catching_up: bool,
    /// What is passed on is charged at the end. The disk is charged by its [`Write`].
    expected: Usage,
    /// The bytes that have been passed on, to spares too, and those of them that a proof pays for.
    passed: u64,
    priced: u64,
}

impl Tab {
    /// `kept`: this node is one of the keepers asked. `others` are the rest.
    pub fn new(
        (payer, neighbour): (Payer, Lineage),
        first_hand: bool,
        (work, is_catching_up): (&Work, bool),
        (kept, others): (bool, usize),
    ) -> Self {
        let (disk, answers) = match work {
            _ if !kept => (0, 0),
            // Only fellows may write pointers, and a full store needs them most.
            Work::Store(bundle) if bundle.iter().all(|it| it.topic().is_contents()) => (0, 0),
            Work::Store(bundle) => {
                (bundle.bytes() as u64 + RECORD_OVERHEAD * bundle.len() as u64, 0)
            }
            Work::Read(_) => (0, FRAME_OVERHEAD),
        };
        let expected = Usage { disk, answers, links: others as u64 * wire_bytes(work) };
        Self { payer, neighbour, first_hand, is_catching_up, expected, passed: 0, priced: 0 }
    }

    /// Whether all who may have to pay can.
    pub fn check(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        account: AccountId,
        writes: &Writes,
    ) -> Result<(), Refusal> {
        if self.expected.links > 0 {
            self.check_unpaid(now, ledger, account)?;
        }
        let disk = writes.with_those_under_way(self.payer, self.expected.disk);
        ledger.allows(
            now,
            account,
            self.payer,
            self.as_charged(Usage { disk, ..self.expected }),
        )?;
        let links = Usage { links: self.expected.links, ..Usage::default() };
        match self.first_hand {
            true => Ok(()),
            false => ledger.allowances_mut().check(now, Payer::Through(self.neighbour), links),
        }
    }

    /// The same before it is passed on, if that is to a spare.
    pub fn check_passing(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        account: AccountId,
    ) -> Result<(), Refusal> {
        if self.passed < self.expected.links {
            Ok(())
        } else {
            self.check_unpaid(now, ledger, account)
        }
    }

    fn check_unpaid(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        account: AccountId,
    ) -> Result<(), Refusal> {
        let granted =
            !self.is_a_strangers() || ledger.grants_unpaid(now, account, Unpaid::Onward, false);
        granted.then_some(()).ok_or(Refusal::RelayBusy)
    }

    /// The same for the disk alone, once our store is asked as a spare.
    pub fn check_disk(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        writes: &Writes,
    ) -> Result<(), Refusal> {
        let disk = writes.with_those_under_way(self.payer, self.expected.disk);
        ledger.allowances_mut().check(now, self.payer, Usage { disk, ..Usage::default() })
    }

    pub fn write(&self) -> Option<Write> {
        let (payer, bytes) = (self.payer, self.expected.disk);
        (bytes > 0).then_some(Write { payer, bytes })
    }

    /// A keeper, which may be our `own` store, has done its part and answers with `body` bytes.
    pub fn on_proof(&self, now: Instant, ledger: &mut Ledger, own: bool, body: usize) {
        let (body, none) = (body as u64, Usage::default());
        let (payer, usage) = match own {
            true => (self.payer, Usage { answers: self.expected.answers + body, ..none }),
            false => (self.payer_of_links(), Usage { links: body, ..none }),
        };
        ledger.allowances_mut().charge(now, payer, self.as_charged(usage));
    }

    fn as_charged(&self, usage: Usage) -> Usage {
        match self.is_catching_up {
            true => Usage { answers: 0, links: usage.links + usage.answers, ..usage },
            false => usage,
        }
    }

    pub fn on_passed(
        &mut self,
        now: Instant,
        ledger: &mut Ledger,
        account: AccountId,
        work: &Work,
    ) {
        let bytes = wire_bytes(work);
        self.passed += bytes;
        self.priced += if work.is_read() { bytes.min(PRICED_READ) } else { bytes };
        if self.is_a_strangers() {
            ledger.on_unpaid(now, account, Unpaid::Onward, bytes as i64);
        }
    }

    pub fn close(&self, now: Instant, ledger: &mut Ledger, account: AccountId, proven: bool) {
        if proven && !self.first_hand {
            ledger.on_passed_on(now, account, self.payer);
        }
        if proven && self.is_a_strangers() && self.priced > 0 {
            ledger.on_unpaid(now, account, Unpaid::Onward, -(self.priced as i64));
        }
        let usage = Usage { links: self.expected.links.max(self.passed), ..Usage::default() };
        ledger.allowances_mut().charge(now, self.payer_of_links(), usage);
    }

    /// Strangers share their allowance, so it holds none of them back. What is passed on for one
    /// counts as unpaid too, until a proof has it pay.
    fn is_a_strangers(&self) -> bool {
        self.neighbour == Payer::STRANGERS
    }

    fn payer_of_links(&self) -> Payer {
        if self.first_hand { self.payer } else { Payer::Through(self.neighbour) }
    }
}

impl Wrote {
    /// The bytes that it has added to our disk, if any.
    pub(super) fn disk(&self) -> Option<u64> {
        match self.added {
            Added::Record => Some(self.bytes as u64 + RECORD_OVERHEAD),
            Added::Arrival => Some(RECORD_OVERHEAD),
            Added::Nothing => None,
        }
    }
}

/// A neighbour's records on their way to our disk. They get there whatever becomes of its link.
pub struct Write {
    payer: Payer,
    bytes: u64,
}

#[derive(Default)]
pub struct Writes {
    /// The bytes of each payer's that are under way.
    open: Map<Payer, u64>,
    /// The latest records, in order of arrival, each with who has paid for how many bytes.
    recent: VecDeque<(Stamp, Payer, u64)>,
}

impl Writes {
    /// The store has kept one record. Returns a topic that should go on in chapters of some size.
    pub fn charge(
        &mut self,
        now: Instant,
        ledger: &mut Ledger,
        &Write { payer, .. }: &Write,
        wrote: Wrote,
    ) -> Option<(TopicId, u64)> {
        let disk = wrote.disk()?;
        while self.recent.len() == MAX_RECENT
            || self.recent.front().is_some_and(|it| wrote.arrived - it.0 > RECENT)
        {
            self.recent.pop_front();
        }
        self.recent.push_back((wrote.arrived, payer, disk));
        let allowances = ledger.allowances_mut();
        allowances.charge(now, payer, Usage { disk, ..Usage::default() });
        allowances.on_stored(now, payer, [(wrote.topic, disk)])
    }

    /// Charges our part of what repair adds to so many `copies`.
    pub fn charge_for_repair(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        arrived: Stamp,
        copies: usize,
    ) {
        if let Ok(at) = self.recent.binary_search_by_key(&arrived, |it| it.0) {
            let (_, payer, paid) = self.recent[at];
            let disk = paid * COPIES as u64 / copies as u64 - paid;
            ledger.allowances_mut().charge(now, payer, Usage { disk, ..Usage::default() });
        }
    }

    pub fn begin(&mut self, write: &Write) {
        *self.open.entry(write.payer).or_default() += write.bytes;
    }

    pub fn end(&mut self, write: &Write) {
        self.open[&write.payer] -= write.bytes;
        if self.open[&write.payer] == 0 {
            self.open.swap_remove(&write.payer);
        }
    }

    fn with_those_under_way(&self, payer: Payer, bytes: u64) -> u64 {
        bytes + self.open.get(&payer).filter(|_| bytes > 0).unwrap_or(&0)
    }
}
