//! Spreads the directory's records: announce a version, and let the neighbours pull.
//!
//! A node that has changed tells some neighbours its new version. A node that hears of a version it
//! never held pulls from one such neighbour at a time (see `pull`), so a record reaches each node
//! once, however many links it has. `own` holds what a node signs itself.

mod attributes;
mod endorsement;
mod farewell;
mod note;
mod own;
mod pack;
mod pull;
mod saved;
mod unrest;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Bucket, COPIES, Identity, Instant, Map, NodeId, Rate};

use note::BATCH;
pub use note::Note;
pub use pack::Pack;
use pull::Pull;
use unrest::Unrest;

use crate::credential::Seat;
use crate::record::Key;
use crate::table::Table;
use crate::{Abilities, Charter, Directory, Record};

/// Snapshots are built, and pulls begun, this often at most, after a burst of three.
const ROUND: Duration = Duration::from_millis(400);
const ROUNDS: Rate = Rate::new(2.5, 3.0);
const RECONCILING: Rate = Rate::new(0.5, 1.0);
/// Stores a second in the whole directories that go to newcomers: about 3.5 MB/s.
const NEWCOMERS: Rate = Rate::new(10_000.0, 20_000.0);
/// Directories that have seemed to differ for this long are compared, whatever their versions say.
const SUSPICIOUS: Duration = Duration::from_secs(10);
/// Own versions remembered. A neighbour that announces one of them has nothing new.
const PAST_VERSIONS: usize = 16;

#[derive(Debug)]
pub enum Action {
    Send {
        peer: NodeId,
        note: Note,
    },
    /// Store `value` under `key`, or delete the key. [`Gossip::new`] takes the pairs back.
    Save {
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
    /// [`Gossip::directory`] is a new one.
    Changed,
}

#[derive(Default)]
struct Peer {
    /// Of the latest announcement heard.
    sequence: u64,
    version: u64,
    /// Whether it may hold records that we lack.
    ahead: bool,
    /// It hears of new directories from others.
    untold: bool,
    /// Pulls from it that failed in a row.
    strikes: u8,
    rests_until: Instant,
    reconciled: Bucket,
    /// Our version when something last began to suggest a difference, and the time.
    suspected: (u64, Instant),
    served: Bucket,
}

/// One node's part in keeping the directory. After any call, drain [`Gossip::poll`].
pub struct Gossip {
    charter: Arc<Charter>,
    identity: Arc<Identity>,
    directory: Directory,
    /// The directory's records and, if `unpublished`, some that came since.
    table: Table,
    unpublished: bool,
    /// The table holds part of a first directory, which waits for another pull to complete it.
    partial: bool,
    /// That directory is large, so what has been pulled of it is saved only once it is whole.
    packing: bool,
    /// One of those records began at this node.
    originated: bool,
    /// One of them is a revocation.
    revoking: bool,
    /// The last version that was searched for evictions to endorse.
    reviewed: u64,
    /// Until when this store stays for its farewell to be fetched.
    spreading_until: Instant,
    past_versions: VecDeque<u64>,
    /// Numbers this run's announcements.
    sequence: u64,
    peers: Map<NodeId, Peer>,
    /// False only if no peer is ahead, which keeps idle ticks from scanning them.
    behind: bool,
    pull: Option<Box<Pull>>,
    pulls: u32,
    pulling: Bucket,
    publishing: Bucket,
    newcomers: Bucket,
    unrest: Unrest,
    /// The places that this store wanted and the ring had, and since when.
    outgrown: ((usize, usize), Instant),
    planned: Option<Box<own::Planned>>,
    synced: bool,
    /// Of the credential given to `join`.
    seat: Option<Seat>,
    /// As last declared.
    abilities: Abilities,
    /// Set by `leave`, after which `join` does nothing.
    left: bool,
    actions: VecDeque<Action>,
}

impl Gossip {
    /// Whether a value that was saved holds a record which is not valid under `charter`.
    pub fn is_foreign(charter: &Charter, saved: &[u8]) -> bool {
        let Some(record) = saved::records(saved).pop() else { return false };
        record.check(&Directory::default().verifier(charter)).is_err()
    }

