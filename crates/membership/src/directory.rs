//! A snapshot of the stores and their groups.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use arrayvec::ArrayVec;
use base::{Disk, GROUP, Identity, Map, NodeId, OperatorId, Span, Stakes, Straits};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::credential::Seat;
use crate::record::{Founding, Key, Listing, USUAL_BYTES};
use crate::revoked::Revoked;
use crate::signing::{Remembered, Verifier};
use crate::sizing::Scale;
use crate::table::{Digest, Table};
use crate::{
    Charter, Credential, Error, Group, Member, Pedigree, Record, View, eviction, placement, ring,
    seating,
};

static NO_GROUP: Group =
    Group { span: Span::ALL, keepers: ArrayVec::new_const(), view: View(0), reach: 0 };

/// A store at one of its places.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Store {
    pub id: NodeId,
    pub operator: OperatorId,
    pub founder: OperatorId,
    /// The first operator below the founder in its chain.
    pub family: OperatorId,
    /// The size that it claims for its disk.
    pub bytes: u64,
    pub address: SocketAddr,
    pub position: u64,
    pub incarnation: u32,
    /// False once it has left, or been voted out or revoked.
    pub live: bool,
    pub voted_out: bool,
    /// False for a further place that has no serial.
    pub(crate) seated: bool,
    pub(crate) slot: u8,
    /// Which of its places this is, from 0.
    pub(crate) place: u8,
    pub(crate) serial: u32,
    pub(crate) operator_serial: u32,
}

impl Store {
    pub(crate) fn new(listing: &Listing) -> Self {
        let &Listing { id, ref credential, address, slot, incarnation, live } = listing;
        let Member { operator, founder } = credential.member();
        let operator_serial = credential.operator_seat().serial;
        let position = ring::position(&id, slot);
        let serial = credential.seat().serial;
        Self {
            id,
            operator,
            founder,
            family: credential.lineage().family,
            bytes: USUAL_BYTES,
            address,
            position,
            incarnation,
            live,
            voted_out: false,
            seated: true,
            slot,
            place: 0,
            serial,
            operator_serial,
        }
    }

    pub(crate) fn at(&self, position: u64, place: usize) -> Self {
        Self { position, place: place as u8, ..*self }
    }

    pub(crate) fn seat(&self) -> Seat {
        Seat { founder: self.founder, serial: self.serial }
    }

    /// What to count operators by. One of them can make any number of keys, but no serials.
    pub fn operator_seat(&self) -> Seat {
        Seat { founder: self.founder, serial: self.operator_serial }
    }

    /// Two keys on one serial are one operator, so that overdrawing an allowance gains nothing.
    pub(crate) fn shares_operator(&self, other: &Self) -> bool {
        self.operator == other.operator || self.operator_seat() == other.operator_seat()
    }
}

/// What a set of records amounts to. Immutable, and cheap to clone.
///
/// Its serde form is the list of its records. Reading one checks no signature: pass the records
/// of a file that you do not trust to [`Directory::verified`].
#[derive(Clone, Default)]
pub struct Directory(Arc<Snapshot>);

#[derive(Default)]
struct Snapshot {
    table: Table,
    digest: Digest,
    founded: bool,
    /// In ring order, with the departed.
    places: Vec<Store>,
    stores: Map<NodeId, Entry>,
    scale: Scale,
    live: usize,
    revoked: Revoked,
    stakes: Arc<Stakes>,
    straits: OnceLock<Arc<Straits>>,
    abilities: OnceLock<BTreeMap<u32, usize>>,
    groups: Vec<Group>,
    /// Where each group's span ends. Kept apart so that a search touches few cache lines.
    ends: Vec<u64>,
    lineage: Arc<Lineage>,
}

struct Entry {
    /// The index of its first place, and how many are live.
    first: u32,
    places: u8,
    /// The most that its invitation has serials for.
    room: u8,
    /// The indexes of the groups that it is in.
    kept: Vec<u32>,
}

/// Work shared by all the snapshots that descend from one. Many nodes in one process, seeded with
/// the same directory, check each signature once and hold each version once.
#[derive(Default)]
struct Lineage {
    snapshots: Mutex<BTreeMap<Digest, Weak<Snapshot>>>,
    signatures: Remembered,
}

