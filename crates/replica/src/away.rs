//! Disks that may hold a publish which no keeper has.
//!
//! A try that all keepers lack is void, and is sent again as another message. It would show twice if
//! it came back on such a disk: that of a former keeper which nobody has merged from, or one that a
//! store had before, since a disk that is a moment old looks like a current one.

use std::time::Duration;

use base::{Instant, Map, NodeId, Span};
use serde::{Deserialize, Serialize};

use crate::clock::HORIZON;

/// A try can be retried for ten minutes, and a store that is cut off writes on until its horizon.
pub(crate) const MATTERS_FOR: Duration = Duration::from_secs(600).saturating_add(HORIZON);
/// A source that names so many may know of more.
pub(crate) const MAX_TOLD: usize = 16;
/// Beyond this we take none on another store's word.
const MAX_LISTED: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Whose {
    /// The disk of the life that this [process](crate::lives::Life::process) began.
    Life(NodeId, u64),
    /// Any other that the store may have run on.
    Other(NodeId),
}

/// With what it kept, and for how much longer it matters.
pub(crate) type Listed = (Whose, Span, Duration);
/// The same within one span.
pub(crate) type Told = Vec<(Whose, Duration)>;

#[derive(Debug, Default)]
pub(crate) struct Away(Vec<(Whose, Span, Instant)>);

impl Away {
    /// The time between two processes does not count, since no clock is sure of it.
    pub fn resume(now: Instant, saved: Vec<Listed>) -> Self {
        Self(saved.into_iter().map(|(disk, span, left)| (disk, span, now + left)).collect())
    }

    pub fn add(&mut self, now: Instant, (disk, span, left): Listed) {
        let until = now + left.min(MATTERS_FOR);
        self.0.retain(|it| it.2 > if (it.0, it.1) == (disk, span) { until } else { now });
        self.0.push((disk, span, until));
    }

    /// We have all that `disk` holds of `span`, and take over those that its store has `told` of.
    pub fn on_merged(&mut self, now: Instant, disk: Whose, span: Span, told: &Told) {
        if told.len() < MAX_TOLD && self.all(now).count() + told.len() <= MAX_LISTED {
            self.remove(disk, span);
            let others = told.iter().filter(|it| it.0 != disk);
            others.for_each(|&(other, left)| self.add(now, (other, span, left)));
        }
    }

    pub fn remove(&mut self, disk: Whose, span: Span) {
        self.0.retain(|it| it.0 != disk || !span.covers(&it.1));
    }

    pub fn all(&self, now: Instant) -> impl Iterator<Item = Listed> {
        let current = self.0.iter().filter(move |it| it.2 > now);
        current.map(move |&(disk, span, until)| (disk, span, until - now))
    }

    /// Each that has kept any of `span`, once.
    pub fn in_span(&self, now: Instant, span: Span) -> Map<Whose, Duration> {
        let mut disks = Map::<_, Duration>::default();
        for (disk, _, left) in self.all(now).filter(|it| it.1.overlaps(&span)) {
            let longest = disks.entry(disk).or_default();
            *longest = left.max(*longest);
        }
        disks
    }
}
