//! Rooms on simulated nodes. What needs a protocol, a process or the users' log is in `ledgerpost/tests/rooms`.

mod behind;
mod community;
mod cursors;
mod failing_reads;
mod faults;
mod limits;
mod model;
mod moderation;
mod moves;
mod order;
mod settings;
mod siblings;
mod slow_mode;
mod threads;
mod trials;
mod tries;

use sim::{Node, Settings};

/// Nodes before these are stores.
const RELAYS: [Node; 2] = [Node(3), Node(4)];

fn network() -> Settings {
    Settings { stores: 3, relays: 2, ..Settings::default() }
}
