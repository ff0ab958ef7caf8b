//! The upper half of a channel: taking a source's items, and checking whose word they are.

use base::{NodeId, Refusal, Set, Stamp};

use super::branch::Filled;
use super::search::Agenda;
use super::{Channel, News};
use crate::client::read_quorum;
use crate::machine::LinkId;
use crate::streams::billing::Parcel;
use crate::streams::host::Cx;
use crate::streams::sink::Inbox;
use crate::wire::arrival::came_by;
use crate::wire::cursor::{Marks, Name};
use crate::wire::frame::{
    Batch, Delivery, Frame, Item, MAX_ARRIVALS, MAX_RELAYS, MAX_REPORTS, MAX_START_REPORTS,
    Position, Print, Report, Start, Upstream,
};

/// A channel that mends may join one that hangs below it. Depths then rise until they pass this.
const MAX_DEPTH: u8 = 3 * MAX_RELAYS;
/// A relay checks one batch in this many. Subscribers check all, but only it can leave its source.
const SAMPLING: u8 = 16;

pub struct Source {
    pub link: LinkId,
    pub stream: u64,
    pub role: Upstream,
    pub started: bool,
    /// It has ended the stream itself, and need not be told to.
    pub has_ended: bool,
    inbox: Inbox,
}

impl Source {
    /// The next item in order, now that another may have `come`.
    pub fn next(&mut self, agenda: &mut Agenda, come: Option<(u64, Item)>) -> Option<Item> {
        let before = self.inbox.weight;
        let next = come.and_then(|(seq, it)| self.inbox.put(seq, it)).or_else(|| self.inbox.take());
        agenda.weigh(self.link, before, self.inbox.weight);
        next
    }
}

impl Channel {
    pub(super) fn has(&self, link: LinkId, stream: u64) -> bool {
        self.sources.iter().any(|source| source.link == link && source.stream == stream)
    }

    pub(super) fn source(&mut self, link: LinkId) -> Option<&mut Source> {
        self.sources.iter_mut().find(|source| source.link == link)
    }

    pub(super) fn ask(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId, role: Upstream) {
        agenda.streams += 1;
        let (topic, stream) = (self.topic, agenda.streams);
        self.sources.reserve_exact(1);
        let (started, has_ended, inbox) = Default::default();
        self.sources.push(Source { link, stream, role, started, has_ended, inbox });
        cx.out.add_source(cx.now, link, cx.host.shortcut_peer(link).is_some());
        let (relayed, pleads) =
            (!self.branch.is_followed, self.branch.pleads(cx, self.search.lacks_room()));
        if self.root.is_none() {
            self.branch.halt();
        }
        let after = self.branch.position.clone().filter(|_| self.root.is_none());
        cx.out.send(link, Frame::Subscribe { topic, stream, from: role, relayed, pleads, after });
    }

    pub(super) fn drop_sources(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        test: impl Fn(&Source) -> bool,
    ) {
        for Source { link, stream, inbox, has_ended, .. } in
            self.sources.extract_if(.., |it| test(it))
        {
            agenda.weigh(link, inbox.weight, 0);
            cx.out.remove_source(link);
            let frame = Frame::Unsubscribe { topic: self.topic, stream };
            match has_ended {
                true => {}
                // Its link will most likely have ended by then.
                false if cx.host.is_doubtful(link) => cx.out.send_later(cx.now, link, frame),
                false => cx.out.send(link, frame),
            }
            self.root.iter_mut().for_each(|root| root.dismiss(link));
        }
        self.root.take_if(|_| self.sources.is_empty());
    }

    /// An error loses the source.
    pub(super) fn take(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        link: LinkId,
        item: Item,
    ) -> Result<(), Refusal> {
        match item {
            Item::Batch(batch) if self.root.is_some() => self.gather(cx, agenda, link, batch),
            Item::Batch(batch) if self.search.is_over() => self.relay(cx, agenda, link, batch),
            Item::Started(start) if self.root.is_none() => {
                self.drop_sources(cx, agenda, |other| other.link != link);
                self.take_start(cx, agenda, start)
            }
            _ => Err(Refusal::Invalid),
        }
    }

    fn take_start(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        mut start: Start,
    ) -> Result<(), Refusal> {
        if start.depth >= MAX_DEPTH {
            return Err(Refusal::Unreachable);
        }
        // The root's signature is checked too, for those who will get it at second hand.
        let has_sinks = self.branch.links().next().is_some();
        self.check_start(cx, &start, !has_sinks)?;
        self.branch.advance(cx.host.now().wall, &start.reports, start.through);
        let parcels = self.receive(cx, std::mem::take(&mut start.deliveries))?;
        self.branch.recent.add_passed(&start);
        let mut retired: Vec<_> = self.branch.marks().iter().map(|it| it.0).collect();
        retired.retain(|&keeper| start.reports.iter().all(|it| it.keeper != keeper));
        self.branch.keep(cx, self.topic, (&start.reports, &retired), &parcels);
        self.branch.depth = start.depth + 1;
        self.sources[0].started = true;
        self.feel_start(cx.now);
        // One that has been sent to a spreader is meant to stay there.
        self.shortcut
            .learn(start.feeder.filter(|_| matches!(self.sources[0].role, Upstream::Relay(_))));
        let filled =
            (Start { reports: start.reports, clock: start.clock, ..self.start(cx) }, parcels);
        self.branch.start_again(cx, &filled);
        self.go_live(cx, agenda, Some(filled));
        self.cut_short(cx, agenda);
        Ok(())
    }

