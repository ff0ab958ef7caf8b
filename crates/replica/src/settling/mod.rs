//! Knowing of each copy whether readers must have met it.
//!
//! A copy is *settled* once three keepers have shown the message with close arrivals: every read that
//! passes those meets one that is honest. So copies of it can be dated back, behind the cursors. A copy
//! of any other is new, at any age. A false or missing mark can thus cost a repeat, and no acknowledged message.
//!
//! Each keeper lists its new arrivals to the homes, which answer with their own. If the answers show that
//! a copy cannot settle, its holder has three keepers take it again together.

mod answers;
mod inquiry;
mod lists;
mod marks;
mod renewals;
mod review;
mod rule;

use base::{Instant, Map, NodeId, Stamp};
use membership::View;
use store::{Answer, Came, Entry};

use self::answers::Answering;
use self::inquiry::{Inquiry, Keepers};
use self::lists::Sent;
use self::marks::Marks;
use self::renewals::Renewals;
use self::review::MAX_UNREVIEWED;
use crate::arrivals::{Named, Watermark};
use crate::context::Context;
use crate::memory::Memory;
use crate::note::MAX_FETCH;
use crate::repair::Repair;
use crate::share::{Share, State};

#[derive(Debug)]
pub(crate) struct Settling {
    marks: Marks,
    /// Those of the open copies.
    groups: Map<View, Keepers>,
    /// Copies that have been opened since the last review.
    unreviewed: usize,
    /// The list that each fellow has yet to answer.
    lists: Map<NodeId, Sent>,
    answers: Map<NodeId, Answering>,
    renewals: Renewals,
    /// The batch that others have been asked to take again, and when we will.
    spreading: Option<(Instant, Vec<Entry>)>,
    /// The ticket of a [`Marks::next_read`].
    reading: Option<u64>,
}

impl Settling {
    pub fn new(saved: &Watermark, last_arrival: Stamp) -> Self {
        let (groups, unreviewed, lists, answers, renewals, spreading, reading) = Default::default();
        let marks = Marks::new(saved, last_arrival);
        Self { marks, groups, unreviewed, lists, answers, renewals, spreading, reading }
    }

    /// Call with what it was made from, once the directory is known.
    pub fn resume(&mut self, cx: &Context, saved: Watermark) {
        self.reopen(cx, saved.exceptions);
    }

    pub fn watermark(&self) -> Watermark {
        self.marks.watermark()
    }

    pub fn is_settled(&self, entry: &Entry, arrived: Stamp) -> bool {
        self.marks.is_settled(entry, arrived)
    }

    /// The log has a new arrival.
    pub fn on_stored(&mut self, cx: &mut Context, shares: &[Share], named: Named) {
        let Named { entry, arrived, is_stray } = named;
        if Came::of(arrived) == Came::Backdated && !is_stray {
            self.marks.open.swap_remove(&entry);
            return;
        }
        let mut inquiry = self.inquiry(cx, entry, arrived);
        if let Some(earlier) = self.marks.open.get(&entry) {
            inquiry = inquiry.after(earlier);
        }
        inquiry.is_unpaid = Came::of(arrived) == Came::Published;
        if is_stray && !self.renewals.writing.contains(&entry.key) {
            inquiry.make_stray(cx.now.instant);
        }
        self.marks.insert(entry, inquiry);
        self.unreviewed += 1;
        if self.unreviewed >= MAX_UNREVIEWED {
            self.review(cx, shares);
        }
    }

    /// A group has changed. Those that leave it must be asked while they are in reach.
    pub fn on_regrouping(&mut self, cx: &mut Context, shares: &[Share]) {
        self.marks.open.values_mut().for_each(|it| it.hurry(cx.now.instant));
        self.review(cx, shares);
    }

    /// `peer` holds these, and has found that they cannot settle as they are.
    pub fn on_again(&mut self, cx: &Context, shares: &mut [Share], peer: NodeId, all: Vec<Entry>) {
        for entry in all.into_iter().take(MAX_FETCH).filter(|_| cx.can_copy()) {
            match ready_at(shares, &entry).filter(|it| it.0.keepers.contains(&peer)) {
                Some(_) if self.marks.open.contains_key(&entry) => self.renewals.add(entry, None),
                Some((_, repair)) => _ = repair.pickups.add(peer, entry, Stamp(0)),
                None => {}
            }
        }
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.reading == Some(id)
            || self.renewals.awaits(id)
            || self.answers.values().any(|it| it.awaits(id))
    }

    /// Takes what it [awaits](Settling::awaits): the log's answer, or none for a write or a failure.
    pub fn on_local(&mut self, cx: &mut Context, clock: Stamp, id: u64, answer: Option<Answer>) {
        if let Some(answering) = self.answers.values_mut().find(|it| it.awaits(id)) {
            answering.on_answer(&self.marks, id, answer);
        } else if self.renewals.awaits(id) {
            for gone in self.renewals.on_answer(cx, clock, answer) {
                self.marks.open.swap_remove(&gone);
            }
        } else if self.reading.take().is_some()
            && let Some(Answer::Entries { entries, more }) = answer
        {
            let unsettled = self.marks.on_read(entries, more);
            self.reopen(cx, unsettled);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, shares: &[Share]) {
        if let Some((_, batch)) = self.spreading.take_if(|it| cx.now.instant >= it.0) {
            batch.into_iter().for_each(|entry| self.renewals.add(entry, None));
        }
        self.review(cx, shares);
        if self.reading.is_none() && shares.iter().any(Share::is_ready) {
            self.reading = self.marks.next_read().map(|query| cx.port.query(query));
        }
    }

    pub fn advance(&mut self, cx: &mut Context, shares: &mut [Share]) {
        self.answers.retain(|peer, it| !it.advance(cx, shares, *peer));
        self.renewals.advance(cx, |entry| self.marks.open.contains_key(entry));
    }

    fn inquiry(&mut self, cx: &Context, entry: Entry, arrived: Stamp) -> Inquiry {
        let group = cx.directory.group(entry.topic.prefix());
        self.groups.entry(group.view).or_insert_with(|| group.keepers.clone());
        Inquiry::new(cx.now.instant, arrived, group.view)
    }

    fn reopen(&mut self, cx: &Context, copies: Vec<(Entry, Stamp)>) {
        for (entry, arrived) in copies {
            let mut inquiry = self.inquiry(cx, entry, arrived);
            inquiry.hurry(cx.now.instant);
            self.marks.insert(entry, inquiry);
        }
    }

    /// The inquiry about `entry`, if `peer` is among those that it asks, and its place there.
    fn shared_with(
        &mut self,
        cx: &Context,
        peer: &NodeId,
        entry: &Entry,
    ) -> Option<(usize, &mut Inquiry)> {
        let at = self.marks.open.get_index_of(entry)?;
        Some((self.place_of(cx, peer, self.marks.open[at].view)?, &mut self.marks.open[at]))
    }

    fn place_of(&self, cx: &Context, peer: &NodeId, view: View) -> Option<usize> {
        self.groups[&view].iter().filter(|id| **id != cx.me).position(|id| id == peer)
    }
}

/// The span of `entry`, if we are ready there.
pub(crate) fn ready_at<'a>(
    shares: &'a mut [Share],
    entry: &Entry,
) -> Option<(&'a Memory, &'a mut Repair)> {
    let position = entry.topic.prefix();
    match shares.iter_mut().find(|it| it.memory.epoch.span.contains(position))? {
        Share { memory, state: State::Ready(repair), .. } => Some((memory, repair)),
        _ => None,
    }
}
