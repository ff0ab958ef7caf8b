//! A departed store's last word: that it has handed everything over, and may be switched off.
//!
//! Some fellow may remember a group with that store which nobody was ever ready in. Without this
//! record it could not tell the store from one that is cut off with messages, and would wait for it.

use std::time::Duration;

use base::{Instant, NodeId};

use super::Gossip;
use crate::heirs::Will;
use crate::record::{Farewell, Key};
use crate::{Credential, Directory, Heirs, Record};

/// The time that neighbours get to fetch it. One that nobody has fetched costs no safety.
const SPREADING: Duration = Duration::from_secs(2);

impl Gossip {
    /// Call once this store keeps nothing. Does nothing unless it has left or been revoked.
    pub fn bid_farewell(&mut self, now: Instant, credential: &Credential, heirs: &[Heirs]) {
        if let Some(incarnation) = self.due_farewell(credential) {
            let (id, credential, will) = (self.id(), credential.clone(), Will::new(heirs));
            let farewell = Farewell { id, credential, incarnation, will };
            self.spreading_until = now + SPREADING;
            self.originate(
                now,
                Record::farewell(&self.charter.network(), &self.identity, farewell),
            );
        }
    }

    /// Whether a store that keeps nothing should still run for that.
    pub fn owes_farewell(&self, now: Instant, credential: &Credential) -> bool {
        now < self.spreading_until || self.due_farewell(credential).is_some()
    }

    /// The incarnation that it would name.
    fn due_farewell(&self, credential: &Credential) -> Option<u32> {
        let (id, seat) = (self.id(), credential.seat());
        let seated = self.table.listing(seat)?;
        // A successor has taken the next incarnation.
        let incarnation = seated.incarnation.saturating_sub((seated.id != id).into());
        let held = self.table.get(&Key::Farewell(seat)).and_then(Record::as_farewell);
        ((self.left || self.directory.is_revoked(credential))
            && held.is_none_or(|it| it.incarnation < incarnation))
        .then_some(incarnation)
    }

    /// Whether `record` is the first farewell of a store as it is listed. A revoked one may say that much.
    pub(super) fn is_first_farewell(&self, record: &Record) -> bool {
        record.as_farewell().is_some_and(|it| {
            let listed = self.directory.ever_listed(&it.id);
            listed.is_some_and(|store| store.incarnation == it.incarnation)
                && listed.is_some_and(|store| store.seat() == it.credential.seat())
                && !self.directory.has_handed_over(&it.id)
        })
    }
}

impl Directory {
    /// Whether `id` has departed, and has since said that it keeps nothing.
    pub fn has_handed_over(&self, id: &NodeId) -> bool {
        self.farewell_of(id).is_some()
    }

    /// The groups that such a store says it has handed over to.
    pub fn heirs_of(&self, id: &NodeId) -> Vec<Heirs> {
        self.farewell_of(id).into_iter().flat_map(|it| it.will.heirs()).collect()
    }

    fn farewell_of(&self, id: &NodeId) -> Option<&Farewell> {
        let Some(store) = self.ever_listed(id) else {
            return self.table().records().filter_map(Record::as_farewell).find(|it| it.id == *id);
        };
        let farewell = self.table().get(&Key::Farewell(store.seat())).and_then(Record::as_farewell);
        farewell.filter(|it| !store.live && (it.id, it.incarnation) == (*id, store.incarnation))
    }
}
