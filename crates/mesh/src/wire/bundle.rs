//! Records for one group of keepers that share a request, and so one lock and proof for each keeper.

use std::ops::Deref;
use std::sync::Arc;

use arrayvec::ArrayVec;
use base::codec::extensible::Rest;
use base::{NodeId, Record, Stamp, codec};
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use super::chapter::Terms;

/// Each record is billed as whole blocks of this size, so sharing a request changes no price.
const BLOCK: usize = 1024;
/// An origin fills a bundle up to this many blocks, unless one record is longer.
const MAX_BLOCKS: usize = 32;

/// One to 32 records of one origin. Cheap to clone.
#[derive(Clone, Debug, Serialize)]
pub struct Bundle {
    records: Arc<[Record]>,
    carrier: Option<Arc<NodeId>>,
    /// The fields after those of release 0.3.0. They begin with [`Later`].
    pub(crate) rest: Rest,
}

#[derive(Default, Serialize, Deserialize)]
struct Later {
    #[serde(default)]
    date: Option<Stamp>,
    #[serde(default)]
    is_untimely: bool,
    #[serde(default)]
    terms: Option<Terms>,
    /// For a retry: whether an even number of tries has failed.
    #[serde(default)]
    is_even_retry: Option<bool>,
}

impl Bundle {
    /// A message that was too late for its chapter, and that `carrier` takes to its topic's home.
    pub fn carried(record: Record, carrier: NodeId) -> Self {
        Self { carrier: Some(carrier.into()), ..record.into() }
    }

    /// The same for one from a stopped store's disk, where it had this `date`.
    pub fn imported(record: Record, carrier: NodeId, date: Stamp) -> Self {
        let mut bundle = Self::carried(record, carrier);
        bundle.change(|it| it.date = Some(date));
        bundle
    }

    /// The time that its expiry is to count from, if that is not the present.
    pub fn date(&self) -> Option<Stamp> {
        self.carrier.as_ref().and_then(|_| self.later().date)
    }

    pub fn mark_untimely(&mut self) {
        self.change(|it| it.is_untimely = true);
    }

    /// Whether it is a retry, whose time is far from its origin's clock by now.
    pub fn is_untimely(&self) -> bool {
        self.later().is_untimely
    }

    /// What its sender says are those of its chapter. A [`Filling`] takes records of only one.
    pub(crate) fn terms(&self) -> Option<Terms> {
        self.later().terms
    }

    pub(crate) fn set_terms(&mut self, terms: Terms) {
        self.change(|it| it.terms = Some(terms));
    }

    /// What its arrivals are to [say](store::retry_of).
    pub(crate) fn retry(&self) -> u8 {
        self.later().is_even_retry.map_or(0, |is_even| 1 + u8::from(is_even))
    }

    pub(crate) fn mark_retry(&mut self, failed: u8) {
        self.change(|it| it.is_even_retry = Some(failed.is_multiple_of(2)));
    }

    fn later(&self) -> Later {
        codec::extensible::decode(self.rest.bytes()).unwrap_or_default()
    }

    fn change(&mut self, change: impl FnOnce(&mut Later)) {
        let mut later = self.later();
        change(&mut later);
        self.rest = codec::decode(&codec::encode(&later)).expect("these fields are short");
    }

    pub fn is_carried(&self) -> bool {
        self.carrier.is_some()
    }

    /// Who makes its locks, and pays for it.
    pub fn sender(&self) -> NodeId {
        self.carrier.as_deref().copied().unwrap_or_else(|| self[0].origin())
    }

    pub fn billed_bytes(&self) -> usize {
        self.iter().map(blocks).sum::<usize>() * BLOCK
    }

    pub fn bytes(&self) -> usize {
        self.iter().map(|record| record.bytes().len()).sum()
    }
}

impl Deref for Bundle {
    type Target = [Record];

    fn deref(&self) -> &[Record] {
        &self.records
    }
}

impl From<Record> for Bundle {
    fn from(record: Record) -> Self {
        Self { records: [record].into(), carrier: None, rest: Rest::default() }
    }
}

impl<'de> Deserialize<'de> for Bundle {
    /// The records share one allocation.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields<'a> {
            #[serde(borrow)]
            parts: ArrayVec<&'a [u8], MAX_BLOCKS>,
            carrier: Option<NodeId>,
            #[serde(default)]
            rest: Rest,
        }
        let Fields { parts, carrier, rest } = Fields::deserialize(deserializer)?;
        let mut all = Bytes::from(parts.concat());
        let records = parts.iter().map(|part| Record::parse(all.split_to(part.len())));
        let mut records: ArrayVec<_, MAX_BLOCKS> =
            records.collect::<Result<_, _>>().map_err(D::Error::custom)?;
        let origin = records.first().ok_or_else(|| D::Error::custom("a bundle is empty"))?.origin();
        if records.iter().any(|record| record.origin() != origin) {
            return Err(D::Error::custom("a bundle has several origins"));
        }
        Ok(Self { records: records.drain(..).collect(), carrier: carrier.map(Arc::new), rest })
    }
}

/// A bundle that is being filled.
pub(crate) struct Filling {
    records: Vec<Record>,
    blocks: usize,
}

impl Filling {
    pub fn new(first: Record) -> Self {
        Self { blocks: blocks(&first), records: vec![first] }
    }

    /// Gives `record` back if it does not fit, or would take the bill past `billed_bytes`.
    pub fn add(&mut self, record: Record, billed_bytes: usize) -> Result<(), Record> {
        let most = MAX_BLOCKS.min(billed_bytes / BLOCK);
        let is_of_another_chapter =
            |it: &Record| it.topic().is_chapter() && it.topic() != record.topic();
        if self.blocks + blocks(&record) > most
            || record.origin() != self.records[0].origin()
            || record.topic().is_chapter() && self.records.iter().any(is_of_another_chapter)
        {
            return Err(record);
        }
        self.blocks += blocks(&record);
        self.records.push(record);
        Ok(())
    }

    pub fn billed_bytes(&self) -> usize {
        self.blocks * BLOCK
    }

    pub fn finish(self) -> Bundle {
        Bundle { records: self.records.into(), carrier: None, rest: Rest::default() }
    }
}

fn blocks(record: &Record) -> usize {
    record.bytes().len().div_ceil(BLOCK)
}

#[cfg(test)]
mod tests {
    use base::{NodeId, Stamp, TopicId, codec};
    use ledger::Price;

    use super::*;

    fn record(origin: u8, noise: usize) -> Record {
        Record::decoy(TopicId([1; 16]), NodeId([origin; 32]), Stamp(1), 0, &vec![0; noise])
    }

    #[test]
    fn a_full_bundle_decodes_and_costs_what_its_records_would() {
        let mut rng = fastrand::Rng::with_seed(1);
        for longest in [18, 1000, 5000, 65_536] {
            let mut filling = Filling::new(record(0, longest));
            while filling.add(record(0, rng.usize(17..longest)), usize::MAX).is_ok() {}
            let bundle: Bundle = codec::decode(&codec::encode(&filling.finish())).unwrap();
            let apart = bundle.iter().map(|it| Price::store(it.bytes().len()).total());
            assert_eq!(Price::store(bundle.billed_bytes()).total(), apart.sum::<u64>());
        }
    }

    #[test]
    fn an_empty_long_or_mixed_bundle_does_not_decode() {
        let mixed = vec![record(0, 17), record(1, 17)];
        for records in [Vec::new(), vec![record(0, 17); MAX_BLOCKS + 1], mixed] {
            assert!(codec::decode::<Bundle>(&codec::encode(&(records, None::<NodeId>))).is_err());
        }
    }
}
