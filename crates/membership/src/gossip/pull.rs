//! Both sides of a pull: `Compare`, `Offer`, then `Want` and `Records` until nothing is missing.
//! A newcomer to a large network first fetches its stores in packs.
//!
//! Signatures are checked only on records that answer a `Want` and are news, and the first bad
//! one ends the pull. So a peer can waste the check of one note, and must then wait.

use std::ops::Range;
use std::time::Duration;

use base::{Instant, NodeId, Rate};

use super::note::{BATCH, MAX_OFFER};
use super::pack::WORTH_PACKING;
use super::{Gossip, Note, Pack, Peer, ROUND, ROUNDS};
use crate::record::{Body, Key, RecordId};
use crate::{Abilities, Record};

/// `Want` notes in flight.
const WINDOW: usize = 16;
/// The time for a pull that brings no news. It grows with the peer's strikes, for slow links.
const PATIENCE: Duration = Duration::from_millis(1500);
/// Each new record buys this much more, up to [`MAX_PATIENCE`] from now.
const TIME_PER_RECORD: Duration = Duration::from_millis(50);
const MAX_PATIENCE: Duration = Duration::from_secs(6);
/// After this long, a pull gives way to whatever waits for it. What it has brought is kept.
const TURN: Duration = Duration::from_secs(6);
/// A peer rests for [`ROUND`] after a pull, doubled for each strike up to this many.
const MAX_STRIKES: u8 = 6;
/// `Want`s that a peer is answered: about 1 MB/s, after a burst of 20,000 records.
const SERVING: Rate = Rate::new(40.0, 320.0);
/// A `Compare` counts as so many.
const COMPARE_COST: f64 = 8.0;

pub struct Pull {
    pub peer: NodeId,
    began: Instant,
    deadline: Instant,
    /// The first bucket of the `Compare` that awaits its offer.
    comparing: Option<u8>,
    /// The first bucket that is yet to be compared.
    rest: Option<u8>,
    /// Offered, and not yet asked for.
    missing: Vec<RecordId>,
    /// The same for stores in packs.
    stores: Range<u32>,
    in_flight: usize,
}

impl Gossip {
    pub(super) fn is_pulling(&self, peer: NodeId, pull: u32) -> bool {
        pull == self.pulls && self.pull.as_ref().is_some_and(|pull| pull.peer == peer)
    }

    pub(super) fn pull_is_over(&self, now: Instant) -> bool {
        let Some(pull) = &self.pull else { return false };
        let waits =
            |(peer, it): (&NodeId, &Peer)| *peer != pull.peer && it.ahead && it.rests_until <= now;
        pull.deadline <= now
            || now - pull.began > TURN && (self.originated || self.peers.iter().any(waits))
    }

    /// Picks the neighbour that has failed least, and among those the one that has rested longest.
    pub(super) fn start_pull(&mut self, now: Instant) {
        self.behind = self.peers.values().any(|state| state.ahead);
        let ready =
            self.peers.iter_mut().filter(|(_, state)| state.ahead && state.rests_until <= now);
        let Some((&peer, state)) =
            ready.min_by_key(|(_, state)| (state.strikes, state.rests_until))
        else {
            return;
        };
        if !self.pulling.take(now, ROUNDS, 1.0) {
            return;
        }
        state.ahead = false;
        let deadline = now + MAX_PATIENCE.min(PATIENCE * (1 + u32::from(state.strikes)));
        let missing = Vec::new();
        let pull = Pull {
            peer,
            began: now,
            deadline,
            comparing: None,
            rest: Some(0),
            missing,
            stores: 0..0,
            in_flight: 0,
        };
        self.pull = Some(Box::new(pull));
        self.pulls = self.pulls.wrapping_add(1);
        self.continue_pull(now);
    }

    pub(super) fn on_offer(&mut self, now: Instant, mut ids: Vec<RecordId>, rest: Option<u8>) {
        let Some(pull) = &mut self.pull else { return };
        let Some(first) = pull.comparing.take() else { return self.fail_pull(now) };
        if ids.len() > MAX_OFFER || rest.is_some_and(|rest| rest <= first) {
            return self.fail_pull(now);
        }
        ids.retain(|id| self.table.find(id).is_none());
        (pull.missing, pull.rest) = (ids, rest);
        self.continue_pull(now);
    }

    pub(super) fn on_stores(&mut self, now: Instant, count: u32) {
        let Some(pull) = &mut self.pull else { return };
        let Some(first) = pull.comparing.take() else { return self.fail_pull(now) };
        (pull.stores, pull.rest) = (0..count, Some(first));
        self.continue_pull(now);
    }

    pub(super) fn on_records(&mut self, now: Instant, records: Vec<Record>, most: usize) {
        let Some(pull) = &self.pull else { return };
        if pull.in_flight == 0 || records.len() > most {
            return self.fail_pull(now);
        }
        let (peer, charter, directory) = (pull.peer, self.charter.clone(), self.directory.clone());
        let verifier = directory.verifier(&charter);
        let is_large =
            pull.missing.len() + pull.stores.len() + pull.in_flight * BATCH >= WORTH_PACKING;
        let mut news = 0;
        let records = records.into_iter().filter_map(|record| self.admissible(peer, record));
        let records: Vec<_> = records.filter(|record| self.table.is_news(record)).collect();
        Record::prepare(&records, &verifier);
        for record in records {
            if !self.table.is_news(&record) {
                continue;
            }
            if record.check(&verifier).is_err() {
                self.peers[&peer].strikes = MAX_STRIKES;
                return self.fail_pull(now);
            }
            self.partial |= directory.is_empty();
            self.packing |= self.partial && is_large;
            // An operator may be told that a revocation is on disk, so it never waits.
            let can_wait = self.packing && record.credential().is_some();
            if can_wait && self.table.in_place_of(&record).is_none() {
                self.unpublished |= self.table.insert(record);
            } else {
                self.accept_in_turn(now, record);
            }
            news += 1;
        }
        let Some(pull) = &mut self.pull else { return };
        pull.in_flight -= 1;
        pull.deadline = (pull.deadline + TIME_PER_RECORD * news).min(now + MAX_PATIENCE);
        self.continue_pull(now);
    }

