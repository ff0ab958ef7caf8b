//! A queue that all of a node's packets share, as on a full line or a machine short of CPU.
//!
//! No window finds it if each link carries only a frame now and then. It shows in most links being
//! late at once.

use std::time::Duration;

/// Fewer links than this may be late for reasons of their own.
const WITNESSES: usize = 5;
/// A round trip that is later than this was held up by more than a busy moment.
const LATE: Duration = Duration::from_millis(150);

/// Takes how late the latest round trip of each active link was, and returns the wait each way.
pub fn shared_wait(mut lateness: Vec<Duration>) -> Duration {
    lateness.sort_unstable();
    let usual = lateness.get(lateness.len() / 2).filter(|_| lateness.len() >= WITNESSES);
    usual.filter(|&&usual| usual >= LATE).map_or(Duration::ZERO, |&usual| usual / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_most_of_several_links() {
        let wait =
            |ms: &[u64]| shared_wait(ms.iter().copied().map(Duration::from_millis).collect());
        assert_eq!(wait(&[0, 900, 400, 0, 500]), Duration::from_millis(200));
        for calm in [&[0, 900, 0, 0, 900][..], &[900; 4], &[100; 9], &[]] {
            assert_eq!(wait(calm), Duration::ZERO);
        }
    }
}
