//! What a store must remember of each span across restarts, and how it follows the directory.

use base::{COPIES, NodeId, Span, Stamp, codec};
use membership::{Directory, Group, Store, View};
use serde::{Deserialize, Serialize};
use store::Condition;

use crate::absent::Absent;
use crate::clock::Anchor;
use crate::fellows::Seen;
use crate::lives::{Known, Life};

const FORMAT: u8 = 2;
/// It ends before [`Saved::roll`].
const FIRST_FORMAT: u8 = 1;

/// Groups that a span may pass through while a store is never ready in it.
pub(crate) const MAX_HISTORY: usize = 1024;
pub(crate) const MAX_OUTLIVED: usize = 32;

/// Stands for the end of one incarnation of one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure(u64);

impl Departure {
    pub fn of(store: &Store) -> Self {
        Self(store.position.wrapping_add(store.incarnation.into()))
    }
}

/// One group's time in charge of one span. Stores work together only if they agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub span: Span,
    pub view: View,
    /// A digest of the departed stores among the keepers' positions. A store that joins and leaves
    /// brings the old view back, but may have taken writes meanwhile.
    departures: u64,
}

impl Epoch {
    pub fn of(group: &Group, directory: &Directory) -> Self {
        let Group { span, view, reach, .. } = *group;
        let distance = |position: u64| position.wrapping_sub(span.first);
        let whole_ring = group.keepers.len() == directory.len();
        let departures = directory
            .departed()
            .filter(|store| whole_ring || distance(store.position) <= reach)
            .map(|store| Departure::of(store).0)
            .fold(0, u64::wrapping_add);
        Self { span, view, departures }
    }

    /// Whether `next` is the same group, in charge of all or part of the same span.
    pub fn continues_as(&self, next: &Self) -> bool {
        (self.view, self.departures) == (next.view, next.departures) && self.span.covers(&next.span)
    }
}

/// A group that may have acknowledged messages in `span`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Past {
    pub span: Span,
    pub keepers: Vec<NodeId>,
}

/// How far this store has come in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// No other store is known to share it, as with the views on the way to a full directory.
    Unheard,
    /// Someone may rely on our being in it.
    Pledged,
    /// We have been ready in it.
    Settled,
}

/// Whether this store may have lost messages of a span. The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Disk {
    /// The log has found damage, the disk was emptied, or a fellow has shown that it is old.
    Damaged,
    /// It started with this highest arrival, and has not caught up since.
    Unproven(Stamp),
    /// The same, but we are new to the network, or came to the span after catching up in the rest.
    Unused(Stamp),
    Sound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub epoch: Epoch,
    pub keepers: Vec<NodeId>,
    /// The groups since we were last ready, that one included.
    pub history: Vec<Past>,
    pub stage: Stage,
    pub disk: Disk,
    /// Stores nearby that had departed when we were last ready in the whole span.
    pub outlived: Vec<Departure>,
}

impl Memory {
    /// The memory for `group`, from those of the spans that it overlaps. `disk` is for a span that
    /// is new to us, and `previous` is the directory that they followed.
    pub fn inherit(
        group: &Group,
        epoch: Epoch,
        old: &[Self],
        previous: &Directory,
        me: &NodeId,
        disk: Disk,
    ) -> Self {
        let span = group.span;
        let old = || old.iter().filter(|old| old.epoch.span.overlaps(&span));
        let same = old().find(|old| old.epoch.continues_as(&epoch));
        let mut history: Vec<_> = old().flat_map(|old| old.history.clone()).collect();
        if same.is_none() {
            let pledged = old().filter(|old| old.stage >= Stage::Pledged);
            history.extend(
                pledged.map(|old| Past { span: old.epoch.span, keepers: old.keepers.clone() }),
            );
            // A network's first one or two stores may have found others to make a group with.
            let unkept = previous
                .groups_in(span)
                .filter(|before| before.keepers.len() < COPIES || !before.keepers.contains(me));
            history.extend(
                unkept.map(|before| Past { span: before.span, keepers: before.keepers.to_vec() }),
            );
        }
        let mut memory = Self {
            epoch,
            keepers: group.keepers.to_vec(),
            history: Vec::new(),
            stage: same.map_or(Stage::Unheard, |same| same.stage),
            disk: old().map(|old| old.disk).min().unwrap_or(disk),
            outlived: Vec::new(),
        };
        let is_kept = |position: u64| old().any(|old| old.epoch.span.contains(position));
        let mut beyond = old().map(|old| old.epoch.span.last).filter(|last| *last != span.last);
        if is_kept(span.first)
            && beyond.all(|last| !span.contains(last) || is_kept(last.wrapping_add(1)))
        {
            let first = old().take(1).flat_map(|old| &old.outlived);
            memory.outlived =
                first.filter(|it| old().all(|old| old.outlived.contains(it))).copied().collect();
        }
        for past in history {
            let fits = memory.history.len() < MAX_HISTORY;
            if fits && past.span.overlaps(&span) && !memory.history.contains(&past) {
                memory.history.push(past);
            }
        }
        memory
    }

