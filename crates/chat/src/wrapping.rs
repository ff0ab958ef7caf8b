//! Text as lines that fit IRC. It is here since a deletion must name every line that showed its message.

use sessions::MAX_LINES;

/// Without tags, with the line ending.
pub const MAX_LINE: usize = 512;
/// With the note of how much was left out.
pub(crate) const MOST_LINES: usize = MAX_LINES + 1;
/// How an action is stored, so that it reads well outside IRC.
const STORED_ACTION: &str = "/me ";
const ACTION: &str = "\x01ACTION ";
const CTCP: &str = "\x01";
/// Tab, and IRC's codes for bold, colours, reset, monospace, reverse, italic, strike and underline.
const FORMATTING: [char; 10] =
    ['\t', '\x02', '\x03', '\x04', '\x0f', '\x11', '\x16', '\x1d', '\x1e', '\x1f'];

/// The most that a room's message with this text takes, whatever the names in its lines. Unless it
/// `is_plain`, a quote, a file or both stand before the text.
pub fn most_lines(text: &str, is_plain: bool) -> usize {
    /// Of a source, a verb and a target.
    const LONGEST_START: usize = 170;
    const NOTE_LINES: usize = 5;
    let longest = format!("(delayed) (edited) {text} [{:032}]", 0);
    let (lines, rest) = wrap(&" ".repeat(LONGEST_START), &longest);
    let notes = usize::from(!rest.is_empty()) + if is_plain { 0 } else { NOTE_LINES };
    (lines.len() + notes).min(MOST_LINES)
}

/// A text that says nothing, and has as many [lines](most_lines) as this one.
pub(crate) fn blank(text: &str) -> String {
    vec!["-"; most_lines(text, true)].join("\n")
}

/// What to store for the text of a `PRIVMSG`. `None` for any CTCP but an action.
pub fn payload(text: &str) -> Option<String> {
    match text.strip_prefix(ACTION) {
        Some(action) => Some([STORED_ACTION, action.trim_end_matches(CTCP)].concat()),
        None => (!text.starts_with(CTCP)).then(|| text.to_owned()),
    }
}

/// Returns the lines, each beginning with `start`, and the text that they leave out.
pub fn wrap<'a>(start: &str, text: &'a str) -> (Vec<String>, &'a str) {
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

/// Up to a line break, or else after the last space, colour code or character that fits.
fn line_length(text: &str, room: usize) -> usize {
    let fits = &text[..text.floor_char_boundary(room)];
    let after_space = || fits.rfind(' ').filter(|_| fits.len() < text.len()).map(|at| at + 1);
    let is_cut = |at: &usize| *at > 0 && at + colour_length(&text.as_bytes()[*at..]) > fits.len();
    let before_code = || fits.rfind(['\x03', '\x04']).filter(is_cut).unwrap_or(fits.len());
    fits.find(['\r', '\n']).or_else(after_space).unwrap_or_else(before_code)
}

/// Of the colour code that `text` starts with: `\x03` and one or two numbers, or `\x04` and one or two in hex.
fn colour_length(text: &[u8]) -> usize {
    let (most, radix) = if text[0] == 3 { (2, 10) } else { (6, 16) };
    let digits = |from: usize| {
        text.iter().skip(from).take(most).take_while(|it| char::from(**it).is_digit(radix)).count()
    };
    let first = 1 + digits(1);
    match digits(first + 1) {
        second @ 1.. if first > 1 && text[first] == b',' => first + 1 + second,
        _ => first,
    }
}

fn is_unsafe(char: char) -> bool {
    char.is_control() && !FORMATTING.contains(&char)
}
