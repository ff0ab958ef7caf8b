//! Whom this node is linked to: every keeper of its cell, and two *entries* in each other cell.
//!
//! So any keeper is at most two hops away. A link is silent until it is used, and a node that
//! starts goes to its partners, since they cannot notice that it was gone.

mod absent;
mod addressing;
mod call_backs;
mod custody;
mod deposits;
mod dialer;
mod entries;
mod further;
mod greetings;
mod handshake;
mod hearsay;
mod joining;
mod plan;
mod reach;
mod roll_call;
mod room;
mod scope;
mod setbacks;
mod shortcuts;
mod signers;
mod silence;
#[cfg(test)]
mod tests;
mod tunnels;
pub mod twin;
mod vetting;
mod whereabouts;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use base::{COPIES, Instant, NodeId, Now, Set, codec};
use ledger::Ledger;
use membership::{Charter, Credential, Gossip};

use self::absent::Absent;
use self::call_backs::Callers;
use self::custody::Custody;
use self::deposits::{Depositor, Vault};
use self::dialer::{Dial, Dialer};
use self::entries::Entries;
use self::further::Further;
use self::greetings::Greetings;
pub use self::hearsay::Hearsay;
use self::joining::Joining;
use self::plan::Plan;
use self::reach::Reach;
use self::roll_call::RollCalls;
pub use self::scope::{is_private, may_name};
use self::setbacks::Setbacks;
use self::shortcuts::Shortcuts;
use self::signers::Signers;
pub use self::tunnels::Tunnel;
use self::tunnels::Tunnels;
use self::vetting::Vetting;
pub use self::whereabouts::Whereabouts;
use crate::api::Call;
use crate::link::{Link, Links, Role};
use crate::machine::{LinkId, Output};
use crate::wire::frame::{Frame, ShortId};
use crate::wire::meeting::{Contact, Note};

/// Gathers the changes of one burst into one round of dialing.
const SOON: Duration = Duration::from_millis(20);
/// New partners are saved and deposited this often at most, unless a signature is about to be.
const RECORD_EVERY: Duration = Duration::from_secs(2);

/// A stranger links to only three stores of its cell for this long, since most do not stay.
const STRANGERS_TRIAL: Duration = Duration::from_secs(20);

/// What the overlay starts from.
pub struct Config {
    pub id: NodeId,
    pub charter: Arc<Charter>,
    pub credential: Option<Credential>,
    pub address: Option<SocketAddr>,
    pub stores: bool,
    /// Differs at every start, and no peer can work it out.
    pub secret: [u8; 32],
    pub bootstrap: Vec<SocketAddr>,
    pub cells: Option<u32>,
    pub seed: u64,
    /// The last [`Action::SavePartners`].
    pub partners: Option<Vec<u8>>,
    /// The last [`Action::SaveSigners`].
    pub signers: Option<Vec<u8>>,
    /// The last [`Action::SaveDeposit`] of each owner.
    pub deposits: Vec<(Vec<u8>, Vec<u8>)>,
    /// The last [`Action::SaveCopy`] of each key.
    pub copies: Vec<(Vec<u8>, Vec<u8>)>,
}

/// What the overlay borrows for one call. No other part writes to `links`.
pub struct Context<'a> {
    pub now: Now,
    pub links: &'a mut Links,
    pub ledger: &'a mut Ledger,
    pub gossip: &'a mut Gossip,
}

