//! How people name rooms, accounts, messages and invitations where they type: by the start of an id.

use std::collections::BTreeSet;
use std::fmt::Display;

use client::{Code, Refusal, invalid};
use rooms::text::SHORT_ID as SHORT;

/// In bytes, so that a handle fits a nick in IRC, and the other a user's name.
const MAX_STEM: usize = 34;
const MAX_USER_STEM: usize = 23;

/// Such as `Ada-1f2e3d4c` or `李雷-1f2e3d4c`. It is safe in IRC, and calls take it for the id.
pub fn handle(name: &str, id: &impl Display) -> String {
    join(name, unicode_ident::is_xid_continue, MAX_STEM, id)
}

/// The same in ASCII.
pub fn user_name(name: &str, id: &impl Display) -> String {
    join(name, |it| it.is_ascii_alphanumeric(), MAX_USER_STEM, id)
}

fn join(name: &str, stays: fn(char) -> bool, max_stem: usize, id: &impl Display) -> String {
    let words = name.split(|it| !stays(it)).filter(|it| !it.is_empty());
    let mut stem = words.collect::<Vec<_>>().join("_");
    if !stem.starts_with(char::is_alphabetic) {
        stem.insert(0, 'x');
    }
    stem.truncate(stem.floor_char_boundary(max_stem));
    format!("{stem}-{:.SHORT$}", id.to_string())
}

/// The one of `known` whose id starts as `name` ends. Eight digits can be matched by trying keys, so
/// a name that fits two is refused.
pub fn find<T: Display + Ord>(
    what: &str,
    name: &str,
    known: impl Iterator<Item = T>,
) -> Result<T, Refusal> {
    let start = digits(name);
    let fits = |id: &T| start.len() >= SHORT && id.to_string().starts_with(&start);
    let mut found: BTreeSet<_> = known.filter(fits).collect();
    match found.pop_first() {
        Some(_) if !found.is_empty() => {
            Err(invalid(format!("that fits more than one {what}; give the whole id")))
        }
        Some(id) => Ok(id),
        None => {
            Err(Refusal::new(Code::NotFound, format!("you know no such {what}; give its whole id")))
        }
    }
}

pub fn digits(name: &str) -> String {
    name.rsplit(['-', '|']).next().unwrap_or_default().to_ascii_lowercase()
}

/// The room and the message of a link such as `http://NODE/#message=ROOM.MESSAGE`, or of its end.
pub fn link(name: &str) -> Option<(&str, &str)> {
    name.trim().rsplit('=').next()?.split_once('.')
}

/// A link to a room. The chat page puts its own address in front.
pub fn room_link(text: &str) -> Result<rooms::Link, Refusal> {
    text.rsplit('=').next().unwrap_or_default().parse().map_err(invalid)
}

pub fn linked_message(name: &str) -> Option<&str> {
    link(name).map(|(_, message)| message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handle_is_plain_whatever_the_name_and_finds_only_an_id_that_has_no_double() {
        assert_eq!(handle("Ada :Love\r\nlace", &"1f2e3d4c5b"), "Ada_Love_lace-1f2e3d4c");
        assert_eq!(handle("ボ\u{202e}ブ", &"1f2e3d4c5b"), "ボ_ブ-1f2e3d4c");
        assert_eq!(handle(&"李".repeat(64), &"1f2e3d4c5b").len(), 42);
        assert_eq!(handle("लक्ष्मी น้ำ", &"1f2e3d4c5b"), "लक्ष्मी_น้ำ-1f2e3d4c");
        assert_eq!(user_name("ボブ", &"1f2e3d4c5b"), "x-1f2e3d4c");
        assert_eq!(user_name(&"a".repeat(64), &"1f2e3d4c5b").len(), 32);
        let find = |name| find("id", name, ["1f2e3d4c00", "1f2e3d4c11", "abcdef0122"].into_iter());
        assert_eq!(find("&Ada-ABCDEF01").ok(), Some("abcdef0122"));
        assert_eq!(find("1f2e3d4c1").ok(), Some("1f2e3d4c11"));
        assert_eq!(find("Ada-1f2e3d4c").unwrap_err().code, Code::Invalid);
        assert_eq!(find("abc").unwrap_err().code, Code::NotFound);
    }
}
