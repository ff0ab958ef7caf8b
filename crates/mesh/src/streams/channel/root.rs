//! The root of a tree: a home that feeds a topic, with its fellows as *witnesses*.
//!
//! Together they see every acknowledged message. The spares have only what
//! a home missed, and send that at once. The other homes have what the root has, and only report on it
//! now and then. Those reports ride down on the next message, so subscribers see whether the root
//! left anything out.

use std::collections::VecDeque;
use std::time::Duration;

use base::{COPIES, GROUP, Instant, Key, Map, NodeId, Refusal, Stamp};

use super::Channel;
use super::search::Agenda;
use super::source::{Source, fit};
use crate::client::read_quorum;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::streams::billing::Parcel;
use crate::streams::host::Cx;
use crate::streams::replay;
use crate::streams::sink::weight;
use crate::wire::cursor::{Marks, Name};
use crate::wire::frame::{Batch, Frame, Item, MAX_REPORTS, Print, Report, Upstream};

/// Witnesses are polled this long after a message,
const POLL_AFTER: Duration = Duration::from_secs(10);
/// or after this many, though at most once a second.
const POLL_MESSAGES: usize = 64;
const POLL_PAUSE: Duration = Duration::from_secs(1);
/// A round waits so long for the witnesses, and answers the inquiries that come so soon after it too.
const ROUND: Duration = Duration::from_millis(400);
/// A poll may come too soon for a message that is younger than this.
const UNSETTLED: Duration = Duration::from_secs(3);
/// A witness that has not answered a poll by then may be replaced. Both frames wait for company.
const PATIENCE: Duration = Duration::from_secs(15);
/// Reports that wait for a message to ride on: those of two polls. More go down alone.
const MAX_UNSENT: usize = 8;
/// The weight of a witness's batches that wait for records that we have asked it for.
const MAX_BLOCKED: usize = 1 << 20;

#[derive(Default)]
pub struct Root {
    witnesses: Map<LinkId, Witness>,
    /// How far each has reported.
    marks: Marks,
    /// The reports, and the keepers that have been dismissed, that have yet to go down.
    pub unsent: Vec<Report>,
    pub retired: Vec<Name>,
    /// The newest message in our log when it first reported. Wrong clocks can put it after our time.
    pub newest: Option<Key>,
    /// It has been live, so what it gathers goes down.
    begun: bool,
    /// Subscribers may have missed something that they must read from history.
    has_gap: bool,
    /// Some witness has said so.
    has_chapters: bool,
    polled: Instant,
    unpolled: usize,
    poll_is_due: bool,
    round: Round,
}

/// An [inquiry](Channel::inquire) has all keepers polled at once, and their reports go down alone.
#[derive(Clone, Copy, PartialEq)]
enum Round {
    /// The next may begin then.
    Over(Instant),
    /// Until then, or until all have reported up to that mark.
    Open(Instant, Stamp),
}

impl Default for Round {
    fn default() -> Self {
        Self::Over(Instant(0))
    }
}

/// This node's own log is one too.
#[derive(Default)]
struct Witness {
    name: Name,
    /// The first lists records that we have asked for.
    blocked: VecDeque<Batch>,
    blocked_weight: usize,
    /// Since when it has owed an answer.
    asked: Option<Instant>,
    is_prompt: bool,
}

impl Root {
    pub fn enrol(&mut self, link: LinkId, name: Name) {
        self.witnesses.reserve_exact(1);
        self.witnesses.insert(link, Witness { name, ..Witness::default() });
    }

    pub fn dismiss(&mut self, link: LinkId) {
        let Some(Witness { name, .. }) = self.witnesses.swap_remove(&link) else { return };
        self.unsent.retain(|report| report.keeper != name);
        if !self.retired.contains(&name) {
            self.retired.push(name);
        }
    }

    fn take_unsent(&mut self) -> (Vec<Report>, Vec<Name>) {
        (std::mem::take(&mut self.unsent), std::mem::take(&mut self.retired))
    }
}

impl Channel {
    fn root(&mut self) -> &mut Root {
        self.root.as_mut().expect("only a root has witnesses")
    }

    pub(super) fn gather(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        link: LinkId,
        batch: Batch,
    ) -> Result<(), Refusal> {
        let (topic, view, peer) = (self.topic, self.search.view, cx.host.peer(link));
        let witness = &mut self.root().witnesses[&link];
        let is_its = |it: &Report| {
            it.keeper == witness.name && peer.is_none_or(|id| it.is_signed_by(&id, topic, view))
        };
        if !fit(&batch.reports, 1) || !batch.reports.iter().all(is_its) {
            return Err(Refusal::Invalid);
        }
        let is_answer = batch.reports.is_empty();
        match witness.blocked.front_mut() {
            Some(first) if is_answer => first.deliveries.extend(batch.deliveries),
            _ if is_answer => return Err(Refusal::Invalid),
            Some(_) => {
                witness.blocked_weight += weight(&Item::Batch(batch.clone()));
                witness.blocked.push_back(batch);
                let has_room = witness.blocked_weight <= MAX_BLOCKED;
                return if has_room { Ok(()) } else { Err(Refusal::Overloaded) };
            }
            None => witness.blocked.push_back(batch),
        }
        witness.asked = None;
        self.unblock(cx, agenda, link, is_answer);
        let Root { round, witnesses, marks, .. } = self.root();
        if let Round::Open(_, mark) = *round
            && witnesses.values().all(|it| marks.get(it.name) >= Some(mark))
        {
            self.end_round(cx, agenda);
        }
        self.settle(cx, agenda);
        Ok(())
    }

