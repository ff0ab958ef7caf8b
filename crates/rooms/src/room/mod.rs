//! One room's records as a node holds them.

mod deletions;
mod intake;
mod letters;
mod receipts;
mod retries;
mod rules;
mod saved;
mod shedding;
mod upkeep;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use base::{NodeId, Stamp};
use bytes::Bytes;
use membership::Credential;
use serde::{Deserialize, Serialize};

pub(crate) use letters::Letter;
pub(crate) use retries::Earlier;
pub(crate) use saved::Part;
pub use view::{Member, Message, Scope};

use crate::community::Community;
use crate::keyring::{Keyring, Secrets};
use crate::record::{Byline, Change, Ids, Signed};
use crate::roster::Roster;
use crate::{AccountId, Address, KeyId, RecordId, RoomId};

/// The publish that brought something.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Carrier {
    pub origin: NodeId,
    pub sent_at: Stamp,
}

pub struct Room {
    pub address: Address,
    pub id: RoomId,
    /// Each with the node that first brought it, and the time of its latest copy.
    records: BTreeMap<RecordId, (Signed<Change>, Carrier)>,
    /// By their nodes and hashes.
    credentials: BTreeMap<(NodeId, RecordId), (Credential, Stamp)>,
    /// The times of the latest copies of records and credentials that are known to be [stored](receipts).
    stored: BTreeMap<RecordId, Stamp>,
    pub(crate) secrets: Secrets,
    /// Sealed items whose keys have not come.
    unopened: VecDeque<(KeyId, Bytes, Carrier)>,
    unopened_bytes: usize,
    /// Something of the log was let go that may matter later.
    has_skipped: bool,
    /// That may have been a record, which a new verdict can make count. A sealed item takes a new key.
    has_shed: bool,
    /// The latest time in its topics. Stores bound it, which they do not this node's clock.
    pub(crate) latest: Stamp,
    /// The network held nothing of the room from before this time, when it was last asked.
    expired: Stamp,
    tombstones: BTreeMap<RecordId, deletions::Tombstone>,
    /// The last keyed messages that this node has published, and that may lack an acknowledgement.
    tried: Vec<Byline>,
    /// How long the log's keepers hold a message, once they have said.
    pub(crate) retention: Option<Duration>,

    // What follows from those, as of the last `settle`.
    pub(crate) roster: Roster,
    pub(crate) keyring: Keyring,
    community: Option<Community>,
    /// The records that it is made of.
    deeds: Ids,
    /// The records that those two rest on, and that have only been read.
    pub(crate) unconfirmed: Ids,
    /// Those of them that may have moved the room.
    unconfirmed_moves: Ids,
    /// By author and version.
    presences: BTreeMap<AccountId, BTreeSet<(u64, RecordId)>>,
    /// The messages that each account has deleted, which counts for its own.
    retracted: BTreeSet<(AccountId, RecordId)>,
    /// The nodes that have shown a credential which is not revoked.
    invited: BTreeSet<NodeId>,

    news: News,
    /// How often it has judged a record, which is what its log has cost.
    pub judged: usize,
    /// The same for the passes that find which records have only been read.
    pub scanned: usize,
}

/// What has changed, and is not yet taken account of.
#[derive(Default)]
struct News {
    /// Those for which all must be judged anew.
    changes: bool,
    grants: Vec<RecordId>,
    deletions: Vec<RecordId>,
    /// The rest of those that may be judged alone. Lists come first.
    others: VecDeque<RecordId>,
    keys: bool,
    nodes: bool,
    presences: bool,
    /// Bytes of records since their total was last checked.
    bytes: usize,
    unsaved: BTreeSet<Part>,
}

impl Room {
    pub(crate) fn new(address: Address) -> Self {
        Self {
            id: address.id(),
            records: BTreeMap::new(),
            credentials: BTreeMap::new(),
            stored: BTreeMap::new(),
            secrets: Secrets::new(),
            unopened: VecDeque::new(),
            unopened_bytes: 0,
            has_skipped: false,
            has_shed: false,
            latest: Stamp(0),
            expired: Stamp(0),
            tombstones: BTreeMap::new(),
            tried: Vec::new(),
            retention: None,
            roster: Roster::of(&address, [].into_iter()),
            keyring: Keyring::default(),
            community: None,
            deeds: Ids::new(),
            unconfirmed: Ids::new(),
            unconfirmed_moves: Ids::new(),
            judged: 0,
            scanned: 0,
            presences: BTreeMap::new(),
            retracted: BTreeSet::new(),
            invited: BTreeSet::new(),
            news: News { unsaved: [Part::Head].into(), ..News::default() },
            address,
        }
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = &Signed<Change>> + Clone {
        self.records.values().map(|(record, _)| record)
    }

    pub(crate) fn record(&self, id: RecordId) -> Option<&Signed<Change>> {
        self.records.get(&id).map(|(record, _)| record)
    }
}
