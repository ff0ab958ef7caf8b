//! The chat's imports run one way.

#[path = "../../mesh/tests/layers/check.rs"]
mod check;

/// Each module may name only those of earlier rows.
const LAYERS: &[&[&str]] = &[
    &["host", "shares", "tables", "asker", "attempt", "names", "failure", "lines", "wrapping"],
    &["call", "answer"],
    &["words", "reply", "attachment", "channel_marks"],
    &["accounts", "messages", "notes", "uplink"],
    &["model", "damage"],
    &["view"],
    &["unread", "search", "notifications", "edits", "encoded"],
    &["updates"],
    &["engine"],
    &["front"],
];

#[test]
fn a_module_names_only_those_below_it() {
    check::assert_imports_follow(LAYERS);
}
