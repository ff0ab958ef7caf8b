//! Whom a keeper asks about one unsettled copy, and when.
//!
//! It asks in *rounds*. The first goes to the homes, and settles nearly all. Later ones go to every
//! keeper, with doubling pauses. A round ends only once it has been answered, so lateness adds none.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, NodeId, Stamp};
use membership::View;

use crate::arrivals::Word;
use crate::context::Context;
use crate::delays::{GATHER, PROOF_LIFE};
use crate::note::{Health, Role};
use crate::repair::is_acting_home;
use crate::share::Share;

/// How long any other copy may wait for a list.
const PERIOD: Duration = Duration::from_secs(11);
/// One list and its answer tell both sides, so the one with the higher id waits this much longer.
const STAGGER: Duration = Duration::from_millis(1500);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// A group's keepers, in order.
pub(super) type Keepers = ArrayVec<NodeId, GROUP>;

/// The other keepers of one group, as they are just now. Each mask has a bit for each of them.
#[derive(Debug)]
pub(super) struct Panel {
    pub fellows: Keepers,
    in_reach: u8,
    /// Those of the first three in reach, which take the publishes.
    first: u8,
    /// Those that say that they are acting homes.
    homes: u8,
    /// Those that can take a copy: the acting homes, and all.
    pub takers: [u8; 2],
    /// Those whose lists go before ours.
    leaders: u8,
}

impl Panel {
    pub fn new(cx: &Context, shares: &[Share], view: View, keepers: &Keepers) -> Self {
        let fellows: Keepers = keepers.iter().copied().filter(|id| *id != cx.me).collect();
        let mask = |test: &dyn Fn(&NodeId) -> bool| -> u8 {
            (0..).zip(&fellows).map(|(at, id)| u8::from(test(id)) << at).sum()
        };
        let is_heard = |id: &NodeId| cx.fellows.beat(id).is_some() && cx.is_in_reach(id);
        let in_reach = if keepers.contains(&cx.me) { mask(&is_heard) } else { 0 };
        let first = keepers.iter().filter(|id| **id == cx.me || is_heard(id)).take(COPIES);
        let share = shares.iter().find(|it| it.is_ready() && it.memory.epoch.view == view);
        let role = |id: &NodeId| cx.fellows.role(id, &share?.memory.epoch);
        let ready = in_reach & mask(&|id| role(id).is_some_and(Role::is_ready) && cx.vouches(id));
        let acting = mask(&|id| share.is_some_and(|it| is_acting_home(cx, &it.memory, id)));
        let able = mask(&|id| cx.fellows.health(id) == Health::Able);
        Self {
            in_reach,
            first: in_reach & mask(&|id| first.clone().any(|it| it == id)),
            homes: in_reach & mask(&|id| matches!(role(id), Some(Role::Home | Role::Repairing))),
            takers: [ready & acting, ready & (acting | able)],
            leaders: mask(&|id| *id < cx.me),
            fellows,
        }
    }

    /// Whether enough are in reach to settle anything.
    pub fn can_sit(&self) -> bool {
        self.in_reach.count_ones() as usize + 1 >= COPIES
    }

    pub fn members(&self, mask: u8) -> impl Iterator<Item = NodeId> {
        (0..).zip(&self.fellows).filter(move |(at, _)| mask >> at & 1 == 1).map(|it| *it.1)
    }
}

#[derive(Debug)]
pub(super) struct Inquiry {
    pub arrived: Stamp,
    /// The group that is asked. One that has changed is still asked once, since it took the publish.
    pub view: View,
    /// Apart, since they come last, and a busy store goes through its inquiries many times before.
    words: Option<Box<[Word; GROUP]>>,
    /// We took it in a home's place, so the homes should fetch it.
    pub is_stray: bool,
    /// Its origin may yet owe for copies that repair makes.
    pub is_unpaid: bool,
    /// Those that have ended.
    pub rounds: u32,
    /// How many [runs](super::lists) with it each fellow has not shared.
    pub splits: [u8; GROUP],
    pub since: Instant,
    due: Instant,
    asked: u8,
    answered: u8,
}

impl Inquiry {
    pub fn new(now: Instant, arrived: Stamp, view: View) -> Self {
        let (words, is_stray, is_unpaid, rounds, splits, asked, answered) = Default::default();
        let (since, due) = (now, now + PERIOD);
        Self {
            arrived,
            view,
            words,
            is_stray,
            is_unpaid,
            rounds,
            splits,
            since,
            due,
            asked,
            answered,
        }
    }

