//! A certificate that follows its files: a renewed one is served within seconds.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::Tls;

/// A handshake looks at the files, unless another has done so this lately.
const FRESH: Duration = Duration::from_secs(1);

pub struct Files(Mutex<Loaded>);

struct Loaded {
    files: Tls,
    /// What the files last held, usable or not.
    contents: Option<[Vec<u8>; 2]>,
    checked: Instant,
    acceptor: TlsAcceptor,
}

impl Files {
    pub fn load(tls: &Tls, home: &Path) -> Result<Self> {
        let files = Tls { certificate: home.join(&tls.certificate), key: home.join(&tls.key) };
        let contents = read(&files)?;
        let acceptor = acceptor(&files, &contents)?;
        Ok(Self(Mutex::new(Loaded {
            files,
            contents: Some(contents),
            checked: Instant::now(),
            acceptor,
        })))
    }

    pub fn replace(&self, other: Self) {
        *self.0.lock() = other.0.into_inner();
    }

    /// While the files are unusable, as between writing the one and the other, the last good pair serves.
    pub fn acceptor(&self) -> TlsAcceptor {
        let mut loaded = self.0.lock();
        if loaded.checked.elapsed() >= FRESH {
            loaded.checked = Instant::now();
            let contents = read(&loaded.files);
            if contents.as_ref().ok() != loaded.contents.as_ref() {
                loaded.contents = contents.as_ref().ok().cloned();
                match contents.and_then(|contents| acceptor(&loaded.files, &contents)) {
                    Ok(acceptor) => {
                        loaded.acceptor = acceptor;
                        tracing::info!(file = ?loaded.files.certificate, "serving a new certificate");
                    }
                    Err(error) => tracing::warn!("still serving the old certificate: {error:#}"),
                }
            }
        }
        loaded.acceptor.clone()
    }
}

fn read(files: &Tls) -> Result<[Vec<u8>; 2]> {
    let read =
        |path: &Path| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    Ok([read(&files.certificate)?, read(&files.key)?])
}

fn acceptor(files: &Tls, [chain, key]: &[Vec<u8>; 2]) -> Result<TlsAcceptor> {
    // Some editors begin a file with a byte order mark.
    let [chain, key] = [chain, key].map(|it| it.strip_prefix("\u{feff}".as_bytes()).unwrap_or(it));
    let chain = CertificateDer::pem_slice_iter(chain)
        .collect::<Result<Vec<_>, _>>()
        .ok()
        .filter(|chain| !chain.is_empty())
        .with_context(|| format!("{} holds no PEM certificate", files.certificate.display()))?;
    let key = PrivateKeyDer::from_pem_slice(key)
        .with_context(|| format!("{} holds no PEM private key", files.key.display()))?;
    let config = super::server()?
        .with_single_cert(chain, key)
        .context("TLS needs a certificate and the key that belongs to it")?;
    Ok(Arc::new(config).into())
}
