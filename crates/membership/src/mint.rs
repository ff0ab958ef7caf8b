//! Whole networks from a seed, for launchers, simulators and tests.
//!
//! Whoever knows the seed knows every key, so none of this suits a network that is in real use.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use base::{Identity, NodeId, codec};

use crate::record::{Attribute, Listing};
use crate::{
    Abilities, Allowance, Charter, Credential, Directory, Invitation, Record, Store, Topics,
    placement,
};

/// What each operator of a [`Mint`] may run.
const ALLOWANCE: Allowance = Allowance { operators: 1, nodes: 64 };

/// Key number `index` among those that `seed` gives for `role`.
pub fn identity(seed: u64, role: &str, index: usize) -> Identity {
    let material = codec::encode(&(seed, role, index));
    Identity::from_seed(blake3::derive_key("ledgerpost 1 minted key", &material))
}

/// A network's founders, who invite operators on demand. The same calls give the same results.
pub struct Mint {
    seed: u64,
    founders: Vec<Invitation>,
    operators: usize,
}

impl Mint {
    /// Makes at least one founder, of a network whose topics are those of [`base::Topic::new`].
    pub fn new(name: &str, seed: u64, founders: usize) -> Self {
        Self::with_topics(name, seed, founders, Topics::Shared)
    }

    pub fn with_topics(name: &str, seed: u64, founders: usize, topics: Topics) -> Self {
        let keys: Vec<_> = (0..founders.max(1)).map(|n| identity(seed, "founder", n)).collect();
        let founders = keys.iter().map(Identity::operator_id).collect();
        let charter = Charter { name: name.to_owned(), founders, topics };
        let found = |key| Invitation::founder(charter.clone(), key).expect("the charter names it");
        Self { seed, founders: keys.into_iter().map(found).collect(), operators: 0 }
    }

    pub fn charter(&self) -> &Charter {
        &self.founders[0].charter
    }

    pub fn founder(&self, index: usize) -> &Invitation {
        &self.founders[index]
    }

    /// A new operator who may admit 64 nodes. The founders take turns to invite.
    pub fn operator(&mut self) -> Invitation {
        self.operator_with(ALLOWANCE)
    }

    /// # Panics
    /// If the founder has less than `allowance` left of [`Allowance::FOUNDER`].
    pub fn operator_with(&mut self, allowance: Allowance) -> Invitation {
        let key = identity(self.seed, "operator", self.operators);
        let turn = self.operators % self.founders.len();
        self.operators += 1;
        self.founders[turn].invite(key, allowance, Vec::new()).expect("the founder has serials")
    }

    /// A credential for `node`, as the only node of a new operator, who has serials for a large store.
    pub fn credential(&mut self, node: &NodeId) -> Credential {
        let mut operator = self.operator_with(Allowance { operators: 1, nodes: 8 });
        operator.admit(node).expect("it has room")
    }
}

/// The directory that results if `stores` join one after another, each knowing all before it.
pub fn provision<'a>(
    charter: &Charter,
    stores: impl IntoIterator<Item = (&'a Identity, Credential, SocketAddr)>,
) -> Directory {
    let network = charter.network();
    let stores: Vec<_> = stores.into_iter().collect();
    // The ring refers to the stores as they are placed.
    let placed = vec![OnceCell::new(); stores.len()];
    let (mut all, mut by_founder) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    Directory::with(stores.into_iter().zip(&placed).map(|((key, credential, address), place)| {
        let kin = by_founder.entry(credential.chain().founder()).or_default();
        let mut listing =
            Listing { id: key.id(), credential, address, slot: 0, incarnation: 1, live: true };
        listing.slot = placement::best_slot(&Store::new(&listing), &all, kin);
        let store = place.get_or_init(|| Store::new(&listing));
        all.insert(all.partition_point(|other| other.position < store.position), store);
        kin.insert(kin.partition_point(|&other| other < store.position), store.position);
        Record::listing(&network, key, listing)
    }))
}

/// The same, once each store has said that it runs this release. Otherwise all would as they start.
pub fn provision_running<'a>(
    charter: &Charter,
    stores: impl IntoIterator<Item = (&'a Identity, Credential, SocketAddr)>,
) -> Directory {
    let (network, stores) = (charter.network(), Vec::from_iter(stores));
    let listed = provision(charter, stores.iter().cloned());
    let declared = stores.into_iter().map(|(key, credential, _)| {
        let (kind, value) = (Abilities::ATTRIBUTE, codec::encode(&Abilities::OURS));
        let attribute = Attribute { id: key.id(), credential, kind, sequence: 0, value };
        Record::attribute(&network, key, attribute)
    });
    Directory::with(listed.records().chain(declared))
}
