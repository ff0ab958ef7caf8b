//! Sizes in settings, written with their units.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// A number of bytes above zero, such as `"50MB"` or `"2 GiB"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Size(pub u64);

impl Size {
    /// A larger one means "no limit", and counts as this, so that sums of sizes cannot overflow.
    const MAX: u64 = 1_000_000_000_000_000;
}

impl TryFrom<String> for Size {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let size = text.parse::<ByteSize>().ok().filter(|size| text.ends_with('B') && size.0 > 0);
        size.map(|it| Self(it.0.min(Self::MAX)))
            .ok_or(r#"expected a size above zero, such as "50MB" or "2GiB""#)
    }
}

/// Exact, unlike [`ByteSize`]'s own display, so that a file reads back as it was written.
impl From<Size> for String {
    fn from(Size(bytes): Size) -> Self {
        let units = [
            (1_000_000_000_000, "TB"),
            (1 << 30, "GiB"),
            (1_000_000_000, "GB"),
            (1 << 20, "MiB"),
            (1_000_000, "MB"),
        ];
        let exact = units.into_iter().find(|(unit, _)| bytes % unit == 0);
        let (unit, name) = exact.unwrap_or((1, "B"));
        format!("{}{name}", bytes / unit)
    }
}
