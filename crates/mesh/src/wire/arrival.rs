//! What keepers and readers both know about arrivals: readings of the clock that keepers share.

use std::time::Duration;

use base::Stamp;
use replica::PROOF_LIFE;
pub use store::Came;

/// How far apart the dates on a publish's proofs may be. They are rounded to about a second.
pub const DATE_SPREAD: Duration = PROOF_LIFE.saturating_add(Duration::from_millis(1500));
/// The three arrivals that acknowledge a message lie at most this far apart, whatever the clocks do.
pub const ARRIVAL_SPREAD: Duration =
    DATE_SPREAD.saturating_add(Duration::from_millis(1100)).saturating_add(store::REARRIVAL);

/// The arrival that a copy was dated by. Copies of copies would otherwise drift later and later.
pub fn original(arrival: Stamp) -> Stamp {
    if Came::of(arrival) == Came::Backdated { arrival - ARRIVAL_SPREAD } else { arrival }
}

/// Stands for the arrival of a message that is only known to have come by `time`. An arrival's last bits say how it
/// came and which try it was, so these say a first try: any retry after it then [counts](store::is_new_try).
pub fn came_by(time: Stamp) -> Stamp {
    Stamp(time.0 - time.0 % 8)
}

/// The earliest that a message with this arrival was published, unless that failed.
pub fn published_since(arrival: Stamp) -> Stamp {
    match Came::of(arrival) {
        Came::Published => arrival,
        Came::Copied | Came::Backdated => arrival - ARRIVAL_SPREAD - store::REARRIVAL,
    }
}
