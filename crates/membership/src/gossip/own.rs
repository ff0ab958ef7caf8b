//! The records that start at this node: its listing, offer and ballot, and its operator's revocations.

use std::net::SocketAddr;
use std::time::Duration;

use base::{COPIES, GROUP, Instant, NodeId, Set};

use super::Gossip;
use crate::change::Kind;
use crate::record::{Ballot, Key, Listing, MAX_VOTES, Offer, USUAL_BYTES};
use crate::revoked::Revoked;
use crate::{Change, Credential, Error, Record, Revocation, Store, View, position, sizing};

/// A store takes more places only once the ring has been as it is for this long, and up to a tenth
/// of a second more for each store. So large stores take turns, and each sees what the others took.
const STEADY: Duration = Duration::from_secs(3);

/// New places that this store has chosen, each with the view of the group that was there.
pub(super) struct Planned {
    kind: Kind,
    sites: Vec<(u64, View)>,
}

impl Gossip {
    /// Lists this node as a store at once, if [`plan_join`](Self::plan_join) would.
    pub fn join(&mut self, now: Instant, credential: Credential, address: SocketAddr) {
        self.plan_join(credential, address).into_iter().for_each(|it| self.make(now, it));
    }

    /// Puts into the directory a change that was planned just now.
    pub fn make(&mut self, now: Instant, change: Change) {
        self.planned = None;
        match change.0 {
            Kind::Join(listing) => {
                self.endorse(&self.directory.clone(), &listing);
                self.declare_with(&listing);
                self.list(now, *listing);
            }
            Kind::Leave => self.leave(now),
            Kind::Grow(places) => self.amend_offer(now, |offer| offer.places.extend(places)),
            Kind::VoteOut(store) => self.vote_out(now, store),
        }
    }

    /// The change that lists this node as a store, unless its listing is live and current.
    ///
    /// There is none after [`leave`](Self::leave), while another store is the serial's
    /// [holder](crate::Directory::holder), if the credential is revoked or [barred](crate::Directory::is_barred),
    /// or if the address does not [suit](crate::Directory::suits) the network.
    pub fn plan_join(&mut self, credential: Credential, address: SocketAddr) -> Option<Change> {
        let id = self.identity.id();
        if self.left
            || !self.directory.may_list(&id, &credential)
            || !self.directory.suits(&id, address)
        {
            return None;
        }
        self.seat = Some(credential.seat());
        let seated = self.table.listing(credential.seat());
        let listed = self.directory.ever_listed(&id);
        let is_current = |seated: &Listing| {
            (seated.id, seated.address, seated.live) == (id, address, true)
                && listed.is_none_or(|store| {
                    store.incarnation < seated.incarnation
                        || store.incarnation == seated.incarnation && store.live
                })
        };
        if seated.is_some_and(is_current) {
            return None;
        }
        let latest = seated.map(|own| own.incarnation).max(listed.map(|own| own.incarnation));
        let incarnation = latest.unwrap_or(0).checked_add(1)?;
        let listing = Listing { id, credential, address, slot: 0, incarnation, live: true };
        let slot = match self.planned() {
            Some(Kind::Join(earlier)) if listed.is_none() => earlier.slot,
            _ => self.directory.choose_slot(&listing),
        };
        Some(self.plan(Kind::Join(Box::new(Listing { slot, ..listing })), &[position(&id, slot)]))
    }

    /// States the size of this store's disk, if the directory lists it with another.
    pub fn offer(&mut self, now: Instant, bytes: u64) {
        if self.own_offer().map_or(USUAL_BYTES, |it| it.bytes) != bytes {
            self.amend_offer(now, |offer| offer.bytes = bytes);
        }
    }

    /// The change that takes more places on the ring, if this store is larger than others and `is_ready` for more. Once
    /// it `is_filling`, it also takes those that relieve stores which fill faster.
    pub fn plan_growth(
        &mut self,
        now: Instant,
        is_filling: bool,
        is_ready: impl FnOnce() -> bool,
    ) -> Option<Change> {
        let (id, directory) = (self.id(), self.directory.clone());
        let store = directory.live_store(&id)?;
        if let Some(planned @ Kind::Grow(_)) = self.planned() {
            return Some(Change(planned.clone()));
        }
        let trims = if is_filling && directory.len() > GROUP { sizing::TRIMS } else { 0 };
        let wanted = (directory.places_for(store) + trims).min(directory.places_allowed(&id));
        let held = directory.places_of(&id);
        let state = (wanted, directory.groups().len());
        if self.outgrown.0 != state {
            self.outgrown = (state, now);
        }
        let turn = Duration::from_millis(id.prefix() % (100 * directory.len() as u64).max(3000));
        let stated = self.own_offer().map_or(0, |it| it.places.len());
        if wanted <= held || stated + 1 != held || now - self.outgrown.1 < STEADY + turn {
            return None;
        }
        self.outgrown.1 = now;
        let places = is_ready().then(|| sizing::further_places(&directory, store, wanted))?;
        (!places.is_empty()).then(|| self.plan(Kind::Grow(places.clone()), &places))
    }

