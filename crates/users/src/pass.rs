//! What somebody on the node's own machine can show, and no holder of a token.
//!
//! There are two ways in which a token is admitted before the node has read the users' log from the network.
//! A key that was made minutes ago on this machine has no log. A note in shared memory says so, which is in no
//! backup, and which the first start uses up. And an admin who has the node's files can show the *pass*.
//!
//! The calls that decide who has the siblings' secret, and where users send their tokens, need a *proof* too.

use std::path::{Path, PathBuf};
use std::{fs, io};

use base::{Identity, codec};
use client::{Code, Refusal};

use crate::Token;

/// A note is good for so many seconds, since the key may then have run from a copy.
const NOTE_LIFE: i64 = 600;
/// In the data folder, while tokens are refused.
const PASS_FILE: &str = "admin.pass";

pub struct Pass {
    path: PathBuf,
    text: String,
}

/// The admin token in the form that also works while the node with this data folder refuses tokens.
pub fn token_with_pass(token: String, data: &Path) -> String {
    token + &fs::read_to_string(data.join(PASS_FILE)).unwrap_or_default()
}

impl Pass {
    pub fn new(data: &Path) -> Self {
        Self { path: data.join(PASS_FILE), text: format!("~{}", Token::generate().0) }
    }

    pub fn offer(&self) {
        if let Err(error) = durable::write_private(&self.path, self.text.as_bytes()) {
            tracing::warn!(%error, "cannot write {PASS_FILE}, so commands wait for the network");
            self.withdraw();
        }
    }

    pub fn withdraw(&self) {
        _ = fs::remove_file(&self.path);
    }

    /// If `text` ends in a pass: the token in front, and whether the pass is this start's.
    pub fn split<'a>(&self, text: &'a str) -> Option<(&'a str, bool)> {
        let (token, pass) = text.split_at_checked(text.len().checked_sub(self.text.len())?)?;
        let is_current = blake3::hash(pass.as_bytes()) == blake3::hash(self.text.as_bytes());
        pass.starts_with('~').then_some((token, is_current))
    }
}

/// Makes and checks proofs, which take the node's key. One holds only for the fields that it was made for.
pub struct Prover([u8; 32]);

impl Prover {
    pub fn new(identity: &Identity) -> Self {
        Self(blake3::derive_key("ledgerpost proof of a node's files", &identity.seed()[..]))
    }

    pub fn prove(&self, url: Option<&str>, secret: Option<&str>) -> String {
        blake3::keyed_hash(&self.0, &codec::encode(&(url, secret))).to_string()
    }

    /// It compares hashes, so the time taken tells nothing.
    pub fn check(
        &self,
        proof: &str,
        url: Option<&str>,
        secret: Option<&str>,
    ) -> Result<(), Refusal> {
        if crate::hash(proof) == crate::hash(self.prove(url, secret)) {
            return Ok(());
        }
        let problem = "no token is enough for that; run `ledgerpost sibling` on the node's machine, with its --config";
        Err(Refusal::new(Code::Forbidden, problem))
    }
}

/// Says that this key is new. Returns the file that says so, which must be the node's user's.
pub fn vouch_for_new_key(home: &Path, identity: &Identity) -> io::Result<PathBuf> {
    let note = note_path(home, identity)?;
    durable::write_private(&note, &uptime().to_le_bytes()).map(|()| note)
}

/// Whether something has [vouched](vouch_for_new_key) for it since its last start.
pub fn is_new_key(home: &Path, identity: &Identity) -> bool {
    let take = || {
        let written = durable::memory::take(&note_path(home, identity).ok()?)?;
        Some(i64::from_le_bytes(written.try_into().ok()?))
    };
    take().is_some_and(|written| (0..=NOTE_LIFE).contains(&uptime().saturating_sub(written)))
}

fn uptime() -> i64 {
    crate::trust::uptime().as_secs().cast_signed()
}

/// Containers that share their memory may have different nodes' folders at one path.
fn note_path(home: &Path, identity: &Identity) -> io::Result<PathBuf> {
    let mut name = blake3::Hasher::new_derive_key("ledgerpost note of revocations");
    name.update(&identity.seed()[..]).update(home.canonicalize()?.as_os_str().as_encoded_bytes());
    Ok(format!("/dev/shm/ledgerpost-tokens-{:.32}", name.finalize().to_hex()).into())
}
