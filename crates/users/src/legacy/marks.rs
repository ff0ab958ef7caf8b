//! Empty files beside the config. A backup may be written over any file, but leaves a name that it never had.

use std::path::{Path, PathBuf};

use durable::Birth;

use super::short_form;
use crate::log::Id;

/// Of an admin token's hash.
pub const DIGITS: usize = 16;

/// What any later `users.json` and data folder must have.
pub struct Reached {
    pub revocations: u64,
    /// The length of the list of revoked tokens, in this era.
    pub listed_bytes: u64,
    pub era: String,
}

/// Its name says how far the revocations had come. A restore may have brought older names back.
pub struct Mark(Vec<(Reached, PathBuf)>);

/// One for each admin token that the node has had, numbered in turn.
pub struct AdminMarks(Vec<(u32, Id)>);

impl Mark {
    pub fn find(home: &Path) -> Self {
        let parse = |(name, path): (String, _)| {
            let mut parts = name.splitn(3, '-');
            let (revocations, listed_bytes) =
                (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some((Reached { revocations, listed_bytes, era: parts.next()?.to_owned() }, path))
        };
        Self(names_after(home, "users.mark-").filter_map(parse).collect())
    }

    pub fn reached(&self) -> impl Iterator<Item = &Reached> {
        self.0.iter().map(|(reached, _)| reached)
    }

    /// Whether that very file is still there, and not just a copy.
    pub fn has(&self, birth: Birth) -> bool {
        self.0.iter().any(|(_, path)| birth.is_at(path))
    }
}

impl AdminMarks {
    pub fn find(home: &Path) -> Self {
        let parse = |(name, _): (String, _)| {
            let (number, digits) = name.split_once('-')?;
            Some((number.parse().ok()?, format!("{digits:0<64.DIGITS$}").parse().ok()?))
        };
        Self(names_after(home, "admin.mark-").filter_map(parse).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_replaced(&self, token: Id) -> bool {
        let own = self.0.iter().filter(|it| it.1 == short_form(token)).map(|it| it.0).max();
        own.is_some_and(|own| self.0.iter().any(|it| it.0 > own))
    }

    /// The short forms of all the tokens but this one.
    pub fn others(&self, token: Id) -> impl Iterator<Item = Id> {
        self.0.iter().map(|it| it.1).filter(move |it| *it != short_form(token))
    }
}

/// The files in `home` whose names begin with `prefix`, each with the rest of its name.
fn names_after(home: &Path, prefix: &str) -> impl Iterator<Item = (String, PathBuf)> {
    let entries = home.join(".").read_dir().into_iter().flatten().flatten();
    entries.filter_map(move |it| {
        Some((it.file_name().to_str()?.strip_prefix(prefix)?.to_owned(), it.path()))
    })
}
