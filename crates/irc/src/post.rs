//! A message as `PRIVMSG` lines. No payload can end a line, overrun one or make a client act.

use base::{Message, NodeId, Stamp};

use super::caps::{Cap, Caps};
use super::output::Output;
use super::{MAX_LINE, names};
use crate::service::chat::lines::{LineId, Origin, Said};

/// One payload of short lines must not flood a channel.
pub const MAX_LINES: usize = 50;
/// How an action is stored, so that it reads well outside IRC.
const STORED_ACTION: &str = "/me ";
const ACTION: &str = "\x01ACTION ";
const CTCP: &str = "\x01";
/// Tab, and IRC's codes for bold, colours, reset, monospace, reverse, italic, strike and underline.
const FORMATTING: [char; 10] =
    ['\t', '\x02', '\x03', '\x04', '\x0f', '\x11', '\x16', '\x1d', '\x1e', '\x1f'];

pub struct Post {
    time: String,
    /// Of its first lines. Clients drop a line whose id they have seen, so no two are alike.
    ids: Vec<String>,
    /// Whole lines without tags.
    lines: Vec<String>,
}

impl Post {
    /// With the note of how much was left out.
    pub const MOST_LINES: usize = MAX_LINES + 1;

    /// `topic` is that of a valid channel.
    pub fn new(topic: &str, message: &Message, here: &NodeId) -> Self {
        let source =
            names::source(&message.sender, message.verified.then_some(&message.origin), here);
        let (channel, key) = (["#", topic].concat(), message.key);
        let post = Self::of([&source, "PRIVMSG", &channel], &message.payload, key.sent_at);
        Self { ids: vec![names::msgid(key)], ..post }
    }

    pub(super) fn verb(is_notice: bool) -> &'static str {
        if is_notice { "NOTICE" } else { "PRIVMSG" }
    }

    /// A client that can redact gets a reply's quote as a line of its own, which goes with the quoted message.
    pub(super) fn in_room(
        head: [&str; 3],
        said: &Said,
        at: Stamp,
        of: Origin,
        out: &Output,
    ) -> Self {
        let parts = said.parts.as_ref().filter(|_| out.caps.has(Cap::Redaction));
        let mut text = parts.map_or(&said.text, |it| &it.1).clone();
        // A client highlights only its own nick.
        if said.mentions_me {
            text += &format!(" [{}]", out.nick);
        }
        let mut post = Self::with_ids(head, &text, at, of);
        if let (Some((quote, _)), Origin::Message(id)) = (parts, of) {
            let quote = Self::with_ids(head, quote, at, Origin::Quote(id));
            post.ids.splice(..0, quote.ids);
            post.lines.splice(..0, quote.lines);
        }
        post
    }

    /// Each line has an id, so that it can be deleted. A reaction or a quote is cut to one.
    fn with_ids(head: [&str; 3], text: &str, at: Stamp, of: Origin) -> Self {
        let mut post = Self::of(head, text.as_bytes(), at);
        if matches!(of, Origin::Reaction(_) | Origin::Quote(_)) {
            post.lines.truncate(1);
        }
        post.ids.extend((0..post.lines.len()).map(|index| LineId { of, index }.to_string()));
        post
    }

    /// The most that a room's message with this text takes, whatever the names in its lines. Unless it
    /// `is_plain`, a quote, a file or both stand before the text.
    pub fn most_lines(text: &str, is_plain: bool) -> usize {
        /// Of a source, a verb and a target.
        const LONGEST_START: usize = 170;
        const NOTE_LINES: usize = 5;
        let longest = format!("(delayed) (edited) {text} [{:032}]", 0);
        let (lines, rest) = wrap(&" ".repeat(LONGEST_START), &longest);
        let notes = usize::from(!rest.is_empty()) + if is_plain { 0 } else { NOTE_LINES };
        (lines.len() + notes).min(Self::MOST_LINES)
    }

    fn of([source, verb, target]: [&str; 3], payload: &[u8], at: Stamp) -> Self {
        let start = [":", source, " ", verb, " ", target, " :"].concat();
        let note = |note: String| [&start, "[", &note, "]\r\n"].concat();
        let lines = match str::from_utf8(payload) {
            Err(_) => vec![note(format!("{} bytes of binary data", payload.len()))],
            Ok(text) if text.trim_matches(['\r', '\n']).is_empty() => vec![note("empty".into())],
            Ok(text) => match wrap(&start, text) {
                (lines, "") => lines,
                (mut lines, rest) => {
                    lines.push(note(format!("{} more bytes", rest.len())));
                    lines
                }
            },
        };
        Self { time: names::time(at), ids: Vec::new(), lines }
    }

    /// Roughly the bytes that it takes, or that it is written as.
    pub(super) fn size(&self) -> usize {
        const TAGS: usize = 128;
        self.lines.iter().map(|line| TAGS + line.len()).sum()
    }

    pub(super) fn write(&self, text: &mut String, caps: Caps) {
        for (index, line) in self.lines.iter().enumerate() {
            let id = self.ids.get(index).filter(|_| caps.has(Cap::MessageTags));
            match (caps.has(Cap::ServerTime), id) {
                (true, Some(id)) => text.extend(["@time=", &self.time, ";msgid=", id, " "]),
                (true, None) => text.extend(["@time=", &self.time, " "]),
                (false, Some(id)) => text.extend(["@msgid=", id, " "]),
                (false, None) => {}
            }
            text.push_str(line);
        }
    }
}

