//! Accounts and rooms on real nodes, through each interface.

mod backups;
mod command_line;
mod community;
mod daily;
mod devices;
mod extremes;
mod failover;
mod faults;
mod files;
mod http;
mod irc;
mod mentions;
mod notifications;
mod receiver;
mod siblings;
mod support;
mod timeline;