    /// Starts from the records of `seed_directory` and those `saved`, and trusts both.
    pub fn new(
        charter: Arc<Charter>,
        identity: Arc<Identity>,
        seed_directory: Directory,
        saved: Vec<(Vec<u8>, Vec<u8>)>,
    ) -> Self {
        let mut table = seed_directory.table().clone();
        let mut actions = VecDeque::new();
        for (key, value) in saved {
            let records = saved::records(&value);
            if records.is_empty() {
                // The neighbours have another copy.
                actions.push_back(Action::Save { key, value: None });
            }
            records.into_iter().for_each(|record| _ = table.insert(record));
        }
        // Only the first node may start from a beginning. To any other it may be an old copy, from
        // which it would make a second network with two newcomers.
        if is_beginning(&table) && !seed_directory.is_founded() {
            table = seed_directory.table().clone();
        }
        // What is saved from now on must show that it is a beginning too.
        if is_beginning(&table) {
            actions.extend(table.records().filter(is_founding).map(saved::single));
        }
        let directory = seed_directory.successor(table);
        Self {
            charter,
            identity,
            table: directory.table().clone(),
            directory,
            unpublished: false,
            partial: false,
            packing: false,
            originated: false,
            revoking: false,
            reviewed: 0,
            spreading_until: Instant(0),
            past_versions: VecDeque::new(),
            sequence: 1,
            peers: Map::default(),
            behind: false,
            pull: None,
            pulls: 0,
            pulling: Bucket::default(),
            publishing: Bucket::default(),
            newcomers: Bucket::default(),
            unrest: Unrest::default(),
            outgrown: <_>::default(),
            planned: None,
            synced: false,
            seat: None,
            abilities: Abilities::default(),
            left: false,
            actions,
        }
    }

    pub fn id(&self) -> NodeId {
        self.identity.id()
    }

    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Whether the directory has matched or absorbed a neighbour's since the start. That of one
    /// which knows nothing does not count, or any three empty stores would be a network.
    pub fn is_synced(&self) -> bool {
        self.synced
    }

    /// Whether a listed store has said that it holds just the records that this node does.
    pub fn is_shared(&self) -> bool {
        let has_all = |(id, peer): (&NodeId, &Peer)| {
            peer.version == self.directory.version() && self.directory.live_store(id).is_some()
        };
        !self.unpublished && self.peers.iter().any(has_all)
    }

    /// Whether a linked peer has said that it holds any records.
    pub fn is_informed(&self, peer: &NodeId) -> bool {
        self.peers.get(peer).is_some_and(|state| state.version != 0)
    }

    /// Whether to take on one more node that will pull the whole directory.
    pub fn admits_newcomer(&mut self, now: Instant) -> bool {
        self.newcomers.overdraw(now, NEWCOMERS, self.directory.len() as f64)
    }

    pub fn link_up(&mut self, now: Instant, peer: NodeId, their_version: u64) {
        self.link_down(peer);
        self.peers.reserve_exact(base::growth(self.peers.len(), self.peers.capacity()));
        // It queues behind the others, or peers that keep reconnecting would take every pull.
        self.peers.insert(peer, Peer { rests_until: now, ..Peer::default() });
        if their_version != self.directory.version() {
            // Ours may have changed since the greeting that carried it was sent.
            self.announce(peer);
        }
        self.on_version(peer, 0, their_version);
        self.tick(now);
    }

    /// Whether to tell `peer` of each new directory, as a new link is. The caller sees to it that
    /// the links which are told reach every node.
    pub fn set_told(&mut self, peer: &NodeId, told: bool) {
        if let Some(state) = self.peers.get_mut(peer) {
            state.untold = !told;
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.peers.swap_remove(&peer);
        self.pull.take_if(|pull| pull.peer == peer);
    }

    pub fn on_note(&mut self, now: Instant, peer: NodeId, note: Note) {
        if !self.peers.contains_key(&peer) {
            return;
        }
        match note {
            Note::Version { sequence, version } => self.on_version(peer, sequence, version),
            Note::Compare { pull, takes_packs: true, .. }
                if self.directory.len() >= pack::WORTH_PACKING =>
            {
                self.offer_packs(now, peer, pull);
            }
            Note::Compare { pull, first, digests, .. } => {
                self.on_compare(now, peer, pull, first, &digests);
            }
            Note::WantPack { pull, first } => self.on_want_pack(now, peer, pull, first),
            Note::Want { pull, ids } => self.on_want(now, peer, pull, &ids),
            Note::Offer { pull, ids, rest } if self.is_pulling(peer, pull) => {
                self.on_offer(now, ids, rest);
            }
            Note::Records { pull, records } if self.is_pulling(peer, pull) => {
                self.on_records(now, records, BATCH);
            }
            Note::Stores { pull, count } if self.is_pulling(peer, pull) => {
                self.on_stores(now, count)
            }
            Note::Pack { pull, pack } if self.is_pulling(peer, pull) => {
                self.on_records(now, pack.into_records().take(2 * BATCH + 1).collect(), 2 * BATCH);
            }
            Note::Busy { pull } if self.is_pulling(peer, pull) => self.fail_pull(now),
            // An answer to a pull that is over.
            Note::Offer { .. }
            | Note::Records { .. }
            | Note::Busy { .. }
            | Note::Stores { .. }
            | Note::Pack { .. } => {}
        }
        self.tick(now);
    }

    /// Compares directories with `peer`, because something suggests that they differ.
    pub fn reconcile(&mut self, now: Instant, peer: NodeId) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        if state.reconciled.take(now, RECONCILING, 1.0) {
            let (sequence, version, own) =
                (state.sequence, state.version, self.directory.version());
            let lasts = state.suspected.0 == own && now - state.suspected.1 >= SUSPICIOUS;
            if lasts || state.suspected.0 != own {
                state.suspected = (own, now);
            }
            self.announce(peer);
            self.on_version(peer, sequence, version);
            self.peers[&peer].ahead |= lasts;
            self.behind |= lasts;
            self.tick(now);
        }
    }

