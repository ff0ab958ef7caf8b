//! A node's ledger: opening and closing accounts, timers, and the way out to link and disk.

mod admission;
mod copies;
mod operators;
mod signing;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Instant, NetworkId, NodeId, Set, Stakes};

pub use self::copies::{Restoring, Sealed, Unsealed};
use crate::account::{Account, State};
use crate::exchange::Signer;
use crate::gift::Gift;
use crate::newcomers::Newcomers;
use crate::own::Treatment;
use crate::report::DAMAGED;
use crate::roster::Roster;
use crate::terms::Probation;
use crate::{AccountId, Action, Admission, Checkpoint, Config, Counters, Evidence, OpenError};
use crate::{Allowances, Debt, Leftover, PeerReport, Standing};

/// Links that are made this soon after a start need no probation. They fill our bounded slots once,
/// and most will stay too quiet to be worth a signature and a probe. Nor does any link of a large
/// network, where nearly all are that quiet.
const FOUNDING: Duration = Duration::from_secs(30);
/// How long a member on probation has for its first work.
const FIRST_WORK: Duration = Duration::from_secs(2);
/// With more stores, a taker has so many neighbours that it could live on their patience in turn.
const SMALL_NETWORK: usize = 32;
/// A peer that has been held for this many requests is worth the probes that would convict it.
const PRESSING: u64 = 32;
/// Anybody can make a link slow. So queues excuse a member only until it has taken one part in this
/// many of the opening limit without serving.
const EXCUSED: u64 = 4;

/// One node's accounts with all its neighbours. After any call, [`poll`](Self::poll) it until it
/// has nothing more to do.
pub struct Ledger {
    config: Config,
    signer: Signer,
    accounts: Roster,
    gift: Gift,
    newcomers: Newcomers,
    allowances: Allowances,
    /// Peers that have failed an audit, and may not yet have lived that down.
    convicts: Set<NodeId>,
    treatment: Treatment,
    actions: VecDeque<Action>,
    /// The peers whose saves are on their way to disk, and how many saves came before them.
    saving: VecDeque<NodeId>,
    saves_done: u64,
    /// See [`Self::take_signed`].
    signed: Set<NodeId>,
    /// Whether the network is large, so that a member waits from its first failure until it serves.
    strict: bool,
    started: Instant,
    connected: u32,
    /// The time of the last tick.
    ticked: Instant,
    /// When guests next hear what is left for them.
    next_telling: Instant,
    counters: Counters,
}

impl Ledger {
    /// `saved` is the last value saved for each peer. One that cannot be read is logged and
    /// shown in its report, until that peer connects and its checkpoint is adopted.
    pub fn new(
        config: Config,
        identity: Arc<Identity>,
        network: NetworkId,
        saved: Vec<(NodeId, Vec<u8>)>,
        now: Instant,
    ) -> Self {
        let signer = Signer::new(identity, network);
        let mut accounts = Roster::default();
        let mut counters = Counters::default();
        for (peer, bytes) in saved {
            let account = Account::decode(&signer, peer, &bytes);
            if account.damaged {
                let kept_checkpoint = account.exchange.has_checkpoint();
                tracing::warn!(%peer, kept_checkpoint, "{DAMAGED}");
                counters.damaged_accounts += 1;
            }
            accounts.insert(account);
        }
        let convicts = accounts.iter().filter(|it| it.state.check.failed_audit());
        Self {
            signer,
            convicts: convicts.map(|it| it.peer).collect(),
            accounts,
            gift: Gift::new(&config),
            newcomers: Newcomers::new(&config),
            allowances: Allowances::new(&config, now),
            treatment: Treatment::default(),
            actions: VecDeque::new(),
            saving: VecDeque::new(),
            saves_done: 0,
            signed: Set::default(),
            strict: false,
            started: now,
            connected: 0,
            ticked: now,
            next_telling: now,
            counters,
            config,
        }
    }

    /// Reports whose stores the network has.
    pub fn set_stakes(&mut self, stakes: Arc<Stakes>) {
        let stores = stakes.stores();
        self.allowances.set_stakes(stakes);
        self.strict = stores > SMALL_NETWORK;
        self.newcomers.set_scale(stores as f64 / SMALL_NETWORK as f64);
    }

