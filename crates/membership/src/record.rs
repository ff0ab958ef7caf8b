//! The signed records that a directory is made from.
//!
//! Each record can be checked alone, and competes for one [`Key`]. Keys are made of serials, so
//! the invitations bound the size of the set.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use base::{Identity, NetworkId, NodeId, Signature, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::credential::Seat;
use crate::heirs::Will;
use crate::signing::{Purpose, Verifier, digest, sign};
use crate::{Credential, Error, Revocation, revoked};

/// The most stores that one ballot votes against.
pub(crate) const MAX_VOTES: usize = 32;

/// The most ballots in which one store names the evictions that it has seen.
pub(crate) const ENDORSEMENT_PAGES: u8 = 8;

/// The most places that one store has on the ring.
pub(crate) const MAX_PLACES: usize = 32;

/// A store's word on itself: a join, or with `live` false a leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub id: NodeId,
    pub credential: Credential,
    pub address: SocketAddr,
    pub slot: u8,
    pub incarnation: u32,
    pub live: bool,
}

impl Listing {
    fn check(&self, verifier: &Verifier, signature: &Signature) -> Result<(), Error> {
        self.credential.check(verifier, &self.id)?;
        verifier.check(self.id.0, Purpose::List, self, signature)
    }
}

/// All the votes of one store against silent fellows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub voter: NodeId,
    pub credential: Credential,
    pub sequence: u32,
    /// Stores with the incarnation that went silent, oldest vote first.
    pub against: Vec<(NodeId, u32)>,
}

/// All that one store holds against those before it on the ring that keep moving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Complaint {
    pub voter: NodeId,
    pub credential: Credential,
    pub sequence: u32,
    /// The oldest first.
    pub charges: Vec<Charge>,
}

/// It names a serial, since the store could take another key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Charge {
    pub seat: Seat,
    /// Where the store was.
    pub position: u64,
    /// The last incarnation that it covers, once the store has calmed down.
    pub through: Option<u32>,
}

/// A listing that shows where a store was when it was charged, since it may have replaced that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exhibit {
    pub voter: NodeId,
    pub credential: Credential,
    /// Under [`MAX_VOTES`].
    pub number: u8,
    pub sequence: u32,
    pub listing: Listing,
    pub signature: Signature,
}

/// The size of a store that has no [`Offer`].
pub const USUAL_BYTES: u64 = 20_000_000_000;

/// A store's word on the size of its disk. It is apart from the listing, so that it changes no group
/// but those at a new place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub id: NodeId,
    pub credential: Credential,
    pub sequence: u32,
    pub bytes: u64,
    /// Its places after the first. The list only grows, so that no group has an old view again.
    pub places: Vec<u64>,
}

/// The word of a network's first node, given once as it is set up, that the directory begins here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Founding {
    pub id: NodeId,
    pub credential: Credential,
}

/// A store's word that it has handed over all that it kept in this incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Farewell {
    pub id: NodeId,
    pub credential: Credential,
    pub incarnation: u32,
    pub will: Will,
}

/// Anything else that a store says of itself. Every release can check, rank and keep it, whether or
/// not it knows the `kind`. So a new sort of record is a new kind, and never a new [`Body`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attribute {
    pub id: NodeId,
    pub credential: Credential,
    pub kind: u8,
    pub sequence: u32,
    pub value: Vec<u8>,
}

impl Attribute {
    pub const KINDS: u8 = 16;
    /// It is then no longer than a full ballot.
    pub const MAX_BYTES: usize = 1024;

    pub fn is_within_bounds(&self) -> bool {
        self.kind < Self::KINDS && self.value.len() <= Self::MAX_BYTES
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Listing(Listing, Signature),
    Ballot(Ballot, Signature),
    /// As earlier releases made them: of an invitation's serials, whoever holds those.
    SerialsRevoked(Revocation),
    Offer(Offer, Signature),
    Complaint(Complaint, Signature),
    Founding(Founding, Signature),
    /// Of the invitations that begin at one serial. See [`revoked::union`].
    Revocations(Seat, Vec<Revocation>),
    /// One page of the stores that the voter has seen voted out.
    #[serde(rename = "Witness")]
    Endorsement(u8, Ballot, Signature),
    Exhibit(Box<Exhibit>, Signature),
    Farewell(Farewell, Signature),
    Attribute(Attribute, Signature),
}

/// A place in the set, which holds one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) enum Key {
    Listing(Seat),
    Ballot(Seat),
    /// Of an operator's seat, where the others are of a node's.
    SerialsRevoked(Seat),
    Offer(Seat),
    Complaint(Seat),
    Founding(Seat),
    /// Of an operator's seat too.
    Revocations(Seat),
    Endorsement(Seat, u8),
    Exhibit(Seat, u8),
    Farewell(Seat),
    Attribute(Seat, u8),
}