pub enum Action {
    Output(Output),
    /// With the credential of a member.
    Opened(NodeId, Option<Box<Credential>>),
    /// The link has left the table. Tell the other parts, then call [`Overlay::on_closed`].
    Closed(LinkId, Box<Link>),
    /// This node's main address has been given, or has passed a test.
    Moved(SocketAddr),
    /// A frame that had to wait. Route it as if it had just come.
    Replay(LinkId, Frame),
    Probe(LinkId),
    /// Nobody has answered a knock there, which stood for a dial.
    Unanswered(SocketAddr),
    /// The member there was turned away, since it runs too old a release.
    Outdated(SocketAddr),
    /// A shortcut that we wanted can now be asked for streams.
    Shortcut(LinkId),
    /// The revocation of this call is in the directory, or has been refused.
    Revoked(Call, Result<(), membership::Error>),
    SavePartners(Vec<u8>),
    SaveSigners(Vec<u8>),
    SaveCopy {
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
    SaveDeposit {
        owner: NodeId,
        value: Option<Vec<u8>>,
    },
}

/// After any call, [`poll`](Self::poll) it before any other part runs.
pub struct Overlay {
    id: NodeId,
    charter: Arc<Charter>,
    credential: Option<Credential>,
    whereabouts: Whereabouts,
    /// What the other parts and the neighbours were last told of those.
    told: addressing::Told,
    callers: Callers,
    further: Further,
    hearsay: Hearsay,
    reach: Reach,
    roll_calls: RollCalls,
    tunnels: Tunnels,
    rng: fastrand::Rng,
    /// When neighbours were last pinged on request.
    pinged: Instant,
    plan: Plan,
    /// The stores that the replica needs links to, beside its fellows.
    wanted: Set<NodeId>,
    greetings: Greetings,
    dialer: Dialer,
    entries: Entries,
    vetting: Vetting,
    shortcuts: Shortcuts,
    joining: Joining,
    absent: Absent,
    signers: Signers,
    depositor: Depositor,
    vault: Vault,
    custody: Custody,
    setbacks: Setbacks,
    /// When to dial next, if before the next tick.
    round: Option<Instant>,
    /// Nothing was missing at the last round, and nothing has changed since.
    complete: bool,
    /// The partners have changed since they were saved.
    unsaved: bool,
    /// Until when a stranger keeps to a few links.
    trial_ends: Option<Instant>,
    next_record: Instant,
    next_sweep: Instant,
    /// Numbers our `Place` frames.
    revision: u32,
    actions: VecDeque<Action>,
}

impl Overlay {
    /// Call [`on_directory`](Self::on_directory) first.
    pub fn new(config: Config, now: Instant) -> Self {
        let Config { id, charter, credential, address, stores, secret, .. } = config;
        let mut absent = Absent::default();
        let partners = config.partners.and_then(|it| codec::decode::<Vec<Contact>>(&it).ok());
        let signers = config.signers.and_then(|it| codec::decode::<Vec<NodeId>>(&it).ok());
        let signers: Set<_> = signers.into_iter().flatten().collect();
        for contact in partners.into_iter().flatten() {
            absent.resume(now, contact, signers.contains(&contact.id));
        }
        Self {
            id,
            charter,
            trial_ends: credential.is_none().then_some(now + STRANGERS_TRIAL),
            entries: Entries::new(credential.is_some()),
            vetting: Vetting::new(now),
            credential,
            whereabouts: Whereabouts::new(now, id, address, stores, secret),
            told: addressing::Told { own: address, address, seen: None },
            callers: Callers::default(),
            further: Further::default(),
            hearsay: Hearsay::default(),
            reach: Reach::default(),
            roll_calls: RollCalls::default(),
            tunnels: Tunnels::default(),
            rng: fastrand::Rng::with_seed(config.seed),
            pinged: now,
            plan: Plan::new(id, config.cells),
            wanted: Set::default(),
            greetings: Greetings::default(),
            dialer: Dialer::default(),
            shortcuts: Shortcuts::default(),
            joining: Joining::new(config.bootstrap),
            absent,
            signers: Signers::default(),
            depositor: Depositor::new(&secret),
            vault: Vault::open(config.deposits),
            custody: Custody::new(config.copies),
            setbacks: Setbacks::default(),
            round: None,
            complete: false,
            unsaved: false,
            next_record: now,
            next_sweep: now,
            revision: 0,
            actions: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        let action = self.actions.pop_front();
        if action.is_none() && self.actions.capacity() > 16 {
            self.actions.shrink_to_fit();
        }
        action
    }

    pub fn next_wake(&self) -> Instant {
        self.round.unwrap_or(Instant::MAX).min(self.dialer.next_turn())
    }

    /// Whether every keeper that is not down, and a node in every other cell, are ready for work.
    pub fn is_linked(&self, links: &Links, is_down: impl Fn(&NodeId) -> bool) -> bool {
        self.plan.keepers().iter().all(|id| links.ready_to(id).is_some() || is_down(id))
            && self.plan.far_cells().all(|cell| links.seated_in(cell).any(|it| it.1.is_ready()))
    }

    pub fn set_wanted(&mut self, now: Instant, stores: Set<NodeId>) {
        if stores != self.wanted {
            self.wanted = stores;
            self.dial_soon(now);
        }
    }

    /// Asks for a link on which `store` can feed streams directly. It may or may not come.
    pub fn want_shortcut(&mut self, now: Instant, links: &Links, store: NodeId) {
        if self.credential.is_some() && store != self.id && self.shortcuts.want(now, links, store) {
            self.dial_soon(now);
        }
    }

    /// Something may have changed whom to dial, such as the trust in an entry.
    pub fn dial_soon(&mut self, now: Instant) {
        self.complete = false;
        self.vetting.resume();
        self.round.get_or_insert(now + SOON);
    }

    /// Dials `contact` until it answers.
    pub fn call(&mut self, now: Instant, contact: Contact) {
        self.absent.call(now, contact);
        self.dial_soon(now);
    }

    /// A request has found no link to one of our cell's keepers.
    pub fn on_missed(&mut self, cx: &Context, keeper: ShortId) {
        let peer = self.plan.keepers().iter().find(|id| ShortId::from(*id) == keeper);
        let peer = peer.filter(|id| cx.links.to(*id).is_none() && !self.greetings.has(id));
        if let Some(store) = peer.and_then(|id| cx.gossip.directory().live_store(id))
            && !cx.links.is_cut_off()
            && self.dialer.hasten(cx.now.instant, store.address)
        {
            let (address, peer) = (store.address, store.id);
            let knock = Output::Knock { address, peer, can_wait: false, is_pressing: true };
            self.actions.push_back(Action::Output(knock));
        }
    }

    /// Works out our place again.
    pub fn on_directory(&mut self, cx: &mut Context) {
        let (now, directory) = (cx.now.instant, cx.gossip.directory().clone());
        let cell = self.plan.cell();
        self.plan.update(&directory);
        let light = self.trial_ends.is_some() && self.plan.lighten();
        let moved = cell != self.plan.cell();
        cx.links.set_place(self.id, self.plan.cell(), self.plan.keepers().clone(), light);
        cx.ledger.set_stakes(directory.stakes());
        self.entries.on_plan(&self.plan, moved);
        for id in cx.links.ids() {
            if cx.links[id].pedigree.as_ref().is_some_and(|it| directory.has_revoked(it)) {
                self.close(cx, id, "its invitation was revoked");
            } else {
                self.review(cx, id, moved);
            }
        }
        self.review_address(cx);
        self.heed_setbacks(cx);
        if directory.len() >= COPIES {
            self.joining.postpone(now);
        }
        self.dial_soon(now);
    }

    pub fn on_note(&mut self, cx: &mut Context, id: LinkId, note: Note) {
        let Link { peer, member, .. } = cx.links[id];
        let near = member && cx.links[id].is_neighbour();
        match note {
            Note::Ping => self.send(id, Note::Pong),
            Note::Pong => self.on_pong(cx, id),
            Note::Stranded if near => {
                silence::quiet_stores(cx).into_iter().for_each(|id| self.send(id, Note::Ping))
            }
            Note::Stranded => {}
            Note::Seek if member => {
                let from = cx.links[id].reached_at;
                // Our own turn is of no use to one that is linked to us already.
                let mut turns =
                    (0..2).map(|_| self.entries.introduce(cx, from, true, &mut self.rng));
                let contacts = turns.find(|it| !it.is_empty()).unwrap_or_default();
                self.send(id, Note::Introduced(contacts.into()));
            }
            Note::Introduced(contacts) if member => {
                self.entries.on_introduced(cx.links[id].seat, false, &contacts);
                self.dial_soon(cx.now.instant);
            }
            Note::Seek | Note::Introduced(_) => {}
            Note::Deposit { whole: true, process, .. }
                if near && !cx.links[id].recalled && self.vault.is_anothers(&peer, process) =>
            {
                self.send(id, Note::Displaced)
            }
            Note::Deposit { whole, contacts, process } if near => {
                self.vault.add((peer, process), cx.links[id].family(), whole, contacts)
            }
            Note::Deposit { .. } => {}
            Note::Displaced if self.depositor.asks_again(peer) => {
                self.absent.doubt_all(cx.now.instant);
                self.send(id, Note::Recall);
            }
            Note::Displaced => {}
            Note::Recall if member && cx.links.recall(id) => {
                let contacts = self.vault.of(&peer).take(absent::MAX_ABSENT).collect();
                self.send(id, Note::Recalled(contacts));
            }
            Note::Recall => {}
            Note::Recalled(contacts) => self.on_recalled(cx, peer, contacts),
            Note::Custody(word) => self.on_custody(cx, id, word),
            Note::Look(calls) => self.on_look(cx, id, &calls),
            Note::Seen(address) => self.whereabouts.on_seen(id, address),
            Note::Where(store) => self.on_where(cx, id, store),
            Note::Sighted(store, ip) => self.on_sighted(cx, id, store, ip),
            Note::Moved(address) => self.unsaved |= cx.links.set_address(id, address) && member,
            Note::Carry(to, packet) => self.on_carry(cx, id, to, packet),
            Note::Carried(from, packet) => self.on_carried(cx, id, from, packet),
            Note::Hear(store) if cx.links[id].is_neighbour() => {
                let link = self.hearsay.on_question(cx.now.instant, cx.links, id, store);
                link.into_iter().for_each(|link| self.send(link, Note::Ping));
            }
            Note::Hear(_) => {}
            Note::Heard(store) => self.hearsay.on_answer(cx.now.instant, id, store),
            Note::RollCall(number, revocation) => self.on_roll_call(cx, id, number, *revocation),
            Note::Present { number, stays, earlier } => {
                self.on_present(cx, (id, number), stays, &earlier)
            }
            Note::CalledOff(number) => self.on_called_off(peer, number),
        }
    }

    /// About the round trip to the nearest node that it has dialed.
    pub fn shortest_trip(&self) -> Duration {
        self.dialer.quickest_handshake.unwrap_or_default()
    }

    pub fn on_dial_failed(&mut self, now: Instant, address: SocketAddr) {
        self.dialer.on_failed(now, address);
        self.further.on_dial_failed(address);
        self.dial_soon(now);
    }

    pub fn set_dial_gap(&mut self, gap: Duration) {
        self.dialer.set_gap(gap);
    }

    pub fn on_knock_answered(&mut self, now: Instant, address: SocketAddr) {
        self.further.on_knock_answered(now, address);
        self.tunnels_on_knock_answered(address);
        if self.absent.on_knock_answered(now, address) | self.dialer.on_knock_answered(address) {
            self.dial_soon(now);
        }
    }

    pub fn wake(&mut self, cx: &mut Context) {
        if self.next_wake() <= cx.now.instant {
            self.dial_missing(cx);
        }
    }

    pub fn ping(&mut self, cx: &mut Context) {
        for id in silence::on_request(cx, &mut self.rng, &mut self.pinged) {
            self.send(id, Note::Ping);
        }
    }

    /// Call about twice a second.
    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        if self.trial_ends.take_if(|end| *end <= now).is_some() {
            self.on_directory(cx);
        }
        for id in self.greetings.late(now) {
            self.close(cx, id, "no hello");
        }
        if self.next_sweep <= now {
            self.next_sweep = now + silence::SWEEP_EVERY;
            for id in room::ended_visits(now, cx.links, &self.wanted) {
                self.close(cx, id, "the visit is over");
            }
            for id in self.shortcuts.sweep(now, cx.links) {
                self.close(cx, id, "the shortcut is unused");
            }
            self.signers.sweep(now, cx.ledger, |peer| cx.links.to(peer).is_some());
            for id in silence::due(cx, self.is_member(cx), &self.signers) {
                self.send(id, Note::Ping);
            }
            self.dialer.forget_old(now);
            self.callers.forget_old(now);
            self.further.forget_old(now);
            self.call_bootstrap(cx);
        }
        self.reach_tick(cx);
        self.address_tick(cx);
        self.tunnels_tick(cx);
        self.custody_tick(cx);
        if !self.complete {
            self.dial_missing(cx);
        }
        if self.next_record <= now {
            self.record_partners(cx);
        }
        cx.links.check();
    }

