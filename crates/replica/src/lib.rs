//! Catch-up, handoff and repair between keepers.
