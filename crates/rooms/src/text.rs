//! What is found in a message's text: its words, and whom it mentions. All nodes find the same.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use unicode_ident::is_xid_continue;
use unicode_normalization::UnicodeNormalization;

use crate::AccountId;
use crate::record::Content;

/// The digits of an id that people type for it.
pub const SHORT_ID: usize = 8;
/// So many count of one message's mentions.
pub const MAX_MENTIONS: usize = 50;
/// So many characters count of one word.
const MAX_WORD: usize = 40;

/// A longer run of characters after an `@` is no name, even with its accents written apart.
const MAX_WRITTEN_NAME: usize = 3 * crate::MAX_NAME;
/// Where no space ends a name, it may end after any of so many characters.
const MAX_UNSPACED_NAME: usize = 12;
const APOSTROPHES: [char; 2] = ['\'', '’'];
/// The marks that make one kana of another.
pub const VOICING: [char; 2] = ['\u{3099}', '\u{309a}'];

/// A way to call on somebody. Anybody can take a name, so several may answer to it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mention {
    /// Its words, run together.
    Name(String),
    ShortId(String),
}

/// Its runs of letters and digits, without case or accents. In a script that has no spaces each character
/// is a word, so a phrase finds any part of a sentence.
pub fn words(text: &str) -> Vec<String> {
    let text = uncoloured(text);
    if !text.is_ascii() {
        return any_words(&text);
    }
    let runs = text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    runs.map(|it| it[..it.len().min(MAX_WORD)].to_ascii_lowercase()).collect()
}

fn any_words(text: &str) -> Vec<String> {
    let (mut words, mut length) = (Vec::<String>::new(), 0);
    // A sign such as ™ would otherwise become letters of the word before it.
    let letters =
        text.chars().map(|it| if it.is_alphanumeric() || is_xid_continue(it) { it } else { ' ' });
    for char in
        letters.nfkd().flat_map(char::to_lowercase).filter(|it| !is_accent(*it)).flat_map(plain)
    {
        if VOICING.contains(&char) {
            words
                .last_mut()
                .filter(|it| !it.ends_with(VOICING))
                .into_iter()
                .for_each(|it| it.push(char));
            length = 0;
        } else if is_unspaced(char) {
            words.extend(is_xid_continue(char).then(|| char.into()));
            length = 0;
        } else if length == 0 && char.is_alphanumeric() {
            words.push(char.into());
            length = 1;
        } else if length > 0 && is_xid_continue(char) && char != '_' {
            words.last_mut().expect("a word has begun").extend((length < MAX_WORD).then_some(char));
            length += 1;
        } else {
            length = 0;
        }
    }
    words
}

/// Without the numbers that follow IRC's codes for colours, which are no part of the next word.
fn uncoloured(text: &str) -> String {
    let (mut kept, mut rest) = (String::new(), text);
    while let Some(at) = rest.find(['\x03', '\x04']) {
        let (before, after) = rest.split_at(at + 1);
        let (radix, most) = if before.ends_with('\x03') { (10, 2) } else { (16, 6) };
        let digits = |it: &str| it.chars().take(most).take_while(|it| it.is_digit(radix)).count();
        kept += before;
        rest = &after[digits(after)..];
        if let Some(ground) =
            rest.strip_prefix(',').filter(|it| digits(after) > 0 && digits(it) > 0)
        {
            rest = &ground[digits(ground)..];
        }
    }
    kept + rest
}

/// Without what stands between backticks on one line, or between two of Markdown's fences. A mark that nothing
/// closes opens nothing.
fn without_code(text: String) -> String {
    if !text.contains('`') && !text.contains("~~~") {
        return text;
    }
    // Each has its bytes, and what a mark that closes it has too: its sign, its length and, but for a fence, its line.
    let (mut marks, mut at, mut line) = (Vec::new(), 0, 0);
    for run in text.as_bytes().chunk_by(|one, other| one == other) {
        let is_fence = run.len() >= 3;
        if run[0] == b'`' || run[0] == b'~' && is_fence && (at == 0 || text[..at].ends_with('\n')) {
            marks.push((at..at + run.len(), (run[0], run.len(), (!is_fence).then_some(line))));
        }
        line += usize::from(run[0] == b'\n');
        at += run.len();
    }
    let (mut next, mut ends) = (BTreeMap::new(), vec![None; marks.len()]);
    for (index, (bytes, kind)) in marks.iter().enumerate().rev() {
        ends[index] = next.insert(kind, bytes.end);
    }
    let (mut kept, mut from) = (String::new(), 0);
    for ((bytes, _), end) in marks.iter().zip(ends) {
        if let Some(end) =
            end.filter(|_| from <= bytes.start && !text[..bytes.start].ends_with('\\'))
        {
            kept.extend([&text[from..bytes.start], " "]);
            from = end;
        }
    }
    kept + &text[from..]
}

