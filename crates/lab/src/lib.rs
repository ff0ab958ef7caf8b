//! Local clusters, load, adversaries and the promise checker.

pub mod adversary;
pub mod checker;
mod payload;
pub mod plan;
pub mod report;
pub mod workload;
