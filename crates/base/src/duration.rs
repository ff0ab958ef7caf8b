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

/// In days and less. The library's months and years are no whole numbers of days.
pub fn format(time: Duration) -> String {
    const DAY: u64 = 24 * 3600;
    let (days, rest) =
        (time.as_secs() / DAY, Duration::new(time.as_secs() % DAY, time.subsec_nanos()));
    let whole = (days > 0).then(|| format!("{days}day{}", if days > 1 { "s" } else { "" }));
    let rest = (days == 0 || !rest.is_zero()).then(|| humantime::format_duration(rest).to_string());
    Vec::from_iter(whole.into_iter().chain(rest)).join(" ")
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
    fn a_time_is_shown_in_days_and_less() {
        for text in ["365days", "1day", "31days 1h 2s", "1m 30s", "0s"] {
            assert_eq!(format(parse(text).unwrap()), text);
        }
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
