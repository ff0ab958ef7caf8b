//! The names that an account has had, which still mention it in the messages of their time.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::record::is_name;
use crate::{MAX_POSITION, Position};

/// Past this many, the one that ended first goes.
const MAX_FORMER_NAMES: usize = 8;

/// Each with the positions in which it counts. Those are close to times, and so mean the same on any node.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerNames(BTreeMap<String, Range<Position>>);

impl FormerNames {
    pub fn iter(&self) -> impl Iterator<Item = (&str, Range<Position>)> {
        self.0.iter().map(|(name, positions)| (&**name, positions.clone()))
    }

    /// A name that was held twice counts in between too.
    pub fn add(&mut self, name: &str, Range { start, end }: Range<Position>) {
        let end = end.min(Position(MAX_POSITION));
        if !is_name(name) || start >= end {
            return;
        }
        let known = self.0.entry(name.into()).or_insert(start..end);
        *known = known.start.min(start)..known.end.max(end);
        if self.0.len() > MAX_FORMER_NAMES {
            let (first, _) = self.0.iter().min_by_key(|(_, it)| it.end).expect("it is full");
            self.0.remove(&first.clone());
        }
    }

    /// Returns whether that has changed anything. `other` may come from anybody who has the account's key.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let before = self.clone();
        other.iter().for_each(|(name, positions)| self.add(name, positions));
        *self != before
    }
}