    /// We are now ready, under `directory`.
    pub fn settle(&mut self, directory: &Directory) {
        let mut departed: Vec<_> = directory.departed().collect();
        departed.sort_by_key(|store| store.position.wrapping_sub(self.epoch.span.first));
        let stores =
            departed.iter().filter_map(|it| directory.ever_listed(&it.id)).filter(|it| !it.live);
        self.outlived = stores.take(MAX_OUTLIVED).map(Departure::of).collect();
        self.history.clear();
        (self.stage, self.disk) = (Stage::Settled, Disk::Sound);
    }

    /// The keepers of today and of the history, with repeats.
    pub fn members(&self) -> impl Iterator<Item = &NodeId> {
        self.keepers.iter().chain(self.history.iter().flat_map(|past| &past.keepers))
    }
}

/// Tells one state of a log's damage from another. The count alone can start again from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Damage(u64, Stamp);

impl Damage {
    pub fn of(condition: &Condition) -> Self {
        Self(condition.damage, condition.last_lost)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub memories: Vec<Memory>,
    pub seen: Vec<(NodeId, Seen)>,
    /// We have caught up on this disk, so what we remember of others is worth having.
    pub witness: bool,
    /// The log's damage when we last caught up.
    pub mended: Damage,
    pub anchor: Option<Anchor>,
    pub roll: Roll,
}

/// What follows from our key having run on another disk, which may have lacked some of our arrivals.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fork {
    /// We have not been ready in every span since we learned of it.
    pub open: bool,
    /// Marks up to this one may be the other disk's.
    pub marks_until: Stamp,
}

/// What is known of the disk that a life began on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outset {
    /// The highest arrival at the start. Zero for an empty disk.
    pub mark: Stamp,
    /// A loss is known, and not yet made good.
    pub lossy: bool,
    /// We found no listing of ours in the directory, so an empty disk need not be a lost one.
    pub unlisted: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roll {
    pub life: Life,
    pub sure_round: u32,
    pub outset: Outset,
    pub caught_up: bool,
    /// The epochs that it has yet to resume.
    pub resuming: Vec<Epoch>,
    pub others: Vec<(NodeId, Known)>,
    pub absent: Absent,
    pub fork: Fork,
    /// The arrival clock when the process stopped, if this was its last save.
    pub stopped_at: Option<Stamp>,
}

impl Saved {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, self))
    }

    /// `None` for bytes of another format. The store then starts as if its disk were empty.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [FORMAT, rest @ ..] => codec::decode(rest).ok(),
            [FIRST_FORMAT, rest @ ..] => {
                codec::decode(&[rest, &codec::encode(&Roll::default())].concat()).ok()
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_format_is_read_whole() {
        let epoch = Epoch { span: Span::ALL, view: View(7), departures: 9 };
        let (keepers, none) = (vec![NodeId([1; 32])], Vec::<u8>::new());
        let memory = (epoch, &keepers, &none, Stage::Settled, Disk::Sound, &none);
        let old = (1u8, vec![memory], &none, true, (3u64, Stamp(4)), Some((Stamp(5), Stamp(6))));
        let saved = Saved::decode(&codec::encode(&old)).unwrap();
        assert_eq!((saved.memories[0].epoch, &saved.memories[0].keepers), (epoch, &keepers));
        assert!(saved.witness && saved.mended == Damage(3, Stamp(4)) && saved.anchor.is_some());
    }
}
