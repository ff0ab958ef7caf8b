//! Word of new messages, for nodes that keep nothing open.
//!
//! A *listener* publishes a *watcher* beside a topic. The topic's keepers then send it a *bell* for
//! each arrival, and repeat that until it is answered. A bell proves nothing, and only makes the
//! listener read. After any call that takes `&mut self`, drain [`Bells::poll`].

mod belfry;
mod outages;
mod owed;
mod review;
mod roster;
mod watermark;
mod ways;

use std::collections::VecDeque;
use std::time::Duration;

use base::{Identity, Instant, Map, NodeId, Record, Stamp, TopicId, codec};
use hashlink::LruCache;
use ledger::Ledger;
use membership::Directory;
use store::{Direction, Query, StoreError};

use self::belfry::Belfry;
use self::outages::Outages;
use self::watermark::Watermark;
use crate::link::Links;
use crate::machine::LinkId;
use crate::transfer::{Service, Transfer};
use crate::wire::bell::{Answer, Heed, MAX_BELLS, Note, Parcel, Ring, Watcher};
use crate::wire::frame::{Question, ShortId, Work};
use crate::wire::proof::KeyCache;

/// How long a watcher counts, unless the retention is shorter.
const LIFE: Duration = Duration::from_secs(14 * 24 * 3600);
/// Bells that wait for this node's answer. One that is forgotten comes again.
const MAX_HEARD: usize = 1 << 16;
/// About what two parcels take on a link, and what each bell and its answer add to them.
const PARCELS_BYTES: usize = 256;
const BELL_BYTES: usize = 64;

/// How soon a listener must watch again.
pub fn renewal(retention: Duration) -> Duration {
    (LIFE / 2).min(retention / 4)
}

/// What it needs of the rest of the node.
pub struct Context<'a> {
    pub now: Instant,
    pub identity: &'a Identity,
    pub keys: &'a mut KeyCache,
    pub links: &'a Links,
    pub directory: &'a Directory,
    pub transfer: &'a Transfer,
    pub ledger: &'a mut Ledger,
}

pub enum Action {
    Send(LinkId, Box<Parcel>),
    /// Answered by [`Bells::handle_answer`].
    Query(u64, Query),
    /// It comes again until [`Bells::heed`] is called.
    Rang(Ring),
    Save(Vec<u8>),
}

pub struct Bells {
    /// A store's side.
    belfry: Option<Box<Belfry>>,
    watermark: Option<Watermark>,
    outages: Outages,
    /// The number of each keeper's last bell for a topic.
    heard: LruCache<(TopicId, NodeId), u64>,
    /// Those that have yet to leave, and the nonce of this node's last request before the first of them.
    answers: Map<NodeId, ([u8; 8], Vec<Answer>)>,
    rng: fastrand::Rng,
    actions: VecDeque<Action>,
}

impl Bells {
    /// A store gives the highest arrival on its disk, and what [`Action::Save`] has left.
    pub fn new(
        now: Instant,
        last_arrival: Option<Stamp>,
        saved: Option<&[u8]>,
        mut rng: fastrand::Rng,
    ) -> Self {
        let watermark = last_arrival.map(|it| Watermark::new(now, it, saved));
        let since = watermark.as_ref().filter(|_| last_arrival > Some(Stamp(0))).map(|it| it.since);
        let belfry = last_arrival.map(|_| Box::new(Belfry::new(since, rng.u64(..1 << 62))));
        let (outages, answers, actions) = Default::default();
        Self { belfry, watermark, outages, heard: LruCache::new(MAX_HEARD), answers, rng, actions }
    }

    /// The record that has `topic`'s keepers ring this node, once it is published.
    pub fn watcher(&mut self, cx: &Context, topic: TopicId, sent_at: Stamp) -> Record {
        let entries = ways::entries(cx, topic.prefix());
        Watcher { listener: cx.identity.id(), topic, entries }.record(sent_at, self.rng.u32(..))
    }

    /// Answers the last [`Ring`] of `keeper` for `topic`. `nonce` is that of this node's latest request.
    pub fn heed(&mut self, topic: TopicId, keeper: NodeId, heed: Heed, nonce: [u8; 8]) {
        if let Some(number) = self.heard.remove(&(topic, keeper)) {
            let (_, answers) = self.answers.entry(keeper).or_insert_with(|| (nonce, Vec::new()));
            answers.push(Answer { topic, number, heed });
        }
    }

    pub fn handle_parcel(&mut self, cx: &mut Context, link: LinkId, mut parcel: Box<Parcel>) {
        let Some(from) = cx.links.get(link).filter(|it| it.member && parcel.is_within_bounds())
        else {
            return;
        };
        if parcel.to == cx.identity.id() {
            return self.open(cx, &parcel, Some(link));
        }
        let Some(relays) = parcel.relays.checked_sub(1) else { return };
        let (is_relayed, bytes) = (from.peer != parcel.from, codec::encoded_len(&parcel));
        if let Some(next) = ways::onward(cx, &mut self.rng, &parcel.to, link)
            && cx.ledger.passes_on(cx.now, from.account, is_relayed, bytes)
        {
            parcel.relays = relays;
            self.actions.push_back(Action::Send(next, parcel));
        }
    }

