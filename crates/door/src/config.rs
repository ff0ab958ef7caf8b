//! The sections of a node's config file that say where certificates come from.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::pki_types::DnsName;

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The node's certificate, followed by the rest of its chain.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Tls {
    /// What a reload leaves: a port that has TLS keeps it, and one without stays so.
    pub fn adopt(old: Option<Self>, new: Option<Self>) -> Option<Self> {
        old.map(|old| new.unwrap_or(old))
    }
}

/// Where to order a certificate. Setting it accepts that authority's terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acme {
    pub domains: Vec<String>,
    /// The authority's URL. It has no default, so that a node calls nobody whom its operator has not named.
    pub directory: String,
    pub email: Option<String>,
}

impl Acme {
    pub fn validate(&self) -> Result<(), String> {
        if self.domains.is_empty()
            || self.domains.iter().any(|it| DnsName::try_from(&**it).is_err())
        {
            Err("api.acme.domains must list host names, such as chat.example.org".into())
        } else if !self.directory.starts_with("https://") {
            Err("api.acme.directory must be an https:// URL".into())
        } else {
            Ok(())
        }
    }
}
