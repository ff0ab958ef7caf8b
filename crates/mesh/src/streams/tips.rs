//! Word of a topic's new messages that does not come through its root, which could keep quiet.
//!
//! A subscriber *overhears* its topic at another home and at the spares, or at an entry that does so
//! for it. What that home misses is on a spare. A keeper sends a *tip* with the prints of what it has
//! stored: at once if it is idle, and else with a frame that leaves anyway. Nobody takes a tip on trust.
//! A subscriber that still lacks the message reads history.
//!
//! Tips can be lost with a link on their way, and so can word of a dead source. An empty tip says so.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, Map, NodeId, Stamp, TopicId};

use super::channel::keepers_in_turn;
use super::host::Cx;
use crate::machine::LinkId;
use crate::wire::frame::{Frame, Interest, Latest, MAX_PRINTS, Print};

/// How far back a keeper tells a new listener of its messages, and of how many.
pub const LATELY: (Duration, usize) = (Duration::from_secs(1), MAX_PRINTS);
/// The same for one that has lost its entry. Any more would be older than a busy stream remembers.
pub const RECALLED: (Duration, usize) = (Duration::from_secs(90), 8);
/// An ear that has nobody to ask tries again after this time.
const RETRY: Duration = Duration::from_secs(10);
/// The most ears that are moved in one tick. A lost neighbour can move a million.
const BUDGET: usize = 2048;
/// About what a tip takes on the wire for each message.
const BYTES: usize = 28;
/// The same for a request for tips, and its withdrawal.
const REQUEST_BYTES: usize = 64;

#[derive(Default)]
pub struct Tips {
    ears: Map<TopicId, Box<Ear>>,
    /// How many of them each link listens at, for all links that have listened or informed.
    taken: Map<LinkId, usize>,
    unsettled: Unsettled,
    /// What this keeper has just stored.
    stored: Map<TopicId, Vec<(Stamp, Print)>>,
    numbers: u64,
    /// For this node's followers.
    pub news: VecDeque<Latest>,
}

/// The ears that may need other informants, each once, and from when.
type Unsettled = BTreeSet<(Instant, TopicId)>;

/// Where the messages of this node's followers come from.
#[derive(Clone, Copy, PartialEq)]
pub struct Supply {
    pub source: LinkId,
    pub feeder: Option<NodeId>,
}

/// Exists while this node's followers, or a listener, want tips of a topic.
#[derive(Default)]
struct Ear {
    own: Option<Supply>,
    listeners: Vec<(LinkId, Interest)>,
    informants: Vec<(LinkId, Interest)>,
    unsettled: Option<Instant>,
    /// It or a listener has lost its entry, which may have been dead for a while.
    recalls: bool,
    /// It has fewer informants than it needs, and so may be missing tips.
    is_short: bool,
}

impl Tips {
    /// This node's followers get `topic` in this way from now on, or need no tips.
    pub fn follow(&mut self, cx: &mut Cx, topic: TopicId, supply: Option<Supply>) {
        if self.ears.get(&topic).and_then(|ear| ear.own) != supply {
            self.ears.entry(topic).or_default().own = supply;
            self.settle(cx, topic, None);
        }
    }

    /// `lately`: what this keeper has just stored, while the request may have been on its way.
    pub fn on_overhear(
        &mut self,
        cx: &mut Cx,
        link: LinkId,
        (topic, interest): (TopicId, Interest),
        lately: Vec<(Stamp, Print)>,
    ) {
        let is_newer = |it: &(LinkId, Interest)| it.0 == link && it.1.number >= interest.number;
        if self.ears.get(&topic).is_some_and(|ear| ear.listeners.iter().any(is_newer)) {
            return;
        }
        self.drop_listener(link, topic, interest.number);
        let taken = self.taken.get(&link).copied().unwrap_or(0);
        if cx.host.room().has_channel_for_neighbour(self.ears.len(), taken)
            && cx.host.may_overhear(link, taken)
        {
            let Ear { listeners, recalls, .. } = &mut **self.ears.entry(topic).or_default();
            *recalls |= interest.recalls && !interest.is_direct;
            listeners.reserve_exact(base::growth(listeners.len(), listeners.capacity()));
            listeners.push((link, interest));
            self.taken.insert(link, taken + 1);
            tell(cx, topic, (link, interest), &lately);
        }
        self.settle(cx, topic, Some((link, interest)));
    }

    pub fn on_enough(&mut self, cx: &mut Cx, link: LinkId, (topic, number): (TopicId, u64)) {
        if let Some(listener) = self.drop_listener(link, topic, number) {
            self.settle(cx, topic, Some(listener));
        }
    }

    pub fn on_tip(&mut self, cx: &mut Cx, link: LinkId, mut latest: Latest) {
        let Latest { topic, number, .. } = latest;
        let ear = self.ears.get(&topic).filter(|ear| ear.informants.iter().any(|it| it.0 == link));
        // That may have overtaken our request.
        let Some(ear) = ear else {
            return cx.out.send_later(cx.now, link, Frame::Enough { topic, number });
        };
        cx.out.on_sign_of_life(cx.now, link);
        latest.arrivals.truncate(MAX_PRINTS);
        cx.add_load(1 + latest.arrivals.len().min(2));
        ear.far_listeners().for_each(|it| tell(cx, topic, it, &latest.arrivals));
        cx.add_load(ear.far_listeners().count());
        self.news.extend(ear.own.map(|_| latest));
    }

