//! Copying what some sources hold of a span and this store lacks.
//!
//! A merge narrows the difference in steps, many at a time: it compares digests of ever finer
//! buckets of time, lists the buckets that differ, looks the entries up in its own log, fetches
//! the missing ones and stores them. A source that fails is dropped, and the rest carry on.

mod claims;
mod compare;
mod expired;
mod jury;
mod laggard;
mod list;
mod pace;
mod plan;
mod recount;
mod review;
mod since;
mod squeeze;
mod thrift;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use base::{Instant, Map, NodeId, Set, Stamp};
use store::{Answer, Bucket, Entry, Query, StoreError};

use crate::api::Occasion;
use crate::arrivals::Shown;
use crate::context::Context;
use crate::losers::Unread;
use crate::memory::Epoch;
use crate::note::{Aged, MAX_BUCKETS, MAX_ENTRIES, MAX_FETCH, MAX_RANGES, Question, Reply};
use crate::port::{Need, weigh};
use crate::retries::Doubt;
use claims::Claims;
pub(crate) use claims::Contents;
use jury::Jury;
use laggard::Delays;
use list::{Listing, by_message};
pub(crate) use plan::Memo;
use plan::{ALWAYS, Listed, Planner, Sources, Step};
pub(crate) use recount::Recount;
use since::Positions;
pub(crate) use squeeze::Squeeze;
use thrift::Thrift;

/// How long a linked source may leave all our questions unanswered.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long it may answer every fetch by saying that it is busy.
const MAX_BUSY: Duration = Duration::from_secs(600);
/// How many failed fetches a merge narrows down, before it takes the whole disk for unreadable.
const MAX_FAILED: usize = 1024;

/// A step's [rank](Step::rank), and then its age.
type Turn = (u8, u32, u64);

#[derive(Debug)]
pub(crate) struct Source {
    pub id: NodeId,
    /// We need no copy of a message that three such sources hold.
    pub vouches: bool,
    /// Its count of losses, which must not change during the merge.
    pub losses: Option<u64>,
}

#[derive(Debug)]
pub(crate) struct Merge {
    epoch: Epoch,
    sources: Vec<Source>,
    /// When each source last replied, or was last found idle.
    active_at: Vec<Instant>,
    /// The sources that have been too busy for every fetch since some time.
    busy: Map<usize, Instant>,
    /// The fetches of last copies that have failed.
    failed: usize,
    /// The sources that have failed to read a last copy, each with its topic's position.
    unread: BTreeSet<(usize, u64)>,
    delays: Delays,
    alive: Sources,
    claims: Claims,
    contents: Map<usize, Contents>,
    /// See [`Merge::take_lacking`].
    lacking: BTreeSet<Sources>,
    queue: BTreeMap<Turn, Step>,
    queued: u64,
    /// It starts once all the others have ended.
    last_step: Option<Step>,
    running: Vec<Running>,
    /// Buckets that will have been merged once the whole merge has.
    learned: Memo,
    error: Option<StoreError>,
    /// It has ended at its first fetch, for which there was still no room.
    is_squeezed: bool,
    juries: Vec<Jury>,
    /// See [`whole`](crate::whole).
    whole_until: Stamp,
    thrift: Option<Thrift>,
    pub recount: Option<Recount>,
    /// If it is only after retries: the first arrival to ask about.
    review: Option<Stamp>,
    /// See [`Merge::after_loss`].
    checks_dates: bool,
    need: Need,
    /// About the messages that we hold, and that a source has had published later.
    pub doubt: Option<Doubt>,
    /// Where the logs ended when it began, if it is [incremental](Merge::incremental).
    positions: Option<Box<Positions>>,
    /// See [`Merge::only_settled`], and when the messages were sent that it has left.
    settled_since: Option<Stamp>,
    left: Vec<Range<Stamp>>,
}

