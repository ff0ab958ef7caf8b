//! This store's attributes.

use std::net::SocketAddr;

use base::{Instant, codec};

use super::Gossip;
use crate::addresses::Addresses;
use crate::record::{Attribute, Body, Key, Listing};
use crate::{Abilities, Change, Credential, MAX_ADDRESSES, Record};

impl Gossip {
    /// [Joins](Self::join) at the first of `addresses`, and lists the others beside it. A store that is
    /// listed already moves there, which changes no group. Any other joins only once that `is_due`.
    pub fn join_at(
        &mut self,
        now: Instant,
        credential: Credential,
        addresses: &[SocketAddr],
        is_due: impl FnOnce(&Change) -> bool,
    ) {
        let id = self.id();
        let Some(&main) = addresses.first().filter(|it| self.directory.suits(&id, **it)) else {
            return;
        };
        let listed = self.directory.live_store(&id).and(self.own_listing());
        let join = self.plan_join(credential, listed.map_or(main, |it| it.address));
        join.filter(is_due).into_iter().for_each(|it| self.make(now, it));
        let Some(&Listing { address, incarnation, .. }) = self.own_listing() else { return };
        let all = addresses.iter().copied().take(MAX_ADDRESSES).collect();
        let value =
            (addresses != [address]).then(|| codec::encode(&Addresses { incarnation, all }));
        self.set_attribute(now, Addresses::ATTRIBUTE, &value.unwrap_or_default());
    }

    /// Lists what this store can do, now or as it joins, if the directory says otherwise. None takes no record.
    pub fn declare(&mut self, now: Instant, abilities: Abilities) {
        self.abilities = abilities;
        self.set_attribute(now, Abilities::ATTRIBUTE, &self.declared());
    }

    /// Does nothing unless this is a live store, and the value is new and within the bounds.
    pub fn set_attribute(&mut self, now: Instant, kind: u8, value: &[u8]) {
        let listing = self.own_listing().filter(|it| it.live);
        if let Some(record) = listing.and_then(|it| self.next_attribute(it, kind, value)) {
            self.originate(now, record);
        }
    }

    /// Has its abilities spread with `listing`. Its groups would otherwise lack them for a moment.
    pub(super) fn declare_with(&mut self, listing: &Listing) {
        if let Some(record) = self.next_attribute(listing, Abilities::ATTRIBUTE, &self.declared()) {
            self.accept(record);
        }
    }

    fn declared(&self) -> Vec<u8> {
        if self.abilities == Abilities::default() {
            Vec::new()
        } else {
            codec::encode(&self.abilities)
        }
    }

    fn next_attribute(&self, listing: &Listing, kind: u8, value: &[u8]) -> Option<Record> {
        let Listing { id, credential, .. } = listing;
        let last = self.table.get(&Key::Attribute(credential.seat(), kind)).map(Record::body);
        let (said, sequence) = match last {
            Some(Body::Attribute(it, _)) => {
                (if it.id == *id { &it.value[..] } else { &[] }, it.sequence.checked_add(1))
            }
            _ => (&[][..], Some(0)),
        };
        let sequence = sequence.filter(|_| said != value)?;
        let (id, credential, value) = (*id, credential.clone(), value.to_vec());
        let attribute = Some(Attribute { id, credential, kind, sequence, value })
            .filter(Attribute::is_within_bounds)?;
        Some(Record::attribute(&self.charter.network(), &self.identity, attribute))
    }
}
