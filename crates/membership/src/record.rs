//! The signed records that a directory is made from.
//!
//! Each record can be checked alone, and competes for one [`Key`]. Keys are made of serials, so
//! the invitations bound the size of the set.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use base::{Identity, NetworkId, NodeId, Signature, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::credential::Seat;
use crate::signing::{Purpose, Verifier, digest, sign};
use crate::{Chain, Credential, Error};

/// The most stores that one ballot votes against.
pub(crate) const MAX_VOTES: usize = 32;

/// The most places that one store has on the ring.
pub(crate) const MAX_PLACES: usize = 32;

/// A store's word on itself: a join, or with `live` false a leave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub id: NodeId,
    pub credential: Credential,
    pub address: SocketAddr,
    pub slot: u8,
    pub incarnation: u32,
    pub live: bool,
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

/// An operator's word that an invitation below it, and all that hangs from it, is void.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revocation {
    /// The signer's depth in `chain`.
    by: usize,
    signature: Signature,
    chain: Chain,
}

impl Revocation {
    pub(crate) fn sign(network: &NetworkId, key: &Identity, chain: Chain) -> Result<Self, Error> {
        let signer = key.operator_id();
        let by = chain.grants().take(chain.depth()).position(|grant| grant.operator == signer);
        let signature = sign(key, network, Purpose::Revoke, &chain);
        Ok(Self { by: by.ok_or(Error::NotInviter)?, signature, chain })
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.chain
    }

    fn check(&self, verifier: &Verifier) -> Result<(), Error> {
        let Self { by, signature, chain } = self;
        chain.check(verifier)?;
        let signer = chain.grants().take(chain.depth()).nth(*by).ok_or(Error::NotInviter)?;
        verifier.check(signer.operator.0, Purpose::Revoke, chain, signature)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Listing(Listing, Signature),
    Ballot(Ballot, Signature),
    Revocation(Revocation),
    Offer(Offer, Signature),
    Complaint(Complaint, Signature),
    Founding(Founding, Signature),
}

/// A place in the set, which holds one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) enum Key {
    Listing(Seat),
    Ballot(Seat),
    /// Of an operator's seat, where the others are of a node's.
    Revocation(Seat),
    Offer(Seat),
    Complaint(Seat),
    Founding(Seat),
}

impl Key {
    pub fn bucket(&self) -> u8 {
        digest::<1>(&codec::encode(self))[0]
    }
}

/// A record's bucket, then its hash.
pub(crate) type RecordId = [u8; 12];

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
            Body::Revocation(Revocation { chain, .. }) => Key::Revocation(Seat {
                founder: chain.founder(),
                serial: chain.grant().operators.start,
            }),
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
        if let Body::Ballot(ballot, _) = self.body() { Some(ballot) } else { None }
    }

    pub(crate) fn as_offer(&self) -> Option<&Offer> {
        if let Body::Offer(offer, _) = self.body() { Some(offer) } else { None }
    }

    pub(crate) fn as_complaint(&self) -> Option<&Complaint> {
        if let Body::Complaint(complaint, _) = self.body() { Some(complaint) } else { None }
    }

    pub(crate) fn as_revocation(&self) -> Option<&Revocation> {
        if let Body::Revocation(revocation) = self.body() { Some(revocation) } else { None }
    }

    /// Of two records with one key the greater stays, whichever came first.
    pub(crate) fn rank(&self) -> (u32, bool, RecordId) {
        match self.body() {
            Body::Listing(listing, _) => (listing.incarnation, !listing.live, self.id()),
            Body::Ballot(ballot, _) => (ballot.sequence, false, self.id()),
            Body::Offer(offer, _) => (offer.sequence, false, self.id()),
            Body::Complaint(complaint, _) => (complaint.sequence, false, self.id()),
            Body::Revocation(_) | Body::Founding(..) => (0, false, self.id()),
        }
    }

    pub(crate) fn check(&self, verifier: &Verifier) -> Result<(), Error> {
        if self.0.good_in.get() != Some(&verifier.network) {
            self.check_signatures(verifier)?;
            self.0.good_in.get_or_init(|| verifier.network);
        }
        Ok(())
    }

    /// Makes it cheaper to [`check`](Self::check) each of `records`.
    pub(crate) fn prepare(records: &[Self], verifier: &Verifier) {
        let unchecked = records.iter().filter(|it| it.0.good_in.get() != Some(&verifier.network));
        verifier.prepare(|verifier| unchecked.for_each(|it| _ = it.check_signatures(verifier)));
    }

    fn check_signatures(&self, verifier: &Verifier) -> Result<(), Error> {
        match self.body() {
            Body::Listing(listing, signature) => {
                listing.credential.check(verifier, &listing.id)?;
                verifier.check(listing.id.0, Purpose::List, listing, signature)
            }
            Body::Ballot(ballot, _) if ballot.against.len() > MAX_VOTES => Err(Error::Malformed),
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
            Body::Revocation(revocation) => revocation.check(verifier),
        }
    }
}

impl From<Revocation> for Record {
    fn from(revocation: Revocation) -> Self {
        Self::new(Body::Revocation(revocation))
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
