//! The shell of a node: QUIC, disk and clock.
