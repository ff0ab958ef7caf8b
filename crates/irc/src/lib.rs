//! IRCv3 over the gateway's service. `docs/irc.md` describes it for users.
//!
//! | module | job |
//! |---|---|
//! | `connection` | the socket and its timers; no other module does IO |
//! | `input`, `output`, `numeric` | lines from the client, and lines to it |
//! | `caps`, `guest` | negotiation and login |
//! | `client` | a logged-in client: which command may start, and where each outcome goes |
//! | `channels`, `publish`, `history`, `info`, `rooms` | its commands |
//! | `names`, `post` | topics, senders and messages in IRC's terms |

mod caps;
mod channels;
mod client;
mod connection;
mod guest;
mod history;
mod info;
mod input;
mod names;
mod numeric;
mod output;
mod post;
mod publish;
mod rooms;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub(crate) use post::{MAX_LINES, Post};

use crate::listener::Listener;
use crate::tls::Files;
use crate::{Config, Port, Tls};

/// Without tags, with the line ending.
const MAX_LINE: usize = 512;

/// The `[irc]` section of a node's config file. Users and limits are those of `[api]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IrcConfig {
    pub listen: SocketAddr,
    /// A client that is silent for this long is pinged, and after as long again disconnected.
    #[serde(with = "base::duration")]
    pub ping_after: Duration,
    /// If absent, the API's certificate serves.
    // Off by default. It gives IRC a certificate of its own; no gain was measured. It is off
    // because the API's usually serves both. Turn it on if IRC has another host name, or a proxy
    // holds the API's certificate. No journal entry.
    pub tls: Option<Tls>,
}

impl Default for IrcConfig {
    fn default() -> Self {
        let listen = (Ipv4Addr::LOCALHOST, 6667).into();
        Self { listen, ping_after: Duration::from_secs(120), tls: None }
    }
}

impl Port {
    /// Serves IRC beside the API, until this port is dropped. Returns where it listens.
    pub fn open_irc(
        &self,
        irc: &IrcConfig,
        api: &Config,
        home: &Path,
    ) -> anyhow::Result<SocketAddr> {
        let certificate = match irc.tls.as_ref().or(api.tls.as_ref()) {
            Some(tls) => Some(Files::load(tls, home).context("irc.tls")?.into()),
            None => self.certificate.clone(),
        };
        let listener =
            Listener::bind(irc.listen, api, certificate.clone()).context("irc.listen")?;
        let address = listener.address()?;
        certificate.into_iter().for_each(|it| _ = self.irc_certificate.set(it));
        let (service, ping_after) = (self.service.clone(), irc.ping_after);
        listener.serve(self, move |stream, seat| {
            connection::serve(service.clone(), ping_after, stream, seat)
        })?;
        Ok(address)
    }
}

/// Ends a connection, with the reason that the client is told.
struct Goodbye(String);

impl<T: ToString> From<T> for Goodbye {
    fn from(reason: T) -> Self {
        Self(reason.to_string())
    }
}
