//! Limits how many pieces of files are under way, so that no message waits long behind them.
//!
//! A line's speed is unknown. So the window grows while the quickest piece of each round is about as quick
//! as any has been, and shrinks when all of them have met a queue.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Code, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

const WIDEST: usize = 64;
const ROUND: usize = 8;
const MAX_QUEUE: Duration = Duration::from_millis(25);
/// The window stays so narrow that no piece need take longer, even if the line is what makes it slow.
/// Keepers' proofs lapse after three seconds, and the piece is then sent again.
const SLOWEST: Duration = Duration::from_secs(2);
/// After so long a pause, the line is measured anew.
const IDLE: Duration = Duration::from_secs(10);
const MAX_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Window {
    state: Mutex<State>,
    /// Each user's pieces wait in a line of their own, and its first in the common one. So users take turns.
    users: Mutex<HashMap<u32, Arc<Line>>>,
    common: Line,
    freed: Notify,
}

type Line = tokio::sync::Mutex<()>;

#[derive(Default)]
struct State {
    width: usize,
    running: usize,
    used_at: Option<Instant>,
    quickest: Duration,
    /// The times of this round's pieces, and whether they have filled the window.
    round: Vec<Duration>,
    was_full: bool,
}

impl Window {
    /// Runs `work` in its turn. It must not be cancelled.
    pub async fn run<T>(
        &self,
        user: u32,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let busy =
            |_| Refusal::new(Code::Overloaded, "the node's line is busy with files; retry shortly");
        timeout(MAX_WAIT, self.enter(user)).await.map_err(busy)?;
        let start = Instant::now();
        let result = work.await;
        self.state.lock().leave(result.is_ok().then(|| start.elapsed()));
        self.freed.notify_one();
        result
    }

    async fn enter(&self, user: u32) {
        let own = {
            let mut users = self.users.lock();
            users.retain(|_, line| Arc::strong_count(line) > 1);
            users.entry(user).or_default().clone()
        };
        let _first = (own.lock().await, self.common.lock().await);
        while !self.state.lock().try_enter() {
            self.freed.notified().await;
        }
    }
}

impl State {
    fn try_enter(&mut self) -> bool {
        if self.running == 0 && self.used_at.is_none_or(|at| at.elapsed() > IDLE) {
            *self = Self { width: 1, quickest: Duration::MAX, ..Self::default() };
        }
        let has_room = self.running < self.width;
        self.used_at = Some(Instant::now());
        self.running += usize::from(has_room);
        self.was_full |= self.running >= self.width;
        has_room
    }

    fn leave(&mut self, taken: Option<Duration>) {
        self.running -= 1;
        self.round.extend(taken);
        // The first piece is a round by itself.
        let length = if self.quickest == Duration::MAX { 1 } else { ROUND.max(self.width) };
        if self.round.len() < length {
            return;
        }
        let least = self.round.drain(..).min().expect("the round is not empty");
        // A piece that went alone has met no queue of our making.
        self.quickest = if self.width == 1 { least } else { self.quickest.min(least) };
        let (step, was_full) = (self.width.div_ceil(4), std::mem::take(&mut self.was_full));
        if least > self.quickest + MAX_QUEUE {
            self.width -= step;
        } else if was_full && least * (self.width + step) as u32 <= SLOWEST * self.width as u32 {
            self.width = WIDEST.min(self.width + step);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The widest that it gets on a line of 40 ms, which takes so long for each piece.
    fn widest(each: Duration) -> usize {
        let mut state = State::default();
        let widths = (0..2000).map(|_| {
            while state.try_enter() {}
            state.leave(Some((each * state.running as u32).max(Duration::from_millis(40) + each)));
            state.width
        });
        widths.max().unwrap()
    }

    #[test]
    fn the_window_opens_on_a_quick_line_and_stays_narrow_on_a_slow_one() {
        assert_eq!([100, 150_000].map(|it| widest(Duration::from_micros(it))), [WIDEST, 2]);
    }

    #[test]
    fn pieces_go_alone_where_two_would_outlast_their_proofs() {
        assert_eq!(widest(Duration::from_millis(1700)), 1);
    }
}
