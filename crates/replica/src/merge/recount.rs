//! Comparing again, under a secret salt, buckets that seem to need nothing.
//!
//! Plain sums are cheap, since logs keep them, but a sender can choose records whose sums are equal.
//! Salted ones read every row, so each comparison takes only a stretch of the history.

/// The rows after which a stretch ends: 4 MiB of an index.
const ROWS: u64 = 1 << 16;

#[derive(Debug)]
pub(crate) struct Recount {
    salt: u64,
    /// The index of the first of the widest buckets that is in the stretch.
    first: u64,
    rows: u64,
    /// That of the first which is beyond it, if any is.
    pub rest: Option<u64>,
}

impl Recount {
    pub fn new(salt: u64, first: u64) -> Self {
        Self { salt, first, rows: 0, rest: None }
    }

    /// The salt, if this bucket is in the stretch. Call it for each, in order.
    pub fn take(&mut self, index: u64, rows: u64) -> Option<u64> {
        if self.rows >= ROWS {
            self.rest.get_or_insert(index);
        } else if index >= self.first {
            self.rows += rows;
            return Some(self.salt);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_follow_one_another_to_the_end() {
        let (mut first, mut stretches) = (Some(0), Vec::new());
        while let Some(mut recount) = first.map(|first| Recount::new(1, first)) {
            let buckets = (0..).zip([ROWS / 2, ROWS / 2, 3 * ROWS, 1, 1]);
            let taken = buckets.filter(|&(index, rows)| recount.take(index, rows).is_some());
            stretches.push(taken.map(|it| it.0).collect::<Vec<_>>());
            first = recount.rest;
        }
        assert_eq!(stretches, [vec![0, 1], vec![2], vec![3, 4]]);
    }
}
