//! Who is shed when the node cannot keep up.
//!
//! The shell serves links by class, so a queue forms only on the links that there is no room for.
//! Work that meets such a queue is refused once the delay passes its class's patience. The node
//! thus needs no estimate of its capacity, and refuses nothing while it has room.

use std::time::Duration;

use crate::{Lane, Standing};

/// A member that is shed is still served this often, which passes its ratio check of us.
pub(crate) const TOKEN_SERVICE: Duration = Duration::from_millis(750);
/// Hot topics wait this many times less, so the queue that they make on a link is short. With
/// less patience still, they would be shed for the usual waits of a core that is shared.
const HOT_HASTE: u32 = 8;

/// The delay that work may meet and still be served. `wait` is that of a newcomer.
pub(crate) fn patience(wait: Duration, standing: Standing, lane: Lane) -> Duration {
    let patience = match standing.rank() {
        0 => wait.saturating_mul(16),
        1 => wait.saturating_mul(8),
        2 => wait,
        _ => wait / 2,
    };
    if lane == Lane::Hot { patience / HOT_HASTE } else { patience }
}
