//! Checks of reachability: real handshakes, made with a key that is then thrown away.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::{Identity, NetworkId, NodeId};
use client::{AddressStatus, Status};
use node::{Address, Config};
use rustix::net::sockopt;
use transport::{Event, KERNEL_BUFFER, Options, Transport};

use super::{Finding, Report, Verdict};
use crate::operator::address::{local_for, on_this_machine};
use crate::operator::print::bytes;

/// Who answered at each address, and how long the handshake took.
type Answers = HashMap<SocketAddr, Option<(NodeId, Duration)>>;

pub fn check(
    report: &mut Report,
    config: &Config,
    (id, network): (NodeId, NetworkId),
    status: Option<&Status>,
) {
    let look_up = |name| (name, Address::look_up(name).unwrap_or_default());
    let named: Vec<_> = config.bootstrap.iter().map(look_up).collect();
    let bound = UdpSocket::bind(config.listen).map(drop);
    let own = match status {
        Some(status) => status.address.given_out.first().copied(),
        None => bound.is_err().then(|| on_this_machine(config.listen)),
    };
    let addresses: Vec<_> = named.iter().flat_map(|it| &it.1).copied().chain(own).collect();
    let answers = match dial(config.listen, network, &addresses) {
        Ok(answers) => answers,
        Err(error) => return report.add("bootstrap", Err(error)),
    };
    let linked = status.is_some_and(|status| status.links > 0);
    let is_lost = config.bootstrap.is_empty()
        && config.directory.is_none()
        && !node::known::exists(config, network)
        && status.is_some_and(|status| status.stores == 0);
    let finding = match is_lost {
        true => (
            Verdict::Fail,
            "none, and this node has not met the network; add a running node, or if it is the first, see its log".into(),
        ),
        false => bootstrap(&named, &answers, linked),
    };
    report.add("bootstrap", Ok(finding));
    let answered = own.and_then(|it| answers[&it]).map(|(id, _)| id);
    let listen = config.listen;
    let finding = match status {
        Some(status) => own_address(config, answered, status),
        None if answered == Some(id) => Ok((Verdict::Ok, format!("the node runs at UDP {listen}"))),
        None => (bound.map(|()| (Verdict::Ok, format!("UDP {listen} is free"))))
            .with_context(|| format!("cannot bind UDP {listen}; change `listen`")),
    };
    report.add("address", finding);
}

fn bootstrap(named: &[(&Address, Vec<SocketAddr>)], answers: &Answers, linked: bool) -> Finding {
    let answer = |found: &[SocketAddr]| found.iter().find_map(|it| answers[it]);
    let describe = |(name, found): &(&Address, Vec<_>)| match answer(found) {
        Some((_, took)) => format!("{name} answers in {took:.0?}"),
        None if found.is_empty() => format!("{name} cannot be looked up"),
        None => format!("{name} is silent"),
    };
    let seen = named.iter().map(describe).collect::<Vec<_>>().join(", ");
    if named.is_empty() {
        (Verdict::Ok, "none, as suits a network's first node".into())
    } else if named.iter().any(|(_, found)| answer(found).is_some()) {
        (Verdict::Ok, seen)
    } else if linked {
        (Verdict::Warn, format!("{seen}; add a live node, in case this one loses its data"))
    } else {
        (Verdict::Fail, format!("{seen}; is it running, in this network, and does UDP get out?"))
    }
}

/// The kernel grants less than is asked for without a word, and then drops packets in a burst.
pub fn buffers(listen: SocketAddr) -> Result<Finding> {
    let socket = UdpSocket::bind(local_for(listen, 0))?;
    sockopt::set_socket_recv_buffer_size(&socket, KERNEL_BUFFER)?;
    sockopt::set_socket_send_buffer_size(&socket, KERNEL_BUFFER)?;
    let reported =
        sockopt::socket_recv_buffer_size(&socket)?.min(sockopt::socket_send_buffer_size(&socket)?);
    // Linux reports twice what it has granted.
    Ok(judge_buffers(if cfg!(target_os = "linux") { reported / 2 } else { reported }))
}