    /// As much of `record` as is taken from `peer`. What the revoked have signed is taken only from a
    /// store in good standing. That store had it before it knew, and all nodes must end with the same set.
    fn admissible(&self, peer: NodeId, record: Record) -> Option<Record> {
        if self.directory.live_store(&peer).is_some() {
            return Some(record);
        }
        if let Body::Revocations(seat, all) = record.body() {
            let standing = all.iter().filter(|it| !self.directory.has_revoked_signer_of(it));
            let standing: Vec<_> = standing.cloned().collect();
            let is_void = standing.is_empty() && !all.is_empty();
            return (!is_void).then(|| Record::new(Body::Revocations(*seat, standing)));
        }
        let is_void = match record.body() {
            Body::SerialsRevoked(it) => self.directory.has_revoked_signer_of(it),
            _ => record.credential().is_some_and(|it| self.directory.is_revoked(it)),
        };
        (!is_void || self.is_first_farewell(&record)).then_some(record)
    }

    fn continue_pull(&mut self, now: Instant) {
        let Some(mut pull) = self.pull.take() else { return };
        while pull.in_flight < WINDOW && !pull.missing.is_empty() {
            let ids = pull.missing.split_off(pull.missing.len().saturating_sub(BATCH));
            pull.in_flight += 1;
            self.send(pull.peer, Note::Want { pull: self.pulls, ids });
        }
        while pull.in_flight < WINDOW && !pull.stores.is_empty() {
            let first = pull.stores.start;
            pull.stores.start = first.saturating_add(BATCH as u32);
            pull.in_flight += 1;
            self.send(pull.peer, Note::WantPack { pull: self.pulls, first });
        }
        if pull.in_flight == 0 {
            let Some(first) = pull.rest.take() else { return self.finish_pull(now, pull.peer) };
            pull.comparing = Some(first);
            let digests = self.table.digests(self.pulls).skip(first.into()).collect();
            let takes_packs = self.table.records().next().is_none();
            self.send(pull.peer, Note::Compare { pull: self.pulls, first, digests, takes_packs });
        }
        self.pull = Some(pull);
    }

    fn finish_pull(&mut self, now: Instant, peer: NodeId) {
        let state = &mut self.peers[&peer];
        (state.strikes, state.rests_until) = (0, now + ROUND);
        // Whoever sees `is_synced` must see the records too, so this snapshot does not wait.
        if (self.partial || !self.synced) && self.unpublished {
            self.publish();
        }
        self.synced |= self.is_informed(&peer) && self.directory.is_founded();
    }

    pub(super) fn fail_pull(&mut self, now: Instant) {
        let Some(pull) = self.pull.take() else { return };
        let state = &mut self.peers[&pull.peer];
        state.strikes = MAX_STRIKES.min(state.strikes + 1);
        state.rests_until = now + ROUND * (1 << state.strikes);
        (state.ahead, self.behind) = (true, true);
    }

    pub(super) fn on_compare(
        &mut self,
        now: Instant,
        peer: NodeId,
        pull: u32,
        first: u8,
        digests: &[u64],
    ) {
        if !self.may_serve(now, peer, pull, COMPARE_COST) {
            return;
        }
        let (mut ids, mut rest) = (Vec::new(), None);
        for (index, &theirs) in (first..=u8::MAX).zip(digests) {
            let bucket = self.table.bucket(index);
            if bucket.digest(pull) == theirs {
                continue;
            }
            if !ids.is_empty() && ids.len() + bucket.records.len() > MAX_OFFER {
                rest = Some(index);
                break;
            }
            ids.extend(bucket.ids.iter().take(MAX_OFFER));
        }
        self.send(peer, Note::Offer { pull, ids, rest });
    }

    pub(super) fn on_want(&mut self, now: Instant, peer: NodeId, pull: u32, ids: &[RecordId]) {
        if self.may_serve(now, peer, pull, 1.0) {
            let records = ids.iter().take(BATCH).filter_map(|id| self.table.find(id));
            self.send(peer, Note::Records { pull, records: records.cloned().collect() });
        }
    }

    pub(super) fn offer_packs(&mut self, now: Instant, peer: NodeId, pull: u32) {
        if self.may_serve(now, peer, pull, 1.0) {
            self.send(peer, Note::Stores { pull, count: self.directory.len() as u32 });
        }
    }

    pub(super) fn on_want_pack(&mut self, now: Instant, peer: NodeId, pull: u32, first: u32) {
        if self.may_serve(now, peer, pull, 1.0) {
            let seats =
                self.directory.stores().skip(first as usize).take(BATCH).map(|it| it.seat());
            let keys =
                seats.flat_map(|it| [Key::Listing(it), Key::Attribute(it, Abilities::ATTRIBUTE)]);
            let mut pack = Pack::default();
            keys.filter_map(|key| self.table.get(&key)).for_each(|record| _ = pack.push(record));
            self.send(peer, Note::Pack { pull, pack });
        }
    }

    fn may_serve(&mut self, now: Instant, peer: NodeId, pull: u32, cost: f64) -> bool {
        let allowed = self.peers[&peer].served.take(now, SERVING, cost);
        if !allowed {
            self.send(peer, Note::Busy { pull });
        }
        allowed
    }
}
