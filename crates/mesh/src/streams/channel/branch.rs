//! The lower half of a channel: who gets its messages, and where a newcomer starts.

use std::time::Duration;

use base::{COPIES, Instant, Key, Refusal, Stamp, TopicId};

use crate::api::MAX_AHEAD;
use crate::machine::LinkId;
use crate::streams::billing::Parcel;
use crate::streams::host::Cx;
use crate::streams::recent::{Recent, USUAL_SPREAD};
use crate::streams::sink::Sink;
use crate::wire::arrival::ARRIVAL_SPREAD;
use crate::wire::cursor::{Marks, Name};
use crate::wire::frame::{Batch, Item, Position, Report, Start};

/// A channel with a message this lately goes before the idle ones.
const ACTIVE: Duration = Duration::from_secs(60);
/// A newcomer to a topic that is busier than this reads history once.
const MAX_PASSED: usize = 16 << 10;
/// Enough for a dozen messages a second.
const MAX_EARLIER: usize = 256;

/// A start, and the messages that go with it.
pub type Filled = (Start, Vec<Parcel>);
/// Reports, and the keepers that report no more.
type Words<'a> = (&'a [Report], &'a [Name]);

#[derive(Default)]
pub struct Branch {
    sinks: Vec<Sink>,
    /// They start when the channel is live.
    waiting: Vec<Sink>,
    pub is_followed: bool,
    /// How many it has sent to other stores, and whether it will look for more to send.
    sent_on: u32,
    pub is_shedding: bool,
    /// The last report of each keeper that has gone down.
    standing: Vec<Report>,
    /// How many of the topic's entries in the replay lead up to those.
    replayable: u32,
    /// Where it stood as it lost its source, or else where its first sink or follower stands.
    pub position: Option<Box<Position>>,
    /// The arrival clock by its last start, and when that came.
    heard: (Stamp, Instant),
    pub recent: Recent,
    through: Option<Key>,
    pub depth: u8,
    pub last_message: Option<Instant>,
}

impl Branch {
    pub fn is_unused(&self) -> bool {
        self.sinks.is_empty() && self.waiting.is_empty() && !self.is_followed
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.last_message.is_some_and(|at| now - at < ACTIVE)
    }

    /// Whether a sink waits for it to start.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether to ask a source for its reserve. Unless a sink does, it must have been refused.
    pub fn pleads(&self, cx: &Cx, was_refused: bool) -> bool {
        let takes_few =
            |sink: &Sink| cx.host.room().are_few(cx.billing.streams(sink.link).saturating_sub(1));
        let mut sinks = self.sinks.iter().chain(&self.waiting);
        was_refused && self.is_followed || sinks.any(|it| it.pleads || was_refused && takes_few(it))
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.sinks.iter().chain(&self.waiting).map(|sink| sink.link)
    }

    pub fn sink(&self, link: LinkId, stream: u64) -> Option<&Sink> {
        self.sinks.iter().find(|sink| sink.link == link && sink.stream == stream)
    }

    /// Those that have not been told to go elsewhere.
    pub fn staying(&self) -> impl Iterator<Item = LinkId> {
        self.sinks.iter().chain(&self.waiting).filter(|it| !it.is_leaving).map(|sink| sink.link)
    }

    /// Notes that the sink on `link` has been told to go. Returns its stream, and how many were before.
    pub fn let_go(&mut self, link: LinkId) -> (u64, usize) {
        let mut sinks = self.sinks.iter_mut().chain(&mut self.waiting);
        let sink = sinks.find(|sink| sink.link == link).expect("it is staying");
        (sink.is_leaving, self.sent_on) = (true, self.sent_on.wrapping_add(1));
        (sink.stream, self.sent_on.wrapping_sub(1) as usize)
    }

    pub fn marks(&self) -> Marks {
        self.standing.iter().map(|report| (report.keeper, report.to)).collect()
    }

    pub fn add(&mut self, cx: &mut Cx, sink: Sink) -> Result<(), Refusal> {
        cx.billing.open_stream(cx.host, &sink)?;
        self.adopt(&sink.after);
        self.waiting.push(sink);
        Ok(())
    }

    /// Removes the sink of `link` if it is no newer than `stream`. Returns false if a newer stays.
    pub fn retire(&mut self, cx: &mut Cx, link: LinkId, stream: u64) -> bool {
        for sinks in [&mut self.sinks, &mut self.waiting] {
            let old = sinks.extract_if(.., |sink| sink.link == link && sink.stream <= stream);
            old.for_each(|sink| cx.billing.close_stream(&sink));
        }
        self.links().all(|other| other != link)
    }

    /// Ends the sinks that have yet to start, or `all`.
    pub fn end(&mut self, cx: &mut Cx, topic: TopicId, reason: Refusal, all: bool) {
        // What this node has used up is not theirs.
        let reason =
            if reason.is_for_allowance() { Refusal::RelayBusy } else { reason.passed_on() };
        for sink in self.waiting.drain(..).chain(self.sinks.extract_if(.., |_| all)) {
            cx.billing.end_stream(&sink);
            sink.end(cx, topic, reason);
        }
    }

    /// No real message is stamped far ahead, and a source that says so must not make all that
    /// follow look late. Our `wall` clock may be slow, so the keepers' word counts too, in `reports`
    /// and in those that stand.
    pub fn advance(&mut self, wall: Stamp, reports: &[Report], key: Key) {
        let mut most = Key::first_at(wall + MAX_AHEAD);
        if key > most {
            let reports = self.standing.iter().chain(reports);
            let marks: Marks = reports.map(|report| (report.keeper, report.to)).collect();
            most = most.max(Key::first_at(marks.covered() + MAX_AHEAD));
        }
        self.through = self.through.max(Some(key.min(most)));
    }