    /// For a copy that has arrived again, while it was unsettled.
    pub fn after(self, earlier: &Self) -> Self {
        let Self { rounds, is_stray, splits, due, .. } = *earlier;
        let due = if is_stray { due } else { self.since + pause(rounds.max(1)) };
        Self { rounds, is_stray, splits, due, ..self }
    }

    pub fn make_stray(&mut self, now: Instant) {
        (self.is_stray, self.rounds, self.asked, self.answered) = (true, 0, 0, 0);
        self.due = self.due.min(now + GATHER);
    }

    /// Begins the first round now.
    pub fn hurry(&mut self, now: Instant) {
        if self.rounds == 0 && self.due > now {
            self.due = now - STAGGER;
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.due
    }

    fn to_hear(&self, panel: &Panel) -> u8 {
        match self.rounds {
            0 if self.is_stray => panel.first | panel.homes,
            0 => panel.first,
            _ => panel.in_reach,
        }
    }

    /// Those for whom it needs a list now.
    pub fn calls_for(&self, now: Instant, panel: &Panel) -> u8 {
        let waits = !self.is_stray && now < self.due + STAGGER;
        let due = if waits { !panel.leaders } else { u8::MAX };
        if self.is_due(now) { self.rides_to(now, panel) & due } else { 0 }
    }

    /// Those to whom it goes along with any list. At first it may still be on its way to them.
    pub fn rides_to(&self, now: Instant, panel: &Panel) -> u8 {
        let has_landed = || self.is_stray || now - self.since >= PROOF_LIFE;
        let rides = self.is_due(now) || (self.rounds == 0 && has_landed());
        if rides { self.to_hear(panel) & !self.asked } else { 0 }
    }

    pub fn on_asked(&mut self, fellow: usize) {
        self.asked |= 1 << fellow;
    }

    /// The list was lost with its link.
    pub fn on_lost(&mut self, fellow: usize) {
        self.asked &= self.answered | !(1 << fellow);
    }

    pub fn on_split(&mut self, fellow: usize) {
        self.on_lost(fellow);
        self.splits[fellow] = self.splits[fellow].saturating_add(1);
    }

    /// Its fellows may have settled it, and then it is in no run of theirs.
    pub fn single_out(&mut self) {
        self.splits = [u8::MAX; GROUP];
    }

    /// In the order of its [`Panel::fellows`].
    pub fn words(&self) -> &[Word; GROUP] {
        self.words.as_deref().unwrap_or(&[Word::Unknown; GROUP])
    }

    pub fn on_word(&mut self, fellow: usize, word: Word) {
        self.words.get_or_insert_default()[fellow] = word;
        self.asked |= 1 << fellow;
        self.answered |= 1 << fellow;
    }

    pub fn has_asked(&self, fellow: usize) -> bool {
        self.asked >> fellow & 1 == 1
    }

    /// No fewer can settle it.
    pub fn has_two_answers(&self) -> bool {
        self.answered.count_ones() >= 2
    }

    pub fn is_answered(&self, panel: &Panel) -> bool {
        self.to_hear(panel) & !self.answered == 0
    }

    pub fn end_round(&mut self, now: Instant) {
        self.due = if self.rounds == 0 { self.since + PERIOD } else { now + pause(self.rounds) };
        (self.is_stray, self.asked, self.answered) = (false, 0, 0);
        self.rounds = self.rounds.saturating_add(1);
        self.single_out();
        // Whoever lacked it may have it by the next.
        let words = self.words.iter_mut().flat_map(|it| it.iter_mut());
        words.filter(|it| **it == Word::Lacks).for_each(|it| *it = Word::Unknown);
    }

    /// Goes on with another group.
    pub fn regroup(&mut self, old: &Panel, view: View, fellows: impl Iterator<Item = NodeId>) {
        let words = self.words.take().unwrap_or_default();
        for (word, id) in self.words.get_or_insert_default().iter_mut().zip(fellows) {
            *word = old.fellows.iter().position(|it| *it == id).map_or(*word, |at| words[at]);
        }
        (self.view, self.asked, self.answered) = (view, 0, 0);
    }
}

/// After so many `rounds`, of which there has been at least one.
fn pause(rounds: u32) -> Duration {
    PERIOD.saturating_mul(2u32.saturating_pow(rounds - 1)).min(LONGEST_PAUSE)
}
