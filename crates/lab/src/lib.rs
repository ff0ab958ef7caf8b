//! Clusters of real nodes, and the load that runs on them.

pub mod bench;
pub mod cluster;
pub mod community;
pub mod fleet;
pub mod rooms;
mod sample;
