//! Lines on their way to a client. Whatever text goes in, only whole, valid lines come out.

use ::client::Refusal;
use base::{NodeId, Stamp};
use chat::wrapping::MAX_LINE;
use users::Lease;

use super::caps::{Cap, Caps};
use super::input::{Command, Flaw};
use super::post::Post;
use super::{Goodbye, names, numeric};

/// A client's own word, quoted in a reply, is cut to leave room for the explanation.
const MAX_WORD: usize = names::MAX_CHANNEL;

pub struct Output {
    pub caps: Caps,
    /// `*` until the client has logged in.
    pub nick: String,
    pub node: NodeId,
    pub server: String,
    /// The memory of the history in `text`, until that is written.
    pub held: Vec<Lease>,
    /// That of the `QUIT` which the closing `ERROR` answers.
    pub farewell: Label,
    text: String,
    batches: u64,
}

/// The label of a command whose one response is still to be written.
#[derive(Default)]
pub struct Label(Option<Box<str>>);

/// An open batch, or nothing for a client without them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Batch(Option<u64>);

impl Output {
    pub fn new(node: NodeId) -> Self {
        let (caps, held, farewell, text, batches) = Default::default();
        Self {
            caps,
            nick: "*".into(),
            node,
            server: names::server(&node),
            held,
            farewell,
            text,
            batches,
        }
    }

    pub fn unsent(&self) -> usize {
        self.text.len()
    }

    /// Leaves no buffer behind, since most clients are idle most of the time.
    pub fn take(&mut self) -> String {
        std::mem::take(&mut self.text)
    }

    /// A line from the server.
    pub fn send(&mut self, verb: &str, params: &[&str]) {
        write_line(&mut self.text, &self.server, verb, params);
    }

    /// A fixed line that clients expect without a source.
    pub fn send_bare(&mut self, line: &'static str) {
        self.text.extend([line, "\r\n"]);
    }

    /// A line from the server whose first parameter is the client's nick.
    pub fn reply(&mut self, verb: &str, params: &[&str]) {
        write_line(&mut self.text, &self.server, verb, &[&[&*self.nick], params].concat());
    }

    /// A line from the client's own user.
    pub fn relay(&mut self, verb: &str, params: &[&str]) {
        self.say(&self.source(), verb, params);
    }

    /// A line from anybody.
    pub fn say(&mut self, source: &str, verb: &str, params: &[&str]) {
        write_line(&mut self.text, source, verb, params);
    }

    pub fn read_mark(&mut self, target: &str, read: Option<Stamp>) {
        let time = read.map_or("*".into(), |it| format!("timestamp={}", names::time(it)));
        self.send("MARKREAD", &[target, &time]);
    }

    /// A notice to the client from a service of this node.
    pub fn notice_from(&mut self, service: &str, text: &str) {
        let source = format!("{service}!service@{}", self.server);
        write_line(&mut self.text, &source, "NOTICE", &[&self.nick, text]);
    }

    pub fn source(&self) -> String {
        names::source(&self.nick, Some(&self.node), &self.node)
    }

    pub fn post(&mut self, post: &Post) {
        post.write(&mut self.text, self.caps);
    }

    /// A message of history that does not count towards the limit.
    pub fn context(&mut self, post: &Post) {
        if !self.caps.has(Cap::MessageTags) {
            return self.post(post);
        }
        let ((), lines) = self.capture(|out| out.post(post));
        self.append_tagged(&lines, "draft/chathistory-context");
    }

    pub fn too_few_params(&mut self, verb: &str) {
        self.reply(numeric::NEED_MORE_PARAMS, &[verb, "Not enough parameters"]);
    }

    /// `FAIL`, or for an old client a numeric. `details` is the context, and last the explanation.
    pub fn fail(&mut self, verb: &str, code: &str, details: &[&str]) {
        match verb {
            _ if self.caps.knows_fail() => self.send("FAIL", &[&[verb, code], details].concat()),
            "PRIVMSG" | "NOTICE" if details.len() == 2 => {
                self.reply(numeric::CANNOT_SEND_TO_CHANNEL, details);
            }
            "JOIN" if details.len() == 2 => self.reply(numeric::UNAVAILABLE_RESOURCE, details),
            _ => self.reply(numeric::UNKNOWN_ERROR, &[&[verb], details].concat()),
        }
    }

    /// Passes on a refusal under the API's own code.
    pub fn refuse(&mut self, verb: &str, channel: &str, refusal: &Refusal) {
        let code = refusal.code.to_string().to_ascii_uppercase();
        self.fail(verb, &code, &[channel, &refusal.message]);
    }

    pub fn reject(&mut self, verb: &str, flaw: Flaw) {
        match flaw {
            Flaw::TooLong => {
                self.reply(numeric::INPUT_TOO_LONG, &["A line is at most 512 bytes; split it"]);
            }
            Flaw::NotUtf8 => self.send("FAIL", &[verb, "INVALID_UTF8", "Set your client to UTF-8"]),
        }
    }

