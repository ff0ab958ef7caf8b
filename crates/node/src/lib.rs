//! The shell of a node: links, disk and clock around the core.
//!
//! [`run`] is the whole of `ledgerpost node`. [`Launch`] starts a node inside another program.

mod bell;
mod config;
mod disk;
pub mod files;
mod handicap;
pub mod known;
mod launch;
mod names;
mod openers;
mod reload;
mod replies;
mod shell;
mod time_slice;

pub use config::{Address, Config, Impairment, Rate, Size, StoreConfig};
pub use disk::{LOG_FOLDER, NETWORK_LABEL, mark_stopped};
pub use gateway::BILL_FILE;
pub use launch::{Launch, Node, run};
