//! Keys, credentials and the first directory of a simulated network.

use std::sync::Arc;

use base::{COPIES, Identity};
use checker::workload::Joining;
use membership::mint::{self, Mint};
use membership::{Charter, Credential, Directory};
use mesh::{Setup, StoreSetup};

use crate::{Node, Settings};

const FOUNDERS: usize = 5;
/// Every node is told to join through this many of the first stores.
const BOOTSTRAP: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Store,
    Relay,
    /// A relay with no invitation.
    Stranger,
}

pub(crate) struct Founding {
    pub mint: Mint,
    charter: Arc<Charter>,
    /// Every node starts from a clone of it, so that they share its memory and checked signatures.
    directory: Directory,
}

impl Founding {
    /// Also returns the setups of the stores, then of the relays, that `settings` asks for.
    pub fn new(settings: &Settings, seed: u64) -> (Self, Vec<Setup>) {
        let mut mint = Mint::new("simulated", seed, FOUNDERS);
        let members: Vec<_> = (0..settings.stores + settings.relays)
            .map(|index| {
                let identity = mint::identity(seed, "node", index);
                (Node(index as u32), mint.credential(&identity.id()), identity)
            })
            .collect();
        let listed =
            if settings.joining == Joining::FromScratch { COPIES } else { settings.stores };
        let stores = members[..listed].iter();
        let stores =
            stores.map(|(node, credential, key)| (key, credential.clone(), node.address()));
        let directory = mint::provision_running(mint.charter(), stores);
        let founding = Self { charter: Arc::new(mint.charter().clone()), mint, directory };
        let setups = members.into_iter().map(|(node, credential, identity)| {
            let stores = node.index() < settings.stores;
            founding.setup(settings, node, identity, Some(credential), stores)
        });
        let setups = setups.collect();
        (founding, setups)
    }

    /// A node that the first directory does not list.
    pub fn newcomer(&mut self, settings: &Settings, node: Node, role: Role, seed: u64) -> Setup {
        let identity = mint::identity(seed, "newcomer", 0);
        let credential = (role != Role::Stranger).then(|| self.mint.credential(&identity.id()));
        self.setup(settings, node, identity, credential, role == Role::Store)
    }

    fn setup(
        &self,
        settings: &Settings,
        node: Node,
        identity: Identity,
        credential: Option<Credential>,
        stores: bool,
    ) -> Setup {
        let first_stores = (0..settings.stores as u32).map(Node).filter(|&store| store != node);
        let (bootstrap, briefed) = match settings.joining {
            Joining::Briefed => (BOOTSTRAP, true),
            Joining::OneAddress | Joining::FromScratch => (usize::from(node.0 > 0), node.0 == 0),
        };
        Setup {
            identity: Arc::new(identity),
            charter: self.charter.clone(),
            credential,
            address: Some(node.address()),
            bootstrap: first_stores.take(bootstrap).map(Node::address).collect(),
            directory: if briefed { self.directory.clone() } else { self.directory.emptied() },
            cells: settings.cells,
            ledger: settings.ledger.clone(),
            store: stores.then(|| StoreSetup {
                condition: store::Condition::default(),
                holdings: store::Holdings::default(),
                largest_chapter: settings.largest_chapter,
                intact: <_>::default(),
                retention: settings.retention,
                replica: settings.replica.clone(),
            }),
            feeds: settings.feeds,
            saved: Vec::new(),
            is_new: true,
            seed: 0,
        }
    }
}