impl Key {
    pub fn bucket(&self) -> u8 {
        digest::<1>(&codec::encode(self))[0]
    }
}

/// A record's bucket, then 160 bits of its hash. Whoever signs records must not find two with one id.
pub(crate) type RecordId = [u8; 21];

/// One signed entry of the directory. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Record(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    id: RecordId,
    key: Key,
    body: Body,
    /// Where it was found good. Nodes in one process share records, and so their checks.
    good_in: OnceLock<NetworkId>,
}

impl Record {
    pub(crate) fn new(body: Body) -> Self {
        let key = match &body {
            Body::Listing(listing, _) => Key::Listing(listing.credential.seat()),
            Body::Ballot(ballot, _) => Key::Ballot(ballot.credential.seat()),
            Body::Offer(offer, _) => Key::Offer(offer.credential.seat()),
            Body::Complaint(complaint, _) => Key::Complaint(complaint.credential.seat()),
            Body::Founding(founding, _) => Key::Founding(founding.credential.seat()),
            Body::Farewell(farewell, _) => Key::Farewell(farewell.credential.seat()),
            Body::Attribute(it, _) => Key::Attribute(it.credential.seat(), it.kind),
            Body::SerialsRevoked(revocation) => Key::SerialsRevoked(revocation.seat()),
            Body::Revocations(seat, _) => Key::Revocations(*seat),
            Body::Endorsement(page, ballot, _) => Key::Endorsement(ballot.credential.seat(), *page),
            Body::Exhibit(exhibit, _) => Key::Exhibit(exhibit.credential.seat(), exhibit.number),
        };
        let mut id: RecordId = digest(&codec::encode(&body));
        id[0] = key.bucket();
        Self(Arc::new(Parts { id, key, body, good_in: OnceLock::new() }))
    }

    pub(crate) fn listing(network: &NetworkId, key: &Identity, listing: Listing) -> Self {
        let signature = sign(key, network, Purpose::List, &listing);
        Self::new(Body::Listing(listing, signature))
    }

    pub(crate) fn ballot(network: &NetworkId, key: &Identity, ballot: Ballot) -> Self {
        let signature = sign(key, network, Purpose::Vote, &ballot);
        Self::new(Body::Ballot(ballot, signature))
    }

    pub(crate) fn offer(network: &NetworkId, key: &Identity, offer: Offer) -> Self {
        let signature = sign(key, network, Purpose::Offer, &offer);
        Self::new(Body::Offer(offer, signature))
    }

    pub(crate) fn complaint(network: &NetworkId, key: &Identity, complaint: Complaint) -> Self {
        let signature = sign(key, network, Purpose::Complain, &complaint);
        Self::new(Body::Complaint(complaint, signature))
    }

    pub(crate) fn founding(network: &NetworkId, key: &Identity, founding: Founding) -> Self {
        let signature = sign(key, network, Purpose::Found, &founding);
        Self::new(Body::Founding(founding, signature))
    }

    pub(crate) fn endorsement(
        network: &NetworkId,
        key: &Identity,
        page: u8,
        ballot: Ballot,
    ) -> Self {
        let signature = sign(key, network, Purpose::Endorsement, &(page, &ballot));
        Self::new(Body::Endorsement(page, ballot, signature))
    }

    pub(crate) fn exhibit(network: &NetworkId, key: &Identity, exhibit: Exhibit) -> Self {
        let signature = sign(key, network, Purpose::Exhibit, &exhibit);
        Self::new(Body::Exhibit(Box::new(exhibit), signature))
    }

    pub(crate) fn farewell(network: &NetworkId, key: &Identity, farewell: Farewell) -> Self {
        let signature = sign(key, network, Purpose::Farewell, &farewell);
        Self::new(Body::Farewell(farewell, signature))
    }

    pub(crate) fn attribute(network: &NetworkId, key: &Identity, attribute: Attribute) -> Self {
        let signature = sign(key, network, Purpose::Attribute, &attribute);
        Self::new(Body::Attribute(attribute, signature))
    }

    pub(crate) fn id(&self) -> RecordId {
        self.0.id
    }

