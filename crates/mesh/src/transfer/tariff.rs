//! What a request costs on one link. Both ends work it out here, so their totals match.

use std::cmp::Reverse;

use arrayvec::ArrayVec;
use base::GROUP;
use ledger::Price;

use crate::wire::frame::{MAX_ANSWER, Question, ShortId, Work};
use crate::wire::proof::SHORT_BODY;

/// About the length of a request without a record.
const REQUEST_BYTES: usize = 128;
/// A listed key, with an arrival.
const KEY_BYTES: u32 = 32;

#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    relays: u8,
    kind: Kind,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Store { bytes: u32, billed: u32 },
    Read { max_bytes: u32, list_bytes: u32, only: Option<ShortId> },
}

impl Tariff {
    pub fn new(work: &Work, relays: u8) -> Self {
        let kind = match work {
            Work::Store(bundle) => {
                Kind::Store { bytes: bundle.bytes() as u32, billed: bundle.billed_bytes() as u32 }
            }
            Work::Read(read) => {
                let list_bytes = match read.question {
                    Question::Scan { limit, .. } => u32::from(limit) * KEY_BYTES,
                    _ => 0,
                };
                // Late messages are listed beside their records.
                let late = matches!(read.question, Question::Scan { late: Some(_), .. });
                let max_bytes =
                    read.max_bytes.min(MAX_ANSWER as u32) + if late { list_bytes } else { 0 };
                Kind::Read { max_bytes, list_bytes, only: read.only }
            }
        };
        Self { relays, kind }
    }

    pub fn relays(&self) -> u8 {
        self.relays
    }

    /// About what the request takes in its link's queue.
    pub fn weight(&self) -> usize {
        match self.kind {
            Kind::Store { bytes, .. } => REQUEST_BYTES + bytes as usize,
            Kind::Read { .. } => REQUEST_BYTES,
        }
    }

    /// The price of one keeper's proof, with an answer of `body` bytes. A record crosses each
    /// relay once, so only the `first` proof of a request pays for that.
    pub fn price(&self, keeper: ShortId, first: bool, body: usize) -> Price {
        let relay = |bytes| Price::relay(bytes, self.relays.into());
        match self.kind {
            Kind::Store { billed, .. } if first => {
                Price::store(billed as usize) + relay(billed as usize)
            }
            Kind::Store { billed, .. } => Price::store(billed as usize),
            Kind::Read { max_bytes, list_bytes, only } => {
                let sends_records = only.is_none_or(|only| only == keeper);
                let bytes = body.min(if sends_records { max_bytes } else { list_bytes } as usize);
                let bytes = if bytes > SHORT_BODY { bytes } else { 0 };
                Price::send(bytes) + relay(bytes)
            }
        }
    }

    /// The most that the proofs of any `need` of `keepers` can cost.
    pub fn ceiling(&self, keepers: impl Iterator<Item = ShortId>, need: u8) -> Price {
        let prices = keepers.enumerate().map(|(n, keeper)| self.price(keeper, n == 0, usize::MAX));
        let mut prices: ArrayVec<_, GROUP> = prices.collect();
        prices.sort_unstable_by_key(|price| Reverse(price.total()));
        prices.into_iter().take(need.into()).fold(Price::default(), |sum, price| sum + price)
    }
}