/// Whether an `@` after `text` is part of an email or a web address, and not of a list such as `@bob/@ada`.
fn begins_address(text: &str) -> bool {
    match text.strip_suffix('/') {
        Some(path) => !path
            .chars()
            .rev()
            .take_while(|it| *it != '/' && !it.is_whitespace())
            .any(|it| it == '@'),
        None => text.ends_with(|it: char| it.is_ascii_alphanumeric()),
    }
}

/// The letters that stand for one whose accent or case Unicode does not take apart.
fn plain(char: char) -> impl Iterator<Item = char> {
    let letters = match char {
        'ς' => "σ",
        'ß' => "ss",
        'ı' => "i",
        'ł' => "l",
        'ø' => "o",
        'đ' | 'ð' => "d",
        'ħ' => "h",
        'æ' => "ae",
        'œ' => "oe",
        _ => "",
    };
    letters.chars().chain(letters.is_empty().then_some(char))
}

fn is_in_name(char: char) -> bool {
    is_xid_continue(char) || APOSTROPHES.contains(&char)
}

/// The marks that Latin, Greek and Cyrillic letters take.
fn is_accent(char: char) -> bool {
    matches!(char, '\u{300}'..='\u{36f}')
}

/// Thai, Lao, Myanmar, Khmer, kana and Han.
fn is_unspaced(char: char) -> bool {
    matches!(char, '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}'
        | '\u{3005}'..='\u{30ff}' | '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}')
}

/// Whom a message with this `content` mentions while it has this `text`: by `@Ada`, `@Ada_Lovelace`,
/// `@Ada-1f2e3d4c`, IRC's `Ada|1f2e3d4c`, or by replying.
pub fn mentions(content: &Content, text: &str) -> BTreeSet<Mention> {
    let replied = content.answers().map(|(_, author)| author);
    written(text, MAX_MENTIONS).into_iter().flatten().chain(replied.map(Mention::id)).collect()
}

/// How many it has written out, up to one more than count.
pub fn count_mentions(text: &str) -> usize {
    written(text, MAX_MENTIONS + 1).iter().filter(|it| !it.is_empty()).count()
}

/// The first so many, each with all that it may mean.
fn written(text: &str, most: usize) -> Vec<Vec<Mention>> {
    let short_id = |text: &str| {
        let digits = text.split(|it| !is_xid_continue(it)).next()?;
        let is_id = digits.len() == SHORT_ID && digits.bytes().all(|it| it.is_ascii_hexdigit());
        is_id.then(|| Mention::ShortId(digits.to_ascii_lowercase()))
    };
    let text = without_code(uncoloured(text));
    let written = text.match_indices(['@', '＠', '|']).filter_map(|(at, sign)| {
        let (before, rest) = (&text[..at], &text[at + sign.len()..]);
        if sign == "|" {
            return Some(vec![short_id(rest).filter(|_| before.ends_with(is_xid_continue))?]);
        }
        if begins_address(before) {
            return None;
        }
        let ends_name = |&(at, char): &(usize, char)| match char {
            '.' | '-' => {
                !rest[at + 1..].starts_with(is_xid_continue)
                    || (char == '-' && short_id(&rest[at + 1..]).is_some())
            }
            _ => !is_in_name(char),
        };
        let (name, rest) =
            rest.split_at(rest.char_indices().find(ends_name).map_or(rest.len(), |it| it.0));
        if let Some(exact) = rest.strip_prefix(['-', '|']).and_then(short_id) {
            return Some(vec![exact]);
        }
        let ends = name.char_indices().take(MAX_UNSPACED_NAME + 1).filter(|it| is_unspaced(it.1));
        let owner = name.strip_suffix('s').and_then(|it| it.strip_suffix(APOSTROPHES));
        let names = ends.map(|(end, _)| &name[..end]).chain(owner).chain([name]);
        Some(names.filter_map(Mention::name).collect())
    });
    written.take(most).collect()
}

impl Mention {
    /// `@room`. From a moderator of a community, it reaches all members.
    pub fn everybody() -> Self {
        Self::Name("room".into())
    }

    /// Those that an account answers to: its id, its name, and the first part of that.
    pub fn of(account: AccountId, name: &str) -> BTreeSet<Self> {
        let first = name.split(|it| !is_in_name(it)).find_map(Self::name);
        let given = name.split_whitespace().find_map(Self::name);
        [Self::name(name), first, given].into_iter().flatten().chain([Self::id(account)]).collect()
    }

    /// The digits that end the name of a user who has signed up. That name is their nick on this node.
    pub fn of_user(name: &str) -> BTreeSet<Self> {
        let all = mentions(&Content::Unknown, &format!("@{name}"));
        all.into_iter().filter(|it| matches!(it, Self::ShortId(_))).collect()
    }

    fn id(account: AccountId) -> Self {
        Self::ShortId(format!("{:.SHORT_ID$}", account.to_string()))
    }

