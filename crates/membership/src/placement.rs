//! Which of its 256 positions a new store takes, so that all stores hold about as much.

use base::COPIES;

use crate::Store;
use crate::ring::{self, LOOK_AHEAD};

/// The best splitters of gaps, whose effect on their neighbours' shares is then worked out.
const SHORTLIST: usize = 32;
/// The stores to either side whose shares a new store can change, with those that decide them.
pub(crate) const REACH: usize = 2 * LOOK_AHEAD - 1;

/// `all` are the live stores in ring order, and `kin` the positions of those under the founder of
/// `new`. Founders that alternate give groups of distinct founders without skipping any store.
pub(crate) fn best_slot(new: &Store, all: &[&Store], kin: &[u64]) -> u8 {
    let candidate = |slot| {
        let position = ring::position(&new.id, slot);
        let splits = split(position, all, |it| it.position) * split(position, kin, |&it| it);
        (splits, slot, position)
    };
    let mut candidates: Vec<_> = (0..=u8::MAX).map(candidate).collect();
    candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
    if all.len() < 2 * REACH {
        return candidates[0].1;
    }
    let gains = candidates[..SHORTLIST].iter().map(|&(_, slot, position)| {
        let first = all.len() + all.partition_point(|it| it.position < position) - REACH;
        let new = Store { position, ..*new };
        let mut near: Vec<_> = (first..first + 2 * REACH).map(|at| all[at % all.len()]).collect();
        let before = unevenness(&near);
        near.insert(REACH, &new);
        (slot, before - unevenness(&near))
    });
    gains.max_by(|a, b| a.1.total_cmp(&b.1)).expect("the shortlist is not empty").0
}

/// In proportion to how much `position` lowers the sum of the squared gaps in `taken`.
fn split<T>(position: u64, taken: &[T], place: impl Fn(&T) -> u64) -> f64 {
    if taken.is_empty() {
        return 1.0;
    }
    let next = taken.partition_point(|other| place(other) < position);
    let before = position.wrapping_sub(place(&taken[(next + taken.len() - 1) % taken.len()]));
    let after = place(&taken[next % taken.len()]).wrapping_sub(position);
    before as f64 * after as f64
}

/// The sum of the fourth powers of the shares that a run of stores have as homes, within the run.
fn unevenness(run: &[&Store]) -> f64 {
    let mut shares = [0.0_f64; 2 * REACH + 1];
    ring::for_each_span(run, |span, keepers| {
        if span.last != run[0].position {
            let width = span.last.wrapping_sub(span.first) as f64;
            keepers.iter().take(COPIES).for_each(|&home| shares[home] += width);
        }
    });
    shares.iter().map(|share| share * share * share * share).sum()
}
