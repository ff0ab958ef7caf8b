//! Answering other keepers' questions, fairly and at a capped rate.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use base::{Bucket, Instant, Map, NodeId, Rate, Span, Stamp};
use store::{Answer, Entry, Query, StoreError};

use crate::api::Action;
use crate::arrivals::Shown;
use crate::context::Context;
use crate::note::{
    Aged, Body, Brief, COARSE, LogEnd, MAX_BUCKETS, MAX_ENTRIES, MAX_FETCH, MAX_FETCH_BYTES,
    MAX_RANGES, Question, Reply, Role, Standing,
};
use crate::port::{Need, Throttle, weigh};

/// Questions that one peer may have waiting.
const MAX_WAITING: usize = 512;
/// Queries that the log has from us at once. Publishes and reads queue behind them.
const MAX_RUNNING: usize = 8;

/// A fetch that waits this long is sent back, so that its asker neither takes us for hung nor waits
/// for us when another has the records.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// One peer may fetch this many times our disk, and as much again in each month or at the least rate.
/// So a store that keeps emptying its disk is repaired slowly, but always.
const REFILLS: f64 = 2.0;
const MONTH: Duration = Duration::from_secs(30 * 24 * 3600);
const LEAST_RATE: f64 = (128 << 10) as f64;

/// Who asked, and the id that they gave the question.
type Asker = (NodeId, u64);

/// How a list is to be sent, or what records are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    Whole,
    Brief,
    Records(Need),
}

#[derive(Debug)]
pub(crate) struct Server {
    /// Times that we have found damage in this life.
    pub losses: u64,
    /// See [`LogEnd::process`].
    process: u64,
    /// Our disk has failed, so our standings promise nothing.
    pub failed: bool,
    /// The save that the last of those has gone ahead of.
    owed: Option<u64>,
    /// Standings, each waiting for a save, with the count of losses at the time.
    held: VecDeque<(u64, Asker, Standing, u64)>,
    /// Comparisons go first and are not capped, so that a long copy keeps no one from being ready.
    comparisons: VecDeque<(Asker, Query, Form)>,
    fetches: VecDeque<(Asker, Query, Instant, Need)>,
    /// By ticket. `None` once the asker has gone.
    running: Map<u64, Option<(Asker, Form)>>,
    throttle: Throttle,
    /// What each peer has fetched lately, and may.
    fetched: Map<NodeId, Bucket>,
    for_each: Rate,
}

impl Server {
    pub fn new(rate: u64, process: u64) -> Self {
        Self {
            losses: 0,
            process,
            failed: false,
            owed: None,
            held: VecDeque::new(),
            comparisons: VecDeque::new(),
            fetches: VecDeque::new(),
            running: Map::default(),
            throttle: Throttle::new(rate),
            fetched: Map::default(),
            for_each: Rate::new(LEAST_RATE, 0.0),
        }
    }

    pub fn reply(&self, cx: &mut Context, (peer, id): Asker, reply: Reply) {
        cx.port.send(peer, Body::Reply { id, losses: self.losses, reply });
    }

    pub fn is_busy_with(&self, peer: &NodeId) -> bool {
        let queued =
            self.comparisons.iter().map(|it| &it.0).chain(self.fetches.iter().map(|it| &it.0));
        let askers = self.held.iter().map(|(_, asker, ..)| asker).chain(queued);
        askers.filter(|(asker, _)| asker == peer).count() >= MAX_WAITING
    }

    /// Sends `standing` once our pledges are on disk.
    pub fn postpone(&mut self, cx: &Context, asker: Asker, standing: Standing) {
        self.held.push_back((cx.saves.pledges, asker, standing, self.losses));
    }

    pub fn set_disk(&mut self, max_bytes: u64) {
        let burst = REFILLS * max_bytes as f64;
        self.for_each = Rate::new((burst / MONTH.as_secs_f64()).max(LEAST_RATE), burst);
    }

    pub fn enqueue(&mut self, cx: &mut Context, asker: Asker, span: Span, question: Question) {
        let is_brief = matches!(question, Question::List { is_brief: true, .. });
        let form = if is_brief { Form::Brief } else { Form::Whole };
        match query(span, self.process, question) {
            Some(query @ Query::Fetch { .. }) => {
                let mut statuses =
                    cx.fellows.beat(&asker.0).into_iter().flat_map(|it| &it.news.statuses);
                let waits = statuses.any(|it| it.epoch.span == span && it.role == Role::CatchingUp);
                let need = if waits { Need::CatchUp } else { Need::Background };
                self.fetches.push_back((asker, query, cx.now.instant, need))
            }
            Some(query) => self.comparisons.push_back((asker, query, form)),
            None => self.reply(cx, asker, Reply::Failed),
        }
    }

    pub fn link_down(&mut self, peer: &NodeId) {
        self.held.retain(|(_, (asker, _), ..)| asker != peer);
        self.comparisons.retain(|((asker, _), ..)| asker != peer);
        self.fetches.retain(|((asker, _), ..)| asker != peer);
        for asker in self.running.values_mut() {
            asker.take_if(|((asker, _), _)| asker == peer);
        }
    }

    pub fn awaits(&self, ticket: u64) -> bool {
        self.running.contains_key(&ticket)
    }

