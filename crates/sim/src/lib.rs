//! A seeded simulator that runs the real core.
