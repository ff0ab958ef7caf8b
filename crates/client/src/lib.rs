//! Rust client for a Ledgerpost node.