    /// It is told at the next [`Tips::step`], with those that were synced with it.
    pub fn on_stored(&mut self, topic: TopicId, arrival: (Stamp, Print)) {
        if self.ears.contains_key(&topic) {
            self.stored.entry(topic).or_default().push(arrival);
        }
    }

    /// Returns whether there was anything to tell.
    pub fn step(&mut self, cx: &mut Cx) -> bool {
        let Some((topic, mut arrivals)) = self.stored.pop() else { return false };
        let Some(ear) = self.ears.get(&topic) else { return true };
        arrivals.drain(..arrivals.len().saturating_sub(MAX_PRINTS));
        ear.listeners.iter().for_each(|&it| tell(cx, topic, it, &arrivals));
        cx.add_load(2 + ear.listeners.len());
        self.news.extend(ear.own.map(|_| Latest { topic, number: 0, arrivals }));
        true
    }

    pub fn on_link_down(&mut self, now: Instant, link: LinkId) {
        // Anybody can make links and end them, so that must not cost a look at every topic.
        if self.taken.swap_remove(&link).is_none() {
            return;
        }
        for (&topic, ear) in &mut self.ears {
            let before = ear.listeners.len() + ear.informants.len();
            ear.listeners.retain(|it| it.0 != link);
            let was_entry = ear.entries().any(|it| it == link);
            ear.recalls |= was_entry;
            ear.is_short |= ear.informants.extract_if(.., |it| it.0 == link).count() > 0;
            if ear.listeners.len() + ear.informants.len() < before {
                ear.unsettle(&mut self.unsettled, now, topic);
            }
        }
    }

    /// Topics may have other keepers now.
    pub fn review(&mut self, now: Instant) {
        self.ears
            .iter_mut()
            .for_each(|(&topic, ear)| ear.unsettle(&mut self.unsettled, now, topic));
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        debug_assert!(self.unsettled.len() <= self.ears.len());
        for _ in 0..BUDGET {
            let Some(&(_, topic)) = self.unsettled.first().filter(|it| it.0 <= cx.now) else {
                break;
            };
            self.unsettled.pop_first();
            self.ears.get_mut(&topic).into_iter().for_each(|ear| ear.unsettled = None);
            self.settle(cx, topic, None);
        }
    }

    fn drop_listener(
        &mut self,
        link: LinkId,
        topic: TopicId,
        number: u64,
    ) -> Option<(LinkId, Interest)> {
        let is_old = |it: &mut (LinkId, Interest)| it.0 == link && it.1.number <= number;
        let listeners = &mut self.ears.get_mut(&topic)?.listeners;
        listeners.extract_if(.., is_old).next().inspect(|_| self.taken[&link] -= 1)
    }

    /// Gives an ear the informants that it needs, or removes it. A listener may be the `cause`.
    fn settle(&mut self, cx: &mut Cx, topic: TopicId, cause: Option<(LinkId, Interest)>) {
        let Some(ear) = self.ears.get_mut(&topic) else { return };
        let is_far = ear.far_listeners().next().is_none() && cx.host.distance(topic) > 0;
        let (wanted, is_short) = ear.choose(cx, topic, is_far);
        let interest = Interest {
            number: 0,
            feeder: ear.own.and_then(|it| it.feeder).filter(|_| is_far),
            is_direct: !is_far,
            relayed: ear.own.is_none(),
            recalls: false,
        };
        let recalls = ear.recalls;
        let stands = |old: Interest| !recalls && Interest { number: 0, ..old } == interest;
        let kept = ear.informants.iter().filter(|it| wanted.contains(&it.0) && stands(it.1));
        if !ear.may_ask(cx, cause, wanted.len().saturating_sub(kept.count())) {
            ear.is_short = true;
            return ear.unsettle(&mut self.unsettled, cx.now + RETRY, topic);
        }
        let is_new = |link: &LinkId| ear.informants.iter().all(|it| it.0 != *link);
        if std::mem::replace(&mut ear.is_short, is_short) && wanted.iter().any(is_new) {
            for (link, Interest { number, .. }) in ear.far_listeners() {
                cx.out.send_tip(cx.now, link, (topic, number, &[]), cx.is_idle());
            }
            self.news.extend(ear.own.map(|_| Latest { topic, number: 0, arrivals: Vec::new() }));
        }
        ear.recalls &= wanted.is_empty();
        ear.entries().for_each(|link| cx.out.remove_informant(link));
        for (link, old) in std::mem::take(&mut ear.informants) {
            match wanted.contains(&link) {
                true if stands(old) => ear.informants.push((link, old)),
                true => {}
                false => {
                    cx.out.send_later(cx.now, link, Frame::Enough { topic, number: old.number })
                }
            }
        }
        for link in wanted {
            if ear.informants.iter().all(|it| it.0 != link) {
                self.numbers += 1;
                let interest = Interest { number: self.numbers, ..interest };
                cx.out.send(
                    link,
                    Frame::Overhear { topic, interest: Interest { recalls, ..interest } },
                );
                ear.informants.push((link, interest));
                self.taken.entry(link).or_default();
            }
        }
        ear.informants.shrink_to_fit();
        ear.entries().for_each(|link| cx.out.add_informant(cx.now, link));
        if ear.own.is_none() && ear.listeners.is_empty() {
            ear.unsettled.inspect(|&at| _ = self.unsettled.remove(&(at, topic)));
            self.ears.swap_remove(&topic);
        } else if is_short {
            ear.unsettle(&mut self.unsettled, cx.now + RETRY, topic);
        }
    }
}

