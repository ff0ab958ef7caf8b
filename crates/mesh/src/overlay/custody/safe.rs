//! The custodian's side: the latest sealed checkpoint of each owner with each of its peers.

use base::{Map, NodeId, Set, codec};
use ledger::Sealed;
use serde::{Deserialize, Serialize};

use crate::link::Family;
use crate::wire::frame::ShortId;

/// About 20 MB. A store of a network of 40,000 nodes keeps about 8,000.
const MAX_KEPT: usize = 1 << 16;
/// The family that has sent the most then loses this many, so that a flood pays for few searches.
const EVICTED: usize = MAX_KEPT / 64;
/// The versions of so many fit one frame.
pub const MAX_OF_AN_OWNER: usize = 1 << 13;
/// Leaves a later release room to seal more.
pub const MAX_SEALED: usize = 384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub owner: NodeId,
    pub peer: NodeId,
    /// The peer has brought it, and could have made it up, or is a stranger. So it replaces no other, and goes first.
    pub is_left: bool,
}

#[derive(Serialize, Deserialize)]
struct Row {
    copy: Sealed,
    /// That of the sender.
    family: Family,
}

#[derive(Default)]
pub struct Safe {
    owners: Map<NodeId, Map<Slot, Row>>,
    len: usize,
    /// The slots that have changed, each with whether the disk was given a row for it.
    unsaved: Map<Slot, bool>,
    /// How many changes are on their way to the disk.
    saving: usize,
}

impl Safe {
    pub fn open(saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let mut safe = Self::default();
        for (key, value) in saved {
            if let (Ok(slot), Ok((row, _))) = (codec::decode(&key), codec::decode_prefix(&value)) {
                safe.insert(slot, row);
            }
        }
        safe
    }

    pub fn keep(&mut self, owner: NodeId, is_left: bool, family: Family, copy: Sealed) {
        let slot = Slot { owner, peer: copy.peer, is_left };
        let is_owners = self.get(&Slot { is_left: false, ..slot }).is_some_and(|it| *it == copy);
        if copy.bytes.len() > MAX_SEALED || is_owners || copy.version < self.version(&slot) {
            return;
        }
        let left = Slot { is_left: true, ..slot };
        if self.version(&left) <= copy.version {
            self.remove(&left);
        }
        let had_row = self.row(&slot).is_some();
        self.unsaved.entry(slot).or_insert(had_row);
        self.insert(slot, Row { copy, family });
        if self.owners[&owner].len() > MAX_OF_AN_OWNER {
            self.evict(self.owners[&owner].keys().copied().collect());
        }
        if self.len > MAX_KEPT {
            let mut counts = Map::<_, usize>::default();
            self.rows().for_each(|(_, row)| *counts.entry(row.family).or_default() += 1);
            let most = counts.into_iter().max_by_key(|it| it.1).map(|it| it.0);
            let theirs = self.rows().filter(|it| Some(it.1.family) == most);
            self.evict(theirs.map(|it| *it.0).collect());
        }
    }

    /// The copies that differ from those that their `owner` has, and the peers of those that it should send.
    /// Without `marks`, two of one version count as the same.
    pub fn compare(
        &self,
        owner: &NodeId,
        versions: Vec<(ShortId, u64)>,
        marks: &[[u8; 4]],
    ) -> (Vec<Sealed>, Vec<ShortId>) {
        let owned = versions.into_iter().take(MAX_OF_AN_OWNER).enumerate();
        let owned: Map<_, _> = owned.map(|(at, it)| (it.0, (it.1, marks.get(at)))).collect();
        let (mut others, mut lacking) = (Vec::new(), Set::from_iter(owned.keys().copied()));
        for (slot, Row { copy, .. }) in self.owners.get(owner).into_iter().flatten() {
            let peer = ShortId::from(&slot.peer);
            let (version, mark) = owned.get(&peer).copied().unwrap_or_default();
            let is_same = version == copy.version && mark.is_none_or(|it| *it == copy.mark());
            others.extend((!is_same).then(|| copy.clone()));
            if !slot.is_left && (is_same || version < copy.version) {
                lacking.swap_remove(&peer);
            }
        }
        (others, lacking.into_iter().collect())
    }

    pub fn get(&self, slot: &Slot) -> Option<&Sealed> {
        self.row(slot).map(|it| &it.copy)
    }

    /// None until the last ones are saved, so that a flood cannot outrun the disk.
    pub fn take_unsaved(&mut self) -> Vec<Slot> {
        if self.saving > 0 {
            return Vec::new();
        }
        self.saving = self.unsaved.len();
        std::mem::take(&mut self.unsaved).into_keys().collect()
    }

    pub fn on_saved(&mut self) {
        self.saving -= 1;
    }

