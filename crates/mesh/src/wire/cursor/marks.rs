//! How far each keeper's arrivals have been read.

use std::cmp::Reverse;
use std::num::NonZeroU64;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Key, NodeId, Stamp};
use replica::Replica;
use serde::{Deserialize, Serialize};
use store::Had;

use super::{LOOK_BACK, SECOND};

/// The start of a keeper's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name([u8; 4]);

impl From<&NodeId> for Name {
    fn from(keeper: &NodeId) -> Self {
        Self(*keeper.0.first_chunk().expect("an id has 32 bytes"))
    }
}

impl From<NodeId> for Name {
    fn from(keeper: NodeId) -> Self {
        Self::from(&keeper)
    }
}

/// What marks need to know of their group.
#[derive(Default)]
pub(crate) struct Panel {
    homes: [Name; COPIES],
    pub size: u8,
}

impl Panel {
    pub fn homes_among(&self, marks: &Marks) -> usize {
        self.homes.iter().filter(|home| marks.get(**home).is_some()).count()
    }

    pub fn of(keepers: &[NodeId]) -> Self {
        let homes =
            std::array::from_fn(|rank| keepers.get(rank).map(Name::from).unwrap_or_default());
        Self { homes, size: keepers.len() as u8 }
    }
}

/// For some keepers, the arrival up to which each has been read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    pub(super) each: ArrayVec<Mark, GROUP>,
    /// What they cover, once some have been lost and the rest are too few to tell.
    pub(super) floor: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    name: Name,
    at: Stamp,
    /// Nothing was skipped in this many seconds before it. That is one reader's knowledge, so it is
    /// in a cursor's text and in no frame.
    #[serde(skip)]
    pub(super) run: u8,
}

impl Mark {
    /// Where its run began.
    fn unbroken_since(&self) -> Stamp {
        Stamp(
            (self.at.0 / SECOND)
                .saturating_sub(self.run.into())
                .saturating_add(1)
                .saturating_mul(SECOND),
        )
    }

    /// Notes that the keeper was read without a gap from `start`, and up to that as `old` says.
    fn follow(&mut self, old: Option<&Self>, start: Stamp) {
        let old =
            old.filter(|old| old.at >= start).map_or(start, |old| old.unbroken_since().min(old.at));
        let run = (self.at.0 / SECOND + 1).saturating_sub(old.0.div_ceil(SECOND));
        self.run = run.try_into().unwrap_or(u8::MAX);
    }
}