    fn plan(&mut self, kind: Kind, places: &[u64]) -> Change {
        let sites = places.iter().map(|&at| (at, self.directory.group(at).view)).collect();
        self.planned = Some(Box::new(Planned { kind: kind.clone(), sites }));
        Change(kind)
    }

    /// Keepers may have copied much for it, so it stands unless a group has changed at one of its places.
    fn planned(&self) -> Option<&Kind> {
        let Planned { kind, sites } = self.planned.as_deref()?;
        sites.iter().all(|(at, view)| self.directory.group(*at).view == *view).then_some(kind)
    }

    fn own_offer(&self) -> Option<&Offer> {
        self.table.offer(self.own_listing()?.credential.seat()).filter(|it| it.id == self.id())
    }

    fn amend_offer(&mut self, now: Instant, amend: impl FnOnce(&mut Offer)) {
        let seat = self.own_listing().map(|it| it.credential.seat());
        let Some(mut offer) = seat.and_then(|it| self.table.next_offer(it)) else { return };
        amend(&mut offer);
        self.originate(now, Record::offer(&self.charter.network(), &self.identity, offer));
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

    /// Notes that the `dead` will never run again. If too few stores are left to vote them out, this
    /// one's votes let successors take their serials.
    pub fn give_up(&mut self, now: Instant, dead: &[NodeId]) {
        if self.directory.stores().filter(|it| !dead.contains(&it.id)).count() < COPIES {
            dead.iter().for_each(|&store| self.vote_out(now, store));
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
        self.may_revoke(&revocation).map(|()| self.originate(now, revocation.into()))
    }

    /// What [`revoke`](Self::revoke) would answer.
    pub fn may_revoke(&self, revocation: &Revocation) -> Result<(), Error> {
        let record = Record::from(revocation.clone());
        record.check(&self.directory.verifier(&self.charter))?;
        if !self.directory.is_founded() {
            return Err(Error::Uninformed);
        }
        let mut table = self.table.clone();
        table.insert(record);
        let after = self.directory.successor(table);
        let left = self.directory.stores().filter(|it| after.live_store(&it.id).is_some());
        if left.count() < COPIES.min(self.directory.len()) {
            return Err(Error::LastStores);
        }
        Ok(())
    }

    /// The live stores that `revocation` would end. None if it is forged.
    pub fn taken_by(&self, revocation: &Revocation) -> Set<NodeId> {
        let record = Record::from(revocation.clone());
        if record.check(&self.directory.verifier(&self.charter)).is_err() {
            return Set::default();
        }
        let (revoked, table) = (Revoked::new([&record].into_iter()), self.directory.table());
        let listings = self.directory.stores().filter_map(|it| table.listing(it.seat()));
        listings.filter(|it| revoked.covers(&it.credential.pedigree())).map(|it| it.id).collect()
    }

    fn vote(&mut self, now: Instant, store: NodeId, out: bool) {
        let Some(store) = self.directory.live_store(&store) else { return };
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
                && self
                    .directory
                    .ever_listed(id)
                    .is_some_and(|other| other.incarnation == *incarnation)
        });
        against.extend(out.then_some(vote));
        against.drain(..against.len().saturating_sub(MAX_VOTES));
        let sequence = last.map_or(0, |ballot| ballot.sequence.saturating_add(1));
        let ballot = Ballot { voter: *voter, credential: credential.clone(), sequence, against };
        self.originate(now, Record::ballot(&self.charter.network(), &self.identity, ballot));
    }

    pub(super) fn own_listing(&self) -> Option<&Listing> {
        let id = self.identity.id();
        let seat = self.seat.or_else(|| self.directory.ever_listed(&id).map(Store::seat))?;
        self.table.listing(seat).filter(|listing| listing.id == id)
    }

    fn list(&mut self, now: Instant, listing: Listing) {
        self.originate(now, Record::listing(&self.charter.network(), &self.identity, listing));
    }

    pub(crate) fn originate(&mut self, now: Instant, record: Record) {
        self.accept(record);
        self.originated = self.unpublished;
        self.tick(now);
    }
}
