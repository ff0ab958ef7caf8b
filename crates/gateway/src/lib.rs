//! A node's HTTP API and web pages. It starts the layers below, which IRC shares.
//!
//! | module | job |
//! |---|---|
//! | `port` | the boundary with the shell's event loop |
//! | `http` | HTTP, server-sent events and WebSocket over `sessions` and `chat` |
//! | `config`, `reload` | settings, and changing them while it runs |

mod config;
mod http;
mod port;
mod reload;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use base::Identity;
use chat::Chat;
use door::{Certificate, Door, Entrance, Files, Listener, Tls, Workers};
use sessions::Service;

pub use config::Config;
pub use port::Port;
pub use reload::Reloader;
pub use sessions::{BILL_FILE, Host};

/// Opens the API on threads of its own. It serves until the [`Port`] is dropped.
pub fn start(config: &Config, host: Host) -> anyhow::Result<Port> {
    let files =
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    let door = Door::new(config.max_connections.get(), files.try_into().unwrap_or(usize::MAX));
    let workers = Arc::new(Workers::start(config.threads)?);
    let (identity, home, data) = (host.identity.clone(), host.home.clone(), host.data.clone());
    let certificate =
        Certificate::open(config.tls.as_ref(), config.acme.as_ref(), &home, &data, &workers)?;
    let entrance = Entrance { workers, door, write_timeout: config.write_timeout };
    let listener =
        Listener::bind(config.listen, &entrance, certificate.clone()).context("api.listen")?;
    let service =
        Arc::new(Service::open(&config.sessions(), host, entrance.door.capacity_for_users())?);
    let chat = Chat::new(service.clone(), config.notifications.clone(), &identity, &home, &data);
    if let Some(certificate) = certificate.clone() {
        service.port_fault.get_or_init(|| Box::new(move || certificate.fault()));
    }
    let (address, irc_certificate) = (listener.address()?, Default::default());
    let port = Port { service, chat, entrance, address, certificate, irc_certificate };
    let Port { service, chat, entrance: Entrance { workers, door, .. }, .. } = &port;
    chat.resume();
    workers.spawn(chat.clone().await_accounts());
    workers.spawn(service.clone().run());
    workers.spawn(door.clone().reclaim(service.pools.clone()));
    let router = http::router(chat.clone());
    listener.serve(move |stream, seat| http::serve(router.clone(), stream, seat))?;
    Ok(port)
}

/// Fails as [`start`] would for a file in `home`, but changes nothing.
pub fn check_files(
    config: &Config,
    irc: Option<&Tls>,
    home: &Path,
    identity: &Identity,
) -> anyhow::Result<()> {
    for (key, tls) in [("api.tls", config.tls.as_ref()), ("irc.tls", irc)] {
        tls.map(|tls| Files::load(tls, home)).transpose().context(key)?;
    }
    config.sessions().users.check_users(home, identity)?;
    chat::check_accounts(home)
}
