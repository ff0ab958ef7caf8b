//! Saying in a few ranges when many messages were sent.

use std::cmp::Reverse;
use std::ops::Range;

use base::Stamp;

/// Up to `limit` ranges, in order and apart, that cover all of `ranges` and as little else as they can.
pub fn cover(ranges: impl IntoIterator<Item = Range<Stamp>>, limit: usize) -> Vec<Range<Stamp>> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|it| !it.is_empty()).collect();
    ranges.sort_unstable_by_key(|it| it.start);
    let Some(mut whole) = ranges.first().cloned() else { return ranges };
    let mut gaps = Vec::new();
    for range in ranges {
        gaps.extend(Some(whole.end..range.start).filter(|gap| !gap.is_empty()));
        whole.end = whole.end.max(range.end);
    }
    gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
    gaps.truncate(limit.saturating_sub(1));
    gaps.sort_unstable_by_key(|gap| gap.start);
    let starts = [whole.start].into_iter().chain(gaps.iter().map(|gap| gap.end));
    let ends = gaps.iter().map(|gap| gap.start).chain([whole.end]);
    starts.zip(ends).map(|(start, end)| start..end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_widest_gaps_are_left_open() {
        let ranges = [50..60, 0..10, 2..4, 10..12, 14..20, 30..30, 90..91];
        let covered = |limit| {
            let ranges = ranges.iter().map(|it| Stamp(it.start)..Stamp(it.end));
            Vec::from_iter(cover(ranges, limit).iter().map(|it| (it.start.0, it.end.0)))
        };
        assert_eq!(covered(9), [(0, 12), (14, 20), (50, 60), (90, 91)]);
        assert_eq!(covered(3), [(0, 20), (50, 60), (90, 91)]);
        assert_eq!(covered(1), [(0, 91)]);
    }
}
