//! Everything that we know of one peer, and the standing that follows from it.

use base::{Instant, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::book::Book;
use crate::check::Check;
use crate::dunning::Dunning;
use crate::exchange::Exchange;
use crate::gift::Claim;
use crate::limits::{Limits, Recent};
use crate::report::Incident;
use crate::{AccountId, Admission, Checkpoint, Config, Standing, Tally};

const FORMAT: u8 = 1;
const MAX_GROWTH: u64 = 1 << 40;
/// One part in this many of the soft limit is never forgiven. A peer that gives more than it takes
/// thus stays in credit, and a quiet link needs no gift.
const KEPT_DEBT: u64 = 16;
/// What a peer may have at stake on no evidence at all: a few small requests.
const TOKEN: u64 = 64;
/// A busy link has far more in flight and unsigned than its opening limit before anything can have
/// grown it. So the hard limit also holds what the gift could clear, up to this many opening limits.
const MAX_ADVANCE: u64 = 6;

/// The part of an account that survives a restart.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub book: Book,
    pub check: Check,
    pub dunning: Dunning,
    pub limits: Limits,
    /// Debt lately settled: the peer's with us, and ours with the peer.
    pub settled: Recent,
    pub settled_by_us: Recent,
    /// Gifts in all, whether they forgave debt or cleared losses.
    pub given: u64,
    /// Credit lent from the newcomer pool.
    pub starter: u64,
    pub throttled_total: u64,
    pub refused_total: u64,
    pub deferred_total: u64,
}

/// Links are free to make, so an allowance for each new one could be collected from node after node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Probation {
    None,
    /// It has yet to be asked for a signature and for work.
    Pending,
    /// It was asked, and has until then to serve. After that, a probe that nobody could finish is
    /// not held against it.
    Until(Instant),
}

/// Why a peer that is not to blame gets no more work for now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hold {
    Failing,
    Probation,
    Suspect,
    Late,
}

pub(crate) struct Account {
    pub peer: NodeId,
    pub admission: Admission,
    pub connected: bool,
    /// A member that is new to us, and gets its opening limit only once it has signed and served.
    pub probation: Probation,
    /// It failed the first work asked of it, and waits until it has done some.
    pub suspect: bool,
    pub state: State,
    pub exchange: Exchange,
    /// When it is next served whatever the overload.
    pub next_token: Instant,
    /// When the link last opened or closed.
    pub since: Instant,
    /// When `tick` next has to look at it.
    pub wake: Instant,
    pub checkpoint_due: Instant,
    /// When we last signed, and the units of work in either direction since.
    pub signed_at: Option<Instant>,
    pub traffic: u64,
    /// The number of its save that is on its way to disk.
    pub saving: Option<u64>,
    pub on_disk: bool,
    /// The rank last announced, with whether it was trusted and blamed.
    pub announced: (u8, (bool, bool)),
    pub incident: Option<Box<Incident>>,
}

