//! What the lab and the simulator share: workloads, adversaries and the promise checker.
//!
//! | module | job |
//! |---|---|
//! | [`workload`], [`plan`], [`payload`] | a run's settings, and the traffic and faults that its seed gives |
//! | [`adversary`] | dishonest behaviour, which wraps the core |
//! | `judge` | the [`Checker`], which holds every answer against the promises |
//! | [`report`], `usage` | a run's figures beside their gates |

pub mod adversary;
mod judge;
mod past;
pub mod payload;
pub mod plan;
pub mod report;
mod usage;
pub mod workload;

pub use judge::*;
pub use usage::Usage;