    /// Takes a witness's batches, up to one that lists a record which it must be asked for.
    fn unblock(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId, is_answer: bool) {
        let mut blocked = std::mem::take(&mut self.root().witnesses[&link].blocked);
        let all = blocked.len();
        while let Some(batch) = blocked.front() {
            let lacking = self.lacking(link, batch);
            if !(lacking.is_empty() || is_answer && blocked.len() == all) {
                let (topic, stream) =
                    (self.topic, self.source(link).expect("it has sent this").stream);
                cx.out.send(link, Frame::Want { topic, stream, prints: lacking });
                self.root().witnesses[&link].asked = Some(cx.now);
                self.plan_poll(cx, agenda);
                break;
            }
            self.root().has_gap |= !lacking.is_empty();
            self.take_report(cx, agenda, link, blocked.pop_front().expect("it is the first"));
        }
        let (witness, has_taken) = (&mut self.root().witnesses[&link], blocked.len() < all);
        witness.blocked_weight *= usize::from(!has_taken);
        witness.blocked = if blocked.is_empty() { VecDeque::new() } else { blocked };
    }

    /// What a witness lists, and has neither gone by nor come with its report. A new root that
    /// streams move to takes its own latest from disk, to fill their gaps.
    fn lacking(&self, link: LinkId, batch: &Batch) -> Vec<Print> {
        let report = &batch.reports[0];
        let since = match (&self.root, &self.branch.position) {
            (Some(root), _) if root.begun && link != LOCAL => root.marks.since(report.keeper),
            (Some(root), Some(_)) if !root.begun && link == LOCAL => report.to - replay::LIFE,
            _ => return Vec::new(),
        };
        let sent = |print| batch.deliveries.iter().any(|it| Print::of(it.record.key()) == print);
        let news = report.after(since).filter(|&it| self.branch.recent.is_news(it));
        news.map(|it| it.1).filter(|&print| !sent(print)).collect()
    }

    fn take_report(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId, mut batch: Batch) {
        let (report, mut parcels) = (batch.reports.remove(0), Vec::new());
        let (root, recent) = (self.root.as_mut().expect("as above"), &mut self.branch.recent);
        let since = if root.begun { root.marks.since(report.keeper) } else { Stamp(0) };
        // One that returns leaves no gap, if all the others have been witnesses meanwhile.
        let others = self.sources.iter().filter(|it| it.started && it.link != link).count();
        root.has_gap |= root.begun && report.from > since && others < GROUP - 1;
        for (arrived, print) in report.after(since) {
            let (is_news, new) = (recent.is_news((arrived, print)), recent.passed(print).is_none());
            let mut records = batch.deliveries.iter().map(|delivery| &delivery.record);
            let record =
                records.find(|it| Print::of(it.key()) == print && it.topic() == self.topic);
            match is_news && (record.is_some() || !root.begun) {
                true => recent.pass(print, arrived, Some(report.keeper)),
                false => recent.list(print, arrived, Some(report.keeper)),
            }
            let record = record.filter(|_| is_news).cloned();
            parcels.extend(record.map(|record| Parcel { record, new, bill: None }));
        }
        root.marks.set(report.keeper, report.to);
        root.retired.retain(|&name| name != report.keeper);
        let is_news = report.has_chapters && !std::mem::replace(&mut root.has_chapters, true);
        root.unsent.push(report);
        root.unpolled += parcels.len();
        let most = if matches!(root.round, Round::Open(..)) { MAX_REPORTS - 1 } else { MAX_UNSENT };
        if !root.begun {
            let (reports, retired) = root.take_unsent();
            self.branch.keep(cx, self.topic, (&reports, &retired), &parcels);
        } else if is_news || !parcels.is_empty() || root.unsent.len() > most {
            let unsent = root.take_unsent();
            self.pass(cx, agenda, unsent, parcels);
        }
        self.source(link).expect("it has sent this").started = true;
        if self.root().unpolled >= POLL_MESSAGES && cx.now - self.root().polled >= POLL_PAUSE {
            self.poll(cx, false);
        }
        if self.branch.last_message == Some(cx.now) || self.root().unpolled > 0 {
            self.plan_poll(cx, agenda);
        }
    }

    /// Whether it is a root that can go live without the witnesses that have yet to start. Those
    /// join when they do.
    pub(super) fn has_quorum(&self, cx: &Cx) -> bool {
        let started = || self.sources.iter().filter(|source| source.started);
        let quorum = read_quorum(cx.host.group(self.topic).keepers.len());
        started().any(|source| source.link == LOCAL) && started().count() >= quorum
    }