    /// Its key, and its value unless it is empty.
    pub fn encode(&self, slot: &Slot) -> (Vec<u8>, Option<Vec<u8>>) {
        (codec::encode(slot), self.row(slot).map(codec::encode))
    }

    fn row(&self, slot: &Slot) -> Option<&Row> {
        self.owners.get(&slot.owner)?.get(slot)
    }

    fn rows(&self) -> impl Iterator<Item = (&Slot, &Row)> {
        self.owners.values().flatten()
    }

    fn version(&self, slot: &Slot) -> u64 {
        self.get(slot).map_or(0, |it| it.version)
    }

    fn insert(&mut self, slot: Slot, row: Row) {
        let rows = self.owners.entry(slot.owner).or_default();
        self.len += usize::from(rows.insert(slot, row).is_none());
    }

    fn remove(&mut self, slot: &Slot) {
        if self.owners.get_mut(&slot.owner).and_then(|it| it.swap_remove(slot)).is_some() {
            self.len -= 1;
            if !*self.unsaved.entry(*slot).or_insert(true) {
                self.unsaved.swap_remove(slot);
            }
        }
    }

    /// Removes the oldest of `slots`. No flood of those that were left pushes any other out.
    fn evict(&mut self, mut slots: Vec<Slot>) {
        let are_any_left = slots.iter().any(|it| it.is_left);
        slots.retain(|it| it.is_left == are_any_left);
        slots.iter().take(EVICTED).for_each(|slot| self.remove(slot));
        self.owners.retain(|_, rows| {
            rows.shrink_to(2 * rows.len());
            !rows.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> NodeId {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&(number as u64).to_be_bytes());
        NodeId(id)
    }

    fn copy(peer: usize, version: u64) -> Sealed {
        Sealed { peer: id(peer), version, bytes: vec![version as u8; 20] }
    }

    fn restarted(safe: &mut Safe) -> Safe {
        let slots = safe.take_unsaved();
        slots.iter().for_each(|_| safe.on_saved());
        let saves = slots.iter().map(|it| safe.encode(it));
        Safe::open(saves.filter_map(|(key, value)| Some((key, value?))).collect())
    }

    #[test]
    fn each_side_learns_of_the_others_checkpoints_in_whatever_order_they_came() {
        let mut safe = Safe::default();
        for (peer, version) in [(1, 5), (1, 4), (2, 5), (3, 5), (4, 5), (6, 5)] {
            safe.keep(id(0), false, None, copy(peer, version));
        }
        let owners =
            [(1, 4), (2, 5), (3, 6), (5, 1), (6, 5)].map(|it| (ShortId::from(&id(it.0)), it.1));
        let marks = [4, 5, 6, 1, 9].map(|it| [it; 4]);
        let (others, mut lacking) = restarted(&mut safe).compare(&id(0), owners.into(), &marks);
        lacking.sort_by_key(|it| it.0);
        assert_eq!(
            (others, lacking),
            (
                [1, 3, 4, 6].map(|it| copy(it, 5)).into(),
                owners[2..].iter().map(|it| it.0).collect()
            )
        );
    }

    #[test]
    fn what_a_peer_leaves_hides_nothing_of_the_owners_and_goes_once_that_has_as_much() {
        let mut safe = Safe::default();
        safe.keep(id(0), true, None, copy(1, 9));
        safe.keep(id(0), false, None, copy(1, 5));
        assert_eq!(safe.compare(&id(0), vec![], &[]).0, [copy(1, 9), copy(1, 5)]);
        safe.keep(id(0), false, None, copy(1, 9));
        safe.keep(id(0), true, None, copy(1, 9));
        assert_eq!(restarted(&mut safe).compare(&id(0), vec![], &[]).0, [copy(1, 9)]);
    }

    #[test]
    fn floods_are_bounded_and_flush_no_other_familys_copy() {
        let mut mint = membership::mint::Mint::new("test", 1, 1);
        let [ours, theirs] = [(); 2].map(|()| Some(mint.credential(&id(0)).pedigree().family()));
        let mut safe = Safe::default();
        safe.keep(id(0), false, ours, copy(1, 5));
        for (owner, peer) in (0..12).flat_map(|it| (2..9000).map(move |peer| (it, peer))) {
            safe.keep(id(owner), owner == 0, theirs, copy(peer, 7));
            assert!(safe.len <= MAX_KEPT && safe.owners[&id(owner)].len() <= MAX_OF_AN_OWNER);
        }
        safe.keep(id(0), false, ours, Sealed { bytes: vec![0; MAX_SEALED + 1], ..copy(1, 6) });
        assert_eq!(safe.unsaved.len(), safe.len);
        assert!(safe.compare(&id(0), vec![], &[]).0.contains(&copy(1, 5)));
        assert_eq!(restarted(&mut safe).len, safe.rows().count());
    }
}
