//! Further places on the ring for a store that is larger than others, so that all fill alike.

use std::net::SocketAddr;

use base::{COPIES, GROUP, Map, NodeId};

use crate::placement::REACH;
use crate::record::{Listing, MAX_PLACES};
use crate::signing::digest;
use crate::{Credential, Directory, Store, ring};

/// The positions that are weighed for each further place.
const CANDIDATES: u32 = 128;
/// A place must lower the unevenness by this part of what one place has, to be worth the copying.
const LEAST_GAIN: f64 = 0.03;

/// The places beyond those for its size that a store may take, once disks are filling up.
pub const TRIMS: usize = 3;

/// The sizes by which stores tell how many places are their due.
#[derive(Clone, Copy, Default)]
pub struct Scale {
    /// That of a small store. Smaller ones are so few that the spares can take what they cannot.
    small: u64,
    /// What the median store has for each of its places, trims apart.
    usual: u64,
}

/// No number of places would make up for a store below this size, among these `sorted` ones.
fn tiny(sorted: &[u64]) -> u64 {
    sorted.get(sorted.len() / 2).map_or(0, |median| median / MAX_PLACES as u64)
}

impl Directory {
    /// Whether an unlisted store of so many `bytes` is tiny, and would leave a group fewer than three
    /// keepers that are not. That group would soon take nothing, however much room the others had.
    pub fn is_too_small(
        &self,
        (id, credential, address): (NodeId, &Credential, SocketAddr),
        bytes: u64,
    ) -> bool {
        if self.live_store(&id).is_some() || self.len() < GROUP {
            return false;
        }
        let mut sizes: Vec<_> = self.stores().map(|it| it.bytes).collect();
        sizes.sort_unstable();
        let tiny = tiny(&sizes);
        if bytes >= tiny {
            return false;
        }
        let credential = credential.clone();
        let listing = Listing { id, credential, address, slot: 0, incarnation: 0, live: true };
        let listing = Listing { slot: self.choose_slot(&listing), ..listing };
        let new = Store { bytes, ..Store::new(&listing) };
        let mut ring: Vec<_> = self.places().collect();
        ring.insert(ring.partition_point(|it| it.position < new.position), &new);
        ring::groups(&ring).iter().filter(|group| group.keepers.contains(&id)).any(|group| {
            let others = group.keepers.iter().filter_map(|id| self.live_store(id));
            others.filter(|it| it.bytes >= tiny).count() < COPIES
        })
    }
}

impl Scale {
    /// Takes each live store's size, and its number of places.
    pub fn new(stores: impl Iterator<Item = (u64, usize)>) -> Self {
        let (mut sizes, mut each): (Vec<_>, Vec<_>) = stores
            .map(|(bytes, places)| (bytes, bytes / places.saturating_sub(TRIMS).max(1) as u64))
            .unzip();
        let Some(last) = sizes.len().checked_sub(1) else { return Self::default() };
        let usual = *each.select_nth_unstable(last.div_ceil(2)).1;
        sizes.sort_unstable();
        let tiny = tiny(&sizes);
        let sizes = &sizes[sizes.partition_point(|&it| it < tiny)..];
        let small = sizes[(sizes.len() / 10).max(COPIES - 1).min(sizes.len() - 1)];
        Self { small, usual }
    }

    /// The most places that a store of this size should take. The second bound is for one that
    /// comes after others have taken theirs. It rounds down, or all would outbid each other.
    pub fn places_for(self, bytes: u64) -> usize {
        let by_size = (bytes as f64 / self.small.max(1) as f64 - 0.2).ceil() as usize;
        by_size.max((bytes / self.usual.max(1)) as usize).clamp(1, MAX_PLACES)
    }
}

/// Positions that bring `store` up to at most `places`, each the one that best evens out how fast
/// disks fill. It stops early if no more would help.
pub fn further_places(directory: &Directory, store: &Store, places: usize) -> Vec<u64> {
    let mut ring: Vec<Store> = directory.places().cloned().collect();
    let mut shares = home_shares(&ring.iter().collect::<Vec<_>>(), true);
    // A store is linked to every node of the cells that its places touch, so they keep to about five.
    let reach = (2.0 * (2.0 / directory.len() as f64).sqrt()).min(0.5);
    let strain = |id: &NodeId, share: f64| {
        let bytes = directory.ever_listed(id).map_or(1, |it| it.bytes.max(1)) as f64;
        (share / bytes).powi(6) * bytes
    };
    let usual =
        shares.iter().map(|(id, &share)| strain(id, share)).sum::<f64>() / ring.len() as f64;
    let mut added = Vec::new();
    for place in directory.places_of(&store.id)..places {
        let weigh = |turn: u32| {
            let seed = [&store.id.0[..], &[place as u8], &turn.to_le_bytes()].concat();
            // A place beside its own adds only a part of a share, and no fellows.
            let reach =
                if turn.is_multiple_of(2) { reach } else { reach.min(3.0 / ring.len() as f64) };
            let offset = i64::from_le_bytes(digest(&seed)) as f64 * 2.0 * reach;
            let new = store.at(store.position.wrapping_add_signed(offset as i64), place);
            let changes = changes(&ring, &new);
            let cost = changes.iter().map(|(id, change)| {
                let share = shares.get(id).copied().unwrap_or(0.0);
                strain(id, share + change) - strain(id, share)
            });
            (cost.sum::<f64>(), new, changes)
        };
        let best = (0..CANDIDATES).map(weigh).min_by(|a, b| a.0.total_cmp(&b.0));
        let Some((_, new, changes)) = best.filter(|it| it.0 < -LEAST_GAIN * usual) else { break };
        changes.into_iter().for_each(|(id, change)| *shares.entry(id).or_default() += change);
        added.push(new.position);
        ring.insert(ring.partition_point(|it| it.position < new.position), new);
    }
    added
}

/// What the `new` place would add to each store's share.
fn changes(ring: &[Store], new: &Store) -> Map<NodeId, f64> {
    let (at, whole) =
        (ring.partition_point(|it| it.position < new.position), ring.len() <= 4 * REACH);
    let (run, at) = match whole {
        true => (0..ring.len(), at),
        false => (ring.len() + at - 2 * REACH..ring.len() + at + 2 * REACH, 2 * REACH),
    };
    let mut near: Vec<_> = run.map(|at| &ring[at % ring.len()]).collect();
    let before = home_shares(&near, whole);
    near.insert(at, new);
    let mut changes = home_shares(&near, whole);
    before.into_iter().for_each(|(id, share)| *changes.entry(id).or_default() -= share);
    changes
}

/// The part of the ring that each store is a home for, within a `run` of places or the `whole`.
fn home_shares(run: &[&Store], whole: bool) -> Map<NodeId, f64> {
    let mut shares = Map::default();
    ring::for_each_span(run, |span, keepers| {
        if whole || span.last != run[0].position {
            for &home in keepers.iter().take(COPIES) {
                *shares.entry(run[home].id).or_default() +=
                    span.last.wrapping_sub(span.first) as f64;
            }
        }
    });
    shares
}
