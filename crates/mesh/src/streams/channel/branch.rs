//! The lower half of a channel: who gets its messages, and where a newcomer starts.

use std::time::Duration;

use base::{Instant, Key, Refusal, Stamp, TopicId};

use crate::api::MAX_AHEAD;
use crate::machine::LinkId;
use crate::streams::billing::Parcel;
use crate::streams::host::Cx;
use crate::streams::recent::Recent;
use crate::streams::sink::Sink;
use crate::wire::arrival::ARRIVAL_SPREAD;
use crate::wire::cursor::{Marks, Name};
use crate::wire::frame::{Batch, Delivery, Item, Report, Start};

/// The arrivals of one message at its keepers are seldom further apart.
const USUAL_SPREAD: Duration = Duration::from_secs(3);
/// A channel with a message this lately goes before the idle ones.
const ACTIVE: Duration = Duration::from_secs(60);
/// A newcomer to a topic that is busier than this reads history once.
const MAX_PASSED: usize = 16 << 10;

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
    pub standing: Vec<Report>,
    /// A reading of the arrival clock, and when that was heard.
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
        let clock = marks.newest().max(self.heard.0 + (now - self.heard.1));
        let (through, depth) = (self.through.unwrap_or(Key::MIN), self.depth);
        Start { topic, through, clock, depth, feeder: None, reports, passed }
    }

    pub fn start_waiting(&mut self, cx: &mut Cx, start: &Start) {
        for mut sink in std::mem::take(&mut self.waiting) {
            sink.send(cx, Item::Started(start.clone()));
            self.sinks.reserve_exact(base::growth(self.sinks.len(), self.sinks.capacity()));
            self.sinks.push(sink);
        }
    }

    /// Has every sink check whether it has missed something.
    pub fn start_again(&mut self, cx: &mut Cx, start: &Start) {
        self.standing.clear();
        self.note(&start.reports, &[]);
        self.heard = (start.clock, cx.now);
        self.sinks.iter_mut().for_each(|sink| sink.send(cx, Item::Started(start.clone())));
    }

    /// Takes reports as gone down.
    pub fn note(&mut self, reports: &[Report], retired: &[Name]) {
        self.standing.retain(|report| !retired.contains(&report.keeper));
        for report in reports {
            match self.standing.iter().position(|it| it.keeper == report.keeper) {
                Some(at) => self.standing[at].clone_from(report),
                None if self.standing.len() < base::GROUP => {
                    self.standing.reserve_exact(1);
                    self.standing.push(report.clone());
                }
                None => {}
            }
        }
        self.recent.forget(self.marks().covered());
    }

    /// Sends a batch to every sink, and ends those that cannot pay.
    pub fn pass(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        (reports, retired): (&[Report], &[Name]),
        parcels: &[Parcel],
    ) {
        self.note(reports, retired);
        self.heard = reports.last().map_or(self.heard, |report| (report.to, cx.now));
        for parcel in parcels {
            self.advance(cx.host.now().wall, &[], parcel.record.key());
            self.last_message = Some(cx.now);
        }
        self.sinks.retain_mut(|sink| match cx.billing.charge(cx.host, sink, parcels) {
            Ok(numbers) => {
                let records = parcels.iter().map(|parcel| parcel.record.clone());
                let deliveries =
                    records.zip(numbers).map(|(record, number)| Delivery { record, number });
                let (reports, retired) = (reports.to_vec(), retired.to_vec());
                let batch = Batch { topic, reports, deliveries: deliveries.collect(), retired };
                sink.send(cx, Item::Batch(batch));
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
