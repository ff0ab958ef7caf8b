//! The records that start at this node: its listing, offer and ballot, and its operator's revocations.

use std::net::SocketAddr;

use base::{COPIES, Instant, NodeId};

use super::Gossip;
use crate::record::{Ballot, Key, Listing, MAX_VOTES, Offer, USUAL_BYTES};
use crate::{Credential, Error, Record, Revocation, Store};

impl Gossip {
    /// Lists this node as a store, unless its listing is live and current.
    ///
    /// Does nothing after [`leave`](Self::leave), while another store is the serial's
    /// [holder](crate::Directory::holder), if the credential is revoked, or if the address does not
    /// [suit](crate::Directory::suits) the network.
    pub fn join(&mut self, now: Instant, credential: Credential, address: SocketAddr) {
        let id = self.identity.id();
        if self.left
            || self.directory.holder(&credential).is_some_and(|holder| holder.id != id)
            || self.directory.is_revoked(&credential)
            || !self.directory.suits(&id, address)
        {
            return;
        }
        self.seat = Some(credential.seat());
        let seated = self.table.get(&Key::Listing(credential.seat())).and_then(Record::as_listing);
        let listed = self.directory.store(&id);
        let is_current = |seated: &Listing| {
            (seated.id, seated.address, seated.live) == (id, address, true)
                && listed.is_none_or(|store| {
                    store.incarnation < seated.incarnation
                        || store.incarnation == seated.incarnation && store.live
                })
        };
        if seated.is_some_and(is_current) {
            return;
        }
        let latest = seated.map(|own| own.incarnation).max(listed.map(|own| own.incarnation));
        let Some(incarnation) = latest.unwrap_or(0).checked_add(1) else { return };
        let listing = Listing { id, credential, address, slot: 0, incarnation, live: true };
        self.list(now, Listing { slot: self.directory.choose_slot(&listing), ..listing });
    }

    /// States the size of this store's disk, if the directory lists it with another.
    pub fn offer(&mut self, now: Instant, bytes: u64) {
        let Some(Listing { id, credential, .. }) = self.own_listing() else { return };
        let last = self.table.get(&Key::Offer(credential.seat())).and_then(Record::as_offer);
        if last.filter(|it| it.id == *id).map_or(USUAL_BYTES, |it| it.bytes) != bytes
            && let Some(sequence) = last.map_or(Some(0), |it| it.sequence.checked_add(1))
        {
            let offer = Offer { id: *id, credential: credential.clone(), sequence, bytes };
            self.originate(now, Record::offer(&self.charter.network(), &self.identity, offer));
        }
    }

    /// Takes this store out of the directory until its process starts again.
    pub fn leave(&mut self, now: Instant) {
        self.left = true;
        if let Some(listing) = self.own_listing().filter(|listing| listing.live) {
            self.list(now, Listing { live: false, ..listing.clone() });
        }
    }

    /// Votes that `store`, a fellow keeper, has gone for good. Three such votes remove it.
    pub fn vote_out(&mut self, now: Instant, store: NodeId) {
        let id = self.identity.id();
        if store != id && self.directory.groups_of(&id).any(|group| group.keepers.contains(&store))
        {
            self.vote(now, store, true);
        }
    }

    /// Withdraws the vote against `store`, if there is one, because it has been heard from.
    /// Otherwise three silences that were months apart could add up.
    pub fn pardon(&mut self, now: Instant, store: NodeId) {
        self.vote(now, store, false);
    }

    /// Spreads a revocation made with [`crate::Invitation::revoke`], unless that would stop the
    /// network for want of stores.
    pub fn revoke(&mut self, now: Instant, revocation: Revocation) -> Result<(), Error> {
        let record = Record::from(revocation);
        record.check(&self.directory.verifier(&self.charter))?;
        let mut table = self.table.clone();
        table.insert(record.clone());
        if self.directory.successor(table).len() < COPIES.min(self.directory.len()) {
            return Err(Error::LastStores);
        }
        self.originate(now, record);
        Ok(())
    }

    fn vote(&mut self, now: Instant, store: NodeId, out: bool) {
        let Some(store) = self.directory.store(&store).filter(|store| store.live) else { return };
        let Some(Listing { id: voter, credential, .. }) = self.own_listing() else { return };
        let last = self.table.get(&Key::Ballot(credential.seat())).and_then(Record::as_ballot);
        let own = last.filter(|ballot| ballot.voter == *voter);
        let mut against = own.map_or_else(Vec::new, |ballot| ballot.against.clone());
        let vote = (store.id, store.incarnation);
        if against.contains(&vote) == out {
            return;
        }
        against.retain(|(id, incarnation)| {
            *id != store.id
                && self.directory.store(id).is_some_and(|other| other.incarnation == *incarnation)
        });
        against.extend(out.then_some(vote));
        against.drain(..against.len().saturating_sub(MAX_VOTES));
        let sequence = last.map_or(0, |ballot| ballot.sequence.saturating_add(1));
        let ballot = Ballot { voter: *voter, credential: credential.clone(), sequence, against };
        self.originate(now, Record::ballot(&self.charter.network(), &self.identity, ballot));
    }

    fn own_listing(&self) -> Option<&Listing> {
        let id = self.identity.id();
        let seat = self.seat.or_else(|| self.directory.store(&id).map(Store::seat))?;
        self.table.get(&Key::Listing(seat))?.as_listing().filter(|listing| listing.id == id)
    }

    fn list(&mut self, now: Instant, listing: Listing) {
        self.originate(now, Record::listing(&self.charter.network(), &self.identity, listing));
    }

    fn originate(&mut self, now: Instant, record: Record) {
        self.accept(record);
        self.tick(now);
    }
}
