//! A keeper that stores everything, and lies to readers.

use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Key, Map, MessageId, NodeId, Now, Set, Stamp, TopicId, codec};
use checker::adversary::{Filter, Pass, filter};
use membership::View;
use mesh::frame::{Finding, Item, Print, Report, Seal, Upstream};
use mesh::{Core, Frame, Input, LinkId, Machine, Output, Setup};
use store::{Answer, Query};

use crate::Build;

const YEAR: Duration = Duration::from_secs(365 * 86_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Lie {
    /// Leaves [some messages](Lie::hides) out of its pages and reports, and says that the reader
    /// has had them.
    Hides,
    /// The same, and as a root it passes on no report of the home that would show it up.
    HidesWitness,
    /// The same as the first, with marks that lie a year ahead.
    HidesAhead,
    /// Every answer says that it has only just caught up,
    JustCaughtUp,
    /// or that it has done so since the lap began,
    Renewed,
    /// or that it has got nowhere.
    Behind,
}

impl Lie {
    /// A third of all messages.
    pub fn hides(id: MessageId) -> bool {
        id.0[0].is_multiple_of(3)
    }

    pub fn apply(self, core: Box<dyn Machine>, setup: &Setup) -> Box<dyn Machine> {
        let (views, peers, homes, hidden, queries) = Default::default();
        let identity = setup.identity.clone();
        filter(core, Liar { lie: self, identity, views, peers, homes, hidden, queries })
    }

    pub fn build(self) -> Build {
        Arc::new(move |setup, now| self.apply(Box::new(Core::new(setup.clone(), now)), &setup))
    }
}

struct Liar {
    lie: Lie,
    identity: Arc<Identity>,
    views: Map<TopicId, View>,
    peers: Map<LinkId, NodeId>,
    /// The home that witnesses each topic of which it is the root.
    homes: Map<TopicId, NodeId>,
    hidden: Set<Print>,
    /// Readers' queries, and whether each asks when messages arrived.
    queries: Map<u64, bool>,
}

impl Filter for Liar {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        match &mut input {
            Input::LinkUp { link, peer, .. } => _ = self.peers.insert(*link, *peer),
            Input::Frame { link, frame } => self.learn(*link, frame, false),
            Input::Answered { ticket, result: Ok(answer) } if self.is_hider() => {
                self.queries.swap_remove(ticket).into_iter().for_each(|it| falsify(answer, it));
            }
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        match &mut output {
            Output::Append(append) if Lie::hides(append.record.id()) => {
                self.hidden.insert(Print::of(append.record.key()));
            }
            Output::Query { ticket, query } => match query {
                Query::Page(_) | Query::Keys(_) | Query::Expired(_) => {
                    _ = self.queries.insert(*ticket, false)
                }
                Query::Locate { .. } => _ = self.queries.insert(*ticket, true),
                _ => {}
            },
            Output::Send { frame: Frame::Item { item, .. }, .. } if self.is_hider() => {
                self.censor(item)
            }
            Output::Send { frame: Frame::Done { reading: Some(reading), .. }, .. }
                if matches!(reading.seal, Seal::Link) =>
            {
                let mut finding: Finding = codec::decode(&reading.body).expect("its core wrote it");
                finding.has_chapters &= !self.is_hider();
                match self.lie {
                    Lie::JustCaughtUp => finding.ready_for = 0,
                    Lie::Renewed => finding.renewed = true,
                    Lie::Behind => finding.position = Stamp(1),
                    Lie::HidesAhead => finding.position = finding.position + YEAR,
                    Lie::Hides | Lie::HidesWitness => {}
                }
                reading.body = codec::encode(&finding).into();
            }
            Output::Send { link, frame } => self.learn(*link, frame, true),
            _ => {}
        }
        pass.outward(output);
    }
}

impl Liar {
    fn is_hider(&self) -> bool {
        matches!(self.lie, Lie::Hides | Lie::HidesWitness | Lie::HidesAhead)
    }

    fn learn(&mut self, link: LinkId, frame: &Frame, is_ours: bool) {
        let &Frame::Subscribe { topic, from, .. } = frame else { return };
        if let Upstream::Root { view, .. } | Upstream::Witness { view, .. } = from {
            self.views.insert(topic, view);
        }
        if is_ours && matches!(from, Upstream::Witness { eager: false, .. }) {
            self.homes.insert(topic, self.peers[&link]);
        }
    }

    fn censor(&mut self, item: &mut Item) {
        let (topic, me) = (item.topic(), self.identity.id().into());
        let (reports, deliveries, fewest) = match item {
            Item::Started(start) => (&mut start.reports, &mut start.deliveries, 3),
            Item::Batch(batch) => (&mut batch.reports, &mut batch.deliveries, 0),
        };
        deliveries.retain(|it| !Lie::hides(it.record.id()));
        if let Some(home) = self.homes.get(&topic).filter(|_| self.lie == Lie::HidesWitness) {
            let others = reports.iter().filter(|it| it.keeper != home.into());
            if others.count() >= fewest {
                reports.retain(|it| it.keeper != home.into());
            }
        }
        let Some(&view) = self.views.get(&topic) else { return };
        for Report { from, to, arrivals, signature, .. } in
            reports.iter_mut().filter(|it| it.keeper == me)
        {
            arrivals.retain(|(_, print)| !self.hidden.contains(print));
            if self.lie == Lie::HidesAhead {
                *to = *to + YEAR;
                arrivals.iter_mut().for_each(|(at, _)| *at = *at + YEAR);
            }
            let signed =
                Report::sign(&self.identity, (topic, view, false), (*from, *to), arrivals.clone());
            *signature = signed.signature;
        }
    }
}

fn falsify(answer: &mut Answer, is_locating: bool) {
    let shows = |key: Key| !Lie::hides(key.id);
    match answer {
        Answer::Arrivals { arrivals, .. } if is_locating => {
            arrivals.iter_mut().for_each(|(_, at)| *at = *at - Duration::from_secs(4));
        }
        Answer::Arrivals { arrivals, .. } => arrivals.retain(|it| shows(it.0)),
        Answer::Records { records, .. } => records.retain(|it| shows(it.record.key())),
        Answer::Buckets(_) | Answer::Entries { .. } | Answer::Appended { .. } => {}
        Answer::Expired(expired) => *expired = <_>::default(),
    }
}
