//! Tells the pauses of a growing ring from a stall. See journal/a-pause-taken-for-a-stall.md.

use std::time::Duration;

use base::Instant;
use checker::{PATIENCE, Violation};

/// A further place pauses its groups for less than this. The pauses of several may overlap.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Growth {
    places: Option<usize>,
    /// The last look that found further places.
    grown: Option<Instant>,
    /// The last at which nothing but reservations was outstanding.
    served: Option<Instant>,
}

impl Growth {
    /// Takes a look at a ring with so many `places`. Returns whether the network has just served, and
    /// new places explain all that is `outstanding` but reservations.
    pub fn explains(
        &mut self,
        now: Instant,
        places: usize,
        outstanding: &[(Violation, String)],
    ) -> bool {
        if self.places.replace(places).is_some_and(|had| had < places) {
            self.grown = Some(now);
        }
        let mut rest = outstanding.iter().filter(|it| it.0 != Violation::Reservation).peekable();
        if rest.peek().is_none() {
            self.served = Some(now);
        }
        self.grown.is_some_and(|at| now - at < PAUSE)
            && self.served.is_some_and(|at| now - at <= PATIENCE)
            && rest.all(|(violation, why)| *violation == Violation::Stuck && is_regrouping(why))
    }
}

/// Whether a store's health check names no trouble of its own, and no store that is gone.
fn is_regrouping(why: &str) -> bool {
    why.ends_with("catching up with the other keepers") || why.ends_with("] to answer")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CATCHING_UP: &str = "n8: catching up with the other keepers";

    /// How many looks in a row are excused after one at which the network served.
    fn excused(why: &str, places_at: fn(usize) -> usize) -> usize {
        let (mut growth, stuck) = (Growth::default(), [(Violation::Stuck, why.to_owned())]);
        growth.explains(Instant(0), places_at(0), &[]);
        let at = |look| Instant(2_000_000 * look as u64);
        (1..99).take_while(|&look| growth.explains(at(look), places_at(look), &stuck)).count()
    }

    #[test]
    fn a_catch_up_is_excused_only_just_after_a_new_place_and_never_for_over_ten_seconds() {
        assert_eq!(excused(CATCHING_UP, |_| 9), 0);
        assert_eq!(excused(CATCHING_UP, |look| 9 + look.min(1)), 2);
        assert_eq!(excused(CATCHING_UP, |look| 9 + look), 5);
    }

    #[test]
    fn a_new_place_excuses_no_refusal_and_no_other_trouble() {
        for why in [
            "t0 is refused: CatchingUp",
            "n8: handing over",
            "n8: it lists a destroyed store",
            "n8: catching up with the other keepers (this store's disk is empty, old or damaged)",
        ] {
            assert_eq!(excused(why, |look| 9 + look), 0, "{why}");
        }
    }
}
