//! Local clusters, load, adversaries and the promise checker.

pub mod adversary;
pub mod bench;
pub mod checker;
pub mod cluster;
pub mod community;
pub mod fleet;
mod past;
mod payload;
pub mod plan;
pub mod report;
mod sample;
pub mod workload;
