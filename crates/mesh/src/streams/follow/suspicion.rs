//! Messages that a follower has heard of and lacks. It reads history only for those that stay away.

use std::time::Duration;

use base::{Backoff, Instant, Stamp};

use super::watch::WITNESS_PATIENCE;
use crate::wire::frame::{MAX_PRINTS, Print};

/// A tip may be false. So each read for one doubles the pause before the next, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(32);

#[derive(Clone, Copy)]
pub struct Lack {
    /// `None` stands for any that had `arrived` by then.
    pub print: Option<Print>,
    pub arrived: Stamp,
    /// When to read for it.
    pub due: Instant,
    /// The source has said that it will not send it.
    pub is_certain: bool,
}

#[derive(Default)]
pub struct Suspicion {
    lacks: Vec<Lack>,
    pause: Backoff,
    paused_until: Instant,
}

impl Suspicion {
    pub fn add(&mut self, mut lack: Lack) {
        if !lack.is_certain {
            lack.due = lack.due.max(self.paused_until);
        }
        let mut alike = self.lacks.iter_mut().filter(|it| it.is_certain == lack.is_certain);
        match alike.nth(2 * MAX_PRINTS) {
            Some(last) => {
                // The witnesses' reports will most likely account for them all.
                let due = match last.print {
                    _ if lack.is_certain => lack.due,
                    Some(_) => lack.due + WITNESS_PATIENCE,
                    None => last.due,
                };
                *last = Lack { print: None, arrived: last.arrived.max(lack.arrived), due, ..lack };
            }
            None => self.lacks.push(lack),
        }
    }

    pub fn due(&self) -> Instant {
        self.lacks.iter().map(|it| it.due).min().unwrap_or(Instant::MAX)
    }

    /// Forgets what the follower `has` by now, and returns those of the rest that are due.
    pub fn overdue(&mut self, now: Instant, has: impl Fn(&Lack) -> bool) -> Vec<Lack> {
        self.lacks.retain(|it| !has(it));
        self.lacks.shrink_to_fit();
        self.lacks.iter().copied().filter(|it| it.due <= now).collect()
    }

    /// The follower cannot read now.
    pub fn put_off(&mut self, now: Instant) {
        self.lacks.iter_mut().for_each(|it| it.due = it.due.max(now + SHORTEST_PAUSE));
    }

    /// It reads now, which also does for all that a keeper has named by its print.
    pub fn on_read(&mut self, now: Instant) {
        if now - self.paused_until > LONGEST_PAUSE {
            self.pause = Backoff::default();
        }
        self.paused_until = now + self.pause.next(SHORTEST_PAUSE, LONGEST_PAUSE);
        let stays = |it: &Lack| it.due > now && (it.is_certain || it.print.is_none());
        std::mem::take(&mut self.lacks).into_iter().filter(stays).for_each(|it| self.add(it));
    }
}

#[cfg(test)]
mod tests {
    use base::Key;

    use super::*;

    #[test]
    fn false_tips_without_end_cost_two_reads_a_minute() {
        for print in [Some(Print::of(Key::MIN)), None] {
            let (mut suspicion, mut reads) = (Suspicion::default(), 0);
            for now in (0..6000).map(|tenth| Instant(tenth * 100_000)) {
                let due = now + SHORTEST_PAUSE / 2;
                suspicion.add(Lack { print, arrived: Stamp::MAX, due, is_certain: false });
                if !suspicion.overdue(now, |_| false).is_empty() {
                    suspicion.on_read(now);
                    reads += 1;
                }
            }
            assert!((18..25).contains(&reads), "{reads}");
        }
    }
}