    pub(crate) fn key(&self) -> Key {
        self.0.key
    }

    pub(crate) fn body(&self) -> &Body {
        &self.0.body
    }

    pub(crate) fn as_listing(&self) -> Option<&Listing> {
        if let Body::Listing(listing, _) = self.body() { Some(listing) } else { None }
    }

    pub(crate) fn as_ballot(&self) -> Option<&Ballot> {
        match self.body() {
            Body::Ballot(ballot, _) | Body::Endorsement(_, ballot, _) => Some(ballot),
            _ => None,
        }
    }

    pub(crate) fn as_offer(&self) -> Option<&Offer> {
        if let Body::Offer(offer, _) = self.body() { Some(offer) } else { None }
    }

    pub(crate) fn as_complaint(&self) -> Option<&Complaint> {
        if let Body::Complaint(complaint, _) = self.body() { Some(complaint) } else { None }
    }

    pub(crate) fn as_exhibit(&self) -> Option<&Exhibit> {
        if let Body::Exhibit(exhibit, _) = self.body() { Some(exhibit) } else { None }
    }

    pub(crate) fn as_farewell(&self) -> Option<&Farewell> {
        if let Body::Farewell(farewell, _) = self.body() { Some(farewell) } else { None }
    }

    /// That of the node which signed it. Operators sign the revocations.
    pub(crate) fn credential(&self) -> Option<&Credential> {
        Some(match self.body() {
            Body::Listing(listing, _) => &listing.credential,
            Body::Ballot(ballot, _) | Body::Endorsement(_, ballot, _) => &ballot.credential,
            Body::Offer(offer, _) => &offer.credential,
            Body::Complaint(complaint, _) => &complaint.credential,
            Body::Founding(founding, _) => &founding.credential,
            Body::Exhibit(exhibit, _) => &exhibit.credential,
            Body::Farewell(farewell, _) => &farewell.credential,
            Body::Attribute(attribute, _) => &attribute.credential,
            Body::SerialsRevoked(_) | Body::Revocations(..) => return None,
        })
    }

    /// What takes the place of `held`, which has the same key, if anything does. In whatever order
    /// records come, the same one is left.
    pub(crate) fn over(&self, held: Option<&Self>) -> Option<Self> {
        let Some(held) = held else { return Some(self.clone()) };
        if let (Body::Revocations(seat, new), Body::Revocations(_, old)) =
            (self.body(), held.body())
        {
            let both = Self::new(Body::Revocations(*seat, revoked::union(old, new)));
            return (both.id() != held.id()).then_some(both);
        }
        (held.rank() < self.rank()).then(|| self.clone())
    }

    fn rank(&self) -> (u32, bool, RecordId) {
        match self.body() {
            Body::Listing(listing, _) => (listing.incarnation, !listing.live, self.id()),
            Body::Ballot(ballot, _) | Body::Endorsement(_, ballot, _) => {
                (ballot.sequence, false, self.id())
            }
            Body::Offer(offer, _) => (offer.sequence, false, self.id()),
            Body::Complaint(complaint, _) => (complaint.sequence, false, self.id()),
            Body::Exhibit(exhibit, _) => (exhibit.sequence, false, self.id()),
            Body::Farewell(farewell, _) => (farewell.incarnation, false, self.id()),
            Body::Attribute(attribute, _) => (attribute.sequence, false, self.id()),
            Body::SerialsRevoked(_) | Body::Revocations(..) | Body::Founding(..) => {
                (0, false, self.id())
            }
        }
    }

    pub(crate) fn check(&self, verifier: &Verifier) -> Result<(), Error> {
        if self.0.good_in.get() != Some(&verifier.network) {
            self.check_signatures(verifier)?;
            self.0.good_in.get_or_init(|| verifier.network);
        }
        Ok(())
    }

    /// Makes it free to [`check`](Self::check) each of `records`, if all are good.
    pub(crate) fn prepare(records: &[Self], verifier: &Verifier) {
        let unchecked = records.iter().filter(|it| it.0.good_in.get() != Some(&verifier.network));
        if verifier.together(|all| unchecked.clone().try_for_each(|it| it.check_signatures(all))) {
            unchecked.for_each(|it| _ = it.0.good_in.set(verifier.network));
        }
    }

