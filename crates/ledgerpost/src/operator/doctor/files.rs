//! Checks of the files beside the config.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use base::{NetworkId, NodeId};
use membership::{Charter, Credential};
use node::files::{read_json, read_key};
use node::{Config, Launch};

use super::{Finding, Verdict};

pub fn identity(config: &Config) -> Result<(NodeId, NetworkId, String)> {
    let charter: Charter = read_json(&config.resolve(&config.charter))?;
    let id = read_key(&config.resolve(&config.key))?.id();
    let role = match &config.credential {
        Some(path) => {
            let credential: Credential = read_json(&config.resolve(path))?;
            let fits = credential.verify(&charter, &id);
            fits.context("the credential is not for this key and this charter")?;
            "has a credential for"
        }
        None => {
            ensure!(config.store.is_none(), "only a member can store; set `credential`");
            "is a stranger in"
        }
    };
    Ok((id, charter.network(), format!("{id:?} {role} {}", charter.name)))
}

/// The rest of what a start reads. The key must exist.
pub fn others(config: &Config) -> Result<Finding> {
    Launch::load(config.clone())?.check_files()?;
    Ok((Verdict::Ok, "the users, certificates and data folder fit this node".into()))
}

pub fn permissions(path: &Path, config: &Config) -> Result<Finding> {
    let Config { key, api, home, .. } = config;
    let token = if api.token.is_some() { path.to_owned() } else { config.resolve(&api.token_file) };
    let tls = api.tls.iter().chain(config.irc.iter().flat_map(|irc| &irc.tls));
    let has = |path: &Path, bits: u32| path.metadata().is_ok_and(|file| file.mode() & bits != 0);
    let own =
        [users::ACCOUNTS_FILE, users::USERS_FILE, users::USERS_KEY_FILE].map(|it| home.join(it));
    for secret in [config.resolve(key), token].into_iter().chain(own) {
        ensure!(!has(&secret, 0o077), "others can use {}; run `chmod 600` on it", secret.display());
    }
    // A certificate's key is often shared with a group.
    if let Some(key) = tls.map(|tls| config.resolve(&tls.key)).find(|key| has(key, 0o007)) {
        bail!("anyone can read {}; run `chmod o=` on it", key.display());
    }
    Ok(match [path, home].into_iter().find(|path| has(path, 0o002)) {
        Some(open) => {
            (Verdict::Warn, format!("anyone can change {}; run `chmod o-w` on it", open.display()))
        }
        None => (Verdict::Ok, "keys and tokens are private".into()),
    })
}

/// Whether tokens are safe on their way to a port for users.
pub fn door(listen: SocketAddr, has_tls: bool) -> Finding {
    match (listen.ip().is_loopback(), has_tls) {
        (_, true) => (Verdict::Ok, format!("{listen}, with TLS")),
        (true, false) => (Verdict::Ok, format!("{listen}, for this machine only")),
        (false, false) => {
            (Verdict::Warn, format!("tokens reach {listen} in clear; set api.tls or api.acme"))
        }
    }
}
