//! Cuts a client's bytes into lines, and lines into commands.

use std::borrow::Cow;

use arrayvec::ArrayVec;
use chat::wrapping::MAX_LINE;

/// With the `@` and the closing space.
const MAX_TAGS: usize = 4096;
/// 64 bytes, each of which may be escaped.
const MAX_LABEL: usize = 128;
const MAX_PARAMS: usize = 15;
/// The buffer starts small, since most clients say little, and doubles whenever a read fills it.
const MIN_BUFFER: usize = 512;
const MAX_BUFFER: usize = 32 << 10;
const MAX_DROPPED: usize = 128 << 10;

/// Bytes that have been read and not yet obeyed.
#[derive(Default)]
pub struct Input {
    bytes: Vec<u8>,
    start: usize,
    /// Of the line that has not ended yet.
    dropped: usize,
}

impl Input {
    /// Where to append what is read next. Only for when [`Input::peek`] finds no line.
    pub fn room(&mut self) -> &mut Vec<u8> {
        let filled = self.bytes.len() == self.bytes.capacity();
        let size = (self.bytes.capacity() << u32::from(filled)).clamp(MIN_BUFFER, MAX_BUFFER);
        self.bytes.drain(..self.start);
        self.start = 0;
        // What is kept of an endless line is enough for it to be refused when it does end.
        self.dropped += self.bytes.len().saturating_sub(MAX_TAGS + MAX_LINE);
        self.bytes.truncate(MAX_TAGS + MAX_LINE);
        self.bytes.reserve_exact(size - self.bytes.len());
        &mut self.bytes
    }

    /// The next whole line, which may be empty.
    pub fn peek(&self) -> Option<&[u8]> {
        let rest = &self.bytes[self.start..];
        rest.iter().position(|byte| b"\r\n".contains(byte)).map(|end| &rest[..end])
    }

    /// Moves past the line, `length` bytes long, that was last peeked at.
    pub fn skip(&mut self, length: usize) {
        (self.start, self.dropped) = (self.start + length + 1, 0);
    }

    /// Whether the line that is being read is too long to wait for its end.
    pub fn is_endless(&self) -> bool {
        self.dropped > MAX_DROPPED
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Command<'a> {
    /// Still escaped, as it is only ever sent back.
    pub label: Option<&'a str>,
    /// In upper case.
    pub verb: Cow<'a, str>,
    pub params: ArrayVec<&'a str, MAX_PARAMS>,
    /// Why the command must not be obeyed.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TooLong,
    NotUtf8,
}

impl<'a> Command<'a> {
    /// `None` for a line without a command. Of the tags, only the label is kept.
    pub fn parse(line: &'a [u8]) -> Option<Self> {
        let text = line.utf8_chunks().next()?.valid();
        let (tags, rest) = if text.starts_with('@') { word(text) } else { ("", text) };
        let tags_length = text.len() - rest.len();
        let flaw = if tags_length > MAX_TAGS || line.len() - tags_length + 2 > MAX_LINE {
            Some(Flaw::TooLong)
        } else {
            (text.len() < line.len()).then_some(Flaw::NotUtf8)
        };
        let label = tags.rsplit(';').find_map(|tag| {
            let label = tag.trim_start_matches('@').strip_prefix("label=")?;
            ((1..=MAX_LABEL).contains(&label.len()) && !label.contains('\0')).then_some(label)
        });

        let rest = rest.trim_start_matches(' ');
        let (verb, mut rest) = word(if rest.starts_with(':') { word(rest).1 } else { rest });
        let mut params = ArrayVec::new();
        while !rest.is_empty() {
            if rest.starts_with(':') || params.remaining_capacity() == 1 {
                params.push(rest.strip_prefix(':').unwrap_or(rest));
                break;
            }
            let (param, more) = word(rest);
            params.push(param);
            rest = more;
        }
        let verb = match verb.bytes().any(|byte| byte.is_ascii_lowercase()) {
            true => verb.to_ascii_uppercase().into(),
            false => Cow::from(verb),
        };
        (!verb.is_empty() || flaw.is_some()).then_some(Self { label, verb, params, flaw })
    }
}

/// The first word, and what follows the spaces after it.
fn word(text: &str) -> (&str, &str) {
    let (word, rest) = text.split_once(' ').unwrap_or((text, ""));
    (word, rest.trim_start_matches(' '))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flaw(line: impl AsRef<[u8]>) -> Option<Flaw> {
        Command::parse(line.as_ref()).unwrap().flaw
    }

    #[test]
    fn parses_tags_source_and_params() {
        let command = Command::parse(b"@label=x;+a=1;label=a\\sb :me privmsg  #c :: hi ").unwrap();
        assert_eq!((command.label, &*command.verb), (Some("a\\sb"), "PRIVMSG"));
        assert_eq!(command.params[..], ["#c", ": hi "]);
        assert_eq!(Command::parse(b"PING :").unwrap().params[..], [""]);
        for blank in ["", "  ", "@a=b", ":me "] {
            assert_eq!(Command::parse(blank.as_bytes()), None);
        }
    }

    #[test]
    fn a_line_at_the_length_limits_parses_and_a_longer_or_malformed_one_does_not() {
        let line = |tags, text| format!("@{} PING {}", "t".repeat(tags), "x".repeat(text));
        assert_eq!(flaw(line(4094, 505)), None);
        assert_eq!(flaw(line(4095, 1)), Some(Flaw::TooLong));
        assert_eq!(flaw(line(1, 506)), Some(Flaw::TooLong));
        assert_eq!(flaw(b"PRIVMSG #c :caf\xe9"), Some(Flaw::NotUtf8));
    }

    #[test]
    fn any_params_survive_a_round_trip() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let count = rng.usize(..MAX_PARAMS);
            let mut text = |alphabet: &str| -> String {
                let letters: Vec<char> = alphabet.chars().collect();
                (0..rng.usize(..9)).map(|_| letters[rng.usize(..letters.len())]).collect()
            };
            let mut params: Vec<_> = (0..count).map(|_| format!("#{}", text("a:@é;"))).collect();
            let last = text("a: @é");
            let line = format!("X {} :{last}", params.join(" "));
            params.push(last);
            assert_eq!(Command::parse(line.as_bytes()).unwrap().params[..], params[..]);
        }
    }

    #[test]
    fn lines_do_not_depend_on_how_bytes_arrive_and_memory_is_bounded() {
        let stream = format!("A 1\r\nB {}\nC\r", "x".repeat(100_000));
        for seed in 0..50 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut input, mut rest, mut seen) = (Input::default(), stream.as_bytes(), Vec::new());
            while !rest.is_empty() {
                let room = input.room();
                let free = room.capacity() - room.len();
                room.extend(rest.split_off(..rng.usize(1..=free).min(rest.len())).unwrap());
                assert!(room.capacity() <= MAX_BUFFER);
                while let Some(line) = input.peek() {
                    seen.extend(Command::parse(line).map(|it| (it.verb.to_string(), it.flaw)));
                    input.skip(line.len());
                }
            }
            let expected = [("A", None), ("B", Some(Flaw::TooLong)), ("C", None)];
            assert_eq!(seen, expected.map(|(verb, flaw)| (verb.to_owned(), flaw)));
        }
    }
}