    /// Call for each leg that this store is asked to serve.
    pub fn handle_service(&mut self, now: Instant, service: &Service) {
        let (Some(belfry), nonce) = (&mut self.belfry, service.attempt.nonce) else { return };
        let wanted = match &service.work {
            Work::Store(bundle) => Watcher::of(&bundle[0]).map(|it| (it.listener, it.topic)),
            Work::Read(read) => {
                matches!(read.question, Question::Scan { direction: Direction::Newer, .. })
                    .then_some((read.origin, read.topic))
            }
        };
        wanted.into_iter().for_each(|(listener, topic)| belfry.rearm(now, listener, topic, nonce));
    }

    /// `now` comes with the arrival clock.
    pub fn handle_stored(&mut self, now: (Instant, Stamp), record: &Record, arrived: Stamp) {
        self.belfry.iter_mut().for_each(|belfry| belfry.on_stored(now, record, arrived));
        self.watermark.iter_mut().for_each(|it| it.on_stored(arrived));
    }

    /// `today` is a date that has surely come.
    pub fn handle_answer(
        &mut self,
        (now, today): (Instant, Stamp),
        ticket: u64,
        answer: Result<store::Answer, StoreError>,
    ) {
        if let Some(belfry) = &mut self.belfry {
            belfry.on_found(now, today - LIFE, ticket, answer.ok());
        }
    }

    pub fn handle_link_up(&mut self, now: Instant, peer: &NodeId) {
        self.belfry.iter_mut().for_each(|belfry| belfry.owed.on_sign_of_life(now, peer));
    }

    pub fn next_wake(&self) -> Instant {
        self.belfry.as_ref().map_or(Instant::MAX, |belfry| belfry.next_wake())
    }

    pub fn wake(&mut self, now: Instant) {
        self.belfry.iter_mut().for_each(|belfry| belfry.wake(now));
    }

    /// Call twice a second.
    pub fn tick(&mut self, cx: &Context, fellows: &[NodeId]) {
        let Some(belfry) = &mut self.belfry else { return };
        belfry.tick();
        let save = self.watermark.as_mut().and_then(|it| it.tick(cx.now, belfry.is_behind()));
        self.actions.extend(save.map(Action::Save));
        self.outages.tick(cx, fellows).into_iter().for_each(|span| belfry.raise_alarm(span));
    }

    /// Whether [`Bells::poll`] has nothing.
    pub fn is_idle(&self) -> bool {
        self.actions.is_empty()
            && self.answers.is_empty()
            && self.belfry.as_ref().is_none_or(|belfry| belfry.is_idle())
    }

    pub fn poll(&mut self, cx: &mut Context) -> Option<Action> {
        loop {
            if let Some(action) = self.actions.pop_front() {
                return Some(action);
            } else if let Some((keeper, (nonce, answers))) = self.answers.pop() {
                for answers in answers.chunks(MAX_BELLS).map(<[_]>::to_vec) {
                    self.send(cx, keeper, &Note::Answers { nonce, answers }, &[], 0);
                }
            } else if let Some((ticket, query)) = self.belfry.as_mut()?.take_query() {
                return Some(Action::Query(ticket, query));
            } else {
                let peal = self.belfry.as_mut()?.take_peal(cx.now)?;
                self.send(cx, peal.listener, &Note::Bells(peal.bells), &peal.entries, peal.tries);
            }
        }
    }

    fn send(&mut self, cx: &mut Context, to: NodeId, note: &Note, via: &[ShortId], tries: u32) {
        let Some(key) = cx.keys.get(cx.identity, &to) else { return };
        let parcel = Parcel::seal(cx.identity.id(), to, &key, note);
        if to == cx.identity.id() {
            self.open(cx, &parcel, None);
        } else if let Some(link) = ways::first(cx, &mut self.rng, &to, via, tries) {
            self.actions.push_back(Action::Send(link, parcel.into()));
        }
    }

    /// It has come over `link`, or from this node itself.
    fn open(&mut self, cx: &mut Context, parcel: &Parcel, link: Option<LinkId>) {
        let from = parcel.from;
        let is_store = cx.directory.ever_listed(&from).is_some() && !cx.directory.is_barred(&from);
        let is_owed = self.belfry.as_ref().is_some_and(|belfry| belfry.owed.has(&from));
        // A key is dear, so a made-up sender gets none.
        let key = (is_store || is_owed).then(|| cx.keys.get(cx.identity, &from)).flatten();
        match (key.and_then(|key| parcel.open(&key)), &mut self.belfry) {
            (Some(Note::Bells(bells)), _) if is_store => {
                for bell in bells.into_iter().take(MAX_BELLS) {
                    self.heard.insert((bell.topic, from), bell.number);
                    let ring = Ring { topic: bell.topic, keeper: from, arrivals: bell.arrivals };
                    self.actions.push_back(Action::Rang(ring));
                }
            }
            (Some(Note::Answers { nonce, answers }), Some(belfry)) => {
                let link = link.map(|it| &cx.links[it]);
                let bytes = (PARCELS_BYTES + BELL_BYTES * answers.len()) as u64;
                // Past its allowance, a listener gets bells only as repeats.
                if link.is_none_or(|it| {
                    cx.ledger.deliver(cx.now, it.account, bytes, it.peer != from).is_ok()
                }) {
                    let via = link.map(|it| ShortId::from(&it.peer));
                    belfry.on_answers(cx.now, (from, via), nonce, &answers);
                }
            }
            _ => {}
        }
    }
}