    /// Call at each tick at which the node has time to spare.
    pub fn vet(&mut self, cx: &mut Context) {
        // One that has just failed must be replaced.
        self.complete &= !self.vetting.is_open();
        if self.is_member(cx) && !cx.links.is_cut_off() {
            for id in self.vetting.choose(cx, &self.plan) {
                cx.links.count_trial(cx.now.instant, id);
                self.actions.push_back(Action::Probe(id));
            }
        }
    }

    fn on_recalled(&mut self, cx: &mut Context, custodian: NodeId, mut contacts: Vec<Contact>) {
        // Its word must not count as a second custodian's.
        if self.depositor.has_asked_again(custodian) {
            contacts.retain(|it| !self.absent.contains(&it.id));
        }
        if !self.depositor.on_recalled(custodian) {
            return;
        }
        for contact in contacts.into_iter().collect::<Set<_>>() {
            if contact.id != self.id && cx.links.to(&contact.id).is_none() {
                self.unsaved |= self.absent.recall(cx.now.instant, contact);
            }
        }
        self.dial_soon(cx.now.instant);
    }

    /// Call this before the account of `peer` is saved, so that nobody holds a checkpoint with us
    /// and is not among the partners that we would dial after a restart.
    pub fn before_save(&mut self, cx: &mut Context, peer: &NodeId) {
        if let Some((id, _)) = cx.links.to(peer) {
            self.unsaved |= cx.links.mark_for_deposit(id);
        }
        self.record_partners(cx);
        if !self.custody.is_restoring(peer) && self.signers.on_save(cx.now.instant, *peer) {
            let signers: Vec<_> = self.signers.all().chain(self.absent.pressing()).collect();
            self.actions.push_back(Action::SaveSigners(codec::encode(&signers)));
        }
    }