impl Ear {
    /// Only these get the tips that it hears, so that none can go round in a circle.
    fn far_listeners(&self) -> impl Iterator<Item = (LinkId, Interest)> {
        self.listeners.iter().copied().filter(|it| !it.1.is_direct)
    }

    /// The informants that pass tips on, and whose death no other would make up for.
    fn entries(&self) -> impl Iterator<Item = LinkId> {
        self.informants.iter().filter(|it| !it.1.is_direct).map(|it| it.0)
    }

    fn unsettle(&mut self, unsettled: &mut Unsettled, at: Instant, topic: TopicId) {
        if self.unsettled.is_none_or(|due| at < due) {
            self.unsettled.replace(at).inspect(|&due| _ = unsettled.remove(&(due, topic)));
            unsettled.insert((at, topic));
        }
    }

    /// Whether it may send so many `requests`. Unless our followers need them, they count against the
    /// listener that is their `cause`, or else the first that can bear them.
    fn may_ask(&self, cx: &mut Cx, cause: Option<(LinkId, Interest)>, requests: usize) -> bool {
        let mut payers = cause.into_iter().chain(self.far_listeners().filter(|_| cause.is_none()));
        requests == 0
            || cause.is_none() && self.own.is_some()
            || payers
                .any(|(link, it)| cx.host.passes_on(link, requests * REQUEST_BYTES, it.relayed))
    }

    /// Whom to ask, and whether those are too few: keepers, or entries if it `is_far`. Where a stream's
    /// root is not known, one of two homes is another.
    fn choose(&self, cx: &mut Cx, topic: TopicId, is_far: bool) -> (ArrayVec<LinkId, GROUP>, bool) {
        let (me, keepers) = (cx.host.id(), keepers_in_turn(cx.host, topic).unwrap_or_default());
        let (homes, spares) = keepers.split_at(COPIES.min(keepers.len()));
        if self.own.is_none() && self.far_listeners().next().is_none() {
            return (ArrayVec::new(), false);
        }
        let mut feeders = self
            .own
            .map(|it| it.feeder)
            .into_iter()
            .chain(self.far_listeners().map(|it| it.1.feeder));
        let is_first = feeders.all(|it| it.as_ref() == homes.first());
        let (others, roots) = match is_first {
            true => (homes.get(1..), homes.get(..1)),
            false => (Some(homes), Some(homes)),
        };
        let links = |keepers: Option<&[_]>| -> Vec<_> {
            keepers.into_iter().flatten().filter_map(|it| cx.host.link_to(it)).collect()
        };
        let Some(Supply { source, .. }) = self.own.filter(|_| is_far) else {
            let needed = if homes.contains(&me) { 0 } else { 2 - usize::from(is_first) };
            let homes = links(others).into_iter().rev().take(needed);
            let wanted: ArrayVec<_, GROUP> = homes.chain(links(Some(spares))).collect();
            let is_short = wanted.len() < needed + spares.iter().filter(|it| **it != me).count();
            return (wanted, is_short);
        };
        let avoid = [links(roots), vec![source]].concat();
        let mut other_than = |avoid: &[LinkId]| {
            let present = self.informants.iter().map(|it| it.0).find(|it| !avoid.contains(it));
            present.or_else(|| cx.host.next_hop(topic, 1, avoid))
        };
        let wanted: ArrayVec<_, GROUP> = match other_than(&avoid) {
            Some(entry) => [entry].into_iter().collect(),
            // That is a home, and may be the root. If it keeps quiet, the source is not the liar.
            None => other_than(&[source]).into_iter().flat_map(|home| [home, source]).collect(),
        };
        let is_short = wanted.is_empty();
        (wanted, is_short)
    }
}

/// What takes the place of an older print in a tip that waits costs the listener nothing.
fn tell(cx: &mut Cx, topic: TopicId, listener: (LinkId, Interest), arrivals: &[(Stamp, Print)]) {
    let ((link, Interest { number, relayed, .. }), is_idle) = (listener, cx.is_idle());
    let added = arrivals.len().min(MAX_PRINTS - cx.out.tipped(link, topic));
    if !arrivals.is_empty() && (added == 0 || cx.host.meter(link, BYTES * added, relayed).is_ok()) {
        cx.out.send_tip(cx.now, link, (topic, number, arrivals), is_idle);
    }
}
