//! Limits how many pieces of files are under way, so that no message waits long behind them.
//!
//! A line's speed is unknown. So the window grows while the quickest piece of each round is about as quick
//! as any has been, and shrinks when all of them have met a queue.

use std::collections::{BTreeMap, HashMap};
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
/// A user keeps their place for so long after their last piece came, which outlasts a client's pauses.
const ABSENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Window {
    state: Mutex<State>,
    turns: Mutex<Turns>,
}

/// Users take turns. One goes to the back only when served, so a piece that is refused loses no place.
#[derive(Default)]
struct Turns {
    last: u64,
    /// Each user's place, and when their last piece came.
    places: HashMap<u32, (u64, Instant)>,
    /// The pieces that wait, by their users and in the order of their coming.
    waiting: BTreeMap<(u32, u64), Arc<Notify>>,
}

/// A piece among those that wait.
struct Waiting<'a>(&'a Mutex<Turns>, (u32, u64));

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
        self.turns.lock().wake();
        result
    }

    async fn enter(&self, user: u32) {
        let bell = Arc::new(Notify::new());
        let piece = Waiting(&self.turns, self.turns.lock().add(user, bell.clone()));
        while !self.try_enter(&piece) {
            bell.notified().await;
        }
    }

    fn try_enter(&self, &Waiting(_, piece @ (user, _)): &Waiting) -> bool {
        let mut turns = self.turns.lock();
        let enters = turns.first() == Some(piece) && self.state.lock().try_enter();
        if enters {
            let back = turns.next_place();
            turns.places.insert(user, (back, Instant::now()));
        }
        enters
    }
}

impl Turns {
    fn add(&mut self, user: u32, bell: Arc<Notify>) -> (u32, u64) {
        let (back, now) = (self.next_place(), Instant::now());
        self.places.retain(|_, (_, at)| now - *at < ABSENCE);
        self.places.entry(user).or_insert((back, now)).1 = now;
        self.waiting.insert((user, back), bell);
        (user, back)
    }

    fn next_place(&mut self) -> u64 {
        self.last += 1;
        self.last
    }

    fn first(&self) -> Option<(u32, u64)> {
        self.waiting.keys().copied().min_by_key(|(user, _)| self.places.get(user))
    }

    fn wake(&self) {
        self.first().iter().for_each(|piece| self.waiting[piece].notify_one());
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut turns = self.0.lock();
        turns.waiting.remove(&self.1);
        turns.wake();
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

    #[tokio::test]
    async fn a_user_whose_piece_waited_in_vain_keeps_their_place() {
        let (window, order) = (Window::default(), Mutex::new(Vec::new()));
        let piece = async |user, time| {
            let work = async {
                order.lock().push(user);
                tokio::time::sleep(time).await;
                Ok(())
            };
            window.run(user, work).await
        };
        let retry = async {
            piece(2, Duration::ZERO).await.unwrap_err();
            tokio::try_join!(biased; piece(3, Duration::ZERO), piece(2, Duration::ZERO))
        };
        tokio::try_join!(biased; piece(1, MAX_WAIT * 3 / 2), retry).unwrap();
        assert_eq!(*order.lock(), [1, 2, 3]);
    }

    #[test]
    fn pieces_go_alone_where_two_would_outlast_their_proofs() {
        assert_eq!(widest(Duration::from_millis(1700)), 1);
    }
}
