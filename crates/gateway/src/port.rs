//! The boundary between the gateway's threads and the shell's event loop.
//!
//! The shell calls [`start`](crate::start)`(&config, host)`, which returns the [`Port`]. Whenever
//! [`Host::wake`](crate::Host::wake) is called it drains [`Port::take_commands`] into the core, and after each batch
//! of the core's outputs it calls [`Port::deliver`]. Neither call blocks.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use chat::Chat;
use door::{Certificate, Entrance, Files, Listener, Tls};
use mesh::{Call, Command, Reply};
use sessions::Service;

/// The shell's end of a running gateway. Dropping it closes the API.
pub struct Port {
    pub(crate) service: Arc<Service>,
    pub(crate) chat: Arc<Chat>,
    pub(crate) entrance: Entrance,
    pub(crate) address: SocketAddr,
    pub(crate) certificate: Option<Certificate>,
    pub(crate) irc_certificate: OnceLock<Certificate>,
}

impl Port {
    /// Where the API listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn chat(&self) -> Arc<Chat> {
        self.chat.clone()
    }

    /// A listener for IRC, on the API's threads and within its limits. Without `tls` it has the API's certificate.
    pub fn bind_irc(
        &self,
        address: SocketAddr,
        tls: Option<&Tls>,
        home: &Path,
    ) -> anyhow::Result<Listener> {
        let certificate = match tls {
            Some(tls) => Some(Files::load(tls, home).context("irc.tls")?.into()),
            None => self.certificate.clone(),
        };
        let listener =
            Listener::bind(address, &self.entrance, certificate.clone()).context("irc.listen")?;
        certificate.into_iter().for_each(|it| _ = self.irc_certificate.set(it));
        Ok(listener)
    }

    pub fn has_commands(&self) -> bool {
        self.service.switch.has_commands()
    }

    /// Moves every waiting command to the end of `batch`, oldest first.
    pub fn take_commands(&self, batch: &mut Vec<(Call, Command)>) {
        self.service.switch.take_commands(batch);
    }

    /// Hands over the core's replies, in order, and leaves `batch` empty.
    pub fn deliver(&self, batch: &mut Vec<(Call, Reply)>) {
        self.service.switch.deliver(batch);
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.entrance.workers.stop();
        self.chat.close();
        self.service.close();
    }
}
