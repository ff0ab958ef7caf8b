//! Ways to remove one safeguard from outside the core, to show that the checkers notice.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Map, Now, Record, Refusal, Stamp};
use checker::adversary::{Filter, Pass, claim, filter};
use mesh::frame::{Delivery, Item, Request, ShortId, Work};
use mesh::proof::{SharedKey, Subject};
use mesh::{Frame, Input, LinkId, Machine, Output, Setup};
use store::{Answer, Append};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Sabotage {
    /// The log's disk says that it has synced, and has not.
    NoSync,
    /// The core is told that a save is on disk as soon as it asks for it.
    SignBeforeSave,
    /// Every store tells its fellows that it holds nothing, so one that starts copies nothing.
    NoCatchUp,
    /// Keepers go on acknowledging under an old view, and relays never hear of a new one.
    NoFence,
    /// A copy is dated a day before its source's, which no page of a trial could show.
    EarlyDates,
    /// Live messages lose the names of their predecessors on the way.
    NoOrder,
}

impl Sabotage {
    pub(super) fn apply(self, core: Box<dyn Machine>, setup: &Setup) -> Box<dyn Machine> {
        match self {
            Self::NoSync => core,
            Self::SignBeforeSave => filter(core, HastySaves),
            Self::NoCatchUp => filter(core, EmptySummaries),
            Self::EarlyDates => filter(core, EarlyDates),
            Self::NoOrder => filter(core, NoPredecessors),
            Self::NoFence if setup.store.is_none() => filter(core, NoGossip),
            Self::NoFence => {
                let (asked, appends, arrived) = Default::default();
                filter(core, Unfenced { identity: setup.identity.clone(), asked, appends, arrived })
            }
        }
    }
}

struct HastySaves;

impl Filter for HastySaves {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(input, Input::Saved { .. }) {
            pass.inward(input);
        }
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if matches!(output, Output::Save { .. }) {
            pass.inward(Input::Saved { count: 1 });
        }
        pass.outward(output);
    }
}

struct EarlyDates;

impl Filter for EarlyDates {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Append(Append { stored_at, copy: true, .. }) = &mut output {
            *stored_at = *stored_at - Duration::from_secs(86_400);
        }
        pass.outward(output);
    }
}

struct NoPredecessors;

impl Filter for NoPredecessors {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Item { item: Item::Batch(batch), .. }, .. } = &mut input
        {
            for Delivery { record, .. } in &mut batch.deliveries {
                *record = match record.topic() {
                    chapter if chapter.is_chapter() => record.in_chapter(chapter),
                    _ => Record::parse(record.bare().to_vec().into()).expect("it was sealed so"),
                };
            }
        }
        pass.inward(input);
    }
}

struct EmptySummaries;

impl Filter for EmptySummaries {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Answered { result: Ok(Answer::Buckets(buckets)), .. } = &mut input {
            buckets.clear();
        }
        pass.inward(input);
    }
}

struct NoGossip;

impl Filter for NoGossip {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(input, Input::Frame { frame: Frame::Gossip(_), .. }) {
            pass.inward(input);
        }
    }
}

/// Stores and proves the publishes that the core has refused for their old view.
struct Unfenced {
    identity: Arc<Identity>,
    /// The last request on each link. The core refuses an old view at once.
    asked: Map<LinkId, Request>,
    /// For each unfinished append, the proof to send after it, or `None` if it is the core's.
    appends: VecDeque<Option<Output>>,
    arrived: Stamp,
}

impl Unfenced {
    fn serve(&mut self, now: Now, link: LinkId, id: u64) -> Option<Append> {
        let Request { attempt, targets, work, .. } =
            self.asked.get(&link).filter(|it| it.id == id)?;
        let Work::Store(bundle) = work else { return None };
        let ([record], [_]) = (&bundle[..], &targets[..]) else { return None };
        let key = SharedKey(self.identity.shared_key(&record.origin())?);
        let proof = key.proof(Subject::of(work), ShortId::from(&self.identity.id()), *attempt);
        (proof.lock() == targets[0].lock).then(|| {
            let frame =
                claim(id, 0, key.dated(proof, self.arrived.max(now.wall), Default::default()));
            self.appends.push_back(Some(Output::Send { link, frame }));
            Append {
                record: record.clone(),
                arrived: self.arrived,
                stored_at: now.wall,
                copy: true,
            }
        })
    }
}

impl Filter for Unfenced {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::Appended { count, result } => {
                for proof in self.appends.drain(..count) {
                    match proof {
                        Some(proof) if result.is_ok() => pass.outward(proof),
                        Some(_) => {}
                        None => pass.inward(Input::Appended { count: 1, result: result.clone() }),
                    }
                }
                return;
            }
            Input::Frame { link, frame: Frame::Request(ref request) } => {
                self.asked.insert(link, request.clone());
            }
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Append(ref append) => {
                self.arrived = self.arrived.max(append.arrived);
                self.appends.push_back(None);
            }
            Output::Send { link, frame: Frame::Refused { id, reason: Refusal::StaleView, .. } } => {
                if let Some(append) = self.serve(now, link, id) {
                    return pass.outward(Output::Append(append));
                }
            }
            _ => {}
        }
        pass.outward(output);
    }
}
