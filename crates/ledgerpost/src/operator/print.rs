//! Standard output: tables, JSON and messages, with other people's text made harmless.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use serde_json::json;

/// Like `println!`, but a closed pipe is an error and not a panic.
macro_rules! say {
    ($($argument:tt)*) => {
        std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format!($($argument)*)))
    };
}
pub(super) use say;

#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Prints JSON, one value a line.
    // Off by default. It gives output that a program can parse; no gain was measured. It is off
    // because people read tables better. Turn it on in scripts. No journal entry.
    #[arg(long, global = true)]
    pub json: bool,
}

/// Whether `character` can drive a terminal, start a line or reorder the text around it.
fn is_active(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(text: &str, escaped: impl Fn(char) -> String) -> String {
    let mut out = String::with_capacity(text.len());
    for character in text.chars() {
        if is_active(character) { out += &escaped(character) } else { out.push(character) }
    }
    out
}

/// `text` on one line, with what a terminal would act on spelled out.
pub fn safe(text: &str) -> String {
    escape(text, |character| character.escape_default().collect())
}

/// JSON's own rules leave some active characters raw, such as the one-character CSI.
fn safe_json(value: &impl Serialize) -> Result<String> {
    let text = serde_json::to_string(value)?;
    Ok(escape(&text, |character| format!("\\u{:04x}", u32::from(character))))
}

pub fn json(value: &impl Serialize) -> Result<()> {
    Ok(say!("{}", safe_json(value)?)?)
}

/// Prints `rows` in aligned columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let mut out = tabwriter::TabWriter::new(io::stdout().lock());
    for row in rows {
        writeln!(out, "{}", row.map(|cell| safe(&cell)).join("\t").trim_end())?;
    }
    Ok(out.flush()?)
}

/// Prints a name and a value on each line.
pub fn fields<'a>(rows: impl IntoIterator<Item = (&'a str, String)>) -> Result<()> {
    table(rows.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

/// The start of an id, which is enough to name it among a node's neighbours.
pub fn short(id: &impl ToString) -> String {
    id.to_string().chars().take(8).collect()
}

pub fn bytes(count: u64) -> String {
    bytesize::ByteSize(count).display().si().to_string()
}

/// RFC 3339, in microseconds.
pub fn time(since_epoch: Duration) -> String {
    /// The format ends with the year 9999, and another node's clock may not.
    const LAST: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_micros(UNIX_EPOCH + since_epoch.min(LAST)).to_string()
}

/// Prints one line. The JSON is that of the HTTP API.
pub fn message(topic: &str, message: &client::Message, format: Format) -> Result<()> {
    let client::Message { id, origin, sender, payload, verified, .. } = message;
    let sent_at = time(message.sent_at.duration_since(UNIX_EPOCH)?);
    if format.json {
        let mut value = json!({ "id": id, "topic": topic, "sender": sender, "origin": origin, "sent_at": sent_at, "verified": verified });
        match message.text() {
            Some(text) => value["text"] = text.into(),
            None => value["base64"] = BASE64_STANDARD.encode(payload).into(),
        }
        return json(&value);
    }
    let text = message.text().map_or_else(|| format!("({} bytes, not text)", payload.len()), safe);
    // The sender's name is its node's word, so it must not be able to pose as the rest of a line.
    let sender = safe(sender).replace(|it: char| it.is_whitespace() || it == '@', "_");
    let (to_the_second, _) = sent_at.split_once('.').expect("the time has a fraction");
    let node = if *verified { short(origin) } else { "unverified".into() };
    Ok(say!("{to_the_second}Z  {sender}@{node}  {text}")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_cannot_drive_a_terminal() {
        assert_eq!(safe("a\x1b[2J\r\nb\u{9b}\u{202e}"), r"a\u{1b}[2J\r\nb\u{9b}\u{202e}");
        assert_eq!(safe("naïve 👩‍💻 \"日本\""), "naïve 👩‍💻 \"日本\"");
    }

    #[test]
    fn json_is_harmless_and_still_says_the_same() {
        let text: String = ('\0'..='\u{2100}').collect();
        let printed = safe_json(&text).unwrap();
        assert!(!printed.contains(is_active));
        assert_eq!(serde_json::from_str::<String>(&printed).unwrap(), text);
    }
}
