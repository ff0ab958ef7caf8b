//! Changes of the ring that a store tells of before it makes them, so that keepers can copy first.

use base::{GROUP, NodeId, Set, Signature};
use serde::{Deserialize, Serialize};

use crate::record::{Body, Listing, MAX_PLACES};
use crate::{Credential, Directory, Group, Record, Seat, Store};

/// It is not signed, and goes only over links to its *author*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change(pub(crate) Kind);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Join(Box<Listing>),
    Leave,
    /// Further places, after those that the author has.
    Grow(Vec<u64>),
    VoteOut(NodeId),
}

impl Change {
    pub const LEAVE: Self = Self(Kind::Leave);

    pub fn vote_out(store: NodeId) -> Self {
        Self(Kind::VoteOut(store))
    }

    /// The store that is to be voted out.
    pub fn target(&self) -> Option<NodeId> {
        if let Kind::VoteOut(store) = self.0 { Some(store) } else { None }
    }

    /// That of a store which joins. The caller must check that it is the author's.
    pub fn credential(&self) -> Option<&Credential> {
        if let Kind::Join(listing) = &self.0 { Some(&listing.credential) } else { None }
    }
}

impl Directory {
    /// The serial of an `author` that is in a position to make `change`.
    pub fn seat_for(&self, author: &NodeId, change: &Change) -> Option<Seat> {
        match &change.0 {
            Kind::Join(it) => {
                (it.id == *author && it.live && self.may_list(author, &it.credential))
                    .then(|| it.credential.seat())
            }
            _ => self.live_store(author).map(Store::seat),
        }
    }

    /// Whether `id` may have the serial of `credential`.
    pub(crate) fn may_list(&self, id: &NodeId, credential: &Credential) -> bool {
        self.holder(credential).is_none_or(|it| it.id == *id || self.may_succeed(it))
            && !self.is_revoked(credential)
            && !self.is_barred(id)
    }

    /// The directory that would follow. One of its records is not signed, so it must not be spread.
    pub fn after(&self, author: &NodeId, change: &Change) -> Option<Self> {
        let (seat, unsigned) = (self.seat_for(author, change)?, Signature([0; 64]));
        let leave = |seat| {
            let listing = Listing { live: false, ..self.table().listing(seat)?.clone() };
            Some(Body::Listing(listing, unsigned))
        };
        let body = match &change.0 {
            Kind::Join(listing) => Body::Listing((**listing).clone(), unsigned),
            Kind::Leave => leave(seat)?,
            Kind::VoteOut(store) => leave(self.live_store(store)?.seat())?,
            Kind::Grow(places) => {
                let mut offer = self.table().next_offer(seat)?;
                let is_new = places.iter().all(|it| !offer.places.contains(it));
                offer.places.extend(places);
                (is_new && offer.places.len() < MAX_PLACES)
                    .then_some(Body::Offer(offer, unsigned))?
            }
        };
        let mut table = self.table().clone();
        table.insert(Record::new(body)).then(|| self.successor(table))
    }

    /// The groups that `other` lacks, or that have other departed places within their reach there.
    pub fn groups_unlike(&self, other: &Self) -> impl Iterator<Item = &Group> {
        let [ours, theirs] = [self, other]
            .map(|it| it.departed().map(|it| (it.position, it.incarnation)).collect::<Set<_>>());
        let moved: Vec<_> = ours.symmetric_difference(&theirs).map(|it| it.0).collect();
        self.groups().iter().filter(move |group| {
            let is_near =
                |at: &u64| at.wrapping_sub(group.span.first) <= group.reach || self.len() <= GROUP;
            other.group(group.span.last) != *group || moved.iter().any(is_near)
        })
    }
}
