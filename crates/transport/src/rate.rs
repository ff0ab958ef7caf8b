//! Rates, written with their units.

use base::Size;
use serde::{Deserialize, Serialize};

/// Bytes a second, written as `"2MB/s"` or `"20Mbit/s"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Rate(pub u64);

fn parse(text: &str) -> Option<u64> {
    Size::try_from(text.to_owned()).ok().map(|size| size.0)
}

impl TryFrom<String> for Rate {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bytes = match text.strip_suffix("bit/s") {
            Some(bits) => parse(&format!("{bits}B")).map(|bits| bits.div_ceil(8)),
            None => text.strip_suffix("/s").and_then(parse),
        };
        bytes.map(Self).ok_or(r#"expected a rate above zero, such as "2MB/s" or "20Mbit/s""#)
    }
}

impl From<Rate> for String {
    fn from(Rate(bytes): Rate) -> Self {
        String::from(Size(bytes)) + "/s"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_are_required_and_bits_are_not_bytes() {
        let rate = |text: &str| Rate::try_from(text.to_owned()).ok();
        assert_eq!(rate("20Mbit/s"), Some(Rate(2_500_000)));
        assert_eq!(rate("1.5 KiB/s"), Some(Rate(1536)));
        for bad in ["", "20", "20/s", "20MB", "20Mb/s", "0B/s", "-1MB/s", "MB/s"] {
            assert_eq!(rate(bad), None, "{bad}");
        }
    }

    #[test]
    fn a_size_beyond_any_machine_counts_as_a_petabyte() {
        for huge in ["1PB", "9223372036854775807B", "999999999PB"] {
            assert_eq!(parse(huge), Some(10_u64.pow(15)), "{huge}");
        }
    }

    #[test]
    fn any_size_reads_back_exactly() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let size =
                Size(rng.u64(1..100_000) * [1, 1000, 1 << 20, 1_000_000_000][rng.usize(..4)]);
            assert_eq!(Size::try_from(String::from(size)), Ok(size));
        }
    }
}
