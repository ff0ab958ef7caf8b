//! The whole gateway, over real sockets, in front of a fake core.

mod fake;
mod http;
mod limits;
mod notices;
mod quotas;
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