    /// `clock` is the arrival clock now.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        clock: Stamp,
        ticket: u64,
        result: Result<Answer, StoreError>,
        is_settled: impl Fn(&Entry, Stamp) -> bool,
    ) {
        let Some(Some((asker, form))) = self.running.swap_remove(&ticket) else { return };
        let reply = match result {
            Ok(Answer::Buckets(mut buckets)) => {
                buckets.truncate(MAX_BUCKETS);
                Reply::Buckets(buckets)
            }
            Ok(Answer::Entries { entries, more }) => {
                let shown = |(entry, arrived)| {
                    (entry, Shown { arrived, is_settled: is_settled(&entry, arrived) })
                };
                let entries: Vec<_> = entries.into_iter().map(shown).collect();
                match form {
                    Form::Brief => Reply::Brief { brief: Brief::of(&entries), more },
                    _ => Reply::Entries { entries, more },
                }
            }
            Ok(Answer::Records { records, more }) => {
                let aged = records.into_iter().map(|stored| {
                    let entry = Entry { topic: stored.record.topic(), key: stored.record.key() };
                    let is_settled = is_settled(&entry, stored.arrived);
                    Aged::of(stored, clock, is_settled)
                });
                let records: Vec<_> = aged.collect();
                let need = if let Form::Records(need) = form { need } else { Need::Background };
                self.throttle.charge(cx.now.instant, need, weigh(&records));
                let (now, rate) = (cx.now.instant, self.for_each);
                self.fetched.retain(|_, bucket| !bucket.is_full(now, rate));
                self.fetched.entry(asker.0).or_default().spend(now, rate, weigh(&records) as f64);
                Reply::Records { records, more, clock }
            }
            Ok(Answer::Expired(expired)) => Reply::Expired(expired),
            Ok(Answer::Appended { sent, end: position }) => {
                Reply::Appended { sent, end: LogEnd { process: self.process, position } }
            }
            _ => Reply::Failed,
        };
        self.reply(cx, asker, reply);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.owed.take_if(|save| cx.saves.has_finished(*save)).is_some() {
            cx.port.actions.push_back(Action::NoteUnsaved(false));
        }
        while let Some((save, (peer, id), standing, losses)) =
            self.held.pop_front_if(|(save, ..)| cx.saves.has_finished(*save) || self.failed)
        {
            if !cx.saves.has_finished(save) && self.owed.replace(save).is_none() {
                cx.port.actions.push_back(Action::NoteUnsaved(true));
            }
            let standing = Standing { is_saved: !self.failed, ..standing };
            cx.port.send(peer, Body::Reply { id, losses, reply: Reply::Standing(standing.into()) });
        }
        while self.running.len() < MAX_RUNNING
            && let Some((asker, query, form)) = self
                .comparisons
                .pop_front()
                .or_else(|| self.next_fetch(cx.now.instant, Need::CatchUp))
                .or_else(|| self.next_fetch(cx.now.instant, Need::Background))
        {
            self.running.insert(cx.port.query(query), Some((asker, form)));
        }
        while let Some((asker, ..)) =
            self.fetches.pop_front_if(|it| cx.now.instant - it.2 >= MAX_WAIT)
        {
            self.reply(cx, asker, Reply::Busy);
        }
    }

    /// The oldest of a peer that is within its budget.
    fn next_fetch(&mut self, now: Instant, need: Need) -> Option<(Asker, Query, Form)> {
        if !self.throttle.is_open(now, need) {
            return None;
        }
        let may_fetch =
            |peer| self.fetched.get(peer).is_none_or(|it| it.left(now, self.for_each) > 0.0);
        let at =
            self.fetches.iter().position(|((peer, _), .., it)| *it == need && may_fetch(peer))?;
        self.fetches.remove(at).map(|it| (it.0, it.1, Form::Records(need)))
    }
}

/// `None` for a question that strays outside `span` or the limits.
fn query(span: Span, process: u64, question: Question) -> Option<Query> {
    let are_inside = |all: &[Entry]| all.iter().all(|it| span.contains(it.topic.prefix()));
    match question {
        Question::Standing(..) => None,
        Question::Expired { from } => {
            let first = from.unwrap_or(span.first);
            span.contains(first).then_some(Query::Expired(Span { first, ..span }))
        }
        Question::Appended(since) => {
            let since = since.filter(|it| it.process == process).map(|it| it.position);
            Some(Query::Appended { span, since, limit: MAX_RANGES })
        }
        Question::Summary { sent, shift, salt } => {
            let width = sent.end.0.checked_sub(sent.start.0)?;
            let bounded = match shift.cmp(&COARSE) {
                Ordering::Less => width >> shift <= MAX_BUCKETS as u64,
                Ordering::Equal => salt.is_none() || width <= 1 << shift,
                Ordering::Greater => false,
            };
            bounded.then_some(Query::Summary { span, sent, shift, salt })
        }
        Question::List { sent, after, .. } => {
            let edges = sent.iter().flat_map(|it| [it.start, it.end]);
            let bounded = sent.len() <= MAX_RANGES && edges.is_sorted();
            bounded.then_some(Query::ListEach { span, sent, after, limit: MAX_ENTRIES })
        }
        Question::Held(entries) => {
            (are_inside(&entries) && entries.len() <= MAX_ENTRIES).then_some(Query::Held(entries))
        }
        Question::Published { sent, since, after } => (sent.start <= sent.end)
            .then_some(Query::Published { span, sent, since, after, limit: MAX_ENTRIES }),
        Question::Fetch(entries) => (are_inside(&entries) && entries.len() <= MAX_FETCH)
            .then_some(Query::Fetch { entries, max_bytes: MAX_FETCH_BYTES }),
    }
}
