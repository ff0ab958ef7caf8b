//! The calls for updates that wait for news, and when they are served.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use base::Instant;
use rooms::{AccountId, Number};

use super::Errand;

/// Calls that have news are served in order, one in this time, which is about twice what one costs the node. None waits
/// longer than the second, and a pause saves up as much. So a lone message leaves at once, and under load an answer carries many.
const PAUSE_A_CALL: Duration = Duration::from_micros(40);
const LONGEST_PAUSE: Duration = Duration::from_millis(40);
/// Those that wait are worth a round this often.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
/// How often those are dropped whose clients have left.
const SWEEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Waiting {
    listeners: HashMap<AccountId, Listener, base::Hasher>,
    /// They have news.
    due: VecDeque<Due>,
    rests_until: Instant,
    next_sweep: Instant,
}

pub struct Due {
    pub errand: Errand,
    /// It was up to date, and no other of its account's is called so. It need not take turns, which cost a tenth more.
    pub is_quick: bool,
    since: Instant,
}

struct Listener {
    /// The account has had no news since the timeline had this number.
    quiet_since: Number,
    errands: Vec<Errand>,
}

impl Waiting {
    /// The call has had all up to the `cursor`. The timeline's `last` number may be later.
    pub fn add(
        &mut self,
        account: AccountId,
        mut errand: Errand,
        cursor: Number,
        last: Number,
        now: Instant,
    ) {
        errand.reply.release_call();
        let listener = self
            .listeners
            .entry(account)
            .or_insert(Listener { quiet_since: last, errands: Vec::new() });
        if !(listener.quiet_since..=last).contains(&cursor) {
            return self.due.push_back(Due { errand, is_quick: false, since: now });
        }
        if listener.errands.len() == listener.errands.capacity() {
            listener.errands.retain(|it| !it.reply.is_closed());
            listener.errands.reserve_exact(listener.errands.len() + 1);
        }
        listener.errands.push(errand);
    }

    /// The account may have news, up to the timeline's `last` number.
    pub fn wake(&mut self, account: AccountId, last: Number, now: Instant) {
        if let Some(listener) = self.listeners.get_mut(&account) {
            listener.quiet_since = last;
            let due = |(index, errand)| Due { errand, is_quick: index == 0, since: now };
            self.due.extend(listener.errands.drain(..).enumerate().map(due));
        }
    }

    pub fn next_time(&self) -> Option<Instant> {
        let first = self.due.front()?;
        Some((self.rests_until + SHORTEST_PAUSE).min(first.since + LONGEST_PAUSE))
    }

    /// The next, if it is to be served now.
    pub fn take_due(&mut self, now: Instant) -> Option<Due> {
        let is_time = |it: &mut Due| self.rests_until.min(it.since + LONGEST_PAUSE) <= now;
        let due = self.due.pop_front_if(is_time)?;
        self.rests_until = self.rests_until.clamp(now - LONGEST_PAUSE, now) + PAUSE_A_CALL;
        Some(due)
    }

    pub fn tick(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            self.listeners.retain(|_, Listener { errands, .. }| {
                errands.retain(|it| !it.reply.is_closed());
                !errands.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::Call;

    #[test]
    fn a_burst_leaves_at_once_and_no_call_waits_longer_than_the_longest_pause() {
        let (mut waiting, start) = (Waiting::default(), Instant(0) + SWEEP);
        let account = AccountId(base::NodeId([1; 32]));
        let all = Vec::from_iter((0..5000).map(|_| Errand::new(None, Call::Me {}, None)));
        let (errands, _answers): (Vec<_>, Vec<_>) = all.into_iter().unzip();
        errands.into_iter().for_each(|it| waiting.add(account, it, Number(1), Number(1), start));
        assert_eq!(waiting.next_time(), None);
        waiting.wake(account, Number(2), start);
        let mut take =
            |now| Vec::from_iter(std::iter::from_fn(|| Some(waiting.take_due(now)?.is_quick)));
        let burst = take(start);
        assert_eq!((burst.len(), burst.iter().filter(|it| **it).count()), (1001, 1));
        assert_eq!(take(start + LONGEST_PAUSE / 2).len(), 500);
        assert_eq!(take(start + LONGEST_PAUSE).len(), 3499);
    }
}
