//! Lengths of time as people write them, such as `1h 30m`. A field names this module in `serde(with)`.

use std::time::Duration;

use serde::de::Visitor;
use serde::{Deserialize, Deserializer};

pub use humantime_serde::serialize;

/// Ten thousand years. Any clock can add a few of these.
const LONGEST: Duration = Duration::from_secs(10_000 * 31_557_600);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error(r#"expected a time such as "90s" or "1h 30m""#)]
    Form,
    #[error("a time is at most 10000years")]
    TooLong,
}

/// The library is given one term at a time, since its own sum of them can panic.
#[expect(clippy::disallowed_methods)]
pub fn parse(mut text: &str) -> Result<Duration, Error> {
    let mut sum = Duration::ZERO;
    loop {
        let unit = text.trim_start_matches(|it: char| !it.is_alphabetic());
        let rest = unit.trim_start_matches(|it: char| !it.is_ascii_digit());
        let term = match humantime::parse_duration(&text[..text.len() - rest.len()]) {
            Err(humantime::DurationError::NumberOverflow) => Duration::MAX,
            term => term.or(Err(Error::Form))?,
        };
        (sum, text) = (sum.saturating_add(term), rest);
        if text.is_empty() {
            return Some(sum).filter(|it| *it <= LONGEST).ok_or(Error::TooLong);
        }
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    deserializer.deserialize_str(Text)
}

struct Text;

impl Visitor<'_> for Text {
    type Value = Duration;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(r#"a duration such as "90s""#)
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<Duration, E> {
        parse(text).map_err(E::custom)
    }
}

/// The same for an `Option`.
pub mod optional {
    pub use super::serialize;
    use super::*;

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
        Option::<String>::deserialize(from)?
            .map(|it| parse(&it).map_err(serde::de::Error::custom))
            .transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_past_the_limit_is_refused_however_it_adds_up() {
        for text in ["18446744073709551615s 1000ms", "500ms 18446744073709551615.5s", "10000y 1ns"]
        {
            assert_eq!(parse(text), Err(Error::TooLong), "{text}");
        }
        assert_eq!(parse("10000years"), Ok(LONGEST));
    }

    #[test]
    fn terms_add_up_with_or_without_spaces() {
        for text in ["1h30m", " 1 hour 30 min ", "1.5h", "5400000000µs"] {
            assert_eq!(parse(text), Ok(Duration::from_secs(5400)), "{text}");
        }
        for text in ["", "h", "90", "1h 30", "-1s", "1 fortnight"] {
            assert_eq!(parse(text), Err(Error::Form), "{text}");
        }
    }
}
