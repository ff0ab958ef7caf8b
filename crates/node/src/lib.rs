//! The shell of a node: QUIC, disk and clock around the core.

mod config;
pub mod files;

pub use config::{Config, Impairment, Rate, Size, StoreConfig};