    /// The checkpoint to show `peer` when it connects.
    pub fn last_checkpoint(&self, peer: &NodeId) -> Option<Checkpoint> {
        self.accounts[self.accounts.find(peer)?].exchange.durable()
    }

    /// Those to show beside it: checkpoints that both have signed, and that it does not cover.
    pub fn forks(&self, peer: &NodeId) -> impl Iterator<Item = Checkpoint> {
        self.accounts.find(peer).into_iter().flat_map(|id| self.accounts[id].exchange.forks(false))
    }

    /// Opens the account of a peer that has connected and shown `theirs`.
    pub fn open(
        &mut self,
        now: Instant,
        peer: NodeId,
        admission: Admission,
        theirs: Option<Checkpoint>,
    ) -> Result<AccountId, OpenError> {
        self.open_with_forks(now, peer, admission, theirs, &[])
    }

    /// The same, if either side has shown [forks](Self::forks). Both must give those of both.
    pub fn open_with_forks(
        &mut self,
        now: Instant,
        peer: NodeId,
        admission: Admission,
        theirs: Option<Checkpoint>,
        forks: &[Checkpoint],
    ) -> Result<AccountId, OpenError> {
        let Signer { id: own, network, .. } = self.signer;
        let known = self.accounts.find(&peer);
        if peer == own {
            return Err(OpenError::Ourselves);
        }
        if known.is_some_and(|id| self.accounts[id].connected) {
            return Err(OpenError::AlreadyOpen);
        }
        let held = self.last_checkpoint(&peer);
        let mut shown = theirs.iter().chain(forks);
        if shown.any(|it| Some(*it) != held && !it.verify(network, own, peer)) {
            return Err(OpenError::BadCheckpoint);
        }
        let id = known.unwrap_or_else(|| self.accounts.insert(Account::new(own, peer)));
        let account = &mut self.accounts[id];
        (account.admission, account.connected, account.since) = (admission, true, now);
        (account.damaged, account.listens_only) = (false, false);
        (account.told, account.heard) = ((0, Leftover::ALL), (0, Leftover::ALL));
        self.connected += 1;
        // A founding link stays exempt, or each outage would end in a storm of introductions.
        let founding = now - self.started <= FOUNDING || account.probation == Probation::None;
        let exempt =
            founding || self.strict || account.is_stranger() || account.has_signed_and_served();
        account.probation = if exempt { Probation::None } else { Probation::Pending };
        if account.is_stranger() {
            // Its first probe is the caller's to send, once the link can carry work.
            account.state.check.on_probe(now, true, self.strict);
            if known.is_none() {
                self.newcomers.welcome(now);
            }
        }
        self.resume_signing(now, id, theirs, forks);
        self.review(now, id);
        Ok(id)
    }

    /// Says which `machine` a stranger has connected from, since new keys there are no new strangers.
    pub fn locate(&mut self, id: AccountId, machine: u128) {
        self.accounts[id].machine = machine;
    }

    /// The link can carry work. A member on probation is asked at once to sign and to serve, so
    /// that an honest one has done both before it needs much.
    pub fn introduce(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        if account.probation != Probation::Pending || account.listens_only {
            return;
        }
        account.probation = Probation::Until(now + FIRST_WORK);
        if !account.state.check.served && account.state.check.wants_probe(now, true) {
            self.probe(now, id);
        }
        if !self.accounts[id].exchange.has_checkpoint() {
            self.demand_checkpoint(now, id);
        }
    }

    /// The link is down. What is reserved is released, and what is unsigned goes stale.
    pub fn close(&mut self, now: Instant, id: AccountId) {
        self.release(now, id, self.accounts[id].state.book.reserved, 0);
        self.actions.retain(|action| action.account() != Some(id));
        let account = &mut self.accounts[id];
        (account.connected, account.since) = (false, now);
        self.connected -= 1;
        account.exchange.on_close();
        account.state.check.on_close();
        let book = &account.state.book;
        let unsaved = !book.settled() || book.wasted > 0;
        account.state.book.on_close();
        if unsaved {
            self.save_standing(id);
        }
        if let Some(surplus) = self.accounts.surplus(id) {
            let forgotten = self.accounts.remove(surplus);
            if forgotten.on_disk {
                self.write(forgotten.peer, None);
            }
        }
    }