impl Account {
    pub fn new(own: NodeId, peer: NodeId) -> Self {
        Self {
            peer,
            admission: Admission::Stranger,
            connected: false,
            probation: Probation::Pending,
            suspect: false,
            state: State::default(),
            exchange: Exchange::new(own, peer, None),
            next_token: Instant::default(),
            since: Instant::default(),
            wake: Instant::MAX,
            checkpoint_due: Instant::MAX,
            signed_at: None,
            traffic: 0,
            saving: None,
            on_disk: false,
            announced: (Standing::Newcomer.rank(), (true, false)),
            incident: None,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, self.admission, self.exchange.newest(), &self.state))
    }

    /// `None` if `bytes` are not a record of this format.
    pub fn decode(own: NodeId, peer: NodeId, bytes: &[u8]) -> Option<Self> {
        let (admission, checkpoint, mut state): (_, Option<Checkpoint>, State) =
            codec::decode(bytes.strip_prefix(&[FORMAT])?).ok()?;
        state.book.on_close();
        let exchange = Exchange::new(own, peer, checkpoint);
        Some(Self { admission, state, exchange, on_disk: true, ..Self::new(own, peer) })
    }

    pub fn is_stranger(&self) -> bool {
        self.admission == Admission::Stranger
    }

    /// Whether it is closed, and no different from a new one.
    pub fn is_blank(&self) -> bool {
        let State { book, check, starter, throttled_total, refused_total, .. } = &self.state;
        !self.connected
            && self.trusted()
            && !(self.on_disk || self.exchange.has_checkpoint())
            && check.is_untested()
            && (book.ours, book.net()) == (Tally::default(), 0)
            && starter + throttled_total + refused_total == 0
    }

    /// Whether it has done what slowness and loss do not explain.
    pub fn blamed(&self) -> bool {
        let State { check, dunning, .. } = &self.state;
        check.blamed() || check.failed_audit() || dunning.defaulted(self.exchange.has_checkpoint())
    }

    pub fn trusted(&self) -> bool {
        !(self.blamed() || self.state.check.failing())
    }

    pub fn has_signed_and_served(&self) -> bool {
        self.exchange.has_checkpoint() && self.state.check.served
    }

    pub fn hold(&self, now: Instant) -> Option<Hold> {
        let (State { check, dunning, .. }, signed) = (&self.state, self.exchange.has_checkpoint());
        let unproven = match self.probation {
            Probation::None => false,
            Probation::Until(end) if now >= end && check.is_untested() => !signed,
            _ => !self.has_signed_and_served(),
        };
        match () {
            () if check.failing() => Some(Hold::Failing),
            () if unproven => Some(Hold::Probation),
            () if self.suspect && !check.served => Some(Hold::Suspect),
            () => dunning.is_late(signed).then_some(Hold::Late),
        }
    }

    /// Whether its signed debt, which a gift could have cleared, passes its soft limit.
    fn is_deep_in_debt(&self) -> bool {
        self.state.book.debt() > self.state.limits.soft as i64
    }

    /// Whether it is refused for debt at its limits. If not, it is only waiting for its work to be
    /// finished, signed or written off, or for its first chance to serve.
    pub fn is_liable(&self) -> bool {
        let State { check, limits, .. } = &self.state;
        let had_its_chance = !check.failing() && (check.served || check.only_refused());
        self.blamed() || limits.cut_off || self.is_deep_in_debt() && had_its_chance
    }

    /// The pressure at which a peer that is held gets no more.
    pub fn held_at(&self, config: &Config) -> u64 {
        self.least_limit(config) + self.growth()
    }

    pub fn standing(&self) -> Standing {
        let State { book, check, limits, .. } = &self.state;
        let tested = if self.is_stranger() { check.proven() } else { check.served };
        match () {
            () if limits.cut_off => Standing::CutOff,
            () if book.pressure() > limits.soft && self.is_liable() => Standing::Throttled,
            () if book.net() < 0 => Standing::InCredit,
            () if !self.trusted() => Standing::Indebted,
            () if tested => Standing::Contributor,
            () => Standing::Newcomer,
        }
    }

    /// What recent traffic adds to the soft limit.
    fn growth(&self) -> u64 {
        if self.blamed() { 0 } else { self.state.settled.growth().min(MAX_GROWTH) }
    }

    /// The hard limit of a peer that is blamed, and the least at which one is held.
    fn least_limit(&self, config: &Config) -> u64 {
        if self.has_signed_and_served() { config.base_limit } else { config.base_limit.min(TOKEN) }
    }

    /// Brings the limits up to date, and returns the pressure on them.
    pub fn update_limits(&mut self, config: &Config) -> u64 {
        let least = if self.blamed() { self.least_limit(config) } else { config.base_limit };
        let start = if self.blamed() || self.is_stranger() { least } else { config.opening_limit };
        let (soft, pressure) = (start / 2 + self.growth(), self.state.book.pressure());
        let modest = self.blamed() || self.is_stranger() || self.is_deep_in_debt();
        let advance = if modest { 0 } else { config.most_gift().min(MAX_ADVANCE * start) };
        let notice = (pressure / 4).clamp(least / 2, config.base_limit / 2);
        self.state.limits.set(soft, advance, pressure, notice);
        pressure
    }

    /// How far a stranger's exposure would pass its own earnings and its starter credit, after
    /// `units` more. Negative if it has starter credit to spare.
    pub fn uncovered(&self, units: u64) -> i64 {
        let needed = self.state.book.exposure().saturating_add_unsigned(units);
        needed.saturating_sub_unsigned(self.growth() + self.state.starter)
    }

    /// Its case for a gift, if it has one.
    pub fn claim(&self, account: AccountId) -> Option<Claim> {
        let State { book, check, limits, given, .. } = &self.state;
        let claim = Claim {
            account,
            admission: self.admission,
            served: check.served,
            worked: book.ours.owed.total(),
            given: *given,
            losses: book.losses(),
            debt: book.forgivable(limits.soft / KEPT_DEBT),
        };
        (self.trusted() && claim.due() > 0).then_some(claim)
    }

    pub fn give(&mut self, units: u64) {
        self.state.given = self.state.given.saturating_add(units);
        let forgiven = self.state.book.give(units);
        self.state.settled.add(forgiven);
    }

    /// Limits do not fade below what is unsigned. A peer that crashed on a busy link has to be able
    /// to take work again, since only its signature for that gets the old work written off.
    fn fade_floor(&self) -> u64 {
        self.state.book.unsigned + self.state.book.stale
    }

    pub fn needs_fading(&self) -> bool {
        self.state.settled.needs_fading(self.fade_floor())
            || self.state.settled_by_us.needs_fading(0)
    }

    pub fn fade(&mut self, now: Instant) {
        self.state.settled.fade(now, self.fade_floor());
        self.state.settled_by_us.fade(now, 0);
    }

    /// Our guess at how much of our soft limit with the peer is left, if it has our settings.
    pub fn headroom(&self, config: &Config) -> f32 {
        let limit = (config.opening_limit / 2).saturating_add(self.state.settled_by_us.growth());
        (1.0 + self.state.book.net() as f32 / limit as f32).clamp(0.0, 1.0)
    }
}
