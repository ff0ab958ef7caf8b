//! Changes a running gateway's settings.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};

use crate::service::Service;
use crate::tls::{Certificate, Files};
use crate::{Config, IrcConfig, Port, Tls};

/// Can be kept by another thread than the [`Port`]'s.
#[derive(Clone)]
pub struct Reloader {
    service: Arc<Service>,
    /// The API's and IRC's.
    certificates: [Option<Certificate>; 2],
}

impl Port {
    pub fn reloader(&self) -> Reloader {
        let certificates = [self.certificate.clone(), self.irc_certificate.get().cloned()];
        Reloader { service: self.service.clone(), certificates }
    }
}

impl Reloader {
    /// Applies all that [`Config::adopt`] takes, or on an error nothing.
    pub fn reload(&self, api: &Config, irc: Option<&IrcConfig>, home: &Path) -> Result<()> {
        let irc_tls = irc.and_then(|irc| irc.tls.as_ref().or(api.tls.as_ref()));
        let mut renewed = Vec::new();
        for (old, tls) in self.certificates.iter().zip([api.tls.as_ref(), irc_tls]) {
            if let Some((Certificate::Files(old), tls)) = old.as_ref().zip(tls) {
                renewed.push((old, Files::load(tls, home).context("tls")?));
            }
        }
        self.service.reload(api, home)?;
        renewed.into_iter().for_each(|(old, new)| old.replace(new));
        Ok(())
    }
}

impl Config {
    /// Takes from `new` the settings that need no restart.
    pub fn adopt(&mut self, new: &Self) {
        let Self { token, token_file, user_rate, user_quota, blocked, tls, .. } = new.clone();
        let tls = adopt(self.tls.take(), tls);
        *self = Self { token, token_file, user_rate, user_quota, blocked, tls, ..self.clone() };
    }
}

impl IrcConfig {
    /// Takes from `new` the settings that need no restart.
    pub fn adopt(&mut self, new: &Self) {
        self.tls = adopt(self.tls.take(), new.tls.clone());
    }
}

/// A port that has TLS keeps it, and one without stays so.
fn adopt(old: Option<Tls>, new: Option<Tls>) -> Option<Tls> {
    old.map(|old| new.unwrap_or(old))
}
