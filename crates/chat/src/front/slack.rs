//! The text of a message in Slack's JSON. All that Slack would show is kept, with each address beside its label.
//! A part that has no form as text is refused.

use client::{Refusal, invalid};
use serde::Deserialize;
use serde_json::Value;

/// The blocks and elements that only hold other parts, and addresses.
const CONTAINERS: &str = "actions alert button card carousel checkboxes context context_actions datepicker \
    datetimepicker divider feedback_buttons header icon_button image input overflow plan radio_buttons section \
    task_card timepicker url video workflow_button";
/// The fields in which those hold something, in the order of reading.
const PARTS: &str = "hero_image title subtitle author_name provider_name label text alt_text body subtext status \
    description details output fields placeholder initial_value initial_date initial_time options option_groups \
    element elements accessory tasks sources actions positive_button negative_button hint";
const ADDRESSES: &str = "url title_url image_url video_url";

/// The other fields say only how a message looks, or where it goes.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Payload {
    pub username: Option<String>,
    text: Option<String>,
    markdown_text: Option<String>,
    blocks: Option<Vec<Value>>,
    attachments: Option<Vec<Value>>,
}

impl Payload {
    /// Scripts put a command's output between the quotes as it is, so a string may hold raw line breaks and tabs.
    /// They also cut an emoji's escapes in half, and write files with a byte-order mark.
    pub fn parse(body: &[u8]) -> Result<Self, Refusal> {
        let body = str::from_utf8(body).map_err(|_| invalid("the body must be UTF-8"))?;
        let (mut strict, mut rest, mut in_string) =
            (String::new(), body.trim_start_matches('\u{feff}'), false);
        while let Some(char) = rest.chars().next() {
            let mut length = char.len_utf8();
            match (char, unit(rest), rest.get(6..).and_then(unit)) {
                (..' ', ..) if in_string => strict += &format!("\\u{:04x}", u32::from(char)),
                (_, Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => {
                    length = 12;
                    strict += &rest[..length];
                }
                (_, Some(0xd800..0xe000), _) => {
                    length = 6;
                    strict.push(char::REPLACEMENT_CHARACTER);
                }
                _ => {
                    length += usize::from(rest.starts_with("\\\"") || rest.starts_with("\\\\"));
                    in_string ^= char == '"';
                    strict += &rest[..length];
                }
            }
            rest = &rest[length..];
        }
        serde_json::from_str(&strict).map_err(invalid)
    }

    pub fn text(&self) -> Result<String, Refusal> {
        let blocks = all(self.blocks.iter().flatten(), part, "\n")?;
        // It often repeats whole lines of the blocks, for notifications.
        let summary = self
            .text
            .as_deref()
            .map(unescape)
            .filter(|it| !format!("\n{blocks}\n").contains(&format!("\n{it}\n")));
        let attachments = all(self.attachments.iter().flatten(), attachment, "\n")?;
        let [summary, markdown] =
            [summary, self.markdown_text.clone()].map(Option::unwrap_or_default);
        let text = join([summary, markdown, blocks, attachments], "\n");
        if text.trim().is_empty() {
            return Err(invalid(
                "that has nothing to show; give a text, or blocks or attachments with one",
            ));
        }
        Ok(text)
    }
}

/// The UTF-16 unit that the `json` begins with, if that is an escape such as `\u00e9`.
fn unit(json: &str) -> Option<u16> {
    u16::from_str_radix(json.strip_prefix("\\u")?.get(..4)?, 16).ok()
}

fn attachment(it: &Value) -> Result<String, Refusal> {
    if !it.is_object() {
        return Err(invalid("an attachment is an object"));
    }
    let get = |name| part(&it[name]);
    let linked = |label, address| Ok::<_, Refusal>(link(get(label)?, &get(address)?));
    let field = |it: &Value| match it {
        Value::Object(_) => Ok(join([part(&it["title"])?, part(&it["value"])?], ": ")),
        _ => part(it),
    };
    let fields = all(items(&it["fields"]), field, "\n")?;
    let (title, body) = (get("title")?, join([get("text")?, fields, get("blocks")?], "\n"));
    let body = if title.is_empty() && body.is_empty() { get("fallback")? } else { body };
    let body = join([link(title, &get("title_link")?), body], "\n");
    let (pretext, author) = (get("pretext")?, linked("author_name", "author_link")?);
    let pretext = if pretext == body { String::new() } else { pretext };
    let rest = [get("image_url")?, get("thumb_url")?, get("actions")?, get("footer")?];
    Ok(join([pretext, author, body].into_iter().chain(rest), "\n"))
}

/// A block, an element, a text or a list of those.
fn part(it: &Value) -> Result<String, Refusal> {
    let kind = match it {
        Value::Null => return Ok(String::new()),
        Value::String(text) => return Ok(unescape(text)),
        Value::Bool(_) | Value::Number(_) => return Ok(it.to_string()),
        Value::Array(parts) => return all(parts, part, "\n"),
        Value::Object(_) => it["type"].as_str().unwrap_or("section"),
    };
    let inline = || all(items(&it["elements"]), rich_text, "");
    let is_control = kind.ends_with("select") || kind.ends_with("_input");
    Ok(match kind {
        "mrkdwn" | "plain_text" => part(&it["text"])?,
        "markdown" | "raw_text" => literal(&it["text"]),
        "rich_text" => part(&it["elements"])?,
        "rich_text_section" => inline()?,
        "rich_text_preformatted" => format!("```\n{}\n```", inline()?),
        "rich_text_quote" => join(inline()?.lines().map(|line| format!("> {line}")), "\n"),
        "rich_text_list" => list(it)?,
        "table" => all(items(&it["rows"]), row, "\n")?,
        _ if is_control || CONTAINERS.split(' ').any(|it| it == kind) => {
            let fields = |names: &'static str| names.split(' ').map(|name| &it[name]);
            let addresses = all(fields(ADDRESSES).chain([&it["slack_file"]["url"]]), part, " ")?;
            link(all(fields(PARTS), part, "\n")?, &addresses)
        }
        _ => return Err(cannot_show(kind)),
    })
}

/// A piece of a line. People and channels are named as Slack's plain text names them.
fn rich_text(it: &Value) -> Result<String, Refusal> {
    let get = |name| literal(&it[name]);
    let text = match it["type"].as_str().unwrap_or("text") {
        "text" => get("text"),
        "link" => link(get("text"), &get("url")),
        "emoji" => format!(":{}:", get("name")),
        "user" => format!("<@{}>", get("user_id")),
        "usergroup" => format!("<!subteam^{}>", get("usergroup_id")),
        "channel" => format!("<#{}>", get("channel_id")),
        "team" => get("team_id"),
        "broadcast" => format!("<!{}>", get("range")),
        "color" => get("value"),
        "date" => {
            link(get(if it["fallback"].is_null() { "timestamp" } else { "fallback" }), &get("url"))
        }
        kind => return Err(cannot_show(kind)),
    };
    // These two change what the words mean.
    let mark = |text, (style, mark)| match it["style"][style] == true {
        true => format!("{mark}{text}{mark}"),
        false => text,
    };
    Ok([("code", "`"), ("strike", "~~")].into_iter().fold(text, mark))
}

fn list(it: &Value) -> Result<String, Refusal> {
    let number = |name, most| it[name].as_u64().unwrap_or(0).min(most);
    let indent = "    ".repeat(number("indent", 8) as usize);
    let line = |(item, number)| {
        let mark = if it["style"] == "ordered" { format!("{number}.") } else { "-".into() };
        Ok(format!("{indent}{mark} {}", part(item)?))
    };
    all(items(&it["elements"]).iter().zip(number("offset", u32::MAX.into()) + 1..), line, "\n")
}

/// An empty cell keeps its place.
fn row(cells: &Value) -> Result<String, Refusal> {
    Ok(items(cells).iter().map(part).collect::<Result<Vec<_>, _>>()?.join(" | "))
}

fn cannot_show(kind: &str) -> Refusal {
    invalid(format!("a room cannot show Slack's `{kind:.40}`; leave it out, or give it as text"))
}

/// One that is no list counts as a list of itself.
fn items(list: &Value) -> &[Value] {
    match list {
        Value::Array(items) => items,
        Value::Null => &[],
        _ => std::slice::from_ref(list),
    }
}

fn literal(it: &Value) -> String {
    match it {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        _ => it.to_string(),
    }
}

fn all<T>(
    parts: impl IntoIterator<Item = T>,
    show: impl Fn(T) -> Result<String, Refusal>,
    between: &str,
) -> Result<String, Refusal> {
    Ok(join(parts.into_iter().map(show).collect::<Result<Vec<_>, _>>()?, between))
}

/// Those that are not empty.
fn join(texts: impl IntoIterator<Item = String>, between: &str) -> String {
    Vec::from_iter(texts.into_iter().filter(|it| !it.is_empty())).join(between)
}

fn link(label: String, address: &str) -> String {
    match (label.is_empty() || label == address, address.is_empty()) {
        (true, _) => address.into(),
        (_, true) => label,
        _ => format!("{label} ({address})"),
    }
}

/// Slack's links and escapes, as plain text.
fn unescape(text: &str) -> String {
    let mut pieces = text.split('<');
    let mut plain = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let is_link = |it: &(&str, _)| it.0.starts_with("http://") || it.0.starts_with("https://");
        match piece.split_once('>').filter(is_link) {
            Some((inner, rest)) => {
                let (address, label) = inner.split_once('|').unwrap_or((inner, ""));
                plain.extend([&link(label.into(), address), rest]);
            }
            None => plain.extend(["<", piece]),
        }
    }
    plain.replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "&")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn of(body: Value) -> Result<String, Refusal> {
        Payload::parse(body.to_string().as_bytes())?.text()
    }

    fn words(text: &str) -> Value {
        json!({ "type": "mrkdwn", "text": text })
    }

    #[test]
    fn links_and_escapes_come_to_plain_text() {
        let text = "a &amp;lt; <https://a.example|b> <c> 1 < 2 <http://d.example>";
        assert_eq!(
            of(json!({ "text": text, "icon_emoji": ":x:" })).unwrap(),
            "a &lt; b (https://a.example) <c> 1 < 2 http://d.example"
        );
    }

    #[test]
    fn every_block_is_shown_and_the_text_too_unless_they_repeat_it() {
        let button =
            json!({ "type": "button", "text": words("Log"), "url": "https://l", "value": "no" });
        let options = [json!({ "text": words("one"), "value": "no" })];
        let cell = |text| json!({ "type": "raw_text", "text": text });
        let blocks = json!([
            { "type": "header", "text": words("Deploy") },
            { "type": "divider" },
            { "type": "section", "text": words("a"), "fields": [words("b"), words("c")], "accessory": button },
            { "type": "context", "elements": [words("d"), { "type": "image", "alt_text": "e", "image_url": "https://i" }] },
            { "type": "actions", "elements": [{ "type": "static_select", "placeholder": words("Pick"), "options": options }] },
            { "type": "markdown", "text": "&lt;" },
            { "type": "table", "rows": [[cell("f"), cell(""), cell("g")]] },
        ]);
        let shown = "Deploy\na\nb\nc\nLog (https://l)\nd\ne (https://i)\nPick\none\n&lt;\nf |  | g";
        assert_eq!(of(json!({ "text": "Deploy", "blocks": blocks })).unwrap(), shown);
        assert_eq!(
            of(json!({ "text": "top", "blocks": blocks })).unwrap(),
            format!("top\n{shown}")
        );
    }

    #[test]
    fn rich_text_keeps_its_lists_quotes_and_code() {
        let text = |text| json!({ "type": "text", "text": text });
        let line = [
            text("see "),
            json!({ "type": "link", "url": "https://a", "text": "this" }),
            json!({ "type": "text", "text": "@room", "style": { "code": true } }),
            json!({ "type": "emoji", "name": "x" }),
        ];
        let item = json!({ "type": "rich_text_section", "elements": [text("a")] });
        let elements = json!([
            { "type": "rich_text_section", "elements": line },
            { "type": "rich_text_list", "style": "ordered", "elements": [item, item] },
            { "type": "rich_text_preformatted", "elements": [text("1 &lt; 2")] },
            { "type": "rich_text_quote", "elements": [text("b\nc")] },
        ]);
        assert_eq!(
            of(json!({ "blocks": [{ "type": "rich_text", "elements": elements }] })).unwrap(),
            "see this (https://a)`@room`:x:\n1. a\n2. a\n```\n1 &lt; 2\n```\n> b\n> c"
        );
    }

    #[test]
    fn an_attachment_is_shown_whole_and_its_fallback_stands_in_for_its_body() {
        let attachments = json!([
            {
                "pretext": "p", "author_name": "a", "author_link": "https://a", "title": "t",
                "title_link": "https://t", "text": "x", "fields": [{ "title": "Load", "value": 9.5 }],
                "blocks": [{ "type": "section", "text": words("b") }], "image_url": "https://i",
                "actions": [{ "type": "button", "text": "Mute", "url": "https://m" }], "footer": "z",
                "fallback": "no", "color": "good",
            },
            { "fallback": "f", "footer": "g" },
        ]);
        assert_eq!(
            of(json!({ "attachments": attachments })).unwrap(),
            "p\na (https://a)\nt (https://t)\nx\nLoad: 9.5\nb\nhttps://i\nMute (https://m)\nz\nf\ng"
        );
    }

    #[test]
    fn what_cannot_be_shown_is_refused_by_its_name() {
        let file = json!([{ "type": "file", "external_id": "1", "source": "remote" }]);
        for body in
            [json!({ "text": "a", "blocks": file }), json!({ "attachments": [{ "blocks": file }] })]
        {
            assert!(of(body).unwrap_err().message.contains("`file`"));
        }
        assert!(of(json!({ "text": " ", "attachments": null })).is_err());
        assert!(of(json!({ "text": "a", "attachments": [7] })).is_err());
    }

    #[test]
    fn a_byte_order_mark_and_half_an_emoji_cost_no_other_words() {
        let body =
            [&b"\xef\xbb\xbf"[..], &br#"{"text": "\ud83d\ude00 \\ud83d \ude00 cut \ud83d"}"#[..]]
                .concat();
        assert_eq!(
            Payload::parse(&body).unwrap().text().unwrap(),
            "😀 \\ud83d \u{fffd} cut \u{fffd}"
        );
    }

    #[test]
    fn a_string_may_hold_raw_line_breaks() {
        let body = "{\n\"text\": \"a \\\"b\\\"\r\n\tc \\\\\",\n\"username\": \"d\"\n}";
        assert_eq!(Payload::parse(body.as_bytes()).unwrap().text().unwrap(), "a \"b\"\r\n\tc \\");
    }
}