impl Directory {
    /// Builds a directory from records that the caller signed or has checked.
    pub fn with(records: impl IntoIterator<Item = Record>) -> Self {
        let mut table = Table::default();
        for record in records {
            table.insert(record);
        }
        Self::default().successor(table)
    }

    /// The first directory of a new network. Whoever calls this twice for one charter makes two
    /// networks that each claim every topic.
    pub fn found(charter: &Charter, first: &Identity, credential: Credential) -> Self {
        let founding = Founding { id: first.id(), credential };
        Self::with([Record::founding(&charter.network(), first, founding)])
    }

    /// Like [`Directory::with`], but checks every record first.
    pub fn verified(
        charter: &Charter,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Self, Error> {
        let remembered = Remembered::default();
        let verifier = Verifier::new(charter, &remembered);
        let checked = records.into_iter().map(|record| record.check(&verifier).map(|()| record));
        checked.collect::<Result<Vec<_>, _>>().map(Self::with)
    }

    /// The directory of the records of both, in the lineage of this one.
    pub fn and(&self, other: &Self) -> Self {
        let mut table = self.table().clone();
        other.records().for_each(|record| _ = table.insert(record));
        self.successor(table)
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.0.table.records().cloned()
    }

    /// The number of live stores.
    pub fn len(&self) -> usize {
        self.0.live
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether it descends from a [first directory](Self::found). A listing shows that too, since a
    /// store lists itself in no other. A node with any other directory knows nothing of the network.
    pub fn is_founded(&self) -> bool {
        self.0.founded
    }

    /// A digest of every record. It has no order; zero is the empty directory's.
    pub fn version(&self) -> u64 {
        u64::from_le_bytes(*self.0.digest.first_chunk().expect("it is longer"))
    }

    /// The store at its first place, while it is in the ring. Only such a store's word has weight.
    pub fn live_store(&self, id: &NodeId) -> Option<&Store> {
        self.ever_listed(id).filter(|store| store.live)
    }

    /// The same, even if it has left, or been voted out or revoked: it may still hold messages.
    pub fn ever_listed(&self, id: &NodeId) -> Option<&Store> {
        self.0.stores.get(id).map(|it| &self.0.places[it.first as usize])
    }

    /// Where a node sits on the ring: a store where it is listed, and any other by its id.
    pub fn position_of(&self, id: &NodeId) -> u64 {
        self.live_store(id).map_or(id.prefix(), |store| store.position)
    }

    /// The live stores, in the order of their first places.
    pub fn stores(&self) -> impl Iterator<Item = &Store> + Clone {
        self.places().filter(|store| store.place == 0)
    }

    /// Those whose first place is in `span`, which must not wrap.
    pub fn stores_in(&self, span: Span) -> impl Iterator<Item = &Store> {
        let from = &self.0.places[self.0.places.partition_point(|it| it.position < span.first)..];
        let within = from.iter().take_while(move |it| it.position <= span.last);
        within.filter(|it| it.live && it.place == 0)
    }

    pub(crate) fn places(&self) -> impl Iterator<Item = &Store> + Clone {
        self.0.places.iter().filter(|store| store.live)
    }

    /// How many places a store has on the ring.
    pub fn places_of(&self, id: &NodeId) -> usize {
        self.0.stores.get(id).map_or(0, |it| it.places.into())
    }

    /// How many the size of `store` calls for.
    pub fn places_for(&self, store: &Store) -> usize {
        self.0.scale.places_for(store.bytes)
    }

    /// How many its invitation has serials for.
    pub fn places_allowed(&self, id: &NodeId) -> usize {
        self.0.stores.get(id).map_or(0, |it| it.room.into())
    }

    /// Whether stores have complained that this one keeps moving, so that no listing of its counts.
    pub fn is_barred(&self, id: &NodeId) -> bool {
        self.ever_listed(id).is_some_and(|it| !it.live && it.incarnation == eviction::BARRED)
    }

    /// Each operator's share of the live stores.
    pub fn stakes(&self) -> Arc<Stakes> {
        self.0.stakes.clone()
    }

    /// Where small keepers grant less than [the usual store](Stakes::usable_bytes).
    pub fn straits(&self) -> Arc<Straits> {
        let disk = |it: &Store| Disk { store: it.id, family: it.family, bytes: it.bytes };
        let disks = |group: &Group| {
            (
                group.span,
                group.keepers.iter().filter_map(|id| self.live_store(id)).map(disk).collect(),
            )
        };
        let find = || Straits::new(self.0.stakes.usable_bytes(), self.groups().iter().map(disks));
        self.0.straits.get_or_init(|| Arc::new(find())).clone()
    }

    /// How many stores have each of the [abilities](crate::Abilities), by its bit.
    pub fn stores_by_ability(&self) -> &BTreeMap<u32, usize> {
        self.0.abilities.get_or_init(|| {
            let mut counts = BTreeMap::new();
            for bit in self.stores().flat_map(|it| self.abilities(&it.id).bits()) {
                *counts.entry(bit).or_default() += 1;
            }
            counts
        })
    }

    /// The places that are no longer live, in ring order.
    pub fn departed(&self) -> impl Iterator<Item = &Store> + Clone {
        self.0.places.iter().filter(|store| !store.live)
    }

    /// The group that keeps `position`. It has no keepers if there are no stores.
    pub fn group(&self, position: u64) -> &Group {
        self.0.groups.get(self.group_index(position)).unwrap_or(&NO_GROUP)
    }

    /// Every group, in ring order.
    pub fn groups(&self) -> &[Group] {
        &self.0.groups
    }

    /// The groups that overlap `span`, in order from its start.
    pub fn groups_in(&self, span: Span) -> impl Iterator<Item = &Group> + Clone {
        let (before, after) = self.0.groups.split_at(self.group_index(span.first));
        after.iter().chain(before).take_while(move |group| group.span.overlaps(&span))
    }

    /// The groups that `id` is a keeper in.
    pub fn groups_of<'a>(
        &'a self,
        id: &NodeId,
    ) -> impl Iterator<Item = &'a Group> + Clone + use<'a> {
        self.0
            .stores
            .get(id)
            .into_iter()
            .flat_map(|it| &it.kept)
            .map(|&at| &self.0.groups[at as usize])
    }

    /// The slot that the store already has, or else the one that best evens out the ring.
    pub(crate) fn choose_slot(&self, listing: &Listing) -> u8 {
        if let Some(store) = self.ever_listed(&listing.id) {
            return store.slot;
        }
        let (new, all) = (Store::new(listing), self.places().collect::<Vec<_>>());
        let kin = all.iter().filter(|store| store.founder == new.founder);
        placement::best_slot(&new, &all, &kin.map(|store| store.position).collect::<Vec<_>>())
    }

    /// The stores that have been voted out near any of `positions`, with their incarnations.
    pub(crate) fn voted_out_near(&self, positions: &[u64]) -> Vec<(NodeId, u32)> {
        eviction::near(&self.0.places, positions)
    }

    /// No records, but the same lineage: nodes of one process that start from it share their work.
    pub fn emptied(&self) -> Self {
        self.successor(Table::default())
    }

    /// Whether an invitation in the credential's chain has been revoked.
    pub fn is_revoked(&self, credential: &Credential) -> bool {
        self.has_revoked(&credential.pedigree())
    }

    /// The same, by [`Credential::pedigree`].
    pub fn has_revoked(&self, operator: &Pedigree) -> bool {
        self.0.revoked.covers(operator)
    }

    /// Whether a store at `address` is of the same family, IPv4 or IPv6, as most are, or as its own
    /// listing. Nodes that have only one could not reach a keeper of the other.
    pub fn suits(&self, id: &NodeId, address: SocketAddr) -> bool {
        let alike = |it: &&Store| {
            it.address.ip().to_canonical().is_ipv4() == address.ip().to_canonical().is_ipv4()
        };
        self.ever_listed(id).filter(alike).is_some()
            || 2 * self.stores().filter(alike).count() >= self.len()
    }

    /// The live store that is listed under this credential's serial. While that is another
    /// node, the credential's owner cannot join.
    pub fn holder(&self, credential: &Credential) -> Option<&Store> {
        let listing = self.0.table.listing(credential.seat())?;
        self.live_store(&listing.id)
    }

    /// Whether a successor may take the serial of `holder`, since a live store has voted against it. There
    /// may be too few stores left to vote it out, or too little room.
    pub fn may_succeed(&self, holder: &Store) -> bool {
        let mut ballots = self.0.table.records().filter_map(Record::as_ballot);
        let vote = (holder.id, holder.incarnation);
        ballots.any(|it| it.against.contains(&vote) && self.live_store(&it.voter).is_some())
    }

    /// Like [`Credential::verify`], but skips the signatures that it has checked before.
    pub fn verify(
        &self,
        charter: &Charter,
        credential: &Credential,
        node: &NodeId,
    ) -> Result<Member, Error> {
        credential.check(&self.verifier(charter), node)
    }

    pub(crate) fn verifier<'a>(&'a self, charter: &'a Charter) -> Verifier<'a> {
        Verifier::new(charter, &self.0.lineage.signatures)
    }

    pub(crate) fn table(&self) -> &Table {
        &self.0.table
    }

    /// The directory of `table`, in the same lineage as this one.
    pub(crate) fn successor(&self, table: Table) -> Self {
        let digest = table.digest();
        if digest == self.0.digest {
            return self.clone();
        }
        let mut snapshots = self.0.lineage.snapshots.lock().expect("no holder panics");
        if let Some(snapshot) = snapshots.get(&digest).and_then(Weak::upgrade) {
            return Self(snapshot);
        }
        let snapshot = Arc::new(Snapshot::build(table, digest, self.0.lineage.clone()));
        snapshots.retain(|_, snapshot| snapshot.strong_count() > 0);
        snapshots.insert(digest, Arc::downgrade(&snapshot));
        Self(snapshot)
    }

    fn group_index(&self, position: u64) -> usize {
        let at = self.0.ends.partition_point(|&end| end < position);
        if at == self.0.ends.len() { 0 } else { at }
    }
}

impl Snapshot {
    fn build(table: Table, digest: Digest, lineage: Arc<Lineage>) -> Self {
        let revoked = Revoked::new(table.records());
        let (places, room) = seating::places(&table, &revoked);
        let mut stores = Map::with_capacity_and_hasher(room.len(), <_>::default());
        for (first, store) in (0..).zip(&places).filter(|(_, it)| it.place == 0) {
            let room = room.get(&store.id).copied().unwrap_or(1);
            stores.insert(
                store.id,
                Entry { first, places: 0, room, kept: Vec::with_capacity(2 * GROUP) },
            );
        }
        let live: Vec<_> = places.iter().filter(|store| store.live).collect();
        live.iter().for_each(|place| stores[&place.id].places += 1);
        let groups = ring::groups(&live);
        for (at, group) in (0..).zip(&groups) {
            group.keepers.iter().for_each(|keeper| stores[keeper].kept.push(at));
        }
        let ends = groups.iter().map(|group| group.span.last).collect();
        let sized = live.iter().filter(|it| it.place == 0).map(|it| (it, stores[&it.id].places));
        let stake = |(it, places): (&&Store, u8)| {
            (base::Lineage { operator: it.operator, family: it.family }, it.bytes, places)
        };
        let founded =
            table.records().any(|it| matches!(it.key(), Key::Founding(_) | Key::Listing(_)));
        Self {
            founded,
            table,
            digest,
            live: sized.clone().count(),
            revoked,
            stakes: Arc::new(Stakes::new(sized.clone().map(stake))),
            straits: OnceLock::new(),
            abilities: OnceLock::new(),
            scale: Scale::new(sized.map(|(it, places)| (it.bytes, places.into()))),
            places,
            stores,
            groups,
            ends,
            lineage,
        }
    }
}

impl std::fmt::Debug for Directory {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Directory({:016x}, {} stores)", self.version(), self.len())
    }
}

impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.records().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::with)
    }
}
