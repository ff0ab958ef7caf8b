//! The handshake: Noise XX, in which each side proves that it holds its node key.

use std::sync::Arc;
use std::time::Duration;

use base::{Identity, NetworkId, NodeId, codec};
use serde::{Deserialize, Serialize};
use snow::HandshakeState;

use super::cipher::Cipher;
use super::packet::{Route, Token, VERSION};
use super::x25519::Resolver;

const PATTERN: &str = "Noise_XX_25519_AESGCM_SHA256";
/// No message is longer.
const MAX_MESSAGE: usize = 192;

/// What each side says of itself, under encryption.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Introduction {
    pub id: NodeId,
    /// Ends the link, even once the sender has forgotten it.
    pub reset: Token,
    /// From the dialer: how long its call took, and the bytes of the packet that answered it.
    pub trip: Duration,
    pub carried: usize,
}

/// What a finished handshake yields.
pub struct Keys {
    pub sending: Cipher,
    pub receiving: Cipher,
}

/// This node's part in all its handshakes.
pub struct Noise {
    identity: Arc<Identity>,
    resolver: Resolver,
    prologue: Vec<u8>,
    /// Follows from the node key, so that a restarted node can reset its old links.
    reset_key: [u8; 32],
}

impl Noise {
    pub fn new(identity: Arc<Identity>, network: NetworkId) -> Self {
        let reset_key = blake3::derive_key("ledgerpost 2 reset key", &identity.seed());
        let resolver = Resolver::new(&identity.exchange_secret());
        Self {
            identity,
            resolver,
            prologue: codec::encode(&("ledgerpost", VERSION, network)),
            reset_key,
        }
    }

    pub fn reset_token(&self, route: Route) -> Token {
        token(&self.reset_key, &route)
    }

    pub fn introduce(&self, route: Route, trip: Duration, carried: usize) -> Introduction {
        Introduction { id: self.identity.id(), reset: self.reset_token(route), trip, carried }
    }

    pub fn begin(&self, dialed: bool) -> Handshake {
        let build = || {
            let builder =
                snow::Builder::with_resolver(PATTERN.parse()?, Box::new(self.resolver.clone()));
            let builder =
                builder.local_private_key(self.resolver.secret())?.prologue(&self.prologue)?;
            if dialed { builder.build_initiator() } else { builder.build_responder() }
        };
        Handshake(Box::new(build().expect("the pattern is supported, and has its key")))
    }
}

pub fn token(key: &[u8; 32], of: &impl Serialize) -> Token {
    *blake3::keyed_hash(key, &codec::encode(of)).as_bytes().first_chunk().expect("a hash is longer")
}

pub fn is_same(a: &Token, b: &Token) -> bool {
    aws_lc_rs::constant_time::verify_slices_are_equal(a, b).is_ok()
}

pub struct Handshake(Box<HandshakeState>);

impl Handshake {
    /// The next message. The first has no introduction. `None` if the peer has sent a key of low order.
    pub fn write(&mut self, introduction: Option<Introduction>) -> Option<Vec<u8>> {
        let mut message = vec![0; MAX_MESSAGE];
        let payload = introduction.map(|it| codec::encode(&it)).unwrap_or_default();
        let length = self.0.write_message(&payload, &mut message).ok()?;
        message.truncate(length);
        Some(message)
    }

    pub fn read_call(&mut self, message: &[u8]) -> bool {
        self.0.read_message(message, &mut []).is_ok()
    }

    /// `None` unless the sender holds the key that it names.
    pub fn read(&mut self, message: &[u8]) -> Option<Introduction> {
        let mut payload = [0; MAX_MESSAGE];
        let length = self.0.read_message(message, &mut payload).ok()?;
        let introduction: Introduction = codec::decode(&payload[..length]).ok()?;
        (introduction.id.exchange_key()? == self.0.get_remote_static()?).then_some(introduction)
    }

    pub fn finish(mut self) -> Keys {
        assert!(self.0.is_handshake_finished(), "all three messages have passed");
        let (dialers, hosts) = self.0.dangerously_get_raw_split();
        let (sending, receiving) =
            if self.0.is_initiator() { (dialers, hosts) } else { (hosts, dialers) };
        Keys { sending: Cipher::new(sending), receiving: Cipher::new(receiving) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_cannot_pose_as_another_node() {
        let node = |key| Noise::new(Arc::new(Identity::from_seed([key; 32])), NetworkId([0; 32]));
        let route = Route { address: ([127, 0, 0, 1], 1).into(), number: [0; 4], dialed: false };
        let heard = |claimed: u8| {
            let (mut dialer, mut host) = (node(1).begin(true), node(2).begin(false));
            assert!(host.read_call(&dialer.write(None).unwrap()));
            let answer = host.write(Some(node(claimed).introduce(route, Duration::ZERO, 0)));
            dialer.read(&answer.unwrap()).map(|introduction| introduction.id)
        };
        assert_eq!([heard(2), heard(3)], [Some(Identity::from_seed([2; 32]).id()), None]);
    }

    #[test]
    fn a_call_with_a_key_of_low_order_gets_no_answer() {
        let noise = Noise::new(Arc::new(Identity::from_seed([1; 32])), NetworkId([0; 32]));
        let is_answered = |first: u8, middle: u8, last: u8| {
            let mut host = noise.begin(false);
            assert!(host.read_call(&[&[first][..], &[middle; 30], &[last]].concat()));
            host.write(None).is_some()
        };
        assert!(is_answered(9, 0, 0));
        assert!(![0, 1].iter().any(|it| is_answered(*it, 0, 0)));
        assert!(![0xec, 0xed, 0xee].iter().any(|it| is_answered(*it, 0xff, 0x7f)));
    }
}
