//! Noticing pages that promise more, and bring their reader no further, or too slowly.

use std::time::Duration;

use base::{Instant, Key};

use crate::api::{MAX_PAGE, Page};
pub use crate::wire::cursor::HELD_UP;

/// A reader that has lost its keepers may need a few to find its place again.
const MOST_FRUITLESS: u8 = 8;
/// No page takes so long in calm times, unless it is full or has so many bytes.
const SLOW: Duration = Duration::from_secs(1);
const LARGE: usize = 256 << 10;

#[derive(Clone, Copy, Default)]
pub struct Headway {
    /// The furthest that it has read since it last had a new message.
    furthest: Option<Key>,
    fruitless: u8,
    /// Since when its pages have been incomplete or meagre, and promised more.
    poor_since: Option<Instant>,
}

impl Headway {
    /// Takes each page. Those that too few keepers answer are never wide, so a busy topic outruns them.
    pub fn is_hampered(&mut self, now: Instant, page: &Page) -> bool {
        self.is_outrun(now, page, Duration::ZERO)
    }

    /// The same for a page over chapters, which `took` so long. One that is slow ends early, with
    /// the parts that it has, and a run of those can leave its reader behind as well.
    pub fn is_outrun(&mut self, now: Instant, page: &Page, took: Duration) -> bool {
        let bytes = || page.messages.iter().map(|it| it.payload.len()).sum::<usize>();
        let is_meagre = took > SLOW && page.messages.len() < MAX_PAGE && bytes() < LARGE;
        let is_poor = page.more && (!page.complete || is_meagre);
        self.poor_since = is_poor.then(|| self.poor_since.unwrap_or(now));
        self.poor_since.is_some_and(|since| now - since > HELD_UP)
    }

    /// Takes a page that says `more`, and has read up to `front`. Returns whether the reader is
    /// going round in circles, and so must say that it is held up, and pause.
    pub fn is_stuck(&mut self, front: Key, has_news: bool) -> bool {
        if has_news || Some(front) > self.furthest {
            (self.furthest, self.fruitless) = (Some(front), 0);
        } else {
            self.fruitless = self.fruitless.saturating_add(1);
        }
        self.fruitless >= MOST_FRUITLESS
    }
}

#[cfg(test)]
mod tests {
    use base::Stamp;

    use super::*;

    #[test]
    fn a_long_lap_is_headway_and_the_same_lap_again_and_again_is_not() {
        let (mut headway, key) = (Headway::default(), |at| Key::first_at(Stamp(at)));
        assert!((0..100).all(|at| !headway.is_stuck(key(at), false)));
        assert_eq!((0..100).position(|at| headway.is_stuck(key(at % 3), false)), Some(7));
        assert!(!headway.is_stuck(key(0), true) && !headway.is_stuck(key(1), false));
    }
}
