//! Accounts and rooms on real nodes, through each interface.

mod command_line;
mod devices;
mod faults;
mod http;
mod irc;
mod support;
