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

    /// Lists what this store can do, if the directory says otherwise. None takes no record.
    pub fn declare(&mut self, now: Instant, abilities: Abilities) {
        let value = (abilities != Abilities::default()).then(|| codec::encode(&abilities));
        self.set_attribute(now, Abilities::ATTRIBUTE, &value.unwrap_or_default());
    }

    /// Does nothing unless this is a live store, and the value is new and within the bounds.
    pub fn set_attribute(&mut self, now: Instant, kind: u8, value: &[u8]) {
        let Some(Listing { id, credential, live: true, .. }) = self.own_listing() else { return };
        let last = self.table.get(&Key::Attribute(credential.seat(), kind)).map(Record::body);
        let (said, sequence) = match last {
            Some(Body::Attribute(it, _)) => {
                (if it.id == *id { &it.value[..] } else { &[] }, it.sequence.checked_add(1))
            }
            _ => (&[][..], Some(0)),
        };
        let Some(sequence) = sequence.filter(|_| said != value) else { return };
        let (id, credential, value) = (*id, credential.clone(), value.to_vec());
        let attribute = Attribute { id, credential, kind, sequence, value };
        if attribute.is_within_bounds() {
            self.originate(
                now,
                Record::attribute(&self.charter.network(), &self.identity, attribute),
            );
        }
    }
}