    /// `later`: reports that have yet to go down.
    pub fn start(&self, now: Instant, topic: TopicId, retired: &[Name], later: &[Report]) -> Start {
        let standing = self.standing.iter().filter(|report| !retired.contains(&report.keeper));
        let reports: Vec<_> = standing.chain(later).cloned().collect();
        let marks: Marks = reports.iter().map(|report| (report.keeper, report.to)).collect();
        let covered = marks.covered();
        // One that a single keeper has listed may still be on its way to the others.
        let passed = self.recent.after(covered - USUAL_SPREAD, covered - ARRIVAL_SPREAD);
        let passed = passed.take(MAX_PASSED).collect();
        // An older lone one is a failed publish that pages may lack, unless two keepers are away.
        let earlier = self.recent.before(covered - USUAL_SPREAD, marks.len() <= COPIES);
        let earlier = earlier.take(MAX_EARLIER).collect();
        let clock = marks.second_newest().max(self.heard.0 + (now - self.heard.1));
        let (through, depth) = (self.through.unwrap_or(Key::MIN), self.depth);
        Start {
            topic,
            through,
            clock,
            depth,
            feeder: None,
            reports,
            passed,
            deliveries: Vec::new(),
            earlier,
        }
    }

    /// A new channel asks for what its first sink or follower has missed.
    pub fn adopt(&mut self, position: &Option<Box<Position>>) {
        if self.standing.is_empty() && self.position.is_none() {
            self.position.clone_from(position);
        }
    }

    /// Notes how far its last source has brought it.
    pub fn halt(&mut self) {
        if self.position.is_none() && !self.standing.is_empty() {
            self.position = Some(self.recent.position(self.marks()));
        }
    }

    /// Its reports so far are not to be passed on: they may be false, or of another group.
    pub fn disown(&mut self) {
        self.halt();
        (self.standing, self.replayable) = Default::default();
    }

    pub fn fill(&self, cx: &Cx, mut start: Start, after: Option<&Position>) -> Filled {
        start.earlier.retain(|_| after.is_none());
        let fill = |after| cx.replay.fill(&mut start, after, self.replayable as usize);
        let parcels = after.map(fill).unwrap_or_default();
        (start, parcels)
    }

    pub fn start_waiting(&mut self, cx: &mut Cx, start: &Start) {
        for mut sink in std::mem::take(&mut self.waiting) {
            let (start, parcels) = self.fill(cx, start.clone(), sink.after.take().as_deref());
            sink.start(cx, start, &parcels);
            self.sinks.reserve_exact(base::growth(self.sinks.len(), self.sinks.capacity()));
            self.sinks.push(sink);
        }
    }

    /// Sends every sink what it has missed, or else has it check.
    pub fn start_again(&mut self, cx: &mut Cx, (start, parcels): &Filled) {
        (self.heard, self.position) = ((start.clock, cx.now), None);
        let again = || Start { earlier: Vec::new(), ..start.clone() };
        self.sinks.iter_mut().for_each(|sink| sink.start(cx, again(), parcels));
    }

    /// Takes reports as gone down. Returns those that they replace.
    fn note(&mut self, (reports, retired): Words) -> Vec<Report> {
        self.standing.retain(|report| !retired.contains(&report.keeper));
        let mut replaced = Vec::with_capacity(reports.len());
        for report in reports.iter().cloned() {
            match self.standing.iter().position(|it| it.keeper == report.keeper) {
                Some(at) => replaced.push(std::mem::replace(&mut self.standing[at], report)),
                None if self.standing.len() < base::GROUP => {
                    self.standing.reserve_exact(1);
                    self.standing.push(report);
                }
                None => {}
            }
        }
        self.recent.forget(self.marks().covered());
        replaced
    }

    /// Takes a batch as gone down, and keeps it for those that will lack it.
    pub fn keep(&mut self, cx: &mut Cx, topic: TopicId, words: Words, parcels: &[Parcel]) {
        let replaced = self.note(words);
        if !(replaced.is_empty() && parcels.is_empty()) {
            let parcels = parcels.iter().map(|it| Parcel { new: true, ..it.clone() });
            cx.replay.push(cx.now, topic, (replaced, parcels.collect()));
            self.replayable = self.replayable.saturating_add(1);
        }
    }

    /// Sends a batch to every sink, and ends those that cannot pay.
    pub fn pass(&mut self, cx: &mut Cx, topic: TopicId, words: Words, parcels: &[Parcel]) {
        if self.links().next().is_some() {
            self.keep(cx, topic, words, parcels);
        } else {
            (_, self.replayable) = (self.note(words), 0);
        }
        for parcel in parcels {
            self.advance(cx.host.now().wall, &[], parcel.record.key());
            self.last_message = Some(cx.now);
        }
        self.sinks.retain_mut(|sink| match cx.billing.charge(cx.host, sink, parcels) {
            Ok(deliveries) => {
                let (reports, retired) = (words.0.to_vec(), words.1.to_vec());
                sink.send(cx, Item::Batch(Batch { topic, reports, deliveries, retired }));
                true
            }
            Err(reason) => {
                cx.billing.end_stream(sink);
                sink.end(cx, topic, reason);
                false
            }
        });
    }
}
