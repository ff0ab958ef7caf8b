//! Revocations, and the operators that they cover.
//!
//! A revocation names one invitation, by its key and first serial. The serial alone would not do: an
//! inviter whose file was restored from a backup gives it out again.

use std::cmp::Reverse;

use base::{Identity, NetworkId, NodeId, OperatorId, Set, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::credential::{Seat, Serials};
use crate::record::Body;
use crate::signing::{Purpose, Verifier, sign};
use crate::{Chain, Credential, Directory, Error, Record};

/// Once so many invitations at one serial are revoked, all are. So serials bound the records.
const MAX_KEYS: usize = 4;

impl Directory {
    /// Whether `id` is listed as a store, under an invitation that has been revoked.
    pub fn is_revoked_store(&self, id: &NodeId) -> bool {
        let listing = self.ever_listed(id).and_then(|store| self.table().listing(store.seat()));
        listing.is_some_and(|listing| self.is_revoked(&listing.credential))
    }

    /// Then all that really hangs from that signer is void already. Only somebody else who was given
    /// the same serials could be hit.
    pub(crate) fn has_revoked_signer_of(&self, revocation: &Revocation) -> bool {
        self.has_revoked(&Pedigree::new(revocation.seat(), &revocation.chain, revocation.by))
    }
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
    pub(crate) fn sign(
        network: &NetworkId,
        key: &Identity,
        chain: Chain,
        purpose: Purpose,
    ) -> Result<Self, Error> {
        let signer = key.operator_id();
        let by = chain.grants().take(chain.depth()).position(|grant| grant.operator == signer);
        let signature = sign(key, network, purpose, &chain);
        Ok(Self { by: by.ok_or(Error::NotInviter)?, signature, chain })
    }

    pub(crate) fn seat(&self) -> Seat {
        Seat { founder: self.chain.founder(), serial: self.chain.grant().operators.start }
    }

    pub(crate) fn check(&self, verifier: &Verifier, purpose: Purpose) -> Result<(), Error> {
        let Self { by, signature, chain } = self;
        chain.check(verifier)?;
        let signer = chain.grants().take(chain.depth()).nth(*by).ok_or(Error::NotInviter)?;
        verifier.check(signer.operator.0, purpose, chain, signature)
    }

    /// The widest comes first, and so is never dropped.
    fn order(&self) -> (Reverse<u32>, OperatorId) {
        (Reverse(self.chain.grant().operators.end), self.chain.operator())
    }
}

/// The revocations at one serial that two records hold between them.
pub(crate) fn union(some: &[Revocation], more: &[Revocation]) -> Vec<Revocation> {
    let mut all: Vec<_> = some.iter().chain(more.iter().take(MAX_KEYS)).cloned().collect();
    all.sort_by_cached_key(|it| (it.order(), codec::encode(it)));
    all.dedup_by_key(|it| it.order());
    all.truncate(MAX_KEYS);
    all
}

pub(crate) fn is_union(seat: Seat, all: &[Revocation]) -> bool {
    (1..=MAX_KEYS).contains(&all.len())
        && all.iter().all(|it| it.seat() == seat)
        && all.is_sorted_by(|a, b| a.order() < b.order())
}

/// As much of a credential as it takes to tell whether it is revoked, and whose room it uses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pedigree {
    seat: Seat,
    /// The first serial of each invitation, and the start of its key.
    invitations: Box<[(u32, u64)]>,
}

impl Credential {
    pub fn pedigree(&self) -> Pedigree {
        Pedigree::new(self.seat(), self.chain(), self.chain().depth())
    }
}

impl Pedigree {
    /// That of the operator at `depth` in `chain`.
    fn new(seat: Seat, chain: &Chain, depth: usize) -> Self {
        let grants = chain.grants().skip(1).take(depth);
        Self {
            seat,
            invitations: grants.map(|it| (it.operators.start, it.operator.prefix())).collect(),
        }
    }

    pub fn seat(&self) -> Seat {
        self.seat
    }

    /// The seat of the first operator below the founder, or the founder's own.
    pub fn family(&self) -> Seat {
        Seat { serial: self.invitations.first().map_or(0, |it| it.0), ..self.seat }
    }
}

#[derive(Default)]
pub(crate) struct Revoked {
    invitations: Set<(Seat, u64)>,
    /// Serials that are void whoever holds them. They are in order, and do not overlap.
    ranges: Vec<(OperatorId, Serials)>,
}

impl Revoked {
    pub fn new<'a>(records: impl Iterator<Item = &'a Record>) -> Self {
        let (mut invitations, mut ranges) = (Set::default(), Vec::new());
        let range = |it: &Revocation| (it.chain.founder(), it.chain.grant().operators);
        for record in records {
            match record.body() {
                Body::SerialsRevoked(revocation) => ranges.push(range(revocation)),
                Body::Revocations(_, all) if all.len() >= MAX_KEYS => ranges.push(range(&all[0])),
                Body::Revocations(seat, all) => {
                    invitations.extend(all.iter().map(|it| (*seat, it.chain.operator().prefix())))
                }
                _ => {}
            }
        }
        ranges.sort_by_key(|(founder, serials)| (*founder, serials.start));
        ranges.dedup_by(|(founder, next), (kept_founder, kept)| {
            let overlaps = founder == kept_founder && next.start < kept.end;
            if overlaps {
                kept.end = kept.end.max(next.end);
            }
            overlaps
        });
        Self { invitations, ranges }
    }

    pub fn is_empty(&self) -> bool {
        self.invitations.is_empty() && self.ranges.is_empty()
    }

    pub fn covers(&self, pedigree: &Pedigree) -> bool {
        let (founder, invitations) = (pedigree.seat.founder, &pedigree.invitations);
        let is_named =
            |&(serial, key): &_| self.invitations.contains(&(Seat { founder, serial }, key));
        // Everyone below an invitation has a serial from its range.
        let is_in_range = |&(serial, _): &(u32, u64)| {
            let after =
                self.ranges.partition_point(|(it, all)| (*it, all.start) <= (founder, serial));
            self.ranges[..after].last().is_some_and(|(it, all)| *it == founder && serial < all.end)
        };
        invitations.iter().any(is_named) || invitations.last().is_some_and(is_in_range)
    }
}
