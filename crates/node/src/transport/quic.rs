//! QUIC's settings.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use base::{Identity, NetworkId};
use quinn_proto::{AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, ServerConfig};
use quinn_proto::{HashedConnectionIdGenerator, MtuDiscoveryConfig, TransportConfig, VarInt};

use super::strain::Lag;
use super::window::WindowFactory;
use super::{ACK_DELAY, ACK_EVERY, LINK_WINDOW, MAX_STREAMS, tls};

/// What QUIC requires of every path.
const SAFE_PAYLOAD: u16 = 1200;
/// The largest UDP payload in a 1,500-byte packet, under IPv4 or IPv6.
pub const ETHERNET_PAYLOAD: u16 = 1452;
/// Two of these fill one segmented send.
const LOOPBACK_PAYLOAD: u16 = 32_000;

/// The settings of connections over one kind of path.
pub struct Profile {
    pub client: ClientConfig,
    pub server: Arc<ServerConfig>,
}

pub struct Profiles {
    ordinary: Profile,
    loopback: Option<Profile>,
}

impl Profiles {
    pub fn towards(&self, peer: SocketAddr) -> &Profile {
        self.loopback.as_ref().filter(|_| peer.ip().is_loopback()).unwrap_or(&self.ordinary)
    }
}

/// An `impaired` endpoint stands in for a real network, so it keeps to ordinary packets.
pub fn endpoint(
    identity: &Arc<Identity>,
    network: NetworkId,
    impaired: bool,
    may_fragment: bool,
    lag: &Lag,
) -> (Endpoint, Profiles) {
    let (client, server) = tls::configs(identity, network);
    let (client, server) = (ClientConfig::new(client), ServerConfig::with_crypto(server));
    let profile = |transport| {
        let (mut client, mut server) = (client.clone(), server.clone());
        let transport = Arc::new(transport);
        client.transport_config(Arc::clone(&transport));
        server.transport_config(transport);
        Profile { client, server: Arc::new(server) }
    };
    let profiles = Profiles {
        ordinary: profile(transport(SAFE_PAYLOAD, ETHERNET_PAYLOAD, lag)),
        loopback: (!impaired).then(|| profile(transport(LOOPBACK_PAYLOAD, LOOPBACK_PAYLOAD, lag))),
    };

    // Both keys outlive the process, so a restarted node recognises the packets of its old
    // connections and resets them at once.
    let derive = |purpose| blake3::derive_key(purpose, &identity.seed());
    let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &derive("ledgerpost 1 reset key"));
    let id_key = derive("ledgerpost 1 connection id key");
    let id_key = u64::from_le_bytes(*id_key.first_chunk().expect("a key has 32 bytes"));
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config
        .cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(id_key)))
        .min_reset_interval(Duration::from_micros(100))
        .max_udp_payload_size(if impaired { ETHERNET_PAYLOAD } else { LOOPBACK_PAYLOAD })
        .expect("both sizes are legal");
    let server = Some(profiles.ordinary.server.clone());
    (Endpoint::new(Arc::new(config), server, !may_fragment, None), profiles)
}

fn transport(first_payload: u16, largest_payload: u16, lag: &Lag) -> TransportConfig {
    let mut discovery = MtuDiscoveryConfig::default();
    // A burst of loss looks like a black hole, so do not stay with small packets for long.
    discovery.upper_bound(largest_payload).black_hole_cooldown(Duration::from_secs(5));
    // Skips the search, so a new link costs one probe, of the largest size.
    discovery.minimum_change(ETHERNET_PAYLOAD - SAFE_PAYLOAD);
    // Most acknowledgements then ride on the answer instead of taking a packet of their own.
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(VarInt::from_u32(ACK_EVERY - 1)).max_ack_delay(Some(ACK_DELAY));
    let window = VarInt::from_u32(LINK_WINDOW as u32);
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(MAX_STREAMS as u32))
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(None)
        .receive_window(window)
        .stream_receive_window(window)
        .send_fairness(false)
        .initial_rtt(Duration::from_millis(100))
        // Jitter reorders whole bursts, so only time tells a late packet from a lost one. That
        // time must also cover the late packet's delayed acknowledgement.
        .packet_threshold(256)
        .time_threshold(11.0 / 8.0)
        .ack_frequency_config(Some(acks))
        .initial_mtu(first_payload)
        .mtu_discovery_config(Some(discovery))
        .congestion_controller_factory(Arc::new(WindowFactory(lag.clone())));
    config
}
