//! IRCv3 over a node's sessions and its chat. `docs/irc.md` describes it for users.
//!
//! | module | job |
//! |---|---|
//! | `connection` | the socket and its timers; no other module does IO |
//! | `input`, `output`, `numeric` | lines from the client, and lines to it |
//! | `caps`, `guest` | negotiation and login |
//! | `client` | a logged-in client: which command may start, and where each outcome goes |
//! | `channels`, `publish`, `history`, `info`, `rooms` | its commands |
//! | `marks` | a signal between a user's connections |
//! | `names`, `post` | topics, senders and messages in IRC's terms |

mod caps;
mod channels;
mod client;
mod connection;
mod guest;
mod history;
mod info;
mod input;
mod marks;
mod names;
mod numeric;
mod output;
mod post;
mod publish;
mod rooms;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use chat::Chat;
use door::{Listener, Tls};
use serde::{Deserialize, Serialize};

use post::Post;

/// The `[irc]` section of a node's config file. Users and limits are those of `[api]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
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

impl Default for Config {
    fn default() -> Self {
        let listen = (Ipv4Addr::LOCALHOST, 6667).into();
        Self { listen, ping_after: Duration::from_secs(120), tls: None }
    }
}

impl Config {
    /// Takes from `new` the settings that need no restart.
    pub fn adopt(&mut self, new: &Self) {
        self.tls = Tls::adopt(self.tls.take(), new.tls.clone());
    }
}

/// Serves IRC until the listener's threads stop. Returns where it listens.
pub fn serve(config: &Config, listener: Listener, chat: Arc<Chat>) -> std::io::Result<SocketAddr> {
    let (address, ping_after) = (listener.address()?, config.ping_after);
    let marks = Arc::<marks::Marks>::default();
    listener.serve(move |stream, seat| {
        connection::serve(chat.clone(), marks.clone(), ping_after, stream, seat)
    })?;
    Ok(address)
}

/// Ends a connection, with the reason that the client is told.
struct Goodbye(String);

impl<T: ToString> From<T> for Goodbye {
    fn from(reason: T) -> Self {
        Self(reason.to_string())
    }
}
