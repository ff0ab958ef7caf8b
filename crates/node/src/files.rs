//! The files beside a node's config: its key, and the JSON of its charter, credential and directory.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base::Identity;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use transport::random;

/// Reads a private key: 64 hex digits in a file that only its owner can read.
pub fn read_key(path: &Path) -> Result<Identity> {
    let (text, name) = (read_text(path)?, path.display());
    let private = path.metadata()?.permissions().mode() & 0o077 == 0;
    ensure!(private, "others can read the key {name}; run `chmod 600` on it");
    let mut seed = [0; 32];
    ensure!(hex::decode_to_slice(text.trim(), &mut seed).is_ok(), "{name} is not 64 hex digits");
    Ok(Identity::from_seed(seed))
}

pub fn write_key(path: &Path, identity: &Identity) -> Result<()> {
    write_private(path, format!("{}\n", hex::encode(identity.seed())).as_bytes())
}

/// Reads the key at `path`, after making one if there is none.
pub fn read_or_create_key(path: &Path) -> Result<Identity> {
    if !durable::exists(path)? {
        write_key(path, &Identity::from_seed(random()))?;
    }
    read_key(path)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("in {}", path.display()))
}

pub fn write_json<T: Serialize>(path: &Path, value: &T) -> Result<()> {
    write_private(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

pub fn read_text(path: &Path) -> Result<String> {
    durable::read_text(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file at one stroke, durably and with mode 0600.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    durable::write_private(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_made_once_and_must_stay_private() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("node.key");
        let id = read_or_create_key(&path).unwrap().id();
        assert_eq!(read_or_create_key(&path).unwrap().id(), id);
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        assert!(read_key(&path).unwrap_err().to_string().contains("chmod 600"));
    }
}
