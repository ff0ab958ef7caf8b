//! A message as `PRIVMSG` lines. No payload can end a line, overrun one or make a client act.

use base::{Message, NodeId, Stamp};
use chat::lines::{LineId, Origin, Said};
use chat::wrapping::wrap;

use super::caps::{Cap, Caps};
use super::names;
use super::output::Output;

pub struct Post {
    time: String,
    /// Of its first lines. Clients drop a line whose id they have seen, so no two are alike.
    ids: Vec<String>,
    /// Whole lines without tags.
    lines: Vec<String>,
}

impl Post {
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

#[cfg(test)]
mod tests {
    use base::Key;
    use chat::wrapping::{most_lines, payload};
    use sessions::MAX_LINES;

    use super::*;
    use crate::input::Command;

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
            assert!(post.lines.len() <= most_lines(&text, is_plain), "{shown:?}");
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
