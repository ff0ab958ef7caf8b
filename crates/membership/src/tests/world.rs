//! The members of a made-up network.

use std::net::SocketAddr;

use base::{Identity, NodeId};

use crate::mint::{self, Mint};
use crate::{Charter, Credential, Directory};

pub fn address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1024 + index as u16))
}

/// Members with their keys.
pub struct World {
    pub mint: Mint,
    pub keys: Vec<Identity>,
    pub credentials: Vec<Credential>,
}

impl World {
    /// Each member has an operator of its own.
    pub fn new(members: usize, founders: usize) -> Self {
        Self::admitting(members, founders, |mint, _, id| mint.credential(id))
    }

    pub fn admitting(
        members: usize,
        founders: usize,
        mut admit: impl FnMut(&mut Mint, usize, &NodeId) -> Credential,
    ) -> Self {
        let mut mint = Mint::new("test", 1, founders);
        let keys: Vec<_> = (0..members).map(|n| mint::identity(1, "node", n)).collect();
        let credentials = keys.iter().enumerate().map(|(n, key)| admit(&mut mint, n, &key.id()));
        Self { credentials: credentials.collect(), mint, keys }
    }

    pub fn charter(&self) -> &Charter {
        self.mint.charter()
    }

    pub fn id(&self, member: usize) -> NodeId {
        self.keys[member].id()
    }

    pub fn index(&self, id: &NodeId) -> usize {
        self.keys.iter().position(|key| key.id() == *id).unwrap()
    }

    /// The directory in which the first `stores` members have joined.
    pub fn directory(&self, stores: usize) -> Directory {
        let store = |n| (&self.keys[n], Credential::clone(&self.credentials[n]), address(n));
        mint::provision(self.charter(), (0..stores).map(store))
    }

    /// The directory of a network that the last member has just founded.
    pub fn founded(&self) -> Directory {
        let (key, credential) = self.keys.iter().zip(&self.credentials).next_back().unwrap();
        Directory::found(self.charter(), key, credential.clone())
    }
}
