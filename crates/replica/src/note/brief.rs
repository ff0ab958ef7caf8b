//! A list without its entries, for an asker that gets those from another source.
//!
//! Every source of a message has a say in its date, and a slow one could not list as fast as the others
//! send. This takes 3 bytes for each message in place of 60.

use base::{Stamp, codec, short_hash};
use serde::{Deserialize, Serialize};
use store::Entry;

use crate::arrivals::Shown;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Brief {
    /// A hash of the entries.
    digest: [u8; 16],
    /// By how much more than the one before each arrival followed its `sent_at`.
    lags: Vec<i64>,
    /// The places of those that are not settled.
    unsettled: Vec<u16>,
}

impl Brief {
    pub fn of(list: &[(Entry, Shown)]) -> Self {
        let lags = list.iter().scan(0, |last, (entry, shown)| {
            let lag = shown.arrived.0.wrapping_sub(entry.key.sent_at.0);
            Some(lag.wrapping_sub(std::mem::replace(last, lag)).cast_signed())
        });
        let unsettled = (0..).zip(list).filter(|(_, it)| !it.1.is_settled).map(|it| it.0);
        Self { digest: digest(list), lags: lags.collect(), unsettled: unsettled.collect() }
    }

    /// The list that it stands for, if that has the same entries as `other`.
    pub fn expand(&self, other: &[(Entry, Shown)]) -> Option<Vec<(Entry, Shown)>> {
        if self.lags.len() != other.len() || self.digest != digest(other) {
            return None;
        }
        let list = other.iter().zip(&self.lags).scan(0u64, |lag, (&(entry, _), more)| {
            *lag = lag.wrapping_add_signed(*more);
            let arrived = Stamp(entry.key.sent_at.0.wrapping_add(*lag));
            Some((entry, Shown { arrived, is_settled: true }))
        });
        let mut list: Vec<_> = list.collect();
        for &at in &self.unsettled {
            list.get_mut(usize::from(at))?.1.is_settled = false;
        }
        Some(list)
    }
}

fn digest(list: &[(Entry, Shown)]) -> [u8; 16] {
    short_hash(&codec::encode(&Vec::from_iter(list.iter().map(|it| it.0))))
}

#[cfg(test)]
mod tests {
    use base::{Key, TopicId};

    use super::*;

    #[test]
    fn a_brief_gives_back_any_list_with_the_same_entries_and_no_other() {
        let times = [(5, 9), (0, u64::MAX), (u64::MAX, 0), (7, 7)];
        let list = times.map(|(sent_at, arrived)| {
            let entry = Entry { topic: TopicId([1; 16]), key: Key::first_at(Stamp(sent_at)) };
            (entry, Shown { arrived: Stamp(arrived), is_settled: arrived > 8 })
        });
        let (brief, mut other) = (Brief::of(&list), list.map(|it| (it.0, Shown::default())));
        assert_eq!(brief.expand(&other), Some(list.to_vec()));
        other[2].0.key.id.0[3] = 1;
        assert_eq!(brief.expand(&other), None);
    }
}