    pub fn label(&self, command: &Command) -> Label {
        let wanted = self.caps.has(Cap::LabeledResponse) && self.caps.has(Cap::Batch);
        Label(command.label.filter(|_| wanted).map(Box::from))
    }

    /// Ends the connection if `command` asks for that.
    pub(super) fn check_quit(&mut self, command: &Command) -> Result<(), Goodbye> {
        if command.verb != "QUIT" || command.flaw.is_some() {
            return Ok(());
        }
        self.farewell = self.label(command);
        Err("Quit".into())
    }

    /// Makes whatever `write` writes, be it no line or many, the one response to `label`.
    pub fn respond<T>(&mut self, label: Label, write: impl FnOnce(&mut Self) -> T) -> T {
        let Some(name) = &label.0 else { return write(self) };
        let (result, mut lines) = self.capture(write);
        if lines.is_empty() {
            write_line(&mut lines, &self.server, "ACK", &[]);
        }
        if lines.lines().nth(1).is_none() {
            self.append_tagged(&lines, &format!("label={name}"));
        } else {
            let batch = self.open_response(label);
            self.within(batch, |out| out.text.push_str(&lines));
            self.close(batch);
        }
        result
    }

    /// For a response that is written bit by bit.
    pub fn open_response(&mut self, label: Label) -> Batch {
        if label.0.is_some() { self.open(label, &["labeled-response"]) } else { Batch(None) }
    }

    pub fn open(&mut self, label: Label, kind: &[&str]) -> Batch {
        if !self.caps.has(Cap::Batch) {
            return Batch(None);
        }
        self.batches += 1;
        let start = format!("+{}", self.batches);
        self.respond(label, |out| out.send("BATCH", &[&[&*start], kind].concat()));
        Batch(Some(self.batches))
    }

    pub fn within(&mut self, batch: Batch, write: impl FnOnce(&mut Self)) {
        let Batch(Some(number)) = batch else { return write(self) };
        let ((), lines) = self.capture(write);
        self.append_tagged(&lines, &format!("batch={number}"));
    }

    pub fn close(&mut self, batch: Batch) {
        if let Batch(Some(number)) = batch {
            self.send("BATCH", &[&format!("-{number}")]);
        }
    }

    fn capture<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> (T, String) {
        let start = self.text.len();
        (write(self), self.text.split_off(start))
    }

    fn append_tagged(&mut self, lines: &str, tag: &str) {
        for line in lines.split_inclusive('\n') {
            let (joint, rest) = line.strip_prefix('@').map_or((" ", line), |rest| (";", rest));
            self.text.extend(["@", tag, joint, rest]);
        }
    }
}

fn write_line(text: &mut String, source: &str, verb: &str, params: &[&str]) {
    let limit = text.len() + MAX_LINE - "\r\n".len();
    text.extend([":", source, " ", verb]);
    if let Some((last, words)) = params.split_last() {
        for word in words {
            let word = &word[..word.floor_char_boundary(MAX_WORD)];
            text.extend([" ", if is_word(word) { word } else { "*" }]);
        }
        // Some clients find the text of other lines only after a colon, and of these only without.
        let bare = matches!(verb, "BATCH" | "JOIN") && is_word(last);
        text.push_str(if bare { " " } else { " :" });
        let spaced = last.chars().map(|char| if matches!(char, '\n' | '\t') { ' ' } else { char });
        text.extend(spaced.filter(|char| !char.is_control()));
    }
    text.truncate(text.floor_char_boundary(limit));
    text.push_str("\r\n");
}

fn is_word(text: &str) -> bool {
    !text.is_empty()
        && !text.starts_with(':')
        && !text.contains(|c: char| c == ' ' || c.is_control())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lines_of_a_text_do_not_run_together() {
        let mut line = String::new();
        write_line(&mut line, "server", "TOPIC", &["&a", "seeds\r\ntools"]);
        assert_eq!(line, ":server TOPIC &a :seeds tools\r\n");
    }

    #[test]
    fn any_parameters_make_one_valid_line() {
        let mut rng = fastrand::Rng::with_seed(2);
        for _ in 0..2000 {
            let mut text = || -> String {
                let (length, kinds) = (rng.choice([0, 3, 600]).unwrap(), rng.usize(1..=7));
                let letters = &['é', 'a', ':', ' ', '\r', '\n', '\0'][..kinds];
                (0..length).map(|_| rng.choice(letters).unwrap()).collect()
            };
            let mut line = String::new();
            write_line(&mut line, "server", "X", &[&text(), &text(), &text()]);
            let body = line.strip_suffix("\r\n").unwrap();
            assert!(!body.contains(['\r', '\n', '\0']));
            let parsed = Command::parse(body.as_bytes()).unwrap();
            assert_eq!((parsed.params.len(), parsed.flaw), (3, None));
        }
    }
}