#[derive(Debug)]
struct Running {
    step: Step,
    /// The ids that it waits for, each with the source that was asked, if one was.
    calls: Map<u64, Option<usize>>,
    replies: Vec<(usize, Reply)>,
    /// Our own log's.
    answer: Option<Answer>,
}

impl Merge {
    pub fn new(cx: &Context, epoch: Epoch, sources: impl IntoIterator<Item = Source>) -> Self {
        let mut merge = Self::idle(cx, epoch, sources);
        merge.push(Step::compare_all(merge.alive));
        merge
    }

    /// A merge of only these entries, each with the arrival that its holder `id` has named.
    pub fn of_entries(
        cx: &Context,
        epoch: Epoch,
        id: NodeId,
        entries: BTreeMap<Entry, Stamp>,
    ) -> Self {
        let mut merge = Self::idle(cx, epoch, [Source { id, vouches: false, losses: None }]);
        let from = merge.alive;
        let held = (entries.into_iter())
            .map(|(entry, arrived)| ((entry, Shown { arrived, is_settled: false }), from));
        for batch in held.collect::<Vec<_>>().chunks(MAX_ENTRIES) {
            merge.push(Step::Check(batch.to_vec()));
        }
        merge
    }

    /// A merge of only the records that our log holds, and cannot read.
    pub fn of_unreadable(
        cx: &Context,
        epoch: Epoch,
        sources: impl IntoIterator<Item = Source>,
    ) -> Self {
        let mut merge = Self::idle(cx, epoch, sources);
        merge.push(Step::Unreadable);
        merge
    }

    fn idle(cx: &Context, epoch: Epoch, sources: impl IntoIterator<Item = Source>) -> Self {
        let sources: Vec<_> = sources.into_iter().take(Sources::MAX).collect();
        let alive = (0..sources.len()).collect();
        Self {
            epoch,
            active_at: vec![cx.now.instant; sources.len()],
            sources,
            busy: Map::default(),
            failed: 0,
            unread: BTreeSet::new(),
            delays: Delays::default(),
            alive,
            claims: Claims::default(),
            contents: Map::default(),
            lacking: BTreeSet::new(),
            queue: BTreeMap::new(),
            queued: 0,
            last_step: None,
            running: Vec::new(),
            learned: Memo::default(),
            error: None,
            is_squeezed: false,
            juries: Vec::new(),
            whole_until: Stamp(0),
            thrift: None,
            recount: None,
            review: None,
            checks_dates: false,
            need: Need::Background,
            doubt: None,
            positions: None,
            settled_since: None,
            left: Vec::new(),
        }
    }

    /// Its copies go before those of the background.
    pub fn for_catch_up(self) -> Self {
        Self { need: Need::CatchUp, ..self }
    }

    /// For a store that may have been one of the only two honest holders with a message's true date. It
    /// lists what three others hold, and does not count one that a liar has given an older date.
    pub fn after_loss(self) -> Self {
        Self { checks_dates: true, ..self }
    }

    /// Has it drop the source `id` unless that still shows this count of `losses`.
    pub fn with_losses(mut self, id: &NodeId, losses: u64) -> Self {
        self.sources.iter_mut().filter(|it| it.id == *id).for_each(|it| it.losses = Some(losses));
        self
    }

    /// What keeps sources that have given all the rest from counting as merged.
    pub fn unread(&self) -> Vec<Unread> {
        let left = self.unread.iter().filter(|it| self.alive.contains(it.0));
        left.map(|&(at, position)| (self.sources[at].id, position)).collect()
    }

    pub fn is_over(&self) -> bool {
        self.error.is_some() || (self.is_idle() && self.last_step.is_none())
    }

    fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.running.is_empty()
    }

    /// Returns the sources that were merged in full.
    pub fn finish(mut self, cx: &Context, memo: &mut Memo) -> Result<Vec<NodeId>, StoreError> {
        if !self.is_squeezed {
            let is_full = self.error == Some(StoreError::Full);
            memo.squeeze = is_full.then(|| Squeeze::after(memo.squeeze, cx));
        }
        if let Some(error) = self.error {
            return Err(error);
        }
        let unread: Sources = self.unread.iter().map(|it| it.0).collect();
        let merged = self.alive.but(unread).but(self.claims.unpaid.or(self.claims.bystanders));
        let merged: Vec<_> = merged.iter().map(|at| self.sources[at].id).collect();
        if self.left.is_empty() {
            memo.absorb(std::mem::take(&mut self.learned), &merged);
        }
        memo.positions = self.take_positions(&merged).or(memo.positions.take());
        Ok(merged)
    }

    pub fn backlog(&self) -> u64 {
        let running = self.running.iter().map(|running| &running.step);
        self.queue.values().chain(running).map(Step::missing).fold(0, u64::saturating_add)
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.running.iter().any(|running| running.calls.contains_key(&id))
    }

    pub fn lose(&mut self, peer: &NodeId) {
        if let Some(at) = self.sources.iter().position(|source| source.id == *peer) {
            self.drop_source(at);
        }
    }

    fn drop_source(&mut self, at: usize) {
        self.alive = self.alive.without(at);
        for running in &mut self.running {
            running.calls.retain(|_, source| *source != Some(at));
        }
    }

    pub fn on_reply(
        &mut self,
        cx: &mut Context,
        peer: &NodeId,
        id: u64,
        losses: u64,
        reply: Reply,
    ) {
        let Some(at) = self.sources.iter().position(|source| source.id == *peer) else { return };
        let mut steps = self.running.iter_mut();
        let Some(running) = steps.find(|step| step.calls.get(&id) == Some(&Some(at))) else {
            return;
        };
        let same_disk = *self.sources[at].losses.get_or_insert(losses) == losses;
        let is_unread = reply == Reply::Failed
            && !self.claims.by.contains(at)
            && matches!(running.step, Step::Fetch { from, .. } if from.and(self.alive).len() == 1);
        if same_disk && is_unread && self.failed < MAX_FAILED {
            self.failed += 1;
        } else if !same_disk || !is_fitting(&running.step, &self.epoch, &reply) {
            return self.drop_source(at);
        }
        if let (Step::Compare { sent: ALWAYS, .. }, Reply::Buckets(buckets)) =
            (&running.step, &reply)
            && self.claims.by.contains(at)
        {
            self.contents.entry(at).or_insert_with(|| Contents::of(buckets));
        }
        if let Reply::Records { records, .. } = &reply {
            cx.intake.charge(cx.now.instant, self.need, weigh(records));
            if self.claims.by.contains(at) && self.claims.revoked.is_none() {
                cx.credit_hold(weigh(records));
            }
            self.busy.swap_remove(&at);
        } else if reply == Reply::Busy
            && cx.now.instant - *self.busy.entry(at).or_insert(cx.now.instant) >= MAX_BUSY
        {
            return self.drop_source(at);
        }
        self.active_at[at] = cx.now.instant;
        running.calls.swap_remove(&id);
        running.replies.push((at, reply));
    }

    /// Takes the log's answer to a query, or `None` for a batch of copies.
    pub fn on_local(&mut self, id: u64, result: Result<Option<Answer>, StoreError>) {
        let mut steps = self.running.iter_mut();
        let Some(running) = steps.find(|step| step.calls.contains_key(&id)) else { return };
        running.calls.swap_remove(&id);
        match result {
            Ok(answer) => running.answer = answer,
            Err(error) => self.error = Some(error),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, memo: &Memo) {
        let asked = self.running.iter().flat_map(|running| running.calls.values().flatten());
        let asked: Sources = asked.copied().collect();
        for at in self.alive.iter() {
            if !asked.contains(at) {
                self.active_at[at] = cx.now.instant;
            } else if cx.now.instant - self.active_at[at] >= PATIENCE {
                self.drop_source(at);
            }
        }
        self.leave_slow_holders(cx);
        while self.error.is_none() {
            if let Some(at) = self.running.iter().position(|running| running.calls.is_empty()) {
                let running = self.running.swap_remove(at);
                self.complete(cx, memo, running);
            } else if let Some((turn, holder)) = self.next_step(cx)
                && let Some(step) = self.queue.remove(&turn)
            {
                if matches!(step, Step::Fetch { .. }) && memo.squeeze.is_some_and(|it| it.holds(cx))
                {
                    (self.error, self.is_squeezed) = (Some(StoreError::Full), true);
                } else {
                    self.start(cx, memo, step, holder);
                }
            } else if self.is_idle()
                && let Some(step) = self.last_step.take()
            {
                self.start(cx, memo, step, None);
            } else {
                break;
            }
        }
        self.note_delay(cx.now.instant);
    }

    fn push(&mut self, mut step: Step) {
        if let Step::Fetch { from, .. } = &mut step {
            *from = from.but(self.claims.bystanders);
            self.on_lacking(*from);
        }
        let (kind, holders) = step.rank();
        self.queued += 1;
        self.queue.insert((kind, holders, self.queued), step);
    }

    /// `holder` is to send the bulk of the answer.
    fn start(&mut self, cx: &mut Context, memo: &Memo, mut step: Step, holder: Option<usize>) {
        let (mut calls, chosen) = (Map::default(), Sources::from_iter(holder));
        let mut ask = |from: Sources, question: Question| {
            for at in from.and(self.alive).iter() {
                calls.insert(
                    cx.port.ask(self.sources[at].id, self.epoch, question.clone()),
                    Some(at),
                );
            }
        };
        match &mut step {
            Step::Appended => {
                for at in self.alive.iter() {
                    let since = memo.end_of(&self.sources[at].id);
                    ask(Sources::only(at), Question::Appended(since));
                }
                let own = Query::Appended { span: self.epoch.span, since: None, limit: 1 };
                calls.insert(cx.port.query(own), None);
            }
            Step::Unreadable => {
                calls.insert(cx.port.query(Query::Unreadable(self.epoch.span)), None);
            }
            Step::Expired { from, first, asked, .. } => {
                *asked = cx.now.instant;
                ask(*from, Question::Expired { from: Some(*first) })
            }
            Step::Compare { sent, shift, salt, from, .. } => {
                let (span, sent, shift, salt) = (self.epoch.span, sent.clone(), *shift, *salt);
                ask(*from, Question::Summary { sent: sent.clone(), shift, salt });
                if !calls.is_empty() {
                    calls.insert(cx.port.query(Query::Summary { span, sent, shift, salt }), None);
                }
            }
            &mut Step::List(Listing { ref sent, after, from, twins, .. }) => match self.review {
                Some(since) => {
                    ask(from, Question::Published { sent: sent[0].clone(), since, after })
                }
                None => {
                    let list = |is_brief| Question::List { sent: sent.clone(), after, is_brief };
                    let brief = twins.and(from).but(chosen);
                    ask(from.but(brief), list(false));
                    ask(brief, list(true));
                }
            },
            Step::Inquire { lines, others, .. } => {
                ask(*others, Question::Held(by_message(lines).map(|it| it[0].0).collect()))
            }
            Step::Check(held) => {
                let entries = held.iter().map(|((entry, _), _)| *entry).collect();
                calls.insert(cx.port.query(Query::Held(entries)), None);
            }
            Step::Fetch { entries, .. } => {
                ask(chosen, Question::Fetch(entries.iter().map(|it| it.0).collect()))
            }
            Step::Store { records, .. } => {
                let records = std::mem::take(records);
                calls.insert(cx.port.copy(cx.now.instant, records), None);
            }
        }
        if let Some(at) = holder
            && let Some((&id, _)) = calls.iter().find(|it| *it.1 == holder)
        {
            let bytes = pace::bytes(cx, &step);
            cx.port.lines.on_asked(cx.now.instant, self.sources[at].id, id, bytes);
        }
        self.running.push(Running { step, calls, replies: Vec::new(), answer: None });
    }

    fn complete(&mut self, cx: &mut Context, memo: &Memo, running: Running) {
        let Running { step, replies, answer, .. } = running;
        let is_fetch = matches!(step, Step::Fetch { .. });
        let (learned, recount) = (&mut self.learned, self.recount.as_mut());
        let planner = Planner {
            sources: &self.sources,
            claims: self.claims,
            thrift: self.thrift.as_ref(),
            memo,
            learned,
            recount,
            is_wary: self.review.is_some(),
            checks_dates: self.checks_dates,
        };
        let mut next = match step {
            Step::Appended => {
                let theirs = replies.into_iter().filter_map(|(at, reply)| match reply {
                    Reply::Appended { sent, end } => Some((at, sent, end)),
                    _ => None,
                });
                match answer {
                    Some(Answer::Appended { end, .. }) => {
                        self.after_appended(memo, end, theirs.collect())
                    }
                    _ => vec![Step::compare_all(self.alive)],
                }
            }
            Step::Compare { sent, shift, salt, .. } => {
                let theirs = replies.into_iter().filter_map(|(at, reply)| match reply {
                    Reply::Buckets(buckets) => Some((at, buckets)),
                    _ => None,
                });
                let ours = match answer {
                    Some(Answer::Buckets(buckets)) => buckets,
                    _ => Vec::new(),
                };
                planner.after_compare(sent, shift, salt, &ours, theirs.collect())
            }
            Step::List(listing) => planner.after_list(listing, replies),
            Step::Inquire { lines, bare, .. } => planner.after_inquiry(lines, bare, replies),
            Step::Check(mut entries) => {
                let found = match answer {
                    Some(Answer::Entries { entries, .. }) => Map::from_iter(entries),
                    _ => Map::default(),
                };
                entries.retain(|(it, _)| self.is_needed(*it, found.get(&it.0).copied()));
                plan::fetches(entries)
            }
            // One record that cannot be read fails all that were asked for with it.
            Step::Fetch { entries, from } if matches!(replies[..], [(_, Reply::Failed)]) => {
                if let [(entry, _)] = entries[..] {
                    self.unread.insert((replies[0].0, entry.topic.prefix()));
                }
                let halves = entries.chunks(entries.len().div_ceil(2));
                let halves = halves.filter(|it| it.len() < entries.len());
                halves.map(|it| Step::Fetch { entries: it.to_vec(), from }).collect()
            }
            Step::Fetch { entries, from } => {
                let reply = replies.into_iter().next();
                let holders = from.and(self.alive);
                let claimant =
                    reply.as_ref().map(|it| it.0).filter(|at| self.claims.by.contains(*at));
                let is_claimed = claimant.is_some();
                let occasion = |it: &Aged, listed: Shown| match self.review {
                    Some(_) => Occasion::Retry,
                    None if !listed.is_settled && !it.is_settled => Occasion::Unsettled,
                    None if is_claimed || self.is_unread(it, listed.arrived, holders) => {
                        Occasion::News
                    }
                    None => Occasion::Lacking,
                };
                let mut next = after_fetch(entries, holders, reply, occasion);
                if let Some(at) = claimant {
                    self.claims.screen(self.sources[at].id, &mut next);
                }
                next
            }
            Step::Unreadable => match answer.filter(|_| !self.alive.is_empty()) {
                Some(Answer::Entries { entries, .. }) => {
                    let wanted = |(entry, arrived)| {
                        ((entry, Shown { arrived, is_settled: true }), self.alive)
                    };
                    plan::fetches(entries.into_iter().map(wanted).collect())
                }
                _ => Vec::new(),
            },
            Step::Expired { spent, asked, .. } => self.after_expired(cx, spent, asked, replies),
            Step::Store { .. } => Vec::new(),
        };
        if !is_fetch {
            next.retain_mut(|step| self.keep_settled(step));
        }
        next.into_iter().for_each(|step| self.push(step));
    }
}

