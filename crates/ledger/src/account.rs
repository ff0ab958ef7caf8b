//! Everything that we know of one peer.

use base::{Instant, Lineage, NodeId, OperatorId, codec};
use serde::{Deserialize, Serialize};

use crate::book::Book;
use crate::check::Check;
use crate::dunning::Dunning;
use crate::exchange::{Exchange, Signer, Unanswered};
use crate::gift::Claim;
use crate::limits::{Limits, Recent};
use crate::report::Incident;
use crate::terms::Probation;
use crate::{AccountId, Admission, Checkpoint, Config, Debt, Leftover, Limited, Payer};
use crate::{Standing, Tally};

const FORMAT: u8 = 1;
/// That of an account with forks, which come before its state.
const FORKED: u8 = 2;
/// One part in this many of the soft limit is never forgiven. A peer that gives more than it takes
/// thus stays in credit, and a quiet link needs no gift.
const KEPT_DEBT: u64 = 16;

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

pub(crate) struct Account {
    pub peer: NodeId,
    pub admission: Admission,
    /// The head of a member's family, and its introduction, once it has connected.
    pub family: Option<OperatorId>,
    pub name: Option<Box<str>>,
    pub monthly_traffic: u64,
    /// The last [`Note::Leftover`](crate::Note::Leftover) that we have sent it, and had from it.
    pub told: (u32, Leftover),
    pub heard: (u32, Leftover),
    /// How it last refused us for taking too much, and when.
    pub refused_us: Option<(Limited, Instant)>,
    /// Where a stranger has connected from.
    pub machine: u128,
    pub connected: bool,
    /// A member that is new to us, and gets its opening limit only once it has signed and served.
    pub probation: Probation,
    /// It failed the first work asked of it, and waits until it has done some.
    pub suspect: bool,
    /// The link is a shortcut, which only brings it live messages.
    pub listens_only: bool,
    /// What it last asked for without paying was for others.
    pub asked_for_others: bool,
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
    /// Its saved record could not be read, and the peer has not been met since.
    pub damaged: bool,
    /// The rank last announced, with whether it was trusted and blamed.
    pub announced: (u8, (bool, bool)),
    pub incident: Option<Box<Incident>>,
}

impl Account {
    pub fn new(own: NodeId, peer: NodeId) -> Self {
        Self {
            peer,
            admission: Admission::Stranger,
            family: None,
            name: None,
            monthly_traffic: 0,
            told: (0, Leftover::ALL),
            heard: (0, Leftover::ALL),
            refused_us: None,
            machine: 0,
            connected: false,
            probation: Probation::Pending,
            suspect: false,
            listens_only: false,
            asked_for_others: false,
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
            damaged: false,
            announced: (Standing::Newcomer.rank(), (true, false)),
            incident: None,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let forks = Vec::from_iter(self.exchange.forks(true));
        let head = |format| (format, self.admission, self.exchange.newest());
        let mut bytes = match forks.is_empty() {
            true => codec::encode(&(head(FORMAT), &self.state)),
            false => codec::encode(&(head(FORKED), forks, &self.state)),
        };
        self.exchange.unanswered().inspect(|it| codec::encode_into(it, &mut bytes));
        bytes
    }

    /// Of a record that cannot be read whole it keeps the checkpoint, if both signatures hold.
    pub fn decode(signer: &Signer, peer: NodeId, bytes: &[u8]) -> Self {
        let mut account = Self { on_disk: true, ..Self::new(signer.id, peer) };
        let head = codec::decode_prefix::<(u8, Admission, Option<Checkpoint>)>(bytes).ok();
        let rest = head.and_then(|it| decode_rest(it.0.0, it.1));
        account.damaged = rest.is_none();
        let (forks, unanswered);
        (forks, account.state, unanswered) = rest.unwrap_or_default();
        account.state.book.on_close();
        let Some(((_, admission, checkpoint), _)) = head else { return account };
        let checkpoint =
            checkpoint.filter(|it| !account.damaged || it.verify(signer.network, signer.id, peer));
        (account.admission, account.exchange) =
            (admission, Exchange::new(signer.id, peer, checkpoint));
        unanswered.into_iter().for_each(|it| account.exchange.restore(it));
        let open = forks.into_iter().filter(|fork| !checkpoint.is_some_and(|it| it.covers(fork)));
        open.for_each(|it| account.exchange.add_fork(it, true));
        if let Some(checkpoint) = checkpoint.filter(|_| account.damaged) {
            let (ours, theirs) = account.exchange.sides(&checkpoint);
            account.state.book.on_checkpoint(Instant::default(), ours, theirs);
        }
        account
    }

    pub fn is_stranger(&self) -> bool {
        self.admission == Admission::Stranger
    }

    /// When to probe it, whether or not it asks for work.
    pub fn follow_up(&self, large: bool) -> Instant {
        self.state.check.follow_up(large && !self.is_stranger())
    }

    pub fn lineage(&self) -> Lineage {
        match self.admission {
            Admission::Member { operator } => {
                Lineage { operator, family: self.family.unwrap_or(operator) }
            }
            Admission::Stranger => Payer::STRANGERS,
        }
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
            served: check.served || self.listens_only,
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
        (1.0 + self.state.book.net() as f32 / self.our_limit(config) as f32).clamp(0.0, 1.0)
    }

    pub fn our_debt(&self, config: &Config) -> Debt {
        let book = &self.state.book;
        match () {
            () if book.ours.owed.total() == 0 => Debt::Never,
            () if -book.signed_balance() > (self.our_limit(config) / 2) as i64 => Debt::Deep,
            () => Debt::Slight,
        }
    }

    fn our_limit(&self, config: &Config) -> u64 {
        (config.opening_limit / 2).saturating_add(self.state.settled_by_us.growth())
    }
}

/// What follows a record's checkpoint.
fn decode_rest(format: u8, bytes: &[u8]) -> Option<(Vec<Checkpoint>, State, Option<Unanswered>)> {
    let (forks, bytes) = match format {
        FORMAT => (Vec::new(), bytes),
        FORKED => codec::decode_prefix(bytes).ok()?,
        _ => return None,
    };
    match codec::decode_prefix(bytes).ok()? {
        (state, []) => Some((forks, state, None)),
        (state, rest) => Some((forks, state, Some(codec::decode(rest).ok()?))),
    }
}