    pub fn name(name: &str) -> Option<Self> {
        let is_short = name.chars().nth(MAX_WRITTEN_NAME).is_none();
        is_short.then(|| words(name).concat()).filter(|it| !it.is_empty()).map(Self::Name)
    }
}

/// What to type to mention somebody.
pub fn mention(account: AccountId, name: &str) -> String {
    let parts: Vec<_> = name.split(|it| !is_xid_continue(it)).filter(|it| !it.is_empty()).collect();
    let plain = format!("@{}", parts.join("_"));
    match mentions(&Content::Unknown, &plain).is_disjoint(&Mention::of(account, name)) {
        true => format!("@x-{:.SHORT_ID$}", account.to_string()),
        false => plain,
    }
}

/// The one form of the emoji that is given, or that a name such as `heart` or `:+1:` stands for.
/// A reaction can be nothing else, so it carries no text that a moderator would have to delete.
pub fn emoji(name: &str) -> Option<&'static str> {
    emojis::get(name)
        .or_else(|| emojis::get_by_shortcode(name.trim_matches(':')))
        .map(|it| it.as_str())
}

/// The first `most` characters, on one line.
pub fn excerpt(text: &str, most: usize) -> String {
    let mut chars = text.trim().chars().map(|it| if it.is_whitespace() { ' ' } else { it });
    let start: String = chars.by_ref().take(most).collect();
    start + if chars.next().is_some() { "…" } else { "" }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADA: AccountId = AccountId(base::NodeId([0x1f; 32]));

    #[test]
    fn words_lose_case_and_accents_and_unspaced_scripts_go_by_character() {
        assert_eq!(
            words("Café, CAFE\u{301}_au-lait ❤️ΟΔΌΣ οδός"),
            ["cafe", "cafe", "au", "lait", "οδοσ", "οδοσ"]
        );
        assert_eq!(words("去Tokyo東京。लक्ष्मी"), ["去", "tokyo", "東", "京", "लक्ष्मी"]);
        assert_eq!(words("Straße ışık Łódź Đà Acme™"), words("STRASSE IŞIK lodz da acme"));
        assert_eq!(
            words("\x0304failed\x03,2 \x03035 \x04ff0000,00ff00bad"),
            ["failed", "2", "5", "bad"]
        );
        assert_eq!(words(&"a".repeat(99)), ["a".repeat(MAX_WORD)]);
    }

    #[test]
    fn an_account_answers_to_its_name_and_its_handles_and_not_to_an_address_or_a_namesakes_handle()
    {
        let calls = |text| {
            !mentions(&Content::Unknown, text).is_disjoint(&Mention::of(ADA, "Ada Lovelace"))
        };
        for text in [
            "@ada?",
            "@bob/@ada",
            "\x0304,1@ada\x03",
            "@Ada's",
            "thanks, @Ada.",
            "@ada.lovelace",
            "@a.l-1f1f1f1f",
            "＠Ada你好",
            "hi @Ada_Lovelace",
            "你好@Ada",
            "(@x-1F1F1F1F)",
            "Ada|1f1f1f1f: hi",
        ] {
            assert!(calls(text), "{text}");
        }
        for text in [
            "Ada",
            "@Adam",
            "@ada.byron",
            "@ada-test",
            "@Ada'Neil",
            "bob@ada.org",
            "x.org/@ada",
            "@Ada-2e2e2e2e",
            "@",
            "| 1f1f1f1f",
        ] {
            assert!(!calls(text), "{text}");
        }
        assert!(
            mentions(&Content::Unknown, "@Jean-Luc").is_subset(&Mention::of(ADA, "Jean-Luc P."))
        );
        assert!(mentions(&Content::Unknown, "@田中さん").contains(&Mention::Name("田中".into())));
        assert_eq!([mention(ADA, "Ada L."), mention(ADA, "🦀")], ["@Ada_L", "@x-1f1f1f1f"]);
    }

    #[test]
    fn code_mentions_nobody_and_a_stray_mark_hides_no_mention() {
        for (text, count) in [
            ("`@room` and ``a ` @b``", 0),
            ("```sh\nnpm add @one/a\n\n`@two`\n```\n@ada", 1),
            ("~~~\n@one\n~~~", 0),
            ("`a`@ada`b`", 1),
            ("it`s\n@ada it`s", 1),
            ("\\`@ada\\`", 1),
            ("```\n@ada", 1),
            ("so~~~ @ada ~~~", 1),
        ] {
            assert_eq!(count_mentions(text), count, "{text}");
        }
    }

    #[test]
    fn an_emoji_has_one_form_and_text_is_none() {
        assert_eq!(["❤", "❤️", ":heart:", "heart"].map(emoji), [Some("❤️"); 4]);
        assert_eq!(["", "buy now", "👍👍"].map(emoji), [None; 3]);
    }
}