    /// Goes live once every witness has started.
    pub(super) fn settle(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        self.set_pace(cx);
        let has_all = self.search.may_end() && self.sources.iter().all(|source| source.started);
        if has_all || self.search.is_over() {
            self.begin(cx, agenda);
        }
    }

    /// Sinks hear of a new witness only if there is a gap.
    pub(super) fn begin(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let root = self.root();
        if !std::mem::replace(&mut root.begun, true) | std::mem::take(&mut root.has_gap) {
            let wall = cx.host.now().wall;
            let through = root.newest.unwrap_or(Key::MIN).max(Key::first_at(wall));
            self.branch.advance(wall, &[], through);
            self.branch.depth = 0;
            let filled = self.branch.fill(cx, self.start(cx), self.branch.position.as_deref());
            self.branch.start_again(cx, &filled);
            let (reports, retired) = self.root().take_unsent();
            self.branch.keep(cx, self.topic, (&reports, &retired), &[]);
            self.go_live(cx, agenda, Some(filled));
        } else if !self.search.is_over() {
            self.go_live(cx, agenda, None);
        }
    }

    /// A message that the root misses may have gone to a spare that is no witness. While there is
    /// such a one, the homes must not wait to be polled.
    fn set_pace(&mut self, cx: &mut Cx) {
        let (root, topic) = (self.root.as_mut().expect("as above"), self.topic);
        let is_heard = |spare: &NodeId| root.witnesses.values().any(|it| it.name == spare.into());
        let prompt = !cx.host.group(topic).keepers.iter().skip(COPIES).all(is_heard);
        for source in self.sources.iter().filter(|it| it.started && is_lazy(it)) {
            if std::mem::replace(&mut root.witnesses[&source.link].is_prompt, prompt) != prompt {
                cx.out.send(source.link, Frame::Poll { topic, stream: source.stream, prompt });
            }
        }
    }

    fn plan_poll(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        if !std::mem::replace(&mut self.root().poll_is_due, true) {
            agenda.polls.push_back((cx.now + POLL_AFTER, self.topic));
        }
    }

    pub(super) fn begin_round(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let Ok(log) = cx.host.log(self.topic, self.search.view) else { return };
        let root = self.root();
        if root.begun && matches!(root.round, Round::Over(earliest) if earliest <= cx.now) {
            root.round = Round::Open(cx.now + ROUND, log.mark - ROUND);
            agenda.timers.set(cx.now + ROUND, self.topic);
            self.poll(cx, true);
        }
    }

    pub(super) fn on_round_timer(&mut self, cx: &mut Cx, agenda: &mut Agenda, at: Instant) {
        if self
            .root
            .as_ref()
            .is_some_and(|root| matches!(root.round, Round::Open(until, _) if until == at))
        {
            self.end_round(cx, agenda);
        }
    }

    fn end_round(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let root = self.root();
        root.round = Round::Over(cx.now + ROUND);
        if !root.unsent.is_empty() {
            let unsent = root.take_unsent();
            self.pass(cx, agenda, unsent, Vec::new());
        }
    }

    /// In a round, its own log reports too. The homes then stay prompt until the next poll.
    fn poll(&mut self, cx: &mut Cx, is_round: bool) {
        let root = self.root.as_mut().expect("only a root polls");
        // A resumed stream repeats what no second keeper has listed, if that is thousands.
        let is_busy = is_round || root.unpolled >= POLL_MESSAGES;
        (root.polled, root.unpolled) = (cx.now, 0);
        for source in self.sources.iter().filter(|it| it.started && (is_round || it.link != LOCAL))
        {
            let witness = &mut root.witnesses[&source.link];
            witness.asked.get_or_insert(cx.now);
            let (stream, prompt) = (source.stream, is_round || witness.is_prompt);
            let poll = Frame::Poll { topic: self.topic, stream, prompt };
            match is_busy {
                true => cx.out.send(source.link, poll),
                false => cx.out.send_later(cx.now, source.link, poll),
            }
        }
    }

    pub(super) fn on_poll_due(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let Some(root) = self.root.as_mut().filter(|root| root.poll_is_due) else { return };
        root.poll_is_due = false;
        let owed = root.witnesses.iter().filter_map(|(&link, it)| Some((link, it.asked?)));
        let late = owed.filter(|it| cx.now - it.1 > PATIENCE + cx.host.slowness(it.0)).min();
        let is_owed = root.witnesses.values().any(|it| it.asked.is_some());
        let uncovered = self.branch.last_message.is_some_and(|at| at + UNSETTLED > root.polled);
        let polls = uncovered || root.unpolled > 0;
        if polls {
            self.poll(cx, false);
        }
        if polls || is_owed {
            self.plan_poll(cx, agenda);
        }
        match late.filter(|it| cx.may_move(it.0)) {
            Some((link, _)) => self.lose(cx, agenda, link, Refusal::Unreachable),
            None => self.add_witnesses(cx, agenda),
        }
    }
}

fn is_lazy(source: &Source) -> bool {
    matches!(source.role, Upstream::Witness { eager: false, .. })
}
