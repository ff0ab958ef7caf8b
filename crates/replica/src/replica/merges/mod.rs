//! What merges copy and what they cost, in bytes and in simulated time.

mod costs;
mod rig;
mod since;
