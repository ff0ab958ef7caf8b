//! The observer, which reads every log directly.

use std::collections::{BTreeMap, BTreeSet};

use base::{COPIES, Span, Stamp};
use membership::View;
use replica::Access;
use store::{Answer, Entry, Query};

use super::World;

/// The ready keepers of each span, under each view and size of group.
pub(super) type Views = BTreeMap<(Span, View, usize), Vec<usize>>;

impl World {
    /// What a running host's log holds.
    pub fn held(&mut self, host: usize) -> &BTreeSet<Entry> {
        self.reread |= self.life(host).held.is_none();
        let life = self.life(host);
        life.held.get_or_insert_with(|| {
            let sent = Stamp(0)..Stamp::MAX;
            let query = Query::List { span: Span::ALL, sent, after: None, limit: 1 << 30 };
            // The first attempt may be the one that finds damage.
            match life.log.query(&query).or_else(|_| life.log.query(&query)) {
                Ok(Answer::Entries { entries, more: false }) => {
                    entries.into_iter().map(|it| it.0).collect()
                }
                other => panic!("{other:?}"),
            }
        })
    }

    fn holds(&self, host: usize, entry: &Entry) -> bool {
        let held = self.hosts[host].life.as_ref().and_then(|life| life.held.as_ref());
        held.is_some_and(|held| held.contains(entry))
    }

    fn read_logs(&mut self) {
        self.running().into_iter().for_each(|host| _ = self.held(host));
    }

    fn unexpired(&self, first: usize) -> impl Iterator<Item = &Entry> {
        let oldest = self.now().wall - self.retention;
        self.acknowledged[first..].iter().filter(move |entry| entry.key.sent_at > oldest)
    }

    /// Fails if, under any view, enough keepers to answer a read all lack an acknowledged message.
    pub(super) fn check(&mut self) {
        self.read_logs();
        let reread = std::mem::take(&mut self.reread);
        let mut views = Views::new();
        for host in self.running() {
            let (id, directory) = (&self.hosts[host].id, &self.hosts[host].data.directory);
            for group in directory.groups_of(id) {
                if self.replica(host).admits(Access::Read, group.span.last, group.view).is_ok() {
                    let key = (group.span, group.view, group.keepers.len());
                    views.entry(key).or_default().push(host);
                }
            }
        }
        // What has passed stays true until other keepers are ready, or a log loses something.
        if reread || views != self.checked.0 {
            self.checked = (views.clone(), 0);
        }
        let first = std::mem::replace(&mut self.checked.1, self.acknowledged.len());
        for entry in self.unexpired(first) {
            let position = entry.topic.prefix();
            for ((_, view, size), ready) in
                views.iter().filter(|((span, ..), _)| span.contains(position))
            {
                let lacking = ready.iter().filter(|host| !self.holds(**host, entry));
                assert!(
                    lacking.count() < replica::majority(*size),
                    "seed {} at {:?}: a read from {ready:?} under {view:?} can miss {entry:?}",
                    self.seed,
                    self.instant,
                );
            }
        }
    }

    /// Whether every acknowledged message is on three of its running keepers.
    pub fn is_repaired(&mut self) -> bool {
        self.is_repaired_without(None)
    }

    pub fn is_repaired_without(&mut self, host: Option<usize>) -> bool {
        self.read_logs();
        let directory = self.directory();
        self.unexpired(0).all(|entry| {
            let keepers =
                directory.group(entry.topic.prefix()).keepers.iter().map(|id| self.index(id));
            keepers.filter(|keeper| Some(*keeper) != host && self.holds(*keeper, entry)).count()
                >= COPIES
        })
    }
}