/// Stores what came, and asks again for what did not: another holder, unless a limit cut it off.
fn after_fetch(
    mut entries: Vec<Listed>,
    mut from: Sources,
    reply: Option<(usize, Reply)>,
    occasion: impl Fn(&Aged, Shown) -> Occasion,
) -> Vec<Step> {
    let (mut next, mut batch) = (Vec::new(), MAX_FETCH);
    if let Some((at, Reply::Records { records, more, .. })) = reply {
        let dated = |it: Aged| listed(&entries, &it).map(|listed| (it, listed));
        let records: Vec<_> = records.into_iter().filter_map(dated).collect();
        let sent: Set<_> =
            records.iter().map(|(it, _)| (it.record.topic(), it.record.id())).collect();
        entries.retain(|(entry, _)| !sent.contains(&(entry.topic, entry.key.id)));
        if !more || records.is_empty() {
            from = from.without(at);
        } else {
            // So many fit in a reply, and the rest can be asked for side by side.
            batch = records.len();
        }
        if !records.is_empty() {
            let records: Vec<_> =
                records.into_iter().map(|(it, at)| (occasion(&it, at), it, at.arrived)).collect();
            next.push(Step::Store { count: records.len(), records });
        }
    }
    if !from.is_empty() {
        next.extend(entries.chunks(batch).map(|it| Step::Fetch { entries: it.to_vec(), from }));
    }
    next
}