    /// Call about twice a second.
    pub fn tick(&mut self, now: Instant) {
        if self.pull_is_over(now) {
            self.fail_pull(now);
        }
        // Half a pull would make a ring that no other node has.
        if self.pull.is_some() {
            return;
        }
        self.review_unrest(now);
        self.review_evictions();
        let unpublished = self.unpublished && !self.partial;
        if unpublished && self.publishing.take(now, ROUNDS, 1.0) {
            self.publish();
        }
        if self.behind && (self.partial || !self.unpublished) {
            self.start_pull(now);
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        let action = self.actions.pop_front();
        if action.is_none() {
            self.actions.shrink_to_fit();
        }
        action
    }

    fn on_version(&mut self, peer: NodeId, sequence: u64, version: u64) {
        let ahead = !self.has_held(version);
        self.synced |= version == self.directory.version() && self.directory.is_founded();
        let state = &mut self.peers[&peer];
        if sequence >= state.sequence {
            // Until one neighbour has been matched or pulled, even an older one is worth a pull.
            (state.sequence, state.version, state.ahead) =
                (sequence, version, ahead || !self.synced);
            self.behind |= state.ahead;
        }
    }

    fn has_held(&self, version: u64) -> bool {
        version == self.directory.version() || self.past_versions.contains(&version)
    }

    /// Adds a record that has been checked, or that this node signed.
    fn accept(&mut self, record: Record) {
        if self.table.insert(record.clone())
            && let Some(record) = self.table.in_place_of(&record)
        {
            self.actions.push_back(saved::single(record));
            self.unpublished = true;
            self.revoking |= record.credential().is_none();
        }
    }

    fn publish(&mut self) {
        if std::mem::take(&mut self.packing) {
            self.actions.extend(saved::packs(&self.table));
        }
        self.review_evictions_before_revocations();
        self.past_versions.truncate(PAST_VERSIONS - 1);
        self.past_versions.push_front(self.directory.version());
        self.directory = self.directory.successor(self.table.clone());
        self.table = self.directory.table().clone();
        (self.unpublished, self.partial, self.originated) = (false, false, false);
        self.sequence += 1;
        self.actions.push_back(Action::Changed);
        let (sequence, version) = (self.sequence, self.directory.version());
        for (&peer, state) in &mut self.peers {
            state.ahead &= state.version != version;
            if !state.untold {
                let note = Note::Version { sequence, version };
                self.actions.push_back(Action::Send { peer, note });
            }
        }
    }

    fn announce(&mut self, peer: NodeId) {
        self.send(
            peer,
            Note::Version { sequence: self.sequence, version: self.directory.version() },
        );
    }

    fn send(&mut self, peer: NodeId, note: Note) {
        self.actions.push_back(Action::Send { peer, note });
    }
}

/// Whether it is of a new network, which has yet to list three stores.
fn is_beginning(table: &Table) -> bool {
    table.records().any(|it| is_founding(&it))
        && table.records().filter_map(Record::as_listing).count() < COPIES
}

fn is_founding(record: &&Record) -> bool {
    matches!(record.key(), Key::Founding(_))
}
