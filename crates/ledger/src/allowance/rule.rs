//! The rule: **an operator may use a multiple of what is still free**, and the multiple follows its
//! share of the stores.
//!
//! Switches share their buffers in this way (Choudhury and Hahne's dynamic thresholds). Limits are
//! wide while there is room, fall towards each one's own share as it runs out, and never let it.

use serde::{Deserialize, Serialize};

/// An operator may use this many times its share of what is free. If all do, 94% is used.
const EARNED: f64 = 16.0;
/// Up to this many times its share of a budget is in proportion, since each message has three copies.
const IN_PROPORTION: f64 = base::COPIES as f64;
/// What a family's stores add to the limit of all its guests together.
const GUESTS_EARN: f64 = EARNED / 4.0;
/// Without stores, they are given one part in this many of a gift.
const GUESTS_GIFT: u64 = 4;
/// One guest may have this part of what its host's other guests have left, so the next finds some.
const ONE_GUEST: f64 = 0.75;

/// What is metered apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Kind {
    Disk,
    /// History that a keeper sends.
    Answers,
    /// What any node relays or delivers.
    Links,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Disk, Self::Answers, Self::Links];

    pub fn name(self) -> &'static str {
        match self {
            Self::Disk => "disk",
            Self::Answers => "history",
            Self::Links => "relaying",
        }
    }

    /// The part of the budget that may be given away. A disk's is under a quarter by what repair
    /// may add, since repair refuses nothing.
    fn pool(self) -> f64 {
        if self == Self::Disk { 1.0 / 6.0 } else { 1.0 / 4.0 }
    }

    /// The part of the free pool that one operator may have. Every node has a pool, so the part
    /// shrinks with the number of nodes that can be asked. An operator's gifts thus add up to one
    /// store's disk, and to about half of one node's traffic. That is just under twenty mean nodes' use.
    fn gift(self, stores: f64) -> f64 {
        match self {
            Self::Disk => (6.0 / stores).min(1.0 / 6.0),
            Self::Answers => (1.0 / stores).min(1.0 / 24.0),
            Self::Links => (0.94 / stores.sqrt()).min(1.0 / 24.0),
        }
    }

    /// A link carries the work of a whole cell's stores.
    fn breadth(self, stores: f64) -> f64 {
        if self == Self::Links { stores.sqrt() } else { 1.0 }
    }
}

/// One budget as it stands, for one kind of use.
#[derive(Clone, Copy)]
pub(super) struct Room {
    kind: Kind,
    capacity: f64,
    free: f64,
    pool_free: f64,
    gift: f64,
    breadth: f64,
}

impl Room {
    /// `given` is the part of `used` that was a gift.
    pub fn new(kind: Kind, stores: usize, capacity: u64, used: u64, given: u64) -> Self {
        let (stores, free) = (stores.max(1) as f64, capacity.saturating_sub(used) as f64);
        let pool_free = (kind.pool() * capacity as f64 - given as f64).clamp(0.0, free);
        let (gift, breadth) = (kind.gift(stores), kind.breadth(stores));
        Self { kind, capacity: capacity as f64, free, pool_free, gift, breadth }
    }

    /// What an operator has earned with this `share` of the stores.
    pub fn earned(&self, share: f64) -> u64 {
        (EARNED * share * self.breadth * self.free) as u64
    }

    /// What any operator is given on top.
    pub fn gift(&self) -> u64 {
        (self.gift * self.pool_free) as u64
    }

    /// What a neighbour is given for work that it passes on for nobody known. Answers include
    /// the streams of a shortcut.
    pub fn gift_in_passing(&self) -> u64 {
        self.gift() / if self.kind == Kind::Answers { 2 } else { 4 }
    }

    /// What one of a host's guests is given, once so much has gone `to_others`.
    pub fn gift_to_a_guest(&self, family_share: f64, to_others: u64) -> u64 {
        let left = self.gift_to_guests(family_share).saturating_sub(to_others);
        self.gift().min((ONE_GUEST * left as f64) as u64)
    }

    /// What all the operators that one has invited are given together.
    fn gift_to_guests(&self, family_share: f64) -> u64 {
        self.gift() / GUESTS_GIFT + (GUESTS_EARN * family_share * self.breadth * self.free) as u64
    }

    /// Whether an operator that is refused at `used` has met a shortage, and not its own excess.
    pub fn is_short_for(&self, share: f64, used: u64) -> bool {
        let modest = (IN_PROPORTION * share * self.breadth + self.gift * self.kind.pool() / 2.0)
            * self.capacity;
        let short = self.free * EARNED <= self.capacity * (IN_PROPORTION + 1.0);
        self.free == 0.0 || short && used as f64 <= modest
    }

    pub fn free(&self) -> u64 {
        self.free as u64
    }

    /// The most of a disk that one operator may fill in a tenth of the retention.
    pub fn disk_pace(&self, share: f64) -> u64 {
        (share.max(0.5) * self.capacity) as u64
    }

    /// Where the use of an operator that takes all it can would come to rest. A guest has a
    /// `family_share`, and only the part of its gift that is `left`.
    pub fn reach(&self, share: f64, family_share: Option<f64>, left: f64) -> u64 {
        let part = |multiple: f64| multiple / (1.0 + multiple);
        let to_guests = family_share.map_or(f64::INFINITY, |share| {
            part(ONE_GUEST * self.gift / GUESTS_GIFT as f64) * self.pool_free
                + part(ONE_GUEST * GUESTS_EARN * share * self.breadth) * self.free
        });
        let given = left * to_guests.min(part(self.gift) * self.pool_free);
        (part(EARNED * share * self.breadth) * self.free + given) as u64
    }
}
