//! TLS 1.3 with raw public keys (RFC 7250): each side proves that it holds its node key.

use std::sync::{Arc, LazyLock};

use base::{Identity, NetworkId, NodeId, Signature};
use quinn_proto::Connection;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible};
use rustls::{SignatureAlgorithm, SignatureScheme};

/// The version of everything that crosses a link.
const PROTOCOL: &str = "ledgerpost/1";
/// What comes before the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410).
const SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];

/// One suite and one group, so that each flight of the handshake fits one packet.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

pub fn configs(
    identity: &Arc<Identity>,
    network: NetworkId,
) -> (Arc<QuicClientConfig>, Arc<QuicServerConfig>) {
    const SUPPORTED: &str = "the provider has the suite that QUIC needs";
    let alpn = vec![format!("{PROTOCOL}/{network}").into_bytes()];
    let spki = CertificateDer::from([&SPKI_PREFIX[..], &identity.id().0].concat());
    let key = Arc::new(CertifiedKey::new(vec![spki], Arc::new(OwnKey(identity.clone()))));

    let mut client = rustls::ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyNodeKey))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.alpn_protocols = alpn.clone();
    client.enable_sni = false;
    client.resumption = Resumption::disabled();

    let mut server = rustls::ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .with_client_cert_verifier(Arc::new(AnyNodeKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.alpn_protocols = alpn;
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(NoServerSessionStorage {});

    (Arc::new(client.try_into().expect(SUPPORTED)), Arc::new(server.try_into().expect(SUPPORTED)))
}

/// The key that the other side of a finished handshake holds.
pub fn peer(connection: &Connection) -> Option<NodeId> {
    let presented = connection.crypto_session().peer_identity()?;
    node_id(presented.downcast_ref::<Vec<CertificateDer>>()?.first()?).ok()
}

fn node_id(spki: &CertificateDer) -> Result<NodeId, Error> {
    let key = spki.strip_prefix(&SPKI_PREFIX).and_then(|key| key.try_into().ok());
    Ok(NodeId(key.ok_or(CertificateError::BadEncoding)?))
}

#[derive(Clone, Debug)]
struct OwnKey(Arc<Identity>);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    /// TLS starts what it signs with 64 spaces, which no other signed bytes of ours do.
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts whoever holds an Ed25519 key. What that key may do is for the core to say.
#[derive(Debug)]
struct AnyNodeKey;

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_possession {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            spki: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let signer = node_id(spki)?;
            match signed.signature().try_into().map(Signature) {
                Ok(signature) if signer.verify(message, &signature) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyNodeKey {
    fn verify_server_cert(
        &self,
        spki: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        node_id(spki).map(|_| ServerCertVerified::assertion())
    }

    verify_possession!();
}

impl ClientCertVerifier for AnyNodeKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        node_id(spki).map(|_| ClientCertVerified::assertion())
    }

    verify_possession!();
}
