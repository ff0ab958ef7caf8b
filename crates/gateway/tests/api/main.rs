//! The whole gateway, over real sockets, in front of a fake core.

mod backups;
mod bystanders;
mod fake;
mod http;
mod irc;
mod limits;
mod memory;
mod notices;
mod order;
mod quotas;
mod resuming;
mod retries;
mod revocation;
mod rust_client;
mod signatures;
mod socket;
mod standards;
mod streams;
mod support;
mod turns;
mod updates;
mod users;
