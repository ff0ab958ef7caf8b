//! The crate's imports run one way.

#[path = "../../../mesh/tests/layers/check.rs"]
mod check;

/// Each module may name only those of earlier rows.
const LAYERS: &[&[&str]] = &[
    // What is saved and sent.
    &["arrivals", "clock", "delays", "forebears", "generation", "lives", "losers", "retries"],
    &["absent", "whole"],
    &["memory"],
    &["formats", "note"],
    // What all spans have in common.
    &["api", "fellows"],
    &["answering", "port"],
    &["context"],
    &["heirs", "recovery", "serve", "terms"],
    // The work in one span.
    &["excuse", "merge"],
    &["quorum", "relief", "repair"],
    &["losses"],
    &["catch_up", "errand"],
    &["share"],
    &["rehearsal"],
    // The work across spans.
    &["plans"],
    &["heart", "report", "settling", "vote"],
    &["replica"],
];

#[test]
fn a_module_names_only_those_below_it() {
    check::assert_imports_follow(LAYERS);
}
