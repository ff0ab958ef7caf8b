//! The boundary between the gateway's threads and the shell's event loop.
//!
//! The shell calls [`start`](crate::start)`(&config, host)`, which returns the [`Port`]. Whenever
//! [`Host::wake`] is called it drains [`Port::take_commands`] into the core, and after each batch
//! of the core's outputs it calls [`Port::deliver`]. Neither call blocks.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use base::Identity;
use mesh::{Call, Command, Reply};

use crate::door::Door;
use crate::service::Service;
use crate::tls::Certificate;
use crate::workers::Workers;

/// What the gateway needs from the node around it.
pub struct Host {
    /// Signs what users publish.
    pub identity: Identity,
    pub namespace: membership::Namespace,
    /// The folder of the config file. Tokens and users are kept here.
    pub home: PathBuf,
    /// The node's data folder. Idempotency keys and what users have used are kept here.
    pub data: PathBuf,
    /// Called from any thread when the queue of commands stops being empty.
    pub wake: Box<dyn Fn() + Send + Sync>,
    pub traffic: Traffic,
}

/// Reads the shell's totals since it started, shown among the core's in `/v1/status` and `/metrics`.
pub type Traffic = Box<dyn Fn() -> BTreeMap<String, u64> + Send + Sync>;

/// The shell's end of a running gateway. Dropping it closes the API.
pub struct Port {
    pub(crate) service: Arc<Service>,
    pub(crate) workers: Arc<Workers>,
    pub(crate) door: Arc<Door>,
    pub(crate) address: SocketAddr,
    pub(crate) certificate: Option<Certificate>,
    pub(crate) irc_certificate: OnceLock<Certificate>,
}

impl Port {
    /// Where the API listens.
    pub fn address(&self) -> SocketAddr {
        self.address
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
        self.workers.stop();
        self.service.close();
    }
}
