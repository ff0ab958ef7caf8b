//! Changes a running gateway's settings.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use door::{Certificate, Files, Tls};
use sessions::Service;

use crate::{Config, Port};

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
    pub fn reload(&self, api: &Config, irc: Option<&Tls>, home: &Path) -> Result<()> {
        let irc_tls = irc.or(api.tls.as_ref());
        let mut renewed = Vec::new();
        for (old, tls) in self.certificates.iter().zip([api.tls.as_ref(), irc_tls]) {
            if let Some((Certificate::Files(old), tls)) = old.as_ref().zip(tls) {
                renewed.push((old, Files::load(tls, home).context("tls")?));
            }
        }
        self.service.reload(&api.sessions(), home)?;
        renewed.into_iter().for_each(|(old, new)| old.replace(new));
        Ok(())
    }
}

impl Config {
    /// Takes from `new` the settings that need no restart.
    pub fn adopt(&mut self, new: &Self) {
        let Self { token, token_file, user_rate, user_quota, blocked, tls, .. } = new.clone();
        let tls = Tls::adopt(self.tls.take(), tls);
        *self = Self { token, token_file, user_rate, user_quota, blocked, tls, ..self.clone() };
    }
}