impl Marks {
    /// Those of no keeper in particular.
    pub(crate) fn at(time: Stamp) -> Self {
        [(NodeId([0; 32]), time)].into_iter().collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Puts marks from a clock that was used up just before [all that it stamped](store::in_range).
    pub(super) fn renew(&mut self) {
        let before = store::RENEWED - LOOK_BACK;
        let keepers = self.each.iter_mut().filter(|mark| mark.name != Name::default());
        for mark in keepers.filter(|mark| store::in_range(mark.at) != mark.at) {
            (mark.at, mark.run) = (before, 0);
            self.floor = self.floor.min(NonZeroU64::new(before.0));
        }
    }

    fn find(&self, keeper: Name) -> Option<&Mark> {
        self.each.iter().find(|mark| mark.name == keeper)
    }

    pub(crate) fn get(&self, keeper: impl Into<Name>) -> Option<Stamp> {
        self.find(keeper.into()).map(|mark| mark.at)
    }

    /// Any three marks cover what was acknowledged before the oldest of them.
    pub(crate) fn covered(&self) -> Stamp {
        let mut marks: ArrayVec<_, GROUP> = self.each.iter().map(|it| Reverse(it.at)).collect();
        marks.sort_unstable();
        let covered = marks.iter().take(COPIES).next_back().map_or(Stamp(0), |mark| mark.0);
        self.floor.map_or(covered, |floor| Stamp(floor.get()))
    }

    /// How far they cover what was acknowledged even if one keeper lies: as far as all keepers but
    /// one have been read. Fewer can meet a write in the liar alone.
    pub(crate) fn checked(&self, panel: &Panel) -> Option<Stamp> {
        let mut all: ArrayVec<_, GROUP> = self.each.iter().map(|mark| mark.at).collect();
        all.sort_unstable();
        all.iter().nth_back(usize::from(panel.size).saturating_sub(2)).copied()
    }

    /// Lets them cover more than `before` only as far as they are [checked](Self::checked).
    pub(crate) fn confirm(&mut self, before: Stamp, panel: &Panel) {
        self.floor = None;
        let confirmed = self.checked(panel).unwrap_or_default().max(before);
        if confirmed < self.covered() {
            self.floor = NonZeroU64::new(confirmed.0.max(1));
        }
    }

    /// Lets them cover no more than `most`.
    pub(super) fn hold_at(&mut self, most: Stamp) {
        self.floor = NonZeroU64::new(self.covered().min(most).0.max(1));
    }

    pub(crate) fn is_lone(&self) -> bool {
        matches!(self.each[..], [only] if only.name != Name::default())
    }

    /// One keeper's mark may be false, and so covers nothing. Only an earlier cursor can bound it.
    pub(crate) fn doubt_if_lone(&mut self) {
        if self.is_lone() {
            self.hold_at(Stamp(0));
        }
    }

    /// The same for those of an incomplete page. Two keepers' clocks may have run on while the machines of
    /// the other three stood still, and those can acknowledge a message before they hear of that.
    /// The two may also have run past the last `horizon` that they heard from those.
    pub(crate) fn doubt_if_few(&mut self, horizon: Stamp) {
        self.doubt_if_lone();
        if self.len() == COPIES - 1 {
            self.hold_at(self.oldest().min(horizon) - Replica::HORIZON);
        }
    }

    /// Where to start reading `keeper`: its own mark, but never much before what the marks cover.
    pub(crate) fn since(&self, keeper: impl Into<Name>) -> Stamp {
        self.get(keeper).unwrap_or_default().max(self.covered() - LOOK_BACK)
    }

    /// What to leave out in reading `keeper` up to `through`. A copy can be dated back behind its
    /// own mark, though never behind what the marks cover, and may be the only one that is read.
    pub(crate) fn had(&self, keeper: impl Into<Name>, through: Key) -> Had {
        let by = self.since(keeper);
        Had { through, by, backdated_by: by.min(self.covered()) }
    }

    /// How far a lap with these marks reads `keeper`.
    pub(crate) fn until(&self, keeper: impl Into<Name>) -> Stamp {
        self.get(keeper).filter(|mark| *mark > Stamp(0)).unwrap_or(self.newest())
    }

    /// Whether a round that read the keepers in `read` that far has read all that these marks say.
    pub(crate) fn are_met_by(&self, read: &Self) -> bool {
        self.same_keepers(read) && self.each.iter().all(|it| Some(it.at) <= read.get(it.name))
    }

    /// The marks of a lap that has lost a keeper or a disk, and goes on with those in `read`. It may
    /// pass messages over, so it covers no more than the marks `before` it. A new keeper is only named.
    pub(crate) fn broken(&self, read: &Self, before: &Self) -> Self {
        let kept = |mark: &Mark| (mark.name, self.get(mark.name).unwrap_or_default().min(mark.at));
        let covered = self.covered().min(before.covered());
        let mut marks: Self = read.each.iter().map(kept).collect();
        marks.each.iter_mut().for_each(|mark| mark.follow(self.find(mark.name), mark.at));
        Self { floor: NonZeroU64::new(covered.0.max(1)), ..marks }
    }

    pub(crate) fn are_broken(&self) -> bool {
        self.floor.is_some()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Name, Stamp)> {
        self.each.iter().map(|mark| (mark.name, mark.at))
    }

    pub(crate) fn len(&self) -> usize {
        self.each.len()
    }

    /// Those of them whose keepers `other` names too.
    pub(crate) fn among(&self, other: &Self) -> Self {
        self.each
            .iter()
            .filter(|it| other.find(it.name).is_some())
            .map(|it| (it.name, it.at))
            .collect()
    }

    pub(crate) fn same_keepers(&self, other: &Self) -> bool {
        self.each.len() == other.each.len()
            && self.each.iter().all(|mark| other.find(mark.name).is_some())
    }

    /// Notes that `keeper` has been read without a gap from `start` up to `at`.
    pub(crate) fn advance(&mut self, keeper: Name, start: Stamp, at: Stamp) {
        let old = self.find(keeper).copied();
        self.set(keeper, at.max(old.map_or(at, |old| old.at)));
        let mark = self.each.iter_mut().find(|mark| mark.name == keeper).expect("it was just set");
        mark.follow(old.as_ref(), start);
    }

    /// Drops the marks that lie too far behind the newest `count` to be of use.
    pub(crate) fn trim(&mut self, count: usize) {
        let all = self.each.clone();
        let far_ahead = |mark: &Mark| all.iter().filter(|it| it.at - mark.at > LOOK_BACK).count();
        let floor = self.floor.map_or(Stamp::MAX, |floor| Stamp(floor.get()));
        self.each.retain(|mark| far_ahead(mark) < count || mark.at >= floor);
    }

    /// The marks of a lap that reads on from those `before` it.
    pub(crate) fn following(mut self, before: &Self) -> Self {
        for mark in &mut self.each {
            mark.follow(before.find(mark.name), before.since(mark.name));
        }
        self
    }

    /// Whether `keeper` was read at `arrival`. Its mark also covers what was too old to be read when
    /// it came in.
    pub(crate) fn have_read(&self, keeper: &NodeId, arrival: Stamp) -> bool {
        let start = |mark: &Mark| mark.unbroken_since().min(self.newest() - LOOK_BACK);
        self.find(keeper.into()).is_some_and(|mark| start(mark) < arrival && arrival <= mark.at)
    }

    pub(crate) fn oldest(&self) -> Stamp {
        self.each.iter().map(|mark| mark.at).min().unwrap_or_default()
    }

    pub(crate) fn newest(&self) -> Stamp {
        self.each.iter().map(|mark| mark.at).max().unwrap_or_default()
    }

    /// The newest that no one keeper can have made up.
    pub(crate) fn second_newest(&self) -> Stamp {
        let mut all: ArrayVec<_, GROUP> = self.each.iter().map(|mark| mark.at).collect();
        all.sort_unstable();
        all.into_iter().nth_back(1).unwrap_or_default()
    }

    pub(crate) fn forget(&mut self, keeper: NodeId) {
        self.hold_at(Stamp::MAX);
        self.each.retain(|mark| mark.name != keeper.into());
    }

    pub(crate) fn set(&mut self, keeper: impl Into<Name>, at: Stamp) {
        let mark = Mark { name: keeper.into(), at, run: 0 };
        if let Some(old) = self.each.iter_mut().find(|old| old.name == mark.name) {
            *old = mark;
            return;
        }
        if self.each.is_full() {
            let oldest = self.oldest();
            self.each.retain(|old| old.at != oldest);
        }
        self.each.push(mark);
    }
}

impl<K: Into<Name>> FromIterator<(K, Stamp)> for Marks {
    fn from_iter<I: IntoIterator<Item = (K, Stamp)>>(marks: I) -> Self {
        let mut all = Self::default();
        marks.into_iter().for_each(|(keeper, mark)| all.set(keeper, mark));
        all
    }
}