    /// Keeps the bills of those that are new here.
    fn receive(&self, cx: &mut Cx, deliveries: Vec<Delivery>) -> Result<Vec<Parcel>, Refusal> {
        let (link, recent) = (self.sources[0].link, &self.branch.recent);
        let mut seen = Set::default();
        let parcel = |Delivery { record, number }| {
            let print = Print::of(record.key());
            let number = number.filter(|_| !recent.has(print) && seen.insert(print));
            let bill = number.map(|number| cx.billing.receive(cx.now, link, number, &record));
            let is_ours = record.topic() == self.topic;
            is_ours.then_some(Parcel { record, new: bill.is_some(), bill }).ok_or(Refusal::Invalid)
        };
        deliveries.into_iter().map(parcel).collect()
    }

    fn relay(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        link: LinkId,
        Batch { reports, deliveries, retired, .. }: Batch,
    ) -> Result<(), Refusal> {
        let is_sampled = self.branch.links().next().is_some() && cx.host.rng().u8(..SAMPLING) == 0;
        let is_checked = self.branch.is_followed || is_sampled;
        if !fit(&reports, MAX_REPORTS) || is_checked && !self.are_genuine(cx, &reports, !is_sampled)
        {
            return Err(Refusal::Invalid);
        }
        let arrived = reports.last().map_or(Stamp(0), |report| came_by(report.to));
        let keeper = reports.last().map(|report| report.keeper);
        let parcels = self.receive(cx, deliveries)?;
        for parcel in &parcels {
            self.branch.recent.pass(Print::of(parcel.record.key()), arrived, keeper);
        }
        // The last usually lists just these messages.
        let is_noted = reports.last().is_some_and(|it| it.arrivals.len() == parcels.len());
        for report in &reports[..reports.len() - usize::from(is_noted)] {
            report.arrivals.iter().for_each(|it| self.branch.recent.confirm(it.1, report.keeper));
        }
        cx.out.on_message(cx.now, link);
        self.feel(cx, agenda, !parcels.is_empty());
        let was_active = self.branch.is_active(cx.now);
        self.pass(cx, agenda, (reports, retired), parcels);
        if was_active {
            self.cut_short(cx, agenda);
        }
        Ok(())
    }

    pub(super) fn pass(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        (reports, retired): (Vec<Report>, Vec<Name>),
        parcels: Vec<Parcel>,
    ) {
        self.branch.pass(cx, self.topic, (&reports, &retired), &parcels);
        if self.branch.is_followed {
            agenda.news.push_back(News::Passed(self.topic, reports, parcels));
        }
    }

    /// Where a newcomer to a live channel starts.
    pub(super) fn start(&self, cx: &Cx) -> Start {
        let (retired, later) =
            self.root.as_ref().map(|it| (&it.retired[..], &it.unsent[..])).unwrap_or_default();
        let start = self.branch.start(cx.now, self.topic, retired, later);
        let own = cx.host.log(self.topic, self.search.view).map(|log| log.mark).unwrap_or_default();
        Start { feeder: self.feeder(cx), clock: start.clock.max(own), ..start }
    }

    /// A channel that only relayed has taken its reports on trust.
    pub(super) fn start_for_followers(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        after: Option<&Position>,
    ) -> Option<Filled> {
        let start = self.search.is_over().then(|| self.branch.fill(cx, self.start(cx), after))?;
        if self.root.is_none()
            && let Err(reason) = self.check_start(cx, &start.0, true)
        {
            self.lose(cx, agenda, self.sources[0].link, reason);
            return None;
        }
        Some(start)
    }

    fn check_start(&self, cx: &Cx, start: &Start, first_hand: bool) -> Result<(), Refusal> {
        let marks: Marks = start.reports.iter().map(|it| (it.keeper, it.to)).collect();
        let enough = marks.len() >= read_quorum(cx.host.group(self.topic).keepers.len()).max(1);
        // A signature also fails if one of us has yet to hear that the keepers have changed.
        let sound = enough
            && fit(&start.reports, MAX_START_REPORTS)
            && self.are_genuine(cx, &start.reports, first_hand);
        if sound { Ok(()) } else { Err(Refusal::StaleView) }
    }

    /// With `first_hand`, the link vouches for the reports of the keeper at its other end.
    fn are_genuine(&self, cx: &Cx, reports: &[Report], first_hand: bool) -> bool {
        let direct =
            self.sources.first().filter(|_| first_hand).and_then(|it| cx.host.peer(it.link));
        let group = cx.host.group(self.topic);
        reports.iter().all(|report| {
            let signed = |keeper: &NodeId| {
                Some(*keeper) == direct || report.is_signed_by(keeper, self.topic, group.view)
            };
            group.keepers.iter().filter(|&keeper| Name::from(keeper) == report.keeper).any(signed)
        })
    }
}

pub fn fit(reports: &[Report], most: usize) -> bool {
    reports.len() <= most && reports.iter().all(|it| it.arrivals.len() <= MAX_ARRIVALS)
}