    fn record_partners(&mut self, cx: &mut Context) {
        let before = self.actions.len();
        if std::mem::take(&mut self.unsaved) {
            let mut partners: Vec<_> = self.partners(cx).collect();
            self.actions.push_back(Action::SavePartners(codec::encode(&partners)));
            // Or each relay that joins would have a hundred stores deposit it.
            let can_wait = |it: &Link| {
                it.role == Role::Client
                    && !it.deposited
                    && cx.ledger.last_checkpoint(&it.peer).is_none()
            };
            partners.retain(|it| !cx.links.to(&it.id).is_some_and(|(_, link)| can_wait(link)));
            self.depositor.set(partners);
        }
        let linked = self.plan.custodians().iter().filter_map(|id| cx.links.ready_to(id));
        for (link, custodian) in linked.take(COPIES) {
            if let Some(note) = self.depositor.update_for(&custodian.peer) {
                let frame = Frame::Overlay(Box::new(note));
                self.actions.push_back(Action::Output(Output::Send { link, frame }));
            }
        }
        let saves = self.vault.take_unsaved();
        self.actions.extend(saves.map(|(owner, value)| Action::SaveDeposit { owner, value }));
        if self.actions.len() > before {
            self.next_record = cx.now.instant + RECORD_EVERY;
        }
    }

