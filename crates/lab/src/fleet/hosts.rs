//! The list of machines, and which nodes each one runs: they are dealt out like cards.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::cluster::Site;

const FIRST_PORT: u16 = 7701;

pub struct Hosts {
    /// The address of each machine's first node. Its others take the ports that follow.
    first: Vec<SocketAddr>,
    /// This machine's place in the list.
    pub index: usize,
}

impl Hosts {
    /// Reads a line of `HOST` or `HOST:PORT` for each machine.
    pub fn load(path: &Path, index: usize) -> Result<Self> {
        let resolve = |line: &str| {
            let found = match line.contains(':') {
                true => line.to_socket_addrs(),
                false => (line, FIRST_PORT).to_socket_addrs(),
            };
            let address = found.ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
            address.with_context(|| format!("{line:?} in {} has no IPv4 address", path.display()))
        };
        let text = node::files::read_text(path)?;
        let first = text.split_whitespace().map(resolve).collect::<Result<Vec<_>>>()?;
        let count = first.len();
        ensure!(index < count, "{} lists {count} machines, numbered from 0", path.display());
        Ok(Self { first, index })
    }

    pub(super) fn len(&self) -> usize {
        self.first.len()
    }

    pub(super) fn are_this_machine(&self) -> bool {
        self.first.iter().all(|address| address.ip().is_loopback())
    }

    pub(super) fn runs(&self, node: usize) -> bool {
        node % self.len() == self.index
    }

    /// This machine's nodes, among the first `nodes`.
    pub(super) fn own(&self, nodes: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        (self.index..nodes).step_by(self.len())
    }

    pub(super) fn sites(&self, nodes: usize) -> Result<Vec<Site>> {
        let site = |node: usize| {
            let first = self.first[node % self.len()];
            let port = u16::try_from(usize::from(first.port()) + node / self.len());
            let port = port.with_context(|| format!("too few ports follow {first}"))?;
            let listen = match first.ip().is_loopback() {
                true => first.ip(),
                false => Ipv4Addr::UNSPECIFIED.into(),
            };
            Ok(Site {
                address: (first.ip(), port).into(),
                listen,
                irc: None,
                here: self.runs(node),
                cuttable: false,
            })
        };
        (0..nodes).map(site).collect()
    }
}
