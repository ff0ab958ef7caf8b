//! A certificate that the node orders and renews by itself. The authority's challenge, TLS-ALPN-01,
//! comes to the port that users connect to.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use futures_util::StreamExt;
use parking_lot::RwLock;
use rustls_acme::acme::ACME_TLS_ALPN_NAME;
use rustls_acme::caches::DirCache;
use rustls_acme::{
    AcmeConfig, CertCache, CertEventError, CertEventOk, CertType, EventError, EventOk,
    is_tls_alpn_challenge,
};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

use crate::Acme;
use crate::workers::Workers;

const FOLDER: &str = "acme";
/// The library works the time of renewal out once, and then sleeps on the steady clock. So it begins anew
/// once the wall clock has gained this much, by a step or while the machine slept.
const MAX_GAIN: Duration = Duration::from_secs(3600);
const CLOCK_CHECK: Duration = Duration::from_secs(10);
/// That of a certificate that could not be saved.
const SHORT_LIFE: Duration = Duration::from_secs(24 * 3600);

/// The library serves a new certificate before it saves it. A crash between the two would leave a
/// node that has served with none, for as long as its authority is away.
#[derive(Debug, Default)]
pub struct OnceSaved {
    /// Since it last got a certificate, an order or a write has failed.
    is_failing: AtomicBool,
    ordering: RwLock<Option<Arc<dyn ResolvesServerCert>>>,
    serving: RwLock<Option<Arc<dyn ResolvesServerCert>>>,
}

impl OnceSaved {
    pub fn fault(&self) -> Option<String> {
        let text =
            "api.acme cannot get or save a certificate, and will try again; the log has the cause";
        self.is_failing.load(Relaxed).then(|| text.into())
    }
}

impl ResolvesServerCert for OnceSaved {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let source = if is_tls_alpn_challenge(&hello) { &self.ordering } else { &self.serving };
        source.read().as_ref()?.resolve(hello)
    }
}

/// Handshakes fail until the first certificate has come, and is saved or cannot be.
pub fn start(acme: &Acme, data: &Path, workers: &Workers) -> Result<(TlsAcceptor, Arc<OnceSaved>)> {
    let (acme, folder, resolver) = (acme.clone(), data.join(FOLDER), Arc::<OnceSaved>::default());
    let mut config = super::server()?.with_cert_resolver(resolver.clone());
    config.alpn_protocols = [&b"http/1.1"[..], b"irc", ACME_TLS_ALPN_NAME].map(Vec::from).into();
    let state = resolver.clone();
    workers.spawn(async move {
        loop {
            tokio::select! {
                () = order(&acme, &folder, &resolver) => break,
                () = wall_clock_gains() => {}
            }
        }
    });
    Ok((Arc::new(config).into(), state))
}

async fn order(acme: &Acme, folder: &Path, resolver: &OnceSaved) {
    let mut orders = AcmeConfig::new_with_client_config(&acme.domains, client::system_trust())
        .directory(&acme.directory)
        .contact(acme.email.iter().map(|email| format!("mailto:{email}")))
        .cache(DirCache::new(folder.to_owned()))
        .state();
    *resolver.ordering.write() = Some(orders.resolver());
    while let Some(event) = orders.next().await {
        let is_new = matches!(
            event,
            Ok(EventOk::Cert(_, CertEventOk::CacheStore))
                | Err(EventError::Cert(_, CertEventError::CacheStore(_)))
        );
        let is_written = matches!(
            event,
            Ok(EventOk::Cert(_, CertEventOk::CacheStore) | EventOk::AccountCacheStore)
        );
        let is_unsaved = is_written && !sync(folder).await;
        if is_new || is_unsaved || event.is_err() {
            resolver.is_failing.store(is_unsaved || event.is_err(), Relaxed);
        }
        if is_new || matches!(event, Ok(EventOk::Cert(_, CertEventOk::DeployedCachedCert))) {
            *resolver.serving.write() = Some(orders.resolver());
        }
        match event {
            Ok(event) => tracing::info!(?event, "api.acme"),
            Err(error) => tracing::warn!("api.acme failed, and will try again: {error}"),
        }
        if is_new {
            // By a wall clock that is far ahead, each new one is due at once.
            tokio::time::sleep(saved_life(acme, folder).await.unwrap_or(SHORT_LIFE) / 3).await;
        }
    }
}

/// The library syncs its files, but neither their names nor the folder's. Returns whether that worked.
async fn sync(folder: &Path) -> bool {
    let folder = folder.to_owned();
    let sync =
        move || std::fs::File::open(&folder)?.sync_all().and_then(|()| durable::sync_name(&folder));
    let synced = tokio::task::spawn_blocking(sync).await.unwrap_or_else(|it| Err(it.into()));
    synced.inspect_err(|error| tracing::warn!("api.acme cannot sync its folder: {error}")).is_ok()
}

/// For how long the saved certificate was issued.
async fn saved_life(acme: &Acme, folder: &Path) -> Option<Duration> {
    let cache = DirCache::new(folder.to_owned());
    let pem =
        cache.load_cert(&acme.domains, &acme.directory, &CertType::default()).await.ok()??;
    let der = CertificateDer::from_pem_slice(&pem).ok()?;
    let validity = x509_parser::parse_x509_certificate(&der).ok()?.1.validity().clone();
    (validity.not_after - validity.not_before)?.try_into().ok()
}

async fn wall_clock_gains() {
    let steady = Instant::now();
    let began = || SystemTime::now() - steady.elapsed();
    let mut earliest = began();
    while began() < earliest + MAX_GAIN {
        earliest = earliest.min(began());
        tokio::time::sleep(CLOCK_CHECK).await;
    }
}