    /// The members that are our neighbours, or were, or hold a checkpoint with us.
    fn partners<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = Contact> {
        let linked = cx.links.all().filter(|it| {
            it.member
                && (it.is_neighbour()
                    || it.deposited
                    || cx.ledger.last_checkpoint(&it.peer).is_some())
                && !self.absent.contains(&it.peer)
        });
        self.absent.all().chain(linked.filter_map(Link::contact))
    }

    fn is_member(&self, cx: &Context) -> bool {
        self.credential.as_ref().is_some_and(|it| !cx.gossip.directory().is_revoked(it))
    }

    /// One round of dialing: whoever is missing, the most pressing first.
    fn dial_missing(&mut self, cx: &mut Context) {
        let (now, directory) = (cx.now.instant, cx.gossip.directory());
        self.round = None;
        let stores = self.wanted.iter().chain(self.plan.keepers());
        let stores = stores.filter(|id| cx.links.to(*id).is_none());
        let stores = stores.filter_map(|id| directory.ever_listed(id)).map(|store| {
            let dial = Dial::to(Contact { id: store.id, address: store.address });
            Dial { pressing: self.wanted.contains(&store.id), knock: true, ..dial }
        });
        let has_signed = |peer: &NodeId| cx.ledger.last_checkpoint(peer).is_some();
        let is_spare = |peer: &NodeId| {
            self.plan.role_of(directory, peer) == Role::Entry
                && cx.links.seated_in(self.plan.seat_of(directory, peer)).any(|it| it.1.is_ready())
        };
        let partners = self.absent.dials(now, has_signed);
        let partners =
            partners.map(|it| Dial { can_wait: it.can_wait && it.peer.iter().any(is_spare), ..it });
        let mut dials: Vec<_> = stores.chain(partners).collect();
        self.actions
            .extend(self.absent.knocks(now, has_signed).map(Contact::knock).map(Action::Output));
        let mut rng = self.rng.fork();
        let meeting = |id: &NodeId| self.greetings.has(id) || cx.links.is_greeting(id);
        let busy = |it: &Contact| self.dialer.is_calling(it.address) || meeting(&it.id);
        let (calls, asked) = self.entries.dials(cx, &self.plan, busy);
        dials.extend(calls);
        dials.extend(self.custody.dials(cx));
        asked.into_iter().for_each(|link| self.send(link, Note::Seek));
        dials.extend(
            self.shortcuts
                .dials(directory)
                .filter(|it| it.peer.is_some_and(|id| cx.links.feed_to(&id).is_none())),
        );
        if cx.links.all().any(Link::is_ready) && directory.len() >= COPIES {
            self.joining.postpone(now);
            self.complete = dials.is_empty() && self.entries.is_complete();
        } else {
            dials.extend(self.joining.dials(now, cx.links, &mut rng));
        }
        dials.retain(|dial| {
            let met = |id| id == self.id || cx.links.to(&id).is_some() || self.greetings.has(&id);
            !dial.peer.is_some_and(met) && Some(dial.address) != self.whereabouts.own()
        });
        dials.retain_mut(|dial| {
            let other = self.further.instead(dial, directory, &self.whereabouts);
            let main = dial.address;
            dial.address = other.unwrap_or(main);
            // Of two links that we dial at once, each end could keep another.
            other.is_none() || !self.dialer.is_calling(main)
        });
        self.dial(cx, dials);
    }

