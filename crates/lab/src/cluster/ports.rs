//! Loopback ports that stay free for a cluster while its nodes come and go.
//!
//! Ports are taken in blocks, below the range that the system hands to outgoing connections. A
//! cluster listens on the first port of each of its blocks, which tells other clusters to keep out
//! and ends with its process. A node uses one number for UDP and its API, and another for IRC.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

const BLOCK: u16 = 16;
const BLOCKS: Range<u16> = 10_000 / BLOCK..32_768 / BLOCK;

/// Keeps other clusters away from some blocks until it is dropped.
pub struct Claim {
    _markers: Vec<TcpListener>,
}

impl Claim {
    pub fn fresh(count: usize) -> Result<(Self, Vec<u16>)> {
        let mut blocks: Vec<u16> = BLOCKS.collect();
        fastrand::shuffle(&mut blocks);
        let (mut markers, mut ports) = (Vec::new(), Vec::new());
        for first in blocks.into_iter().map(|block| block * BLOCK) {
            let wanted = count - ports.len();
            if wanted == 0 {
                break;
            }
            let Ok(marker) = TcpListener::bind((Ipv4Addr::LOCALHOST, first)) else { continue };
            markers.push(marker);
            ports.extend((first + 1..first + BLOCK).filter(|&port| is_free(port)).take(wanted));
        }
        ensure!(
            ports.len() == count,
            "only {} loopback ports are free of the {count} needed",
            ports.len()
        );
        Ok((Self { _markers: markers }, ports))
    }

    /// Claims the blocks of a cluster that is resuming.
    pub fn again(ports: impl Iterator<Item = u16>) -> Result<Self> {
        let firsts: BTreeSet<u16> = ports.map(|port| port - port % BLOCK).collect();
        let mark = |first| {
            TcpListener::bind((Ipv4Addr::LOCALHOST, first))
                .with_context(|| format!("another program has taken this cluster's port {first}"))
        };
        Ok(Self { _markers: firsts.into_iter().map(mark).collect::<Result<_>>()? })
    }
}

fn is_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clusters_share_no_port_even_with_every_node_stopped() {
        let (_first, ours) = Claim::fresh(1000).unwrap();
        let (_second, theirs) = Claim::fresh(1000).unwrap();
        assert_eq!(ours.iter().chain(&theirs).collect::<BTreeSet<_>>().len(), 2000);
        assert!(Claim::again(ours.into_iter()).is_err());
    }
}
