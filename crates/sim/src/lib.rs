//! A seeded simulator of network, clocks and disks, which runs the real core.
//!
//! ```
//! use std::time::Duration;
//! use sim::{Settings, World};
//!
//! let mut world = World::running(Settings { stores: 5, relays: 2, ..Settings::default() });
//! let (relay, topic) = (world.relays()[0], base::Topic::new("general").unwrap());
//! let (id, _) = world.publish(relay, &topic, b"hello").unwrap();
//!
//! world.power_cut(world.stores()[0]);
//! world.run_for(Duration::from_secs(5));
//! assert_eq!(world.history(relay, &topic).unwrap()[0].key.id, id);
//! ```

mod agenda;
mod cpu;
mod faults;
mod fleet;
mod founding;
mod host;
mod ledgers;
mod liar;
mod network;
mod storage;
mod transport;
pub mod trial;
pub mod turnover;
mod user;
pub mod workload;
mod world;

pub use fleet::Fleet;
pub use founding::Role;
pub use host::{Build, EPOCH, Heard, SHARED, adversary, honest};
pub use liar::Lie;
pub use network::{Blocks, Cut, Node, Wires};
pub use storage::Disk;
pub use transport::Traffic;
pub use world::{Settings, World};
