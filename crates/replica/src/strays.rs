//! Publishes that a spare took in a home's place. It names them to the homes, which fetch what they
//! lack. So the homes agree again within seconds, and need not ask while nothing goes astray.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, NodeId};
use store::Entry;

use crate::context::Context;
use crate::memory::Memory;
use crate::note::{Body, MAX_ENTRIES, Role};

/// How long a spare gathers them. Most that were only slow have reached their homes by then.
pub(crate) const GATHER: Duration = Duration::from_secs(3);
/// A home that is offered more than this compares everything instead.
const MAX_OFFERED: usize = 16 * MAX_ENTRIES;

/// Those that we have taken, and since when.
#[derive(Debug, Default)]
pub(crate) struct Taken(Vec<Entry>, Instant);

impl Taken {
    pub fn add(&mut self, cx: &mut Context, memory: &Memory, entry: Entry) {
        if self.0.is_empty() {
            self.1 = cx.now.instant;
        }
        self.0.push(entry);
        self.advance(cx, memory);
    }

    pub fn advance(&mut self, cx: &mut Context, memory: &Memory) {
        if self.0.is_empty() || (self.0.len() < MAX_ENTRIES && cx.now.instant - self.1 < GATHER) {
            return;
        }
        let (epoch, entries) = (memory.epoch, std::mem::take(&mut self.0));
        for &id in &memory.keepers {
            if matches!(cx.fellows.role(&id, &epoch), Some(Role::Home | Role::Repairing)) {
                cx.port.send(id, Body::Strays { epoch, entries: entries.clone() });
            }
        }
    }
}

/// Those that spares have named to us, each with one that holds it.
#[derive(Debug, Default)]
pub(crate) struct Offered(pub BTreeMap<Entry, NodeId>);

impl Offered {
    /// Returns whether there was room for them.
    pub fn add(&mut self, holder: NodeId, entries: Vec<Entry>) -> bool {
        let fits = self.0.len() + entries.len() <= MAX_OFFERED;
        self.0.extend(entries.into_iter().filter(|_| fits).map(|entry| (entry, holder)));
        fits
    }
}
