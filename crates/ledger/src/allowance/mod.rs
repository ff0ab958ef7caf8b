//! Allowances: how much of this node's disk and traffic each operator may use.
//!
//! An account sees one link, on which a busy giver and a taker look the same. So work is also
//! metered in bytes against the operator that it started from, whichever link it came by.

mod focus;
mod leftover;
mod meter;
mod report;
mod rule;
mod timeline;
mod unpaid;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Lineage, Map, Now, OperatorId, Refusal, Stakes, Stamp, codec};
use serde::{Deserialize, Serialize};

use self::focus::Focus;
pub use self::leftover::Leftover;
use self::meter::{Meter, Slot};
pub use self::report::{Allowance, Budgets, Limited, OperatorReport, Operators, Spent, Use};
use self::rule::{Kind, Room};
use self::timeline::Timeline;
pub(crate) use self::unpaid::Asker;
use self::unpaid::Purses;
pub use self::unpaid::Unpaid;
use crate::Config;

/// A month's traffic is given out in fifths, so that no few days can spend it.
const WINDOWS_A_MONTH: u64 = 5;
/// An operator at its limit is throttled for this long, to one request in each gap, and then cut off.
pub(crate) const NOTICE: Duration = Duration::from_secs(8);
const NOTICE_GAP: Duration = Duration::from_millis(250);
/// It may pass its limit by one part in this many meanwhile, and is served again as far below it.
const SLACK: u64 = 16;
/// A crash forgets less than one part in this many of a limit.
const UNSAVED: u64 = 16;
/// Up to one part in this many of the traffic may have been charged, and still wait to be sent.
const QUEUED: u64 = 1024;
/// A full table forgets the quarter that has used least.
const MAX_METERS: usize = 1 << 16;
const SWEEP: Duration = Duration::from_secs(3600);

/// Whom work is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Payer {
    /// The operator that it started from.
    Operator(Lineage),
    /// Nobody known, so the neighbour that passes it on answers for it, apart from its own use.
    Through(Lineage),
}

impl Payer {
    /// All strangers count as one operator.
    pub const STRANGERS: Lineage =
        Lineage { operator: OperatorId([0; 32]), family: OperatorId([0; 32]) };

    fn holder(self) -> Holder {
        match self {
            Self::Operator(it) => Holder::Operator(it.operator),
            Self::Through(it) => Holder::Through(it.family),
        }
    }

    /// The head of its family, if that is another operator.
    fn host(self) -> Option<OperatorId> {
        match self {
            Self::Operator(it) if it.operator != it.family => Some(it.family),
            _ => None,
        }
    }
}

/// Bytes of work, by what they use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub disk: u64,
    /// History sent as a keeper.
    pub answers: u64,
    /// Whatever is relayed or delivered.
    pub links: u64,
}

