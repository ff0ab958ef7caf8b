//! An empty file beside the config for each admin token that the node has had, numbered in turn.
//!
//! They tell a token that was replaced even when the data folder is lost. As with a
//! [`Mark`](super::mark::Mark), a restore leaves the names that its backup never had.

use std::io;
use std::path::{Path, PathBuf};

use super::mark::names_after;
use super::revoked_tokens::open_to_append;

const PREFIX: &str = "admin.mark-";
/// Of a token's hash.
const DIGITS: usize = 16;

/// The hash under which a token is revoked when only its mark is left.
pub fn short_form(token_hash: &str) -> String {
    format!("{token_hash:0<64.DIGITS$}")
}

/// Whether these are hashes of one admin token, in either form.
pub fn is_same(one: &str, other: &str) -> bool {
    one.get(..DIGITS) == other.get(..DIGITS)
}

pub struct AdminMarks {
    home: PathBuf,
    marks: Vec<(u32, String)>,
}

impl AdminMarks {
    pub fn find(home: &Path) -> Self {
        let parse = |(name, _): (String, _)| {
            let (number, hash) = name.split_once('-')?;
            Some((number.parse().ok()?, hash.to_owned()))
        };
        Self { home: home.to_owned(), marks: names_after(home, PREFIX).filter_map(parse).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn is_replaced(&self, token_hash: &str) -> bool {
        self.number_of(token_hash).is_some_and(|number| number < self.last())
    }

    /// The [short forms](short_form) of all the tokens but this one.
    pub fn others(&self, token_hash: &str) -> impl Iterator<Item = String> {
        let forms = self.marks.iter().map(|(_, digits)| short_form(digits));
        forms.filter(move |it| *it != short_form(token_hash))
    }

    /// Makes this token the latest, if it is new.
    pub fn add(&self, token_hash: &str) -> io::Result<()> {
        if self.number_of(token_hash).is_some() {
            return Ok(());
        }
        let name = format!("{PREFIX}{}-{}", self.last().saturating_add(1), &token_hash[..DIGITS]);
        open_to_append(&self.home.join(name)).map(drop)
    }

    fn number_of(&self, token_hash: &str) -> Option<u32> {
        self.marks.iter().filter(|it| it.1 == token_hash[..DIGITS]).map(|it| it.0).max()
    }

    fn last(&self) -> u32 {
        self.marks.iter().map(|it| it.0).max().unwrap_or(0)
    }
}
