//! What HTTP and IRC both need to take connections.
//!
//! | module | job |
//! |---|---|
//! | `door`, `reclaim` | who may hold a connection, and who loses theirs when memory is short |
//! | `listener`, `tcp` | accepting connections, and closing them |
//! | `tls`, `config` | certificates |
//! | `workers` | the threads that serve clients |

mod config;
mod door;
mod listener;
mod reclaim;
mod tcp;
mod tls;
mod workers;

pub use config::{Acme, Tls};
pub use door::{Door, Seat, Stall};
pub use listener::{Entrance, Listener, Stream};
pub use tls::{Certificate, Files};
pub use workers::Workers;
