//! What merges copy and what they cost, in bytes and in simulated time.

mod rig;
mod since;
