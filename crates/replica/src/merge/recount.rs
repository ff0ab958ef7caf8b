//! Comparing again, under a secret salt, buckets that seem to need nothing.
//!
//! Plain sums are cheap, since logs keep them, but a sender can choose records whose sums are equal.
//! Salted ones read every row, so each comparison takes only a stretch of the history.

use std::ops::Range;

use base::Stamp;

/// About how many rows a stretch has: 4 MiB of an index.
const ROWS: u64 = 1 << 16;

#[derive(Debug)]
pub(crate) struct Recount {
    pub salt: u64,
    /// Where the stretch begins, and where it ends if more lies beyond.
    start: Stamp,
    pub end: Option<Stamp>,
    rows: u64,
}

impl Recount {
    pub fn new(salt: u64, start: Stamp) -> Self {
        Self { salt, start, end: None, rows: 0 }
    }

    /// The part of a bucket of so many `rows` that is in the stretch. Call it for each, in order.
    pub fn take(&mut self, bucket: &Range<Stamp>, rows: u64) -> Option<Range<Stamp>> {
        if self.end.is_some() || bucket.end <= self.start {
            return None;
        } else if self.rows >= ROWS {
            self.end = Some(bucket.start);
            return None;
        }
        let parts = rows.div_ceil(ROWS).max(1);
        let start = self.start.max(bucket.start);
        let end = Stamp(start.0.saturating_add((bucket.end.0 - bucket.start.0).div_ceil(parts)));
        self.rows += rows.min(ROWS);
        self.end = Some(end).filter(|end| *end < bucket.end);
        Some(start..end.min(bucket.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_follow_one_another_to_the_end() {
        let (mut start, mut stretches) = (Some(Stamp(0)), Vec::new());
        while let Some(mut recount) = start.map(|start| Recount::new(1, start)) {
            let buckets = (0..).step_by(10).zip([ROWS / 2, ROWS / 2, 2 * ROWS, 1, 1]);
            let parts =
                buckets.filter_map(|(at, rows)| recount.take(&(Stamp(at)..Stamp(at + 10)), rows));
            stretches.push(parts.map(|it| (it.start.0, it.end.0)).collect::<Vec<_>>());
            start = recount.end;
        }
        let expected =
            [vec![(0, 10), (10, 20)], vec![(20, 25)], vec![(25, 30)], vec![(30, 40), (40, 50)]];
        assert_eq!(stretches, expected);
    }
}