    /// Forgets a closed account if it says nothing, as most do after a visit.
    pub fn forget_if_blank(&mut self, peer: &NodeId) {
        if let Some(id) = self.accounts.find(peer).filter(|&id| self.accounts[id].is_blank()) {
            self.accounts.remove(id);
        }
    }

    pub fn observe(&mut self, now: Instant, account: AccountId, evidence: Evidence) {
        if evidence == Evidence::AuditFailed {
            self.convicts.insert(self.accounts[account].peer);
        }
        let (is_excused, peer) = (self.may_be_excused(account), self.accounts[account].peer);
        let check = &mut self.accounts[account].state.check;
        let evidence =
            if evidence == Evidence::Delayed && !is_excused { Evidence::Dropped } else { evidence };
        if evidence != Evidence::Served {
            tracing::debug!(%peer, ?evidence, "evidence of a neighbour");
        }
        let before = (check.served, check.round_ends());
        check.observe(now, evidence);
        let (after, on_trial) = ((check.served, check.round_ends()), check.is_on_trial());
        self.accounts[account].suspect |= self.strict && on_trial;
        if evidence != Evidence::Served || before != after {
            self.review(now, account);
        }
    }

    fn may_be_excused(&self, account: AccountId) -> bool {
        let account = &self.accounts[account];
        !account.is_stranger()
            && account.state.check.unrequited() < self.config.opening_limit / EXCUSED
    }

    pub fn standing(&self, account: AccountId) -> Standing {
        self.accounts[account].standing()
    }

    /// False while the peer fails the ratio check or an audit, has forged, or will not sign.
    pub fn trusted(&self, account: AccountId) -> bool {
        self.accounts[account].trusted()
    }

    /// Whether the peer has done what slowness and loss do not explain.
    pub fn blamed(&self, account: AccountId) -> bool {
        self.accounts[account].blamed()
    }

    /// Whether the peer is halfway to failing the ratio check, for what may be no fault of its own.
    pub fn is_slipping(&self, account: AccountId) -> bool {
        self.accounts[account].state.check.is_slipping()
    }

    /// Whether the peer has ever done anything for us.
    pub fn has_served(&self, account: AccountId) -> bool {
        self.accounts[account].state.check.served
    }

    /// Whether the peer has passed the ratio check, and is still trusted.
    pub fn proven(&self, account: AccountId) -> bool {
        self.trusted(account) && self.accounts[account].state.check.proven()
    }

    /// Whether the network has so many stores that a node has far more links than work for them.
    pub fn is_large(&self) -> bool {
        self.strict
    }

    /// Whether a probe of the peer should give evidence against it if it fails, which takes a publish
    /// and then another by a second way. In a large network that is only for a peer that has left
    /// a lighter probe undone, and is not already held for it.
    pub fn needs_evidence(&self, account: AccountId) -> bool {
        let Account { suspect, state: State { check, deferred_total, .. }, .. } =
            &self.accounts[account];
        let held = *suspect && !(check.served || check.failing());
        !self.strict || if held { *deferred_total >= PRESSING } else { check.is_doubted() }
    }

    /// Whether it is a new member that is held until it has served.
    pub fn is_on_probation(&self, account: AccountId) -> bool {
        self.accounts[account].probation != Probation::None && !self.has_served(account)
    }

    pub fn is_held(&self, now: Instant, account: AccountId) -> bool {
        let account = &self.accounts[account];
        account.is_held(account.hold(now), &self.config)
    }

    /// Our estimate, from 0 to 1, of how much of our credit with the peer is left.
    pub fn headroom(&self, account: AccountId) -> f32 {
        self.accounts[account].headroom(&self.config)
    }

    /// Whether the account is on its way to disk, which a signature may be waiting for.
    pub fn is_saving(&self, account: AccountId) -> bool {
        self.accounts[account].saving.is_some()
    }

    /// The units that are reserved for the peer's unfinished work.
    pub fn reserved(&self, account: AccountId) -> u64 {
        self.accounts[account].state.book.reserved
    }

    pub fn our_debt(&self, account: AccountId) -> Debt {
        self.accounts[account].our_debt(&self.config)
    }

