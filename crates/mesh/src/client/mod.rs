//! This node's own publishes and reads: quorums, retries and hedges.

pub mod cache;
pub mod errand;
pub mod hedge;
pub mod history;
pub mod late;
pub mod merge;
pub mod pace;
pub mod probe;
pub mod publish;
pub mod quorum;
pub mod shed;
pub mod wide;
