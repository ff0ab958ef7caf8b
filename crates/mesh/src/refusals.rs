//! Every refusal that leaves the core, counted by its cause.

use std::collections::BTreeMap;

use base::{Map, Refusal};
use heck::ToSnakeCase;
use serde::{Serialize, Serializer};

use crate::wire::frame::Frame;

#[derive(Clone, Debug, Default)]
pub struct Refusals {
    /// To this node's users.
    pub publishes: Causes,
    pub pages: Causes,
    /// To neighbours, of their requests and their streams.
    pub sent: Causes,
}

#[derive(Clone, Debug, Default)]
pub struct Causes(Map<Refusal, u64>);

impl Causes {
    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn of(&self, cause: Refusal) -> u64 {
        self.0.get(&cause).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, cause: Refusal) {
        *self.0.entry(cause).or_default() += 1;
    }
}

impl Refusals {
    pub(crate) fn on_sent(&mut self, frame: &Frame) {
        match frame {
            Frame::Refused { reason, .. } | Frame::Ended { reason, .. } => self.sent.add(*reason),
            Frame::Gossip(note) if matches!(**note, membership::Note::Busy { .. }) => {
                self.sent.add(Refusal::RelayBusy)
            }
            _ => {}
        }
    }
}

/// A counter for each total, and one such as `pages_refused_as_overloaded` for each cause that has occurred.
impl Serialize for Refusals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { publishes, pages, sent } = self;
        let mut counters = BTreeMap::new();
        for (name, causes) in
            [("publishes_refused", publishes), ("pages_refused", pages), ("refusals_sent", sent)]
        {
            counters.insert(name.to_owned(), causes.total());
            for (cause, &count) in &causes.0 {
                counters
                    .insert(format!("{name}_as_{}", format!("{cause:?}").to_snake_case()), count);
            }
        }
        counters.serialize(serializer)
    }
}