/// What to store for the text of a `PRIVMSG`. `None` for any CTCP but an action.
pub fn payload(text: &str) -> Option<String> {
    match text.strip_prefix(ACTION) {
        Some(action) => Some([STORED_ACTION, action.trim_end_matches(CTCP)].concat()),
        None => (!text.starts_with(CTCP)).then(|| text.to_owned()),
    }
}

/// Returns the lines, each beginning with `start`, and the text that they leave out.
fn wrap<'a>(start: &str, text: &'a str) -> (Vec<String>, &'a str) {
    let action = text.strip_prefix(STORED_ACTION).filter(|rest| !rest.trim().is_empty());
    let (open, close) = if action.is_some() { (ACTION, CTCP) } else { ("", "") };
    let room = MAX_LINE - start.len() - open.len() - close.len() - "\r\n".len();
    let (mut lines, mut rest) = (Vec::new(), action.unwrap_or(text));
    loop {
        rest = rest.trim_start_matches(['\r', '\n']);
        if rest.is_empty() || lines.len() == MAX_LINES {
            return (lines, rest);
        }
        let piece;
        (piece, rest) = rest.split_at(line_length(rest, room));
        lines.push([start, open, &piece.replace(is_unsafe, "?"), close, "\r\n"].concat());
    }
}

/// Up to a line break, or else after the last space or character that fits.
fn line_length(text: &str, room: usize) -> usize {
    let fits = &text[..text.floor_char_boundary(room)];
    let after_space = || fits.rfind(' ').filter(|_| fits.len() < text.len()).map(|at| at + 1);
    fits.find(['\r', '\n']).or_else(after_space).unwrap_or(fits.len())
}

fn is_unsafe(char: char) -> bool {
    char.is_control() && !FORMATTING.contains(&char)
}

#[cfg(test)]
mod tests {
    use base::Key;

    use super::*;
    use crate::irc::input::Command;

    /// The text of each line, once that has been checked to be a valid `PRIVMSG`.
    fn shown(topic: &str, sender: &str, payload: &[u8]) -> Vec<String> {
        let (sender, payload) = (sender.into(), payload.to_vec().into());
        let message = Message {
            key: Key::MAX,
            origin: NodeId([1; 32]),
            sender,
            payload,
            verified: true,
            predecessor: None,
        };
        let text = |line: &String| {
            let line = line.strip_suffix("\r\n").unwrap();
            assert!(!line.contains(['\r', '\n', '\0', '\x1b']), "{line:?}");
            let command = Command::parse(line.as_bytes()).unwrap();
            assert_eq!((&*command.verb, command.params.len(), command.flaw), ("PRIVMSG", 2, None));
            command.params[1].to_owned()
        };
        Post::new(topic, &message, &NodeId([2; 32])).lines.iter().map(text).collect()
    }

    #[test]
    fn odd_payloads_stay_text() {
        let shown = |payload: &[u8]| shown("general", "ada", payload);
        assert_eq!(shown(b"hi\r\nQUIT :bye\rx\n\n"), ["hi", "QUIT :bye", "x"]);
        assert_eq!(shown(b"\x01DCC SEND x\x01 \x02bold"), ["?DCC SEND x? \x02bold"]);
        assert_eq!(shown(b"\xff\0"), ["[2 bytes of binary data]"]);
        assert_eq!(shown(b"\n"), ["[empty]"]);
        assert_eq!(shown(&b"a\n".repeat(60))[MAX_LINES..], ["[20 more bytes]"]);
        let action = "\x01ACTION waves\x01";
        assert_eq!(shown(payload(action).unwrap().as_bytes()), [action]);
    }

    #[test]
    fn no_message_of_a_room_takes_more_lines_than_its_deletion_names() {
        let mut rng = fastrand::Rng::with_seed(4);
        for _ in 0..3000 {
            let is_plain = rng.bool();
            let source = "s".repeat(rng.usize(40..=100));
            let mut words = |most| -> String {
                let gaps = rng.choice([3, 30, 300, 3000]).unwrap();
                let pick = |it| *[' ', '\n'].get(it).unwrap_or(&'a');
                (0..rng.usize(1..most)).map(|_| pick(rng.usize(..gaps))).collect()
            };
            let (text, quote) = (words(3000), words(430).replace('\n', " "));
            let shown = [if is_plain { "" } else { &quote }, &text].concat();
            let post = Post::of([&source, "PRIVMSG", &"t".repeat(44)], shown.as_bytes(), Stamp(0));
            assert!(post.lines.len() <= Post::most_lines(&text, is_plain), "{shown:?}");
        }
    }

    #[test]
    fn any_text_is_shown_whole_in_valid_lines() {
        let mut rng = fastrand::Rng::with_seed(3);
        for _ in 0..500 {
            let mut text = |most| -> String {
                let letters =
                    &['a', '🦀', 'é', ':', '\0', '\x01', ' ', '\n', '\r'][..rng.usize(1..=9)];
                (0..rng.usize(1..most)).map(|_| rng.choice(letters).unwrap()).collect()
            };
            let (sender, payload) = (text(64), format!("a{}", text(1500)));
            let lines =
                shown(&"t".repeat(rng.usize(1..names::MAX_CHANNEL)), &sender, payload.as_bytes());
            let expected = payload.replace(['\r', '\n'], "").replace(['\0', '\x01'], "?");
            let kept = lines[..lines.len().min(MAX_LINES)].concat();
            assert!(kept == expected || lines.len() > MAX_LINES && expected.starts_with(&kept));
        }
    }
}