    /// Call about twice a second. It touches only the accounts that have something due.
    pub fn tick(&mut self, now: Instant) {
        self.ticked = now;
        self.allowances.tick(now);
        self.tell_guests(now);
        let due = self.accounts.due(now);
        for &id in &due {
            let account = &mut self.accounts[id];
            account.state.check.judge(now);
            account.fade(now);
            account.update_limits(&self.config);
        }
        let claims: Vec<_> = due.iter().filter_map(|&id| self.accounts[id].claim(id)).collect();
        for (id, units) in self.gift.share(now, &claims) {
            self.accounts[id].give(units);
        }
        for id in due {
            if self.accounts[id].checkpoint_due <= now {
                self.on_checkpoint_due(now, id);
            }
            if self.accounts[id].follow_up(self.strict) <= now {
                self.probe(now, id);
            }
            self.advance_exchange(now, id);
            self.review(now, id);
        }
    }

    /// The oldest `count` of the [`Action::Save`]s not yet confirmed are on disk.
    pub fn saved(&mut self, count: usize) {
        for _ in 0..count {
            let Some(peer) = self.saving.pop_front() else { return };
            self.saves_done += 1;
            let Some(id) = self.accounts.find(&peer) else { continue };
            if self.accounts[id].saving.take_if(|number| *number == self.saves_done).is_some() {
                self.on_synced(id);
            }
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Every peer that is connected or remembered, by id.
    pub fn reports(&self) -> Vec<PeerReport> {
        let report = |account: &Account| {
            let (operator, _) = self.allowances.standing(self.ticked, account.lineage());
            PeerReport::new(&self.signer, self.ticked, account, operator)
        };
        let mut reports: Vec<_> = self.accounts.iter().map(report).collect();
        reports.sort_by_key(|report| report.id);
        reports
    }

    /// For the same peers. It costs a small part of what their reports do.
    pub fn work(&self) -> Vec<(NodeId, crate::Work)> {
        self.accounts.iter().map(|it| (it.peer, crate::Work::of(it))).collect()
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Follows up any change to a connected account: gives what it can be given at once, updates
    /// its limits, announces its standing and sets its timer.
    fn review(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        account.update_limits(&self.config);
        if let Some(claim) = account.claim(id) {
            account.give(self.gift.advance(now, &claim));
            account.update_limits(&self.config);
        }
        self.schedule_checkpoint(now, id);
        let account = &mut self.accounts[id];
        let busy = account.needs_fading() || self.config.gift > 0 && account.claim(id).is_some();
        let check = &account.state.check;
        let timer =
            account.checkpoint_due.min(check.round_ends()).min(account.follow_up(self.strict));
        let current = (account.standing().rank(), (account.trusted(), account.blamed()));
        let announced = std::mem::replace(&mut account.announced, current);
        self.accounts.wake_by(id, if busy { now } else { timer });
        if announced != current {
            self.actions.push_back(Action::Changed { account: id });
        }
        if announced.1 != current.1 {
            self.save_standing(id);
        }
    }

    fn probe(&mut self, now: Instant, id: AccountId) {
        let account = &mut self.accounts[id];
        account.state.check.on_probe(now, account.is_stranger(), self.strict);
        let follow_up = account.follow_up(self.strict);
        self.accounts.wake_by(id, follow_up);
        self.counters.probes += 1;
        self.actions.push_back(Action::Probe { account: id });
    }

    /// Saves the account so that a restart clears nothing. A stranger that has no checkpoint is not
    /// worth the write, since a new identity would clear as much.
    fn save_standing(&mut self, id: AccountId) {
        if self.accounts[id].on_disk || !self.accounts[id].is_stranger() {
            self.save(id);
        }
    }

    fn save(&mut self, id: AccountId) {
        let account = &self.accounts[id];
        let number = self.write(account.peer, Some(account.encode()));
        let account = &mut self.accounts[id];
        (account.saving, account.on_disk) = (Some(number), true);
    }

    /// Returns the save's number.
    fn write(&mut self, peer: NodeId, value: Option<Vec<u8>>) -> u64 {
        self.actions.push_back(Action::Save { peer, value });
        self.saving.push_back(peer);
        self.saves_done + self.saving.len() as u64
    }
}
