//! Where stores sit on the ring, and which of them keep each part of it.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, Set, Span, codec};
use serde::{Deserialize, Serialize};

use crate::signing::digest;
use crate::{Directory, Store};

/// The operators among which a group looks for distinct founders. Without a bound, the only store
/// under some founder would keep the whole ring.
pub(crate) const LOOK_AHEAD: usize = 8;

/// A hash of a group's keepers with their incarnations and places.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct View(#[serde(with = "postcard::fixint::le")] pub u32);

/// The stores that keep one span of the ring.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub span: Span,
    /// In ring order, but for a home that breaks a run of one founder. The first three are the homes, and the rest are spares.
    pub keepers: ArrayVec<NodeId, GROUP>,
    pub view: View,
    /// How far past the span's start the place of its farthest keeper lies.
    pub reach: u64,
}

pub fn position(id: &NodeId, slot: u8) -> u64 {
    let mut bytes = [slot; 33];
    bytes[..32].copy_from_slice(&id.0);
    u64::from_le_bytes(digest(&bytes))
}

impl Directory {
    /// The groups that would be new if these stores departed.
    pub fn groups_after(&self, gone: &[NodeId]) -> Vec<Group> {
        let staying: Vec<_> = self.places().filter(|it| !gone.contains(&it.id)).collect();
        let mut after = groups(&staying);
        after.retain(|group| self.group(group.span.last) != group);
        after
    }

    /// The stores that some group chooses among, along with `id`: to either side of each of its
    /// places, the nearest of each of the next operators.
    pub fn rivals_of(&self, id: &NodeId) -> Set<NodeId> {
        let (ring, mut rivals) = (self.places().collect::<Vec<_>>(), Set::default());
        for at in (0..ring.len()).filter(|&at| ring[at].id == *id) {
            for step in [1, ring.len() - 1] {
                let mut nearest = Vec::<&Store>::new();
                for store in (1..ring.len()).map(|count| ring[(at + count * step) % ring.len()]) {
                    if nearest.len() == LOOK_AHEAD {
                        break;
                    }
                    if store.id != *id && !nearest.iter().any(|it| it.shares_operator(store)) {
                        nearest.push(store);
                    }
                }
                rivals.extend(nearest.iter().map(|store| store.id));
            }
        }
        rivals
    }
}

/// The groups of `ring`, the live places in order.
pub(crate) fn groups(ring: &[&Store]) -> Vec<Group> {
    let mut groups = Vec::with_capacity(ring.len());
    for_each_span(ring, |span, keepers| {
        let keepers = keepers.iter().map(|&keeper| ring[keeper]);
        let reach = keepers.clone().map(|it| it.position.wrapping_sub(span.first)).max();
        let life = |it: &Store| u64::from(it.place) << 32 | u64::from(it.incarnation);
        let named: ArrayVec<_, GROUP> = keepers.map(|it| (it.id, life(it))).collect();
        groups.push(Group {
            span,
            reach: reach.unwrap_or(0),
            keepers: named.iter().map(|(id, _)| *id).collect(),
            view: View(u32::from_le_bytes(digest(&codec::encode(&named)))),
        });
    });
    groups.reverse();
    groups
}

/// Visits each span, the last first, with its keepers' places in `ring`. A span ends at a store.
pub(crate) fn for_each_span(ring: &[&Store], mut visit: impl FnMut(Span, &[usize])) {
    // Walking backwards, this holds the nearest store of each of the next operators, so a long
    // run of one operator's stores costs nothing extra. The first lap only fills it.
    let mut ahead = Vec::<usize>::new();
    for step in (0..2 * ring.len()).rev() {
        let at = step % ring.len();
        ahead.retain(|&other| !ring[other].shares_operator(ring[at]));
        ahead.truncate(LOOK_AHEAD - 1);
        ahead.insert(0, at);
        let (previous, last) =
            (ring[(at + ring.len() - 1) % ring.len()].position, ring[at].position);
        if step < ring.len() && (at == 0 || previous != last) {
            visit(Span { first: previous.wrapping_add(1), last }, &keepers(ring, &ahead));
        }
    }
}

/// Takes new founders first, then new operators, then any store.
fn keepers(ring: &[&Store], ahead: &[usize]) -> ArrayVec<usize, GROUP> {
    let start = ahead[0];
    let new_founders = ahead.iter().enumerate().filter_map(|(rank, &at)| {
        ahead[..rank].iter().all(|&nearer| ring[nearer].founder != ring[at].founder).then_some(at)
    });
    let any = (start..ring.len()).chain(0..start);
    let mut chosen = ArrayVec::new();
    for at in new_founders.chain(ahead.iter().copied()).chain(any) {
        if chosen.is_full() {
            break;
        }
        if chosen.iter().all(|&other: &usize| ring[other].id != ring[at].id) {
            chosen.push(at);
        }
    }
    // Operators stay distinct among the homes for as long as there are enough of them.
    chosen.sort_by_key(|at| (!ahead.contains(at), (at + ring.len() - start) % ring.len()));
    // Nor are the homes all under one founder, if a keeper is under another.
    let other = chosen.iter().position(|&at| ring[at].founder != ring[start].founder);
    if let Some(spare) = other.filter(|&rank| rank >= COPIES) {
        chosen[COPIES - 1..=spare].rotate_right(1);
    }
    chosen
}
