//! Plain types that cross a link, which every part may use.

pub mod arrival;
pub mod bell;
pub mod bundle;
pub mod chapter;
pub mod cursor;
pub mod digest;
pub mod frame;
pub mod grid;
pub mod keeping;
pub mod meeting;
pub mod proof;
pub mod reading;
mod sharing;
pub mod stream;
