//! The calls for updates that wait for news, and when they are served.

use std::collections::HashMap;
use std::time::Duration;

use base::Instant;
use rooms::{AccountId, Number};

use super::Errand;

/// After calls have been served, the next wait so long for each of them, which is about twice what one costs the
/// node. So a lone message leaves at once, and under load an answer carries many.
const PAUSE_A_CALL: Duration = Duration::from_micros(40);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// How often those are dropped whose clients have left.
const SWEEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Waiting {
    listeners: HashMap<AccountId, Listener, base::Hasher>,
    /// They have news.
    due: Vec<Errand>,
    rests_until: Instant,
    next_sweep: Instant,
}

struct Listener {
    /// The account has had no news since the timeline had this number.
    quiet_since: Number,
    errands: Vec<Errand>,
}

impl Waiting {
    /// The call has had all up to the `cursor`. The timeline's `last` number may be later.
    pub fn add(&mut self, account: AccountId, mut errand: Errand, cursor: Number, last: Number) {
        errand.reply.release_call();
        let listener = self
            .listeners
            .entry(account)
            .or_insert(Listener { quiet_since: last, errands: Vec::new() });
        if !(listener.quiet_since..=last).contains(&cursor) {
            return self.due.push(errand);
        }
        if listener.errands.len() == listener.errands.capacity() {
            listener.errands.retain(|it| !it.reply.is_closed());
            listener.errands.reserve_exact(listener.errands.len() + 1);
        }
        listener.errands.push(errand);
    }

    /// The account may have news, up to the timeline's `last` number.
    pub fn wake(&mut self, account: AccountId, last: Number) {
        if let Some(listener) = self.listeners.get_mut(&account) {
            listener.quiet_since = last;
            self.due.append(&mut listener.errands);
        }
    }

    pub fn next_time(&self) -> Option<Instant> {
        (!self.due.is_empty()).then_some(self.rests_until)
    }

    /// Those that are to be served now.
    pub fn take_due(&mut self, now: Instant) -> Vec<Errand> {
        if self.next_time().is_none_or(|it| it > now) {
            return Vec::new();
        }
        self.rests_until = now + LONGEST_PAUSE.min(PAUSE_A_CALL * self.due.len() as u32);
        std::mem::take(&mut self.due)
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
