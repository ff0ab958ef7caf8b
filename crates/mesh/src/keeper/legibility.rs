//! Noticing a log that takes writes, and cannot be read. Its fellows could never catch up from it.

use std::collections::BTreeMap;

use store::Query;

/// About 30 s, by when whoever asked has turned elsewhere. As for a stall, a pause does not count.
const MAX_TICKS: u64 = 60;

#[derive(Default)]
pub struct Legibility {
    ticks: u64,
    /// The replica's queries that are with the disk, by their tickets, and when each was first made.
    open: BTreeMap<u64, (Query, u64)>,
    /// The oldest that has failed, which is made again until it succeeds.
    failed: Option<(Query, u64)>,
}

impl Legibility {
    pub fn now(&self) -> u64 {
        self.ticks
    }

    pub fn on_asked(&mut self, ticket: u64, query: Query, since: u64) {
        self.open.insert(ticket, (query, since));
    }

    pub fn on_answered(&mut self, ticket: u64, has_failed: bool) {
        let failed = self.open.remove(&ticket).filter(|_| has_failed);
        self.failed = self.failed.take().into_iter().chain(failed).min_by_key(|it| it.1);
    }

    /// Returns a query to make again, and when it was first made.
    pub fn tick(&mut self) -> Option<(Query, u64)> {
        self.ticks += 1;
        self.failed.take()
    }

    pub fn is_lost(&self) -> bool {
        self.open.values().chain(&self.failed).any(|it| self.ticks - it.1 >= MAX_TICKS)
    }
}