fn judge_buffers(granted: usize) -> Finding {
    let seen = format!("the kernel grants the UDP socket {}", bytes(granted as u64));
    if granted >= KERNEL_BUFFER {
        return (Verdict::Ok, seen);
    }
    let remedy =
        format!("sysctl -w net.core.rmem_max={KERNEL_BUFFER} net.core.wmem_max={KERNEL_BUFFER}");
    (Verdict::Warn, format!("{seen}, so bursts lose packets; run `{remedy}`, and restart the node"))
}

/// Only a neighbour's call shows that the way in is open. Our own dial may stay inside the firewall, or
/// fail at a router that does not turn packets back. It only shows who `answered` there.
fn own_address(config: &Config, answered: Option<NodeId>, status: &Status) -> Result<Finding> {
    let AddressStatus { given_out, reachable, trouble, .. } = &status.address;
    if let Some(address) = given_out.first() {
        ensure!(answered.is_none_or(|id| id.0 == status.id.0), "another node answers at {address}");
    }
    Ok(match (given_out.first(), trouble) {
        (_, Some(trouble)) => bail!("{trouble}"),
        (Some(address), _) if *reachable == Some(true) => {
            (Verdict::Ok, format!("{address} is open: neighbours' calls arrive there"))
        }
        (Some(address), _) if status.inbound_links > 0 => {
            (Verdict::Ok, format!("neighbours have dialed {address}, though too few could test it"))
        }
        (Some(address), _) if answered.is_some() => (
            Verdict::Warn,
            format!("{address} answers from here, but too few neighbours could test it"),
        ),
        (Some(address), _) => {
            bail!("{address} is silent; open or forward that UDP port, or fix `address`")
        }
        (None, _) if !config.address.is_empty() => {
            bail!("{} cannot be looked up; see the node's log", config.address[0])
        }
        (None, _) if config.store.is_some() => {
            (Verdict::Warn, "none yet, since too few neighbours could test one".into())
        }
        (None, _) => (Verdict::Ok, "none, so outgoing links only".into()),
    })
}

/// Dials from where the node would, and waits for every outcome.
fn dial(listen: SocketAddr, network: NetworkId, addresses: &[SocketAddr]) -> Result<Answers> {
    let identity = Arc::new(Identity::from_seed(node::files::random()));
    let listen = local_for(listen, 0);
    let (clock, uplink, impairment) = (transport::Clock::start(), None, None);
    let options = Options { identity, network, listen, reachable: true, uplink, impairment, clock };
    let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(1));
    let mut transport = Transport::bind(options, poll.registry(), mio::Token(0))?;
    let (started, mut answers) = (clock.instant(), Answers::new());
    addresses.iter().for_each(|&address| transport.dial(started, address, None));
    loop {
        let now = clock.instant();
        transport.receive(now);
        while let Some(event) = transport.poll(now) {
            match event {
                Event::Up { peer, address, .. } => {
                    answers.insert(address, Some((peer, now - started)))
                }
                Event::DialFailed { address } => answers.insert(address, None),
                _ => None,
            };
        }
        transport.flush(now);
        if addresses.iter().all(|address| answers.contains_key(address)) {
            transport.shut_down(now);
            return Ok(answers);
        }
        poll.poll(&mut events, Some(transport.next_turn(now) - now))?;
        transport.set_readable();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capped_buffer_is_a_warning_with_its_remedy() {
        assert!(matches!(judge_buffers(KERNEL_BUFFER), (Verdict::Ok, _)));
        let (verdict, text) = judge_buffers(212_992);
        assert!(matches!(verdict, Verdict::Warn));
        assert!(text.contains("sysctl -w net.core.rmem_max=4194304"), "{text}");
    }
}
