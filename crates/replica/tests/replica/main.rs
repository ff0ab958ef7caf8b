//! Several stores, with real logs on fake disks, in simulated time.

mod catch_up;
mod chaos;
mod handoff;
mod heirs;
mod large;
mod layers;
mod repair;
mod wire;
mod world;
