//! Splits what is said to the service into words. It is chat, where a shell's rules would eat a `#`, a
//! backslash or an apostrophe.

/// Quotation marks count only around a whole word, or an option's value. `None` if one is not closed.
pub fn split(text: &str) -> Option<Vec<String>> {
    let (mut words, mut rest) = (Vec::new(), text.trim_ascii_start());
    while !rest.is_empty() {
        let (plain, after) = rest.split_at(rest.find(is_gap).unwrap_or(rest.len()));
        let option = plain.find('=').filter(|_| plain.starts_with("--")).map_or(0, |at| at + 1);
        let (word, after) = match rest[option..].chars().next() {
            Some(mark @ ('"' | '\'')) => quoted(&rest[..option], mark, &rest[option + 1..])?,
            _ => (plain.into(), after),
        };
        words.push(word);
        rest = after.trim_ascii_start();
    }
    Some(words)
}

/// Adds to `start` all before the `mark` that ends a word, and returns what follows too.
fn quoted<'a>(start: &str, mark: char, text: &'a str) -> Option<(String, &'a str)> {
    let (mut word, mut chars) = (start.to_owned(), text.chars());
    loop {
        match (chars.next()?, chars.clone().next()) {
            ('\\', Some('"')) if mark == '"' => word.extend(chars.next()),
            (char, next) if char == mark && next.is_none_or(is_gap) => {
                return Some((word, chars.as_str()));
            }
            (char, _) => word.push(char),
        }
    }
}

fn is_gap(char: char) -> bool {
    char.is_ascii_whitespace()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_marks_around_a_word_are_taken_away() {
        let plain = r"issue #5 it's Bob's C:\new ¯\_(ツ)_/¯ a='b'";
        assert_eq!(split(plain).unwrap().join(" "), plain);
        assert_eq!(
            split(r#" 'it's #1' "say \"hi\" now" '"a b"' --name='Our garden' "" "#).unwrap(),
            ["it's #1", r#"say "hi" now"#, r#""a b""#, "--name=Our garden", ""]
        );
        assert_eq!(split("'tis open"), None);
    }
}
