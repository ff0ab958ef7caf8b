//! An empty file beside `users.json`, whose name says how far the revocations have come.
//!
//! A backup may be written over any file, but leaves a name that it never had. And a rename needs no
//! room on a full disk.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use durable::Birth;

const PREFIX: &str = "users.mark-";

/// What any later `users.json` and data folder must have.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Reached {
    pub revocations: u64,
    /// The length of the list of revoked tokens, in this era.
    pub listed_bytes: u64,
    pub era: String,
}

impl Reached {
    fn parse(name: &str) -> Option<Self> {
        let mut parts = name.splitn(3, '-');
        let (revocations, listed_bytes) =
            (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some(Self { revocations, listed_bytes, era: parts.next()?.to_owned() })
    }
}

pub struct Mark {
    home: PathBuf,
    /// The furthest last. A restore may have brought older names back.
    names: Vec<(Reached, PathBuf)>,
}

impl Mark {
    /// A folder that cannot be listed has none, and then only the data folder can vouch for the users.
    pub fn find(home: &Path) -> Self {
        let parse = |(name, path): (String, _)| Some((Reached::parse(&name)?, path));
        let mut names = Vec::from_iter(names_after(home, PREFIX).filter_map(parse));
        names.sort();
        Self { home: home.to_owned(), names }
    }

    pub fn reached(&self) -> impl Iterator<Item = &Reached> {
        self.names.iter().map(|(reached, _)| reached)
    }

    /// Whether that very file is still there, and not just a copy.
    pub fn has(&self, birth: Birth) -> bool {
        self.names.iter().any(|(_, path)| birth.is_at(path))
    }

    pub fn set(&mut self, reached: Reached) -> io::Result<Birth> {
        let Reached { revocations, listed_bytes, era } = &reached;
        let path = self.home.join(format!("{PREFIX}{revocations}-{listed_bytes}-{era}"));
        match self.names.last().filter(|(_, old)| old.exists()) {
            Some((_, old)) => fs::rename(old, &path)?,
            None => drop(File::options().append(true).create(true).mode(0o600).open(&path)?),
        }
        let stale = self.names.drain(..).filter(|(it, _)| *it != reached);
        stale.for_each(|(_, old)| _ = fs::remove_file(old));
        self.names.push((reached, path.clone()));
        durable::sync_name(&path)?;
        Ok(Birth::of(&path.metadata()?))
    }
}

/// The files in `home` whose names begin with `prefix`, each with the rest of its name.
pub fn names_after(home: &Path, prefix: &str) -> impl Iterator<Item = (String, PathBuf)> {
    let entries = home.join(".").read_dir().into_iter().flatten().flatten();
    entries.filter_map(move |it| {
        Some((it.file_name().to_str()?.strip_prefix(prefix)?.to_owned(), it.path()))
    })
}
