//! A certificate that the node orders and renews by itself. The authority's challenge, TLS-ALPN-01,
//! comes to the port that users connect to.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use futures_util::StreamExt;
use rustls_acme::acme::ACME_TLS_ALPN_NAME;
use rustls_acme::caches::DirCache;
use rustls_acme::{
    AcmeConfig, CertEventError, CertEventOk, EventError, EventOk, is_tls_alpn_challenge,
};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

use crate::Acme;
use crate::workers::Workers;

const FOLDER: &str = "acme";

/// The library serves a new certificate before it saves it. A crash between the two would leave a
/// node that has served with none, for as long as its authority is away.
#[derive(Debug)]
struct OnceSaved {
    certificates: Arc<dyn ResolvesServerCert>,
    may_serve: AtomicBool,
}

impl ResolvesServerCert for OnceSaved {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let may_answer = self.may_serve.load(Ordering::Relaxed) || is_tls_alpn_challenge(&hello);
        may_answer.then(|| self.certificates.resolve(hello))?
    }
}

/// Handshakes fail until the first certificate has come, and is saved or cannot be.
pub fn start(acme: &Acme, data: &Path, workers: &Workers) -> Result<TlsAcceptor> {
    let mut orders = AcmeConfig::new_with_client_config(&acme.domains, client::system_trust())
        .directory(&acme.directory)
        .contact(acme.email.iter().map(|email| format!("mailto:{email}")))
        .cache(DirCache::new(data.join(FOLDER)))
        .state();
    let resolver = Arc::new(OnceSaved { certificates: orders.resolver(), may_serve: false.into() });
    let mut config = super::server()?.with_cert_resolver(resolver.clone());
    config.alpn_protocols = [&b"http/1.1"[..], b"irc", ACME_TLS_ALPN_NAME].map(Vec::from).into();
    workers.spawn(async move {
        while let Some(event) = orders.next().await {
            if let Ok(EventOk::Cert(_, CertEventOk::DeployedCachedCert | CertEventOk::CacheStore))
            | Err(EventError::Cert(_, CertEventError::CacheStore(_))) = event
            {
                resolver.may_serve.store(true, Ordering::Relaxed);
            }
            match event {
                Ok(event) => tracing::info!(?event, "api.acme"),
                Err(error) => tracing::warn!("api.acme failed, and will try again: {error}"),
            }
        }
    });
    Ok(Arc::new(config).into())
}
