//! A store's word that it has seen its neighbours voted out, so that an eviction outlasts its voters.

use base::Set;

use super::Gossip;
use crate::record::{Ballot, ENDORSEMENT_PAGES, Key, Listing, MAX_VOTES};
use crate::{Directory, Record, position};

const MOST: usize = MAX_VOTES * ENDORSEMENT_PAGES as usize;

impl Gossip {
    /// Looks at each directory once, if this node is a store in it.
    pub(super) fn review_evictions(&mut self) {
        let version = self.directory.version();
        if self.seat.is_some() && std::mem::replace(&mut self.reviewed, version) != version {
            self.endorse_as_store_of(&self.directory.clone());
        }
    }

    /// Endorses what this store would have, had the revocations among its news come last. Otherwise
    /// votes that come together with their voter's revocation would never count. That gives the revoked
    /// nothing, since whoever brought those votes could have held the revocation back.
    pub(super) fn review_evictions_before_revocations(&mut self) {
        if !std::mem::take(&mut self.revoking) || self.seat.is_none() {
            return;
        }
        let mut table = self.directory.table().clone();
        let news =
            self.table.records().filter(|it| self.directory.table().find(&it.id()).is_none());
        news.filter(|it| it.credential().is_some()).for_each(|it| _ = table.insert(it.clone()));
        self.endorse_as_store_of(&self.directory.successor(table));
    }

    fn endorse_as_store_of(&mut self, directory: &Directory) {
        if let Some(listing) = directory.live_store(&self.id()).and(self.own_listing()).cloned() {
            self.endorse(directory, &listing);
        }
    }

    /// Names the evictions near the places of `own`, a listing that is current or about to be.
    pub(super) fn endorse(&mut self, directory: &Directory, own: &Listing) {
        let seat = own.credential.seat();
        let further = self.table.offer(seat).filter(|it| it.id == own.id);
        let mut positions = further.map_or_else(Vec::new, |it| it.places.clone());
        positions.push(position(&own.id, own.slot));
        let due: Set<_> = directory.voted_out_near(&positions).into_iter().take(MOST).collect();
        let read = |page| {
            let last = self.table.get(&Key::Endorsement(seat, page)).and_then(Record::as_ballot);
            let named = last.filter(|it| it.voter == own.id).map(|it| it.against.clone());
            (last.map_or(0, |it| it.sequence.saturating_add(1)), named.unwrap_or_default())
        };
        let pages: Vec<_> = (0..ENDORSEMENT_PAGES).map(read).collect();
        let named: Set<_> = pages.iter().flat_map(|it| &it.1).copied().collect();
        let mut missing: Vec<_> = due.difference(&named).copied().collect();
        let crowded = named.len() + missing.len() > MOST;
        for (page, (sequence, mut against)) in (0..).zip(pages) {
            against.retain(|vote @ (id, incarnation)| {
                directory
                    .ever_listed(id)
                    .is_some_and(|it| it.incarnation <= *incarnation || directory.is_barred(id))
                    && (!crowded || due.contains(vote))
            });
            let taken = missing.len().min(MAX_VOTES - against.len());
            if taken > 0 {
                against.extend(missing.drain(..taken));
                let ballot =
                    Ballot { voter: own.id, credential: own.credential.clone(), sequence, against };
                self.accept(Record::endorsement(
                    &self.charter.network(),
                    &self.identity,
                    page,
                    ballot,
                ));
            }
        }
    }
}
