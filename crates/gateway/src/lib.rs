//! The doors through which a node's own users reach its core.
//!
//! | module | job |
//! |---|---|
//! | `port` | the boundary with the shell's event loop |
//! | `service` | everything that does not depend on the protocol: users, limits, subscriptions, rooms |
//! | `http` | HTTP, server-sent events and WebSocket over that service |
//! | `irc` | IRCv3 over the same service |
//! | `door`, `listener`, `tcp`, `tls`, `workers` | connections, sockets, TLS and threads |
//! | `config`, `reload` | settings, and changing them while it runs |

mod config;
mod door;
mod http;
mod irc;
mod json;
mod listener;
mod port;
mod reload;
mod service;
mod tcp;
mod tls;
mod workers;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;

pub use config::{Acme, Blocked, Config, DefaultQuota, Notifications, Tls, Token};
pub use irc::IrcConfig;
pub use port::{Host, Port, Traffic};
pub use reload::Reloader;
pub use service::chat;
pub use service::chat::ACCOUNTS_FILE;
pub use service::{Trail, metrics_token, revocations_topic, token_with_pass, vouch_for_new_key};

use door::Door;
use listener::Listener;
use service::Service;
use tls::Certificate;
use workers::Workers;

/// Opens the API on threads of its own. It serves until the [`Port`] is dropped.
pub fn start(config: &Config, host: Host) -> anyhow::Result<Port> {
    let files =
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    let door = Door::new(config.max_connections.get(), files.try_into().unwrap_or(usize::MAX));
    let workers = Arc::new(Workers::start(config.threads)?);
    let certificate = Certificate::open(config, &host, &workers)?;
    let listener =
        Listener::bind(config.listen, config, certificate.clone()).context("api.listen")?;
    let service = Arc::new(Service::open(config, host, door.capacity_for_users())?);
    let (address, irc_certificate) = (listener.address()?, Default::default());
    let port =
        Port { service: service.clone(), workers, door, address, certificate, irc_certificate };
    port.workers.spawn(service.clone().run());
    port.workers.spawn(service.clone().reclaim(port.door.clone()));
    let router = http::router(service);
    listener.serve(&port, move |stream, seat| http::serve(router.clone(), stream, seat))?;
    Ok(port)
}

/// Fails as [`start`] would for a file in `home`, but changes nothing.
pub fn check_files(config: &Config, irc: Option<&IrcConfig>, home: &Path) -> anyhow::Result<()> {
    for (key, tls) in
        [("api.tls", config.tls.as_ref()), ("irc.tls", irc.and_then(|it| it.tls.as_ref()))]
    {
        tls.map(|tls| tls::Files::load(tls, home)).transpose().context(key)?;
    }
    config.check_users(home)?;
    service::chat::check_accounts(home)
}
