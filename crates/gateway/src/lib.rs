//! HTTP, WebSocket, IRC and the web pages of a node.

mod config;

pub use config::{Config, Tls, Token};