    fn check_signatures(&self, verifier: &Verifier) -> Result<(), Error> {
        match self.body() {
            Body::Listing(listing, signature) => listing.check(verifier, signature),
            Body::Ballot(ballot, _) | Body::Endorsement(_, ballot, _)
                if ballot.against.len() > MAX_VOTES =>
            {
                Err(Error::Malformed)
            }
            Body::Ballot(ballot, signature) => {
                ballot.credential.check(verifier, &ballot.voter)?;
                verifier.check(ballot.voter.0, Purpose::Vote, ballot, signature)
            }
            Body::Complaint(it, _) if it.charges.len() > MAX_VOTES => Err(Error::Malformed),
            Body::Complaint(complaint, signature) => {
                complaint.credential.check(verifier, &complaint.voter)?;
                verifier.check(complaint.voter.0, Purpose::Complain, complaint, signature)
            }
            Body::Offer(offer, _) if offer.places.len() >= MAX_PLACES => Err(Error::Malformed),
            Body::Offer(offer, signature) => {
                offer.credential.check(verifier, &offer.id)?;
                verifier.check(offer.id.0, Purpose::Offer, offer, signature)
            }
            Body::Founding(founding, signature) => {
                founding.credential.check(verifier, &founding.id)?;
                verifier.check(founding.id.0, Purpose::Found, founding, signature)
            }
            Body::Endorsement(page, ..) if *page >= ENDORSEMENT_PAGES => Err(Error::Malformed),
            Body::Endorsement(page, ballot, signature) => {
                ballot.credential.check(verifier, &ballot.voter)?;
                verifier.check(ballot.voter.0, Purpose::Endorsement, &(page, ballot), signature)
            }
            Body::Exhibit(it, _) if usize::from(it.number) >= MAX_VOTES => Err(Error::Malformed),
            Body::Exhibit(exhibit, signature) => {
                exhibit.listing.check(verifier, &exhibit.signature)?;
                exhibit.credential.check(verifier, &exhibit.voter)?;
                verifier.check(exhibit.voter.0, Purpose::Exhibit, exhibit, signature)
            }
            Body::Farewell(it, _) if !it.will.is_well_formed() => Err(Error::Malformed),
            Body::Farewell(farewell, signature) => {
                farewell.credential.check(verifier, &farewell.id)?;
                verifier.check(farewell.id.0, Purpose::Farewell, farewell, signature)
            }
            Body::Attribute(it, _) if !it.is_within_bounds() => Err(Error::Malformed),
            Body::Attribute(attribute, signature) => {
                attribute.credential.check(verifier, &attribute.id)?;
                verifier.check(attribute.id.0, Purpose::Attribute, attribute, signature)
            }
            Body::SerialsRevoked(revocation) => revocation.check(verifier, Purpose::RevokeSerials),
            Body::Revocations(seat, all) if !revoked::is_union(*seat, all) => Err(Error::Malformed),
            Body::Revocations(_, all) => {
                all.iter().try_for_each(|it| it.check(verifier, Purpose::Revoke))
            }
        }
    }
}

impl From<Revocation> for Record {
    fn from(revocation: Revocation) -> Self {
        Self::new(Body::Revocations(revocation.seat(), vec![revocation]))
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.body().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Body::deserialize(deserializer).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mint::{self, Mint};
    use crate::table::Table;

    /// Nobody has computed such a pair, so the start of one id is copied into the other.
    #[test]
    fn two_records_whose_hashes_agree_in_128_bits_are_told_apart() {
        let (mut mint, key) = (Mint::new("test", 1, 1), mint::identity(1, "node", 0));
        let credential = mint.credential(&key.id());
        let [first, second] = [1, 2].map(|port| {
            let store = (&key, credential.clone(), ([10, 0, 0, 1], port).into());
            let directory = mint::provision(mint.charter(), [store]);
            directory.table().get(&Key::Listing(credential.seat())).unwrap().clone()
        });
        let mut id = second.id();
        id.iter_mut().zip(first.id()).take(1 + 16).for_each(|(byte, other)| *byte = other);
        let (key, body, good_in) = (second.key(), second.body().clone(), OnceLock::new());
        let pair = [first, Record(Arc::new(Parts { id, key, body, good_in }))];
        let [mut one, mut other] = [(); 2].map(|()| Table::default());
        assert!(one.insert(pair[0].clone()) && other.insert(pair[1].clone()));
        assert!(one.digest() != other.digest() && one.find(&id).is_none());
        assert_ne!(one.insert(pair[1].clone()), other.insert(pair[0].clone()));
        assert_eq!(one.digest(), other.digest());
    }
}
