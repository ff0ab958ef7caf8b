//! A certificate that the node orders and renews by itself. The authority's challenge, TLS-ALPN-01,
//! comes to the port that users connect to.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use futures_util::StreamExt;
use rustls_acme::AcmeConfig;
use rustls_acme::acme::ACME_TLS_ALPN_NAME;
use rustls_acme::caches::DirCache;
use tokio_rustls::TlsAcceptor;

use crate::Acme;
use crate::workers::Workers;

const FOLDER: &str = "acme";

/// Handshakes fail until the first certificate has come.
pub fn start(acme: &Acme, data: &Path, workers: &Workers) -> Result<TlsAcceptor> {
    let mut orders = AcmeConfig::new_with_client_config(&acme.domains, client::system_trust())
        .directory(&acme.directory)
        .contact(acme.email.iter().map(|email| format!("mailto:{email}")))
        .cache(DirCache::new(data.join(FOLDER)))
        .state();
    let mut config = super::server()?.with_cert_resolver(orders.resolver());
    config.alpn_protocols = [&b"http/1.1"[..], b"irc", ACME_TLS_ALPN_NAME].map(Vec::from).into();
    workers.spawn(async move {
        while let Some(event) = orders.next().await {
            match event {
                Ok(event) => tracing::info!(?event, "api.acme"),
                Err(error) => tracing::warn!("api.acme failed, and will try again: {error}"),
            }
        }
    });
    Ok(Arc::new(config).into())
}