impl Usage {
    fn parts(self) -> impl Iterator<Item = (Kind, u64)> {
        Kind::ALL.into_iter().zip([self.disk, self.answers, self.links]).filter(|it| it.1 > 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Holder {
    Operator(OperatorId),
    Through(OperatorId),
    /// The gifts to all whom this operator has invited.
    Guests(OperatorId),
    /// All gifts, and all traffic for work.
    Pool,
    Node,
    /// The rest of the traffic, which others can cause at will. So it closes no budget.
    Upkeep,
}

/// The two kinds of traffic share a budget.
fn budget_of(kind: Kind) -> Kind {
    if kind == Kind::Disk { Kind::Disk } else { Kind::Links }
}

/// A holder that has reached its limit.
#[derive(Clone, Copy)]
struct Notice {
    payer: Payer,
    since: Instant,
    /// When a request may next pass, while it is throttled.
    next: Instant,
    refused: u64,
    /// What the latest of those asked for.
    bytes: u64,
}

/// A meter to write, or with `None` to delete. Nothing waits for it.
pub type MeterSave = (Vec<u8>, Option<Vec<u8>>);

pub struct Allowances {
    enforced: bool,
    stakes: Arc<Stakes>,
    /// The owner of each listed store that has failed this node's audits.
    discredited: Vec<Lineage>,
    traffic: u64,
    traffic_window: Duration,
    retention: Duration,
    /// The store's size and its use, with what has been charged since it last said.
    disk: (u64, u64),
    /// Traffic that was charged, and that the transport has yet to report.
    unreported: u64,
    /// Traffic that was charged, and whose second copies would be work too.
    uncopied: u64,
    unpaid: Purses,
    timeline: Timeline,
    swept: Instant,
    meters: Map<(Holder, Kind), Meter>,
    notices: Map<(Holder, Kind), Notice>,
    focus: Focus,
    saves: VecDeque<MeterSave>,
}

impl Allowances {
    pub fn new(config: &Config, now: Instant) -> Self {
        Self {
            enforced: config.allowances,
            stakes: Arc::default(),
            discredited: Vec::new(),
            traffic: config.monthly_traffic.0 / WINDOWS_A_MONTH,
            traffic_window: config.month / WINDOWS_A_MONTH as u32,
            retention: config.month,
            disk: (0, 0),
            unreported: 0,
            uncopied: 0,
            unpaid: Purses::default(),
            timeline: Timeline::resume(Now { instant: now, wall: Stamp(0) }, None, None),
            swept: now,
            meters: Map::default(),
            notices: Map::default(),
            focus: Focus::default(),
            saves: VecDeque::new(),
        }
    }

    /// Goes on from the `saved` meters.
    pub fn resume(&mut self, now: Now, saved: Vec<(Vec<u8>, Vec<u8>)>) {
        let (mut lead, mut newest) = (None, None);
        for (key, value) in saved {
            if key == timeline::KEY {
                lead = Some(value);
                continue;
            }
            let Some((key, meter)) = codec::decode(&key).ok().zip(Meter::decode(&value)) else {
                tracing::warn!("a saved meter is damaged, so some use of this node is forgotten");
                self.saves.push_back((key, None));
                continue;
            };
            newest = newest.max(Some(meter.newest()));
            self.meters.insert(key, meter);
        }
        self.timeline = Timeline::resume(now, lead.as_deref(), newest);
    }

    /// Call about twice a second. `theirs` is the time by the middle neighbour's clock.
    pub fn on_clock(&mut self, now: Now, theirs: impl Fn() -> Option<Stamp>) {
        let lead = self.timeline.compare(now, theirs);
        self.saves.extend(lead.map(|it| (timeline::KEY.into(), Some(it))));
    }

    /// Saves every meter that has grown, as the node stops.
    pub fn save_all(&mut self, now: Instant) {
        let grown = self.meters.iter().filter(|it| it.1.unsaved > 0).map(|it| *it.0);
        for key in grown.collect::<Vec<_>>() {
            self.update(now, key, 0, 0);
        }
    }

    /// Counts what this node's own users have stored here. It is shown, and limits nobody.
    pub fn on_own_write(&mut self, now: Instant, bytes: u64) {
        self.add(now, Holder::Node, Kind::Disk, bytes, self.disk.0 / SLACK);
    }

    pub fn set_stakes(&mut self, stakes: Arc<Stakes>) {
        self.stakes = stakes;
    }

    /// Stores of these owners, one for each time that it is named, earn nothing here.
    pub fn set_discredited(&mut self, owners: Vec<Lineage>) {
        self.discredited = owners;
    }

    pub fn set_disk(&mut self, capacity: u64, used: u64) {
        self.disk = (capacity, used);
    }

    pub fn set_retention(&mut self, retention: Duration) {
        self.retention = retention;
    }

    /// The transport has sent `bytes` more. What nobody was charged for is upkeep.
    pub fn on_sent(&mut self, now: Instant, bytes: u64) {
        let uncharged = bytes.saturating_sub(self.unreported);
        self.unreported = self.unreported.saturating_sub(bytes).min(self.traffic / QUEUED);
        self.add(now, Holder::Upkeep, Kind::Links, uncharged, self.traffic / SLACK);
    }

    /// Of the bytes that it reports next, these were second copies. They are spent with their work.
    pub fn on_copied(&mut self, now: Instant, bytes: u64) {
        let (bytes, uncopied) = (bytes.min(self.uncopied), self.uncopied);
        self.spend(now, bytes);
        self.uncopied = uncopied - bytes;
    }

    /// Counts traffic for work. Only that of this node's own users has no payer.
    pub fn spend(&mut self, now: Instant, bytes: u64) {
        self.unreported = self.unreported.saturating_add(bytes);
        self.uncopied = self.uncopied.min(self.traffic / QUEUED).saturating_add(bytes);
        self.add(now, Holder::Node, Kind::Links, bytes, self.traffic / SLACK);
    }

    /// Whether the traffic budget is used up, so that even this node's own users must wait.
    pub fn is_spent(&self, now: Instant) -> bool {
        self.used(now, Holder::Node, Kind::Links) >= self.traffic
    }

    /// Whether `payer` may have work that is expected to need `usage`.
    pub fn check(&mut self, now: Instant, payer: Payer, usage: Usage) -> Result<(), Refusal> {
        usage.parts().try_for_each(|(kind, bytes)| self.check_one(now, payer, kind, bytes))
    }

    /// The allowance that `usage` has run into: the one for which `payer` is on notice.
    pub(crate) fn tightest(&self, now: Instant, payer: Payer, usage: Usage) -> (&'static str, Use) {
        let kinds = usage.parts().map(|(kind, _)| kind);
        let kind = kinds.min_by_key(|&it| !self.notices.contains_key(&(payer.holder(), it)));
        let kind = kind.expect("nothing is refused for no use");
        let limit = self.limit(now, payer, kind, &self.room(now, kind));
        (kind.name(), Use { used: self.used(now, payer.holder(), kind), limit })
    }

    pub fn charge(&mut self, now: Instant, payer: Payer, usage: Usage) {
        for (kind, bytes) in usage.parts() {
            let room = self.room(now, kind);
            let earned = room.earned(self.share(payer, kind));
            let used = self.add(now, payer.holder(), kind, bytes, earned + room.gift());
            let given = bytes.min(used.saturating_sub(earned));
            if let Some(host) = payer.host() {
                self.add(now, Holder::Guests(host), kind, given, room.gift());
            }
            self.add(now, Holder::Pool, budget_of(kind), given, self.capacity(kind) / SLACK);
            if kind == Kind::Disk {
                self.disk.1 = self.disk.1.saturating_add(bytes);
            } else {
                self.spend(now, bytes);
            }
        }
    }

    pub fn tick(&mut self, now: Instant) {
        if now - self.swept >= SWEEP {
            self.swept = now;
            self.forget(now, 0);
        }
    }

    pub fn poll_save(&mut self) -> Option<MeterSave> {
        self.saves.pop_front()
    }

    fn check_one(
        &mut self,
        now: Instant,
        payer: Payer,
        kind: Kind,
        bytes: u64,
    ) -> Result<(), Refusal> {
        let shortage = match kind {
            Kind::Disk => Refusal::Full,
            Kind::Answers => Refusal::OverBudget,
            Kind::Links => Refusal::RelayBusy,
        };
        // A node with no disk has a better reason to refuse.
        if !self.enforced || self.capacity(kind) == 0 {
            return if kind != Kind::Disk && self.is_spent(now) { Err(shortage) } else { Ok(()) };
        }
        let (key, room) = ((payer.holder(), kind), self.room(now, kind));
        let (share, used) = (self.share(payer, kind), self.used(now, key.0, kind));
        let (limit, after) = (self.limit(now, payer, kind, &room), used.saturating_add(bytes));
        if after <= limit - limit / SLACK && !self.notices.is_empty() {
            self.notices.swap_remove(&key);
        }
        if after <= limit && !self.notices.contains_key(&key) {
            return Ok(());
        }
        if room.is_short_for(share, used) {
            return if after <= limit { Ok(()) } else { Err(shortage) };
        }
        if matches!(payer, Payer::Through(_)) && kind == Kind::Links {
            // The neighbour is no more than the way, and others may take another.
            return Err(shortage);
        }
        // Or each restart would give it the unsaved part again.
        self.update(now, key, 0, 0);
        let new = Notice { payer, since: now, next: now, refused: 0, bytes };
        let notice = self.notices.entry(key).or_insert(new);
        let throttled = now - notice.since < NOTICE;
        if throttled && now >= notice.next && after <= limit + limit / SLACK {
            notice.next = now + NOTICE_GAP;
            return Ok(());
        }
        (notice.refused, notice.bytes) = (notice.refused + 1, bytes);
        Err(if throttled { Refusal::NearAllowance } else { Refusal::OverAllowance })
    }

    fn limit(&self, now: Instant, payer: Payer, kind: Kind, room: &Room) -> u64 {
        let (share, slot) = (self.share(payer, kind), self.slot(now, kind));
        let (earned, meter) = (room.earned(share), self.meters.get(&(payer.holder(), kind)));
        let used = meter.map_or(0, |meter| meter.used(slot));
        let gift = match (payer, payer.host()) {
            (Payer::Through(_), _) => room.gift_in_passing(),
            (_, None) => room.gift(),
            (_, Some(host)) => {
                let to_others = self.given_to_other_guests(now, payer, kind, room);
                room.gift_to_a_guest(self.share_of_family(host), to_others)
            }
        };
        let earlier = used - meter.map_or(0, |meter| meter.used_lately(slot));
        let paced = if kind == Kind::Disk { earlier + room.disk_pace(share) } else { u64::MAX };
        earned.saturating_add(gift).min(paced)
    }

    fn given_to_other_guests(&self, now: Instant, payer: Payer, kind: Kind, room: &Room) -> u64 {
        let earned = room.earned(self.share(payer, kind));
        let given = self.used(now, payer.holder(), kind).saturating_sub(earned);
        let to_all = payer.host().map_or(0, |host| self.used(now, Holder::Guests(host), kind));
        to_all.saturating_sub(given)
    }

    fn share(&self, payer: Payer, kind: Kind) -> f64 {
        match payer {
            Payer::Operator(it) => {
                let failed = self.discredited.iter().filter(|owner| owner.operator == it.operator);
                self.stakes.of_operator(&it.operator).share_without(failed.count())
            }
            Payer::Through(it) if kind != Kind::Disk => self.share_of_family(it.family),
            Payer::Through(_) => 0.0,
        }
    }

    fn share_of_family(&self, head: OperatorId) -> f64 {
        let failed = self.discredited.iter().filter(|owner| owner.family == head);
        self.stakes.of_family(&head).share_without(failed.count())
    }

    fn room(&self, now: Instant, kind: Kind) -> Room {
        let used = match kind {
            Kind::Disk => self.disk.1,
            _ => self.used(now, Holder::Node, Kind::Links),
        };
        let given = self.used(now, Holder::Pool, budget_of(kind));
        Room::new(kind, self.stakes.stores(), self.capacity(kind), used, given)
    }

    fn capacity(&self, kind: Kind) -> u64 {
        if kind == Kind::Disk { self.disk.0 } else { self.traffic }
    }

    fn window(&self, kind: Kind) -> Duration {
        if kind == Kind::Disk { self.retention } else { self.traffic_window }
    }

    fn slot(&self, now: Instant, kind: Kind) -> Slot {
        Slot::new(self.timeline.at(now), self.window(kind))
    }

    fn used(&self, now: Instant, holder: Holder, kind: Kind) -> u64 {
        self.meters.get(&(holder, kind)).map_or(0, |meter| meter.used(self.slot(now, kind)))
    }

    /// Returns the meter's new reading. It is saved whenever it has grown by a part of `scale`.
    fn add(&mut self, now: Instant, holder: Holder, kind: Kind, bytes: u64, scale: u64) -> u64 {
        if bytes == 0 {
            return self.used(now, holder, kind);
        }
        self.update(now, (holder, kind), bytes, scale)
    }

    fn update(&mut self, now: Instant, key: (Holder, Kind), bytes: u64, scale: u64) -> u64 {
        if self.meters.len() >= MAX_METERS {
            let mut all: Vec<_> = self.meters.keys().map(|it| self.used(now, it.0, it.1)).collect();
            self.forget(now, *all.select_nth_unstable(MAX_METERS / 4).1);
        }
        let slot = self.slot(now, key.1);
        let meter = self.meters.entry(key).or_default();
        meter.add(slot, bytes);
        let used = meter.used(slot);
        if meter.unsaved > scale / UNSAVED {
            (meter.unsaved, meter.on_disk) = (0, true);
            self.saves.push_back((codec::encode(&key), Some(meter.encode())));
        }
        used
    }

    /// Drops the meters that read `most` or less.
    fn forget(&mut self, now: Instant, most: u64) {
        let slots = Kind::ALL.map(|kind| self.slot(now, kind));
        for (key, meter) in
            self.meters.extract_if(.., |key, meter| meter.used(slots[key.1 as usize]) <= most)
        {
            self.notices.swap_remove(&key);
            self.saves.extend(meter.on_disk.then(|| (codec::encode(&key), None)));
        }
    }
}