    fn call_bootstrap(&mut self, cx: &Context) {
        let directory = cx.gossip.directory();
        if directory.live_store(&self.id).is_none() {
            return;
        }
        let lacks_keeper = || self.plan.keepers().iter().any(|id| cx.links.to(id).is_none());
        for address in self.joining.calls(cx.now.instant, directory, self.id.prefix(), lacks_keeper)
        {
            match cx.links.iter().find(|(_, it)| it.reached_at == address) {
                // A silent link outlives its peer.
                Some((id, _)) => self.send(id, Note::Ping),
                None if Some(address) == self.whereabouts.own() => {}
                None => self.dial(cx, vec![Dial::at(address)]),
            }
        }
    }

    fn dial(&mut self, cx: &Context, dials: Vec<Dial>) {
        let now = cx.now.instant;
        for dial @ Dial { peer, address, .. } in self.dialer.choose(now, cx.links.len(), dials) {
            self.entries.on_dialed(now, address);
            if dial.knock && self.dialer.is_retrying(address) {
                self.actions.push_back(Action::Unanswered(address));
            }
            peer.inspect(|peer| self.shortcuts.on_dialed(peer));
            peer.inspect(|peer| self.absent.on_dialed(peer));
            self.actions.push_back(Action::Output(match peer.filter(|_| dial.knock) {
                Some(peer) => {
                    Output::Knock { address, peer, can_wait: dial.can_wait, is_pressing: false }
                }
                None => Output::Dial { address, peer, is_pressing: dial.pressing },
            }));
            for address in Further::of(&dial, cx.gossip.directory(), &self.whereabouts) {
                self.actions.extend(peer.map(|id| Action::Output(Contact { id, address }.knock())));
            }
        }
    }

    fn send(&mut self, link: LinkId, note: Note) {
        let frame = Frame::Overlay(Box::new(note));
        self.actions.push_back(Action::Output(Output::Send { link, frame }));
    }
}
