//! Where a port's certificate comes from.

mod acme;
mod files;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::server::WantsServerCert;
use tokio_rustls::rustls::{ConfigBuilder, ServerConfig, crypto};

pub use files::Files;

use crate::workers::Workers;
use crate::{Acme, Tls};

#[derive(Clone)]
pub enum Certificate {
    Files(Arc<Files>),
    Acme(TlsAcceptor, Arc<acme::OnceSaved>),
}

impl Certificate {
    /// The API's, if it has one.
    pub fn open(
        tls: Option<&Tls>,
        acme: Option<&Acme>,
        home: &Path,
        data: &Path,
        workers: &Workers,
    ) -> Result<Option<Self>> {
        Ok(match (tls, acme) {
            (Some(tls), _) => Some(Files::load(tls, home).context("api.tls")?.into()),
            (_, Some(acme)) => {
                let (acceptor, state) = acme::start(acme, data, workers)?;
                Some(Self::Acme(acceptor, state))
            }
            (None, None) => None,
        })
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        match self {
            Self::Files(files) => files.acceptor(),
            Self::Acme(acceptor, _) => acceptor.clone(),
        }
    }

    /// For the node's health.
    pub fn fault(&self) -> Option<String> {
        if let Self::Acme(_, state) = self { state.fault() } else { None }
    }
}

impl From<Files> for Certificate {
    fn from(files: Files) -> Self {
        Self::Files(Arc::new(files))
    }
}

fn server() -> Result<ConfigBuilder<ServerConfig, WantsServerCert>> {
    Ok(ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth())
}