/// What was listed of a record that is among `entries`.
fn listed(entries: &[Listed], Aged { record, .. }: &Aged) -> Option<Shown> {
    let entry = Entry { topic: record.topic(), key: record.key() };
    Some(entries[entries.binary_search_by_key(&entry, |it| it.0).ok()?].1)
}

/// Whether `reply` is one that an honest source could give to the step's question.
fn is_fitting(step: &Step, epoch: &Epoch, reply: &Reply) -> bool {
    match (step, reply) {
        (Step::Compare { sent, shift, .. }, Reply::Buckets(buckets)) => {
            let indexes = sent.start.0 >> shift..=sent.end.0.saturating_sub(1) >> shift;
            buckets.len() <= MAX_BUCKETS
                && buckets.is_sorted_by(|a, b| a.index < b.index)
                && buckets.iter().all(|Bucket { index, .. }| indexes.contains(index))
        }
        (Step::List(Listing { sent, after, .. }), Reply::Entries { entries, more }) => {
            let inside = |(entry, _): &Listed| {
                let range = sent.get(sent.partition_point(|it| it.end <= entry.key.sent_at));
                epoch.span.contains(entry.topic.prefix())
                    && range.is_some_and(|it| it.contains(&entry.key.sent_at))
            };
            entries.len() <= MAX_ENTRIES
                && entries.is_sorted_by(|a, b| a.0 < b.0)
                && entries.first().map_or(!more, |first| Some(first.0) > *after)
                && entries.iter().all(inside)
        }
        (Step::List(listing), Reply::Brief { .. }) => !listing.twins.is_empty(),
        (Step::Inquire { lines, .. }, Reply::Entries { entries, .. }) => {
            entries.is_sorted_by(|a, b| a.0 < b.0)
                && entries.iter().all(|it| lines.binary_search_by_key(&it.0, |it| it.0).is_ok())
        }
        (Step::Fetch { entries, .. }, Reply::Records { records, .. }) => {
            records.len() <= MAX_FETCH && records.iter().all(|aged| listed(entries, aged).is_some())
        }
        (Step::Appended, Reply::Appended { sent, .. }) => sent.len() <= MAX_RANGES,
        (Step::Fetch { .. }, Reply::Busy) | (Step::Expired { .. }, Reply::Expired(_)) => true,
        _ => false,
    }
}
